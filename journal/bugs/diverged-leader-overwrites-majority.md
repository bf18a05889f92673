# The repair let one diverged replica overwrite two correct ones

**Found by** a model-run test of the repair of diverged replicas.

**How it showed.** One follower diverged under bddeed1, and led when the rolling upgrade ended. Both other replicas were rebuilt from it, and 20 acknowledged
conditional puts were lost.

**Cause.** The leader always won, because clients have acted on its results. But the comparison starts right after a rolling upgrade has moved every leadership.

**Fix.** In both reports of divergence, the side with the acknowledged writes had the higher counter of key versions. A leader therefore loses if two replicas
agree on a higher one, and a follower with a higher one is not judged until a third counter is known. Letting the highest counter always win would let one
damaged follower beat two good replicas. Letting the majority always win would rebuild a leader that alone has the writes, which was the first bug.

**Test.** `TestLeaderThatLacksWritesOfBothFollowersIsRebuilt`, `TestFollowerWithMoreWritesIsNotJudgedWithoutThirdCounter`. Two tests of the first fix had given
both followers the same higher counter, which is this bug's input; their followers now differ from each other, or are lower.

**Cost.** Such a follower serves quorum reads until the third replica answers. If the only replica with the writes no longer leads, they are still lost; that
is a known issue.
