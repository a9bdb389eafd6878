# A node that could not write kept checkpoint duty for over 20 s

Found by the simulation, with seed 36006749: 1 of 20,000. No script. It came with [the declining of the duty](checkpoint-duty-stays-on-failing-node.md), and was never released.

**How it showed.** A follower whose PUTs all failed kept the duty for 38 s, and a leader with a small memory limit refused writes.

**Cause.** The timeout doubles each time that a node declines the duty, and only its own success reset it. This node had declined earlier in the run, and another had published checkpoints since.

**Fix.** A new checkpoint from any node resets the timeout of writes, since it shows that the fault is not the store's.

**Test.** `new_checkpoint_restores_the_timeout_of_writes`. The seed failed before the fix, and passes with it.

**Cost.** None in requests. A failing collection keeps its doubled timeout, because no node sees another's succeed.
