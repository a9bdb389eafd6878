# The API tests of direct inserts failed if their process stalled

Found by a developer, a model, in one run of `.ci/run` beside other builds, at a load average of about 85. It was a fault of the tests, and has no script.

**How it showed.** Three tests of `api/direct.rs` timed out in `insert_directly`.

**Cause.** A leader reserves no key once its last search of the inbox is a second old. The insert then correctly goes to the log, whose PUTs the tests hold.

**Fix.** The tests raise that age through `NodeTuning`, as they do the two other limits that end direct acknowledgements. Their assertions are unchanged.
With the test process paused once for 1.5 s, 4 of 135 runs hung before and none after.

**Cost.** One hidden field of `NodeTuning`, whose default is the earlier constant.
