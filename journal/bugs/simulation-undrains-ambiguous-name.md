# The simulation undrained a node by a name that two identities had

**Found by** seed 4100393 of the simulation, in 1 of 2,000 seeds and in 5 of 12 repeats.

**How it showed.** Before its lasting fault, the harness got "node s1 is ambiguous" for 30 s. No answer was wrong.

**Cause.** The node quarantined a corrupt table and rejoined empty 0.9 s after its address had changed. A node replaces its predecessor only with the same name
and address, so the former identity stayed listed, and a command must then give the ID, as its error says. The harness gave the name.

**Fix.** The harness uses the ID that the node reports. Its faults and checks are unchanged.

**Test.** That seed passes 30 of 30 repeats.

**Cost.** None.
