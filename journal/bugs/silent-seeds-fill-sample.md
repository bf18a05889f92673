# Paused seeds filled the sample and delayed `Dial`

**Found by** a model-run test of the SDK.

**How it showed.** With 11 of 12 seeds paused, `Dial` took up to 4.5 s. The docs say 1 s.

**Cause.** The SDK asks 5 seeds at a time, and a silent one kept its slot until its timeout. The grace period started only after the live seed had got a slot.

**Fix.** Until the first answer, the sample grows fourfold in each quarter of the grace period. The time that the answering address has waited for this is deducted from the grace period, up to half of it.
Asking all seeds at once would make a DNS name of a large fleet cost a connection per gateway in every `Dial`.

**Test.** `seeds.TestSilentSampleDelaysByAtMostGracePeriod`, `seeds.TestAnswerEndsGrowthOfSample`.

**Cost.** If the first answer takes over 250 ms, a `Dial` with many seeds opens more than 5 connections. A seed that is asked late has 500 or 750 ms to outvote the first answer.
