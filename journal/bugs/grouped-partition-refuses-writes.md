# `faults` seeds 9202, 9205 and 9206 refused writes during a partition

**Found by** [the sixth fault campaign](../faults.md#the-sixth-campaign), with several runs on one machine. It is no bug: the refusals do not depend on the partition.

**Reproduction.** `faults` with only `grouped-partition`, at `--rate 10`, four runs at once on 4 CPUs. The median action took 0.6 to 0.8 s, as in the campaign, and all three seeds failed with
`overloaded` at 5.0 s. Alone on those CPUs, seed 9202 passed at the default rate, and seed 9205 at 14 and 25 actions/s.

**Control.** A temporary build counted the refused probe writes of each second, of at most 40, and could leave the partition out.

| Four runs at once | Refused probes per second, over 22 s |
| --- | --- |
| With the partition | 6 to 33, from the first second |
| Without any fault | 14 to 33, from the first second |

**Cause.** The runs together ask for more CPU time than the machine has, so each cluster sheds load all the time. The probes share their tenant with the history's 48 closed-loop clients, whose
share is shed. Other kinds of fault need only one acknowledged write per shard, and so they pass. The scenario is unchanged; it needs the machine to itself.
