# Supported releases

## Problem

About 500 lines served only running processes of 8f21311 and bddeed1: a second repair loop, a second snapshot chunk path, votes of servers that
name no cluster, scan pages clipped twice, and a store format that could fall again. Each was a branch that every later change had to keep right. The only
test of a rolling upgrade lowered `MaxEntryVersion` in the current code, so no test ran an old executable.

## Decision

A rolling upgrade starts from beb1449a. The data directories and backups of every release still open after a full stop, so the apply rules, the record
migration, the backup readers and the version negotiation stay. The witness of bddeed1 is no longer migrated: after a full stop no process could confirm it.

## Recognizing an older process

The connection preface has had one version in all releases, and beb1449a cannot be changed to announce itself. What differs is this:

| Older process | Trait | Who refuses |
| --- | --- | --- |
| Storage node | `NodeReport.time_ms` is 0 | A storage node exits |
| Storage node | `ClusterStatus.reporter_name` is empty | A gateway joins no cluster, and an administrative command fails. Their certificates do not all permit the report |
| Gateway of 8f21311 | Its list has addresses and no cluster ID | `Dial` fails |
| Gateway, sidecar, SDK or command of bddeed1 | None was found in what they send | Nobody. No deleted server code served them. The packages now take that sidecar's `TRYAGAIN` for a script's error, which claims less |

Servers check only while the cluster's entry version is below 4. From then on the version negotiation already gives an older node no data, and a stray
one must not be able to stop the cluster. Below 4, the older node keeps the version from rising, so the node that exits can go back.

Rejected: comparing `max_entry_version` in heartbeats, which is simpler. The simulation lowers that field to test the negotiation and the old apply rules,
so the check would have needed a switch for tests.

With a real cluster of bddeed1, a new storage node exited within 0.1 s and its directory opened with bddeed1 again. After a full stop the new release served the old row.

## The rolling upgrade test

`make test-upgrade` builds beb1449a from the git history and replaces its processes one at a time, alternately with SIGTERM and SIGKILL: storage nodes first,
storage nodes last, and with a rollback before the entry version rises. Each worker owns its keys and retries a write with one request ID until it has an
outcome, so every result has one correct value and no history checker is needed. Workers also resend old writes throughout, which finds a request record
that one release wrote and the other cannot match. The three scenarios take 25 s together on four cores. With a planted bug that ignores
request records from entry version 5 on, both upgrades failed at a counter, and the rollback passed.
