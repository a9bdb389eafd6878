# A shorter manual, and fewer constants and cycles

**Problem.** The manual had grown from 60,000 to 76,285 words, counted by `wc -w`, of which 5,400 were the bars of tables. The source had 168 `Duration` constants, and five packages had import cycles.

**The manual** went to 57,591 words. Removing only repetition was not enough, since the pages were already terse.

| Part | Words removed | What went |
|---|---|---|
| Design | 6,500 | Tuning values and minor cases of the controllers, which the source has; descriptions of single tests; a second account of one write |
| Operations | 5,200 | Steps for releases before 0.4.0; [their figures](figures-of-0.3.md); cases that an error message explains |
| Reference | 7,000 | Three copies of the clients' rules, now `clients.md`; tables that repeat `--help`; lists of test names; the figures of 0.3.0 |

Safety rules and stored layouts stayed whole. Moving the contributors' pages out of `docs/` would have lowered the count without making anything shorter, so they stayed.

**Constants.** Most that went were one fact defined several times, such as a store's limit on one key (four times), or one of six backoff schedules. Four became multiples of an interval that they must outlast.
Constants that were already derived were left, since inlining them only hides them. New features added some meanwhile, and 148 remain, 7 of them in tests.

**Cycles.** A script resolved each `use` and path through re-exports, and searched each directory's children for cycles. It found 12, and none after the moves. A parent and its own child do not count.
CI does not check this, and one more cycle had appeared within an hour.
