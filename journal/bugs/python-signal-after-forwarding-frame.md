# A signal lost change sets in `read_change_set(**options)`

- **Found by** the `buyers` tester, a model: `buyers/signal_loses_change_set_with_unpacked_arguments`.
- **Symptom.** 240 to 300 of 4,000 transactions were skipped. `functools.partial` lost them too.
- **Cause.** The interpreter checks for signals after a call that it does not inline. The guard of `python-signal-skips-page.md` knew only the innermost frame, that of `read_change_set`, which had returned by then.
- **Fix.** The guard also records the caller of each frame that can only pass the item on: `read_change_set`, and any frame whose next instruction returns or yields it. That covers `return next(pages)`, such decorators and `yield from`. The script then lost none of 4,000 under 23,289 signals.
- **Test.** `test_a_signal_skips_no_item_that_a_frame_only_passes_on` failed in its four cases. `test_a_signal_repeats_no_item_that_an_inner_frame_has_used` checks the opposite error. Both pass on Python 3.11 to 3.13.
- **Still open.** A wrapper that stores the item, when the result of a call such as `next(wrapper)` is discarded. These options were not built:

  | Option | Objection |
  |---|---|
  | Record every caller | Repeats an item that an inner frame has processed |
  | Detect the exception with a pending call, and repeat the item that `enumerate` or `zip` holds | The counter or the other iterator has advanced, so the repeated item gets the wrong index or partner |
  | Repeat the item that a generator's variable holds | The generator's body has received it, and may have acted on it |

- **Cost.** A few attribute reads for each page or change set of a blocking iterator. Not timed.
