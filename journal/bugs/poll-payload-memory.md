# Long polls kept payloads that no pool covered

**Found by** the model-run test of the guards. 40 polls of the gateway list, each with an unknown field of 16 MiB, took a gateway to 1.3 GiB.

**Cause.** Every method had the message limit of a batch, but only a batch is charged after it has arrived. A storage node also buffered 64 MiB for a method that it then denied.

**Fix** (`transport/request_limits.go`, `decoder.go`). Probes, watches, status and telemetry requests have a limit of 1 KiB, checked at the frame's header. The payload of a denied method is not kept.

**Tests.** `TestLargePollClosesTheConnection`, `TestPayloadOfDeniedMethodIsNotBuffered`.

**Cost.** A later release cannot add a list to those requests. The largest has an address and a zone.
