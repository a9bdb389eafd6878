# A closed Node.js watch kept its native memory

- **Found by** the `buyers` tester, a model: `buyers/node_closed_watch_keeps_memory`.
- **Symptom.** A handler that opens a watch, reads one change set and closes it reached 2 GiB after about 300 requests.
- **Cause.** Only the finalizer freed a watch's buffer or a scan's read-ahead, and V8 did not know of that memory.
- **Fix.** `close()` and the `return` of a scan's iterator release the native reader. An open one reports its size to V8, so that an unreachable one is collected.
- **Test.** `bindings/node/test/memory.test.js`. Growth over 150 requests:

  | Case | Before | After |
  |---|---|---|
  | Closed watch | 578 MiB | 10 MiB |
  | Watch left with `break` | 579 MiB | 76 MiB |
  | Scan left after two pages | 582 MiB | 15 MiB |

  The second case first passed without the fix, because a small young generation is collected often. The test now sets its size.
- **Python** frees by reference count: the same loops, blocking and asyncio, peaked at 51 MiB with the cycle collector off.
- **Cost.** More collections while watches have backlogs. Not timed.
