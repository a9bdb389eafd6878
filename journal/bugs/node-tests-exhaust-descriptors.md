# The node's tests failed on a busy machine

Found by a developer, a model, in a run of `.ci/run`. It is a fault of the tests, and 0.5.0 has it too.

**How it showed.** Unrelated tests of `slotdb-node` failed with `Too many open files`, and `reads_stop_when_their_caller_has_gone` saw a read succeed while the GETs of tables were held.

**Cause.** Each test that holds GETs keeps 2,000 to 3,500 descriptors open, counting the emulator's ends, and all share one process. On a busy machine they overlapped, and reached the limit of 20,000 within 4 s, in 0.5.0 as well.

The second failure also appeared once with 3,700 descriptors. The guess is that a GET which the test's first case had released answered reads of the second. That was not proved: 14 runs without the other tests passed.

**Fix.** Those tests run one at a time, and each case of that one has its own node. No count, timeout or assertion has changed.
