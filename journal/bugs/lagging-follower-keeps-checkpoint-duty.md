# A lagging follower kept checkpoint duty

- **Found by** the fixer of `lagging-follower-pauses-index-builds.md`, a model, in a search for the same mistake. It was shown only in the simulation.
- **Symptom.** The newest checkpoint fell ever further behind the log. So did everything that waits for one: the release of the leader's memory, and with it index builds, and the removal of deleted data.
- **Cause.** The duty moved only after 60 s without a new checkpoint, and a lagging follower keeps writing checkpoints of its old state.
- **Fix.** The duty also moves when its node has lacked a committed batch for those 60 s.
- **Test.** `checkpoint_duty_leaves_a_follower_that_lags` in `lagging_links.rs` of the simulation.
- **Cost.** The leader may get the duty, and keeps it after the lag has ended, as it does after a timeout.
