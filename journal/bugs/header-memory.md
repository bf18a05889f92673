# Unfinished HTTP headers exhausted a node's memory

**Found by** the model-run test of the guards. With no credential, 1,600 connections with 4,000 empty headers each took a gateway to 841 MiB, and 64 with 1 MB took a storage node to 1.3 GiB.

**Cause.** net/http holds about 100 bytes for a header of 4, before any handler runs. The API limited only the bytes, and the admin and dashboard servers had the default of 1 MiB.

**Fix.** `connlimit.HeaderCounter` counts lines under net/http, on every HTTP port: at most 200 headers in 16 KiB. It does not parse. A read can include a body, so it fails only when
net/http asks for more input without having started a handler. Lines that were buffered with the previous request of a pipeline are not counted until the handler; they are at most 4 KiB.

**Test.** `TestHTTPPortsLimitTheHeadersOfEachRequest`.

**Cost.** A request with more than 200 headers is rejected. The time was not measured.
