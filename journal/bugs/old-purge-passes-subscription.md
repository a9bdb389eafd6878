# A purge of release 0.4.0 passed a subscription

Found by a tester, a model, on release 0.5.0.

**How it showed.** At cluster version 4, a subscription could be opened, and an old leader's purge erased its unacknowledged changes.

**Cause.** Only a newer leader checks subscriptions, and `open_subscription` did not check the version.

**Fix.** Creating a subscription needs cluster version 5. An existing one still opens. A built client of 0.5.0 has no such check.

**Test.** `operations::no_subscription_is_created_at_cluster_version_4`.
