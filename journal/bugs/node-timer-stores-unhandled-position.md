# The Node.js manual's timer acknowledged an unhandled change

Found by a tester, a model, on release 0.5.0.

**How it showed.** A consumer stored `resumePosition` from a timer, as the manual said. It was killed in its handler, and the change was never delivered again.

**Cause.** The position covers a change set once a read returns it, and the timer ran beside the handler.

**Fix.** The manual has a consumer whose timer runs only while a read waits.

**Rejected.** Raising the position at the next read. A program that stores it with the results of a change set would then process that one twice.

**Test.** `manual.test.js` runs the example, which fails in its handler and checks the stored position.
