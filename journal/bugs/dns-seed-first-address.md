# A paused gateway at a DNS seed's first address stopped every `Dial`

- **Found by** the model-run test of the SDK. With three addresses in a fixed order and the first one paused or silent, every command exited with 5.
- **Cause:** `net.Dialer` starts at the first address, and a paused process's kernel accepts the connection. Each round started over.
- **Fix:** the selection of a cluster asks each address of a name at once. Any other dial of a name starts at a random address, so a redial can reach another.
- **Test:** `TestDialAsksEveryAddressOfAName`, `TestDialsOfANameSpreadOverItsAddresses`.
- **Cost:** a second lookup if the first address fails, or the name has only one of the preferred IP version beside others. Not measured.
