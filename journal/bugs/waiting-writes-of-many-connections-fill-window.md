# The waiting writes of many connections fill a node's window (open)

Found by a tester, a model. It is a regression of [the windows](../admission.md), which 0.5.0 lacks.

**How it shows.** GETs of tables take 3 s, and 300 connections create uncached keys. Another client's orders on that node, which need no GET, wait 3 to 5 s in 3 of 3 runs. With 0.5.0, or through another node, they take 0.1 s. Holds stay at 0.1 s.

**Cause.** By reading: the leader lowers the credit limit while its loads are full, and each waiting flow counts one write against the shared window. The earlier fix for one connection does not bound their sum.

**Fix.** None was attempted. The leader could name the writes that wait for loads, so that they leave the window.

**Test.** `known_issue_unanswered_writes_of_many_connections_fill_no_window_when_the_limit_falls`, an expected failure.
