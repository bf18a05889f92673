# Packaging and rolling updates

## Problem

A restarted replica needs both other voters, so two storage nodes that restart together stop their shared shards. An orchestrator
restarts pods for updates and for machine drains, and it knows only readiness. `/readyz` is not enough for that: it succeeds once the
node's own replicas have recovered their floor, which is before they have caught up, and it says nothing about other nodes.

## Options

Only the last one was built; the others were rejected from Kubernetes' documented behavior.

| Option | Why not |
| --- | --- |
| One StatefulSet, `OrderedReady` | The first pod never becomes ready without its peers, so neither a first start nor a start after a power loss finishes |
| One StatefulSet, `Parallel`, `RollingUpdate` | It deletes the first pod whatever the state of the others. A pod also cannot read its machine's zone in 1.34 without an alpha feature |
| A StatefulSet per zone, `RollingUpdate` | One `kubectl apply` restarts a node in each zone at once |
| A `preStop` hook that waits for replication | The grace period kills the pod anyway, and two pods can pass the wait together |
| An operator | A second controller to run, for a loop of 20 lines |
| **A StatefulSet per zone, `OnDelete`, readiness from `status --check`, one budget, and a script that evicts** | Chosen |

With readiness defined as "every shard is fully replicated", the disruption budget is the gate for updates and drains alike. The
costs: one failed node makes every storage pod unready, each probe collects a report from every node, and readiness is up to 5 s old,
so a failure in the 5 s before an eviction can be missed.

Gateways have a Deployment per zone too. A single one gave them no `--zone`, so they counted as one zone and no client could prefer its own. Kubernetes copies a node's zone label
to its pods only from 1.35, where that feature is beta (KEP-4742); on 1.30 to 1.34 the flag would be empty without any error. That label would also differ from the storage nodes' `kvgate/zone`.
The cost is that a failed zone's gateways are not rescheduled elsewhere. The run below had the single Deployment.

## Check

No container engine was available. The manifests were applied to a real kube-apiserver, controller manager and scheduler (1.34.3), in a
namespace that enforces `restricted`, with six Node objects in three zones. A throwaway stand-in for the kubelet ran each pod's
unmodified arguments and readiness probe as user 65532, in a `chroot` of the Dockerfile's files and a network namespace of its own. A pod
got a new address at each start, published through a hosts file. One run each:

| Step | Result |
| --- | --- |
| Storage, the Job, gateways, the sidecar | Admitted with no warning; one storage pod per zone |
| `roll-storage` during 10 `INCR`/s through the sidecar | About 40 s for three pods. All 390 replies were consecutive, with no error |
| `roll-storage` and `kubectl drain` while another storage process is stopped with SIGSTOP | The script evicted nothing and exited with 1. The budget refused the drain |
| A second pod in one zone | It received 24 of 49 replicas, and `node drain --wait` emptied it again |

A restarted pod became ready 5 to 6 s after its start, at its second probe.

## What the procedures added to the product

- The first rolling restart in the docs was a pipeline of curl and jq with three certificate flags. `status --wait` replaced it.
- A sidecar's admin port is on loopback and the image has no curl, hence `kvgate probe`.
- A settings file could be checked only by starting the node, hence `--dry-run`. Trying variants of these files then showed that the YAML
  library omits the line number for a syntax error on line 1, and that an invalid value named its flag but not its line.

## What each form was tested with

| Form | Run | Not run |
| --- | --- | --- |
| Archives, `go install` | `make test-install` installs from a linux/amd64 archive and from a local git URL, and runs `kvgate dev` and `kvbench run steady` with each | The arm64 and macOS executables are only compiled |
| Image | The Dockerfile's build commands in a shell, and the resulting files in a `chroot` as user 65532 | `docker build` and a container runtime |
| systemd | `test/deploy` forms a secure cluster from each unit's `ExecStart` and settings file, backs it up to a directory, and runs `systemd-analyze verify` and `security`. The [installation steps](../docs/deployment.md#systemd) were also run without `systemctl`, as the user `kvgate` under `strace`, which showed no system call outside the filter | The units under systemd itself, so the sandbox has never been enforced |
| Kubernetes | `test/deploy` forms a cluster from the rendered arguments, runs every probe and the backup workers, and restarts each storage node. The manifests, and `roll-storage` without its `kubectl exec` step, were also run against a 1.34 control plane, with a stand-in for the kubelet | A real kubelet, volumes, cluster DNS and Service routing; `kubectl exec` and `port-forward` |

The disruption budget misses a failure until the next probe, so `roll-storage` checks the status again before each eviction. Do the same, with
`kvgate status --wait 30m`, before `kubectl drain`. An eviction in those 5 s has the effect of a failure right after an eviction: the shards
of both nodes stop until one returns, and lose no write (`TestStaleReadinessPermitsSecondEviction`).
