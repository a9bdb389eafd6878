# A time argument selected a later write while log time lagged

Found by the `limits` tester, a model. Script: `limits/store_clock_at_creation_shifts_history`.

**How it showed.** The store's clock was 10 s behind when the database was created. After its correction, `restore-table --at-time T` had a
write that started 3 s after T.

**Cause.** A new database took the store's time although the node's clock contradicted it, and nothing compared a time argument with that
lag, which closes at 1%.

**Fix.** A node refuses to create a database while the two clocks differ by more than 2 s. Reads as of a time, and `restore --time`, are
refused while either clock is more than 2 s ahead of log time. Starting at the later of the two clocks was not built: a node whose clock is
a day ahead would put log time ahead for 100 days. A lag that has closed is in `closed-lag-selects-later-writes.md`.

**Test.** `database_is_not_created_while_the_clocks_disagree` and `time_argument_is_refused_while_log_time_lags`. The script's setup now
stops at the refusal. Its replacement accepts that, and also creates the database with the previous release.

**Cost.** Availability: a node whose clock is over 2 s ahead serves no read as of a time, and no node does while the store's is. A first
start needs clocks that agree.
