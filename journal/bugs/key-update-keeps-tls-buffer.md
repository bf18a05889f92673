# After a TLS key update, an idle connection kept its largest buffer

**Found by** the model-run test of TLS, as a lead from reading [the fix of the input buffers](tls-input-buffers.md).

**How it showed.** 3,000 connections to a sidecar's Redis port each sent a command of 16 KB and a key update, and then stayed idle. The live heap was 98 MiB, and 71 MiB without the key updates.
The HTTPS ports have the same listener.

**Cause.** The buffer was trimmed before each `Read` of the `tls.Conn`. After a record without plaintext, that call reads the socket again, and blocked with the buffer of the earlier record.

**Fix** (`transport/tls_stream.go`). After the handshake, each read of the socket must follow a trim. Any other returns a temporary error, after which the stream trims and continues. The heap is then 71 MiB with and without key updates.

**Test.** `TestStreamFreesItsBufferAfterKeyUpdate`, also with padded and fragmented updates.

**Cost.** One more call of `Read` on the `tls.Conn` for each further socket read of a record, and no system call. Not measured.
