# A paused seed delayed the retries of the others

**Found by** a model-run test of the fixes for backups.

**How it showed.** One seed was paused and the other started 8 s late. `Dial` failed at its deadline of 15 s.

**Cause.** Each address was asked once per round, and a round lasted until its slowest address or name lookup timed out.

**Fix.** Until the first answer, the failed addresses are asked again within the round, at intervals of up to 1 s.

**Test.** `seeds.TestFailedAddressIsRetriedBesideASilentOne`.

**Cost.** More connection attempts while no seed answers.
