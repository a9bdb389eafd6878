# Each starting node replayed the log (4.2)

Found by a tester, a model.

**How it showed.** Six nodes that started together needed four times as long as one.

**Cause.** Each read every slot at once, so the bucket throttled the one that would lead.

**Fix.** A starting node first asks the lease's holder, which streams its own replay. See [catching up](../catching-up.md).

**Test.** `catch_up::nodes_that_restart_together_replay_the_log_once`: twelve nodes send 851 slot GETs, and one sends 848. Before, they sent about 9,330.

**Cost.** A start waits for one GET of the lease, for a takeover timeout if the holder's machine is silent, and for 1.5 s if its replay stalls.

**Left.** `known_issue_nodes_that_restart_without_the_former_leader_each_replay_the_log`.
