# A conditional get had another status than documented

**Found by** a model-run test of the clients.

**How it showed.** `If-Match` on an absent key gave 404 instead of 412, and a malformed `If-None-Match` gave 200 instead of 400.

**Cause.** `serveGet` returned the 404 first, and only searched the header for a substring.

**Fix.** It follows docs/api.md in both cases. The same report named an empty `limit`, which stays valid: an empty scan parameter is an absent one.

**Test.** `TestConditionalGetOfAbsentKey`.

**Cost.** A client that sends a version without quotes gets 400 instead of the value.
