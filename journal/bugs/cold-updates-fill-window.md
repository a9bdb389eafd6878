# One client's updates of uncached rows stopped the holds of all others

Found by a tester, a model, with `cold_updates_block_holds.py`. It is a regression of the [windows](../admission.md) that no release had.

**How it showed.** While GETs of tables took 3 s, one client sent 30,000 updates of uncached rows. Another client's holds on that node, which needed no GET, took 4 to 10 s, and some were refused.

**Cause.** The waiting loads lowered the credit limit, and so the node's window, below what the updates already had unanswered. A full window admits no flow.

**Fix.** A window exists to bound the one write that each flow may always send. So it now counts a flow for at most the highest cost of its size class, and small urgent writes have no window, as in 0.5.0.

| Option | Verdict |
|---|---|
| A flow below its share passes a full window | Not built. A steady load of holds would keep the window full, and starve confirmations |
| Only the cap for each flow | About 170 connections with waiting updates would still stop the holds |

**Tests.** `unanswered_writes_of_one_connection_fill_no_window_when_the_limit_falls` and `small_urgent_write_waits_for_no_other_connection`.
The script's slowest hold fell from 5,023 to 92 ms, and took 144 beside four updating clients.

**Cost.** Each connection may again have one urgent write of up to 4 KiB in the cluster, whatever the limit. The cases `overload-*` were not run again.
Hundreds of connections whose bulk or large writes wait for loads can still fill the window of that kind.
