# One batch of scans over small rows took a gateway to 380 MiB

- **Found by** the model-run tests of the SDK and of the data path: 300 scans over 10,000 rows with empty values.
- **Cause:** budgets and pools counted the 11 encoded bytes of such a row. Its decoded `Item` takes 112, and was allocated before the charge.
- **Fix:** a gateway, and a sidecar for HTTP, leave a page's items encoded (`wire.DecodeRelayedResponse`), so the encoded size is the real one. They
  forward those bytes, or iterate over them to write JSON. What is still decoded, such as the results of an atomic batch in a lookup, counts with
  its structs (`Result.MeasureMemory`). The same batch succeeds, and the gateway peaks at 83 MiB.
- **Rejected:** charging 112 bytes per row. A batch would get 413 after 3 MiB of small rows, where the documented limit is 32 MiB.
- **Tests:** `gateway.TestPagesOfSmallRowsHoldTheirEncodedSize`, `gateway.TestLookupIsChargedForItsDecodedResults`, `wire.TestRelayedPageKeepsItsItemsWithoutDecodingThem`.
- **Cost:** the protocol is unchanged. Speed was not measured.
