# The sidecar's memory for replies

200 connections that pipelined three `GET` of a 4 MiB value and read nothing took 2.7 GiB. The budget was consulted only
after a reply had been fetched and copied twice, and a blocked connection also kept the whole frame that its reply was part of.

A reply's size is unknown before the read. Reserving the worst case, 8 MiB, for every command would allow 16 commands in
flight. So a result is charged when it arrives, and one that does not fit is dropped at once and fetched again after its size
has been reserved. For a write, the second fetch is a retry with the same request ID, which returns the recorded reply.
A connection with unread replies runs no command while it holds more than is free. One that has read nothing for 1 s is closed
when others are refused. At first that also required it to hold more than was free. A test then hung now and again: connections
that are each below that can together leave no room for a reply of 4 MiB.

Peak resident memory of the sidecar in two runs, with the cluster on 3 cores of a loaded machine. The second has the present eviction,
the soft limit of the Go heap, and shared `GETEX` replies.

| Input | Peak, MiB | Failures of small commands through the same sidecar |
| --- | --- | --- |
| 200 Redis connections, three `GET` each, no reads | 419, 431 | 1 of 1,115; none of 1,131, the slowest in 1.3 s |
| The same with `GETEX` | 265, 431 | 1 of 621; none of 501 |
| 2,000 HTTP connections, one get each, no reads | 204, 193 | None of 1,508; none of 1,668 |
| 40 Redis connections that read five replies each, first run only | 178 | Not measured. All 200 replies were served |

In both runs of the first input, a gateway refused the first of four 4 MiB reads of a healthy client, since it has the same tenant.

The first read of a large value is still made without a reservation in the sidecar. Gateways bound how many of those are in
flight. Passing the sidecar's reservation on to the storage node would avoid that read, and was not built.

## Exact rules that the manual leaves out

| Limit | Value | Past it |
| --- | --- | --- |
| Inline command; any command before `AUTH` | 64 KiB; 16 arguments of 4 KiB, and 8 KiB in all | The connection closes |
| Arguments of all running commands across partitions that have over 256 | 131,072 | `OVERLOADED` after `--timeout` |
| Replies of all connections | 128 MiB, and 32 MiB more for small ones | After `--timeout`, a read gets `OVERLOADED` and a write `OUTCOMEUNKNOWN` |
| Incomplete or waiting commands and open transactions | 64 MiB in all | `OVERLOADED` |
| Operations that wait for the cluster | 131,072, and down to 4,096 while the cluster is slow | `OVERLOADED` for long pipelines |
| Unresolved unknown outcomes of one connection | 8,192, or fewer once all take 16 MiB | `UNAVAILABLE` until they are resolved |
