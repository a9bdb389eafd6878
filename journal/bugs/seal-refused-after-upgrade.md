# A seal was refused after an upgrade from format 2

Found by the `migrations` tester, a model: `migrations/seal_refused_after_upgrade`.

**How it showed.** Under load, and until the first checkpoint after the upgrade, `seal` said that the last leader was too old.

**Cause.** For a growing log, `check_sealable` took the format from the newest checkpoint.

**Fix.** It reads on until it finds a claim of this format, or has passed every earlier write. That also refuses a busy database of format 2 without a checkpoint.

**Test.** `a_database_is_sealable_before_the_first_checkpoint_after_its_upgrade`.

**Cost.** None once a checkpoint follows the upgrade.
