# After one purge, every split was unbalanced

Known bug 6.7. Found by a tester, a model. Fixed.

**Cause.** A checkpoint with hashed keys is read through `HashedKeyReader`, which inherited three default methods of its trait instead of passing them on. So it had no samples for a split, and it also prefetched no blocks.

**Fix.** It passes them on, and `clippy::missing_trait_methods` fails the lint if a later method is missed.

**Test.** `split_of_a_checkpoint_is_balanced_and_shows_no_deleted_key` also splits through that reader.
