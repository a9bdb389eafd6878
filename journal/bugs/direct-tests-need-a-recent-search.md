# The API tests of direct inserts fail if their process stalls

Found by a developer, a model, in one run of `.ci/run` beside other builds, at a load average of about 85. It is open, and is a fault of the tests.

**How it shows.** Three tests of `api/direct.rs` timed out in `insert_directly`. A pause of the test process for 1.5 s made 3 of 45 runs hang.

**Cause.** By the code, a leader reserves no key once its last search of the inbox is a second old. The insert then correctly goes to the log, whose PUTs the tests hold.

**Next step.** The tests raise the other two limits through their options, but the age of a search has none.
