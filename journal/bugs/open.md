# Bugs that are still open

`docs/reference/known-issues.md` lists them for users, except the last, which is an upgrade step of the changelog. Each was found by the tester, a model, that its script's directory names. No fix was attempted unless the row says so.

| Script | Cause | Next step |
|---|---|---|
| `slotdb-audit run --storage-profile slow`: 3 of 20 runs on a loaded machine stalled for 6.4 to 11.2 s beside a healthy node; the limit is 6 s | Start-up, the lease rule and takeovers add up, and a candidate whose fences mostly hang is kept | Replacing that candidate was tried and undone; see `faults-on-slow-store-stall-writes.md` |
| `replicas/restore_by_time_omits_earlier_release_insert` | An insert of 0.3.0 has no time until it is logged | None is possible in `restore`; see `restore-by-time-omits-earlier-release-insert.md` |
| A pause that a hypervisor hides | No clock of the guest shows it | None is known; see `../clock-record.md` |
| `copy_fixes/node_refuses_earlier_restore` | A plain `restore` of formats 1 and 2 wrote the same objects as `backup` | None is possible; the error names the remedy |


These tests can fail: [`.ci/upgrade`](starved-upgrade-refuses-old-clients.md), [`.ci/stores`](azurite-accepts-no-connections.md) and the audits on a machine without free CPU time.
One test of the store routes [can fail on other seeds](stalls-of-ten-seeds.md). A failover stalls while no node can list the inbox.

## Seeds that fail

Eight of the seeds 160000000 to 160099999 fail at `8725248e`:

- `Progress`, a resolve waits for 15 s: 160001255, 160037920 and 160087968. Not traced.
- `Progress`, the checkpoint stays behind: 160020746, 160075686, 160083366 and 160091926. In the first two a checkpoint is still published every second. The earlier 100,000 seeds had no such failure.
- `SnapshotRead`: 160044466 was a fault of the oracle, now corrected. A page of an index scan ended after 4 MiB of whole rows, with the right remaining range. A second reader, a model, found that no wrong row can pass,
  but that the exemption also covers scans of included fields, which read no row.

On other commits:

- `Progress`: 140023346, in which [checkpoints wait for slow merges](stalls-of-ten-seeds.md).
- `Progress`: 150012733, at `8f719b24`. The leader allows 6 pending writes and has no cache. It keeps deciding one client's backlog, while another client's write waits for 15 s.
- `Progress`: 150000336, on a development build shortly before `5efcd057`; four other builds of that hour pass the seed. A node whose store requests fail has checkpoint duty, and writes the tables and archive objects of a checkpoint through its peers.
  No checkpoint is published for the next 15 s, and the leader refuses writes at its memory limit.
