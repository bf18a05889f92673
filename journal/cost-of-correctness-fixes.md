# What the correctness fixes cost

bddeed1 and bb724b77 ran alternately, three times each, alone on 32 vCPUs of an AMD EPYC host, with the commands of [Benchmarks](benchmark-history.md#throughput-and-latency).
Later commits change the controller, imports and the packages, and not the path of a call. Nothing was tuned. No run had a wrong answer, or a refused or failed action.

| Figure | bddeed1 | bb724b77 | Change of the median |
| --- | --- | --- | --- |
| Saturated, 3 storage nodes, million calls/s | 1.173, 1.265, 1.220 | 1.238, 1.283, 1.200 | +2%, within the range |
| Its server CPU per call, µs | 15.92, 14.66, 15.14 | 15.20, 14.74, 15.80 | 0% |
| Saturated, 24 storage nodes, million calls/s | 0.747, 0.838, 0.819 | 0.764, 0.803, 0.806 | -2%, within the range |
| Its server CPU per call, µs | 29.24, 26.05, 26.87 | 28.01, 27.26, 27.43 | +2%, within the range |
| Unloaded action p50, ms | 11.58, 11.71, 13.76 | 13.18, 13.31, 14.40 | +14%, within the range, but higher in each pair |
| Action p50 at 1,000 actions/s, ms | 16.51, 16.19, 16.89 | 17.41, 17.54, 17.54 | +6% |
| Action p99 at that rate, ms | 24.19, 24.83, 24.70 | 24.83, 25.86, 25.73 | +4% |
| Server CPU per call at that rate, µs | 30.71, 29.00, 33.50 | 34.59, 35.00, 34.73 | +13% |

The cost was not attributed to single fixes. The host made the machine's CPUs wait for 11 to 13 s in each minute of bddeed1's runs, and for 4 to 18 s in the others'.

## The earlier comparison, of bddeed1 with 8f21311

In this text, "today" is bddeed1 and "the last release" is 8f21311.

**The throughput and latency targets are missed.** Saturated throughput is 1.1 to 1.3 times that of the last release on 3 storage nodes, and 1.25 to 1.5 times on 24. The lower figures are from a quiet host.

The two versions ran alternately, three times each. A cell has the median, with the range in parentheses. The host withheld more CPU from the release's runs, and the quietest pair
gave 1.2 and 1.4 times. Each version was driven by its own kvbench, and today's starts an unloaded action about 0.4 ms sooner and has fewer timer wake-ups. No run had a wrong answer or a failed action.

| Figure | bddeed1 | 8f21311 | Floor | Target |
| --- | --- | --- | --- | --- |
| Saturated, 3 storage nodes, million calls/s | 1.36 (1.31 to 1.39) | 1.07 (0.95 to 1.17) | 2.70 | Twice the last release: **missed** |
| Its server CPU per call, µs | 13.8 (13.1 to 14.2) | 18.5 (17.4 to 20.0) | 6.3 | |
| Its client CPU per call, µs | 4.5 (4.4 to 4.5) | 4.8 (4.4 to 4.9) | | |
| Saturated, 24 storage nodes, million calls/s | 0.88 (0.84 to 0.91) | 0.58 (0.44 to 0.62) | 1.61 | Twice the last release: **missed** |
| Its server CPU per call, µs | 25.0 (24.1 to 25.9) | 40.9 (38.8 to 53.6) | 14.5 | |
| Unloaded action p50, ms | 10.9 (10.2 to 12.5) | 14.8 (13.0 to 15.2) | 5.1 | 7: **missed** |
| Action p50 at 1,000 actions/s, ms | 14.5 (14.5 to 15.7) | 19.2 (18.4 to 20.1) | | |
| Action p99 at that rate, ms | 21.1 (21.0 to 23.2) | 28.3 (27.3 to 30.2) | | |
| Server CPU per call at that rate, µs | 30.9 (30.1 to 32.2) | 40.1 (39.9 to 42.2) | | |
