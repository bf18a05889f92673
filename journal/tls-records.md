# The records of accepted TLS connections

**Problem.** A `tls.Conn` keeps its input buffers at the largest size that its peer has caused, so 4,080 connections took a gateway to 350 MiB ([the bug](bugs/tls-input-buffers.md)).
The first fix freed three private fields by reflection. It was verified only for Go 1.26, so a build with any later release lost the bound without an error.

**Decision.** Package tls runs the handshake: certificates, key exchange, tickets and version checks. `transport/tlsrecord` then takes the two traffic secrets from `Config.KeyLogWriter` and protects the records
with the AEADs of the standard library and `x/crypto`, as kernel TLS does. The `tls.Conn` is dropped. Dialed connections still use package tls throughout, so every connection between nodes checks one implementation against the other.

## Options

The heap is that of one idle connection, with both its sockets, after 48 KiB in records of 16 KiB. It is the range of three runs of `TestIdleStreamKeepsNothingOfItsHandshakeOrItsRecords`.

| Option | Heap in bytes | Result |
| --- | --- | --- |
| Leave the buffers alone | 46,975 to 47,136 | 4,096 connections hold 184 MiB of a gateway's 256 |
| Reflection | 4,706 to 4,731 | Depends on private fields. It is in the history of `transport/tls_input_go126.go` |
| Pass package tls one record at a time | Not built | `readFromUntil` grows `rawInput` to the record and 512 bytes, and nothing shrinks it. That is at least 16.5 KiB after one large record |
| `tls.QUICServer`, which exports its secrets | Not built | It requires the QUIC transport parameters, which no TLS client sends |
| Own record protection | 4,014 to 4,123 | Kept |

An [earlier review](http-overhead.md#open) rejected the last option because it needs both directions. It does, since the answer to a key update needs the outbound keys. The rest was simpler than expected, because every port has only TLS 1.3.

## What needed care

- **The first outbound sequence number.** Package tls sends its session ticket with the traffic keys, either in the flight of its Finished or after the client's, or it sends none. A guess that is too low would reuse a nonce.
  `Accept` keeps what was sent and tries to open each record with those keys. The number that open is exact.
- **Data behind the client's Finished.** Package tls reads ahead, so each read during the handshake ends with its record, and the excess goes to the session.
- **Resumption.** Each connection needs a copy of the configuration for its key log, and a copy generates its own ticket keys. The copy therefore wraps tickets with the original's.
- **Key updates.** The answer goes before the next data, as RFC 8446 allows. The reader thus never writes, and many requests cost one answer.

## Cost

CPU time of both ends on one core of a shared machine, in µs, as the range of alternating runs. The differences are within the noise.

| | Runs | Reflection | Own records |
| --- | --- | --- | --- |
| Binary call of 128 bytes | 9 | 16.3 to 24.7, 15 allocations | 15.8 to 23.7, 13 allocations |
| Binary call of 60 KiB | 3 | 125 to 130 | 118 to 126 |
| Stream echo of 128 bytes | 3 | 8.4 to 10.1 | 8.1 to 10.3 |
| Stream echo of 64 KiB | 3 | 102 to 125 | 105 to 114 |
| Handshake and one byte | 3 | 1,010 to 1,027, 136 KB allocated | 978 to 1,019, 147 KB allocated |

The project now owns about 400 lines of protocol code that Go's security fixes do not reach, and no cryptographer has reviewed them. `GODEBUG=fips140=only` forbids GCM with a caller's nonce, so by reading a server cannot run in that mode.
A peer sees two differences: the alert for an invalid record arrives when the connection closes, and a `change_cipher_spec` after the handshake is an error.

## Tests

The five tests of the bound passed without an edit. Only their check that the reflection is compiled in was then removed. `TestSessionContinuesAfterEveryKindOfHandshake` uses Go's client, and
`TestOpenSSLUsesEveryCipherSuiteAcrossKeyUpdates` uses OpenSSL's. The tests of `tlsrecord` replay, drop and change records.
