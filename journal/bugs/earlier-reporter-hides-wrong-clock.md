# During an upgrade, `status --check` passed beside a wrong clock

**Found by** the model-run test of the controller. It is a gap in [the check of clocks](status-permits-stop-beside-wrong-clock.md).

**Symptom.** With one upgraded node whose clock was 2 s ahead and two nodes of bddeed1, about half of the checks passed.

**Cause.** The node that collects the status finds the conflicts, and the command took the status of any node.

**Fix.** If the status names no reporter, it is from an earlier release, and the command asks an upgraded node instead.

**Test.** `TestStatusOfAnEarlierReleaseIsReplacedByAnUpgradedOne`.

**Cost.** One more round of reports for each status from an earlier release, or 700 ms if a storage address is silent. A command that reaches only gateways, or may not
request reports, keeps the first status.
