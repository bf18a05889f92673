# One request's `read_query` took a gateway to 404 MiB

**Found by** the model-run test of the guards, with a get and 17 MiB of packed one-byte shard IDs.

**Cause.** The generated decoder expands each to 8 bytes in a growing slice, although a gateway ignores the field. Unknown fields of an operation were also forwarded, outside the batch's size limit.

**Fix** (`wire/decode.go`). A gateway skips the messages that only gateways set, and allows 128 bytes of unknown fields per message. Dropping those would silently ignore a newer SDK's option.
A storage node limits the query before it decodes it. It accepts any unknown fields, because an older gateway forwards them and an error would close that shared connection.

**Tests.** `TestReadQueryIsSkippedOrBounded`, `TestUnknownFieldsOfAClientAreBounded`.

**Cost.** One comparison for each field outside the fast path; not measured.
