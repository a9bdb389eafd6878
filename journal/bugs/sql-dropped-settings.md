# The isolation level, the snapshot and the timeout were not the requested ones

Found by testers, models (3.2, and the leads on `SET SESSION CHARACTERISTICS` and asyncpg's pool).

**How it showed.** A second `BEGIN`, which psycopg's defaults cause, ignored its level. Most start-up parameters were dropped. A failed message kept its `SET slotdb.at_position`. `RESET` forgot the start-up's values. `statement_timeout` was read once for a whole message.

**Cause.** The session had no implicit transaction, no start-up values, and a level outside its settings, and each way of giving a setting had its own rules.

**Fix.** `server/session.rs` has PostgreSQL's model: every statement is in a transaction, which holds the settings to restore. Every value goes through `Settings::set_value`. The same kind of mistake was in `SET x = 'default'`, `DEALLOCATE ALL`, `RESET slotdb.at_time` with a position set, and `SHOW`, which fixed a transaction's snapshot. `pg_advisory_unlock_all()`, `CLOSE` and `UNLISTEN`, which asyncpg's pool sends, are accepted.

JDBC always sends its machine's time zone. Refusing the login would lock out every such client outside UTC, and ignoring the zone gives other days than PostgreSQL. So the login succeeds, and the binder refuses what could depend on the zone.

**Test.** `test_settings.py` sends random start-up parameters and sequences to both servers, by both protocols, and compares rows, tags, error codes and the transaction status, with writes between the reads. 12,000 messages of another seed were equal too. `test_drivers.py` has the drivers' own sequences.

**Cost.** A start-up parameter that was ignored, such as `lock_timeout`, now fails the login. A JDBC client outside UTC must set the zone before it casts to `timestamptz`, even if each text has an offset. `BEGIN READ WRITE` is accepted, since every write is refused by itself.
