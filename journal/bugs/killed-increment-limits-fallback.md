# A killed increment limits the fallbacks of a damaged backup

Found by the `floors` tester, a model: `floors/interrupted_increment_disables_fallback`. Release 0.3.0 has no fallback.

**How it shows.** A run is killed between its checkpoint and its floor. If `floor` or the newest checkpoint is later damaged, `restore` can refuse the positions of successful runs. No restore had wrong rows.

**Cause.** Each fallback tries only the highest eligible checkpoint, which can be the unpublished one.

**Next step.** Try the lower ones too. No fix was attempted.

[Fixed](../restore-around-damage.md) after 0.4.0. **Test.** `an_unpublished_checkpoint_hides_no_earlier_run_of_a_damaged_backup`.
