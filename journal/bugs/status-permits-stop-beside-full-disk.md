# `status --check` permitted a stop beside a full disk

**Found by** the model-run test of operations.

**Symptom.** With one disk below its reserve, the check passed. The stop of another node then made every put fail.

**Cause.** Puts need a quorum of live voters with space, but the status counted a full disk only once its replica lagged.

**Fix.** A voter on a full disk is a problem, with the node's name, while its shard still has such a quorum. With two full disks the shard already refuses puts and a stop changes nothing, so the disks can be enlarged in turn.

**Related.** [One wrong clock](status-permits-stop-beside-wrong-clock.md) is the same case. This fix caused [waits that never ended](full-disk-blocks-waits.md).

**Test.** `TestStatusPermitsNoStopBesideOneFullDisk`.

**Cost.** A rolling restart waits until that disk has space.
