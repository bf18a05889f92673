package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"
)

const (
	// jsonFlushBytes is the size at which a response starts to be streamed, and that of each write.
	jsonFlushBytes = 48 << 10
	// base64ChunkBytes is a multiple of 3, so that only a value's last chunk has padding.
	base64ChunkBytes = 12 << 10
)

// jsonWriter encodes a 200 response. Unlike a reflecting encoder it streams within a value too, so a
// response holds one buffer besides its results, whatever their size.
type jsonWriter struct {
	exchange    *exchange
	buffer      []byte
	isStreaming bool
}

var jsonWriterPool = sync.Pool{New: func() any { return &jsonWriter{} }}

// writeJSON sends a 200 response whose results hold heldBytes of memory. If the response budget is
// used up and mayRefuse is set, it returns a refusal instead; that is only correct for a request that
// has changed nothing.
func (e *exchange) writeJSON(heldBytes int, mayRefuse bool, writeBody func(*jsonWriter)) *problem {
	if heldBytes += min(heldBytes, jsonFlushBytes); !e.download.tryAdd(heldBytes) {
		if mayRefuse {
			return newBufferRefusal("response")
		}
		e.download.add(heldBytes)
	}
	w := jsonWriterPool.Get().(*jsonWriter)
	w.exchange = e
	writeBody(w)
	if w.writeText("\n"); w.isStreaming {
		w.flush()
		e.writeChunk(nil)
	} else {
		e.writeResponse(http.StatusOK, contentTypeJSON, w.buffer)
	}
	*w = jsonWriter{buffer: w.buffer[:0]}
	jsonWriterPool.Put(w)
	return nil
}

func (w *jsonWriter) flush() {
	if !w.isStreaming {
		w.isStreaming = true
		w.exchange.sendBytes(w.exchange.startResponse(nil, http.StatusOK, contentTypeJSON, unknownLength))
	}
	w.exchange.writeChunk(w.buffer)
	w.buffer = w.buffer[:0]
}

func (w *jsonWriter) flushIfFull() {
	if len(w.buffer) >= jsonFlushBytes {
		w.flush()
	}
}

// writeText writes text as it is.
func (w *jsonWriter) writeText(text string) {
	w.buffer = append(w.buffer, text...)
}

func (w *jsonWriter) writeInteger(prefix string, value int64) {
	w.buffer = strconv.AppendInt(append(w.buffer, prefix...), value, 10)
}

// writeVersion writes a version field unless version is 0.
func (w *jsonWriter) writeVersion(version uint64) {
	if version != 0 {
		w.buffer = append(strconv.AppendUint(append(w.buffer, `,"version":"`...), version, 10), '"')
	}
}

// writeExpiry writes an expires_at_ms field unless expiresAtMs is 0.
func (w *jsonWriter) writeExpiry(expiresAtMs uint64) {
	if expiresAtMs != 0 {
		w.writeInteger(`,"expires_at_ms":`, int64(expiresAtMs))
	}
}

func (w *jsonWriter) writeBase64(prefix string, value []byte) {
	w.buffer = append(append(w.buffer, prefix...), '"')
	for len(value) > 0 && !w.exchange.isBroken {
		chunkBytes := min(len(value), base64ChunkBytes)
		start, encodedBytes := len(w.buffer), base64.StdEncoding.EncodedLen(chunkBytes)
		w.buffer = slices.Grow(w.buffer, encodedBytes)[:start+encodedBytes]
		base64.StdEncoding.Encode(w.buffer[start:], value[:chunkBytes])
		value = value[chunkBytes:]
		w.flushIfFull()
	}
	w.buffer = append(w.buffer, '"')
}

func (w *jsonWriter) writeArray(length int, writeElement func(index int)) {
	w.writeText("[")
	for index := 0; index < length && !w.exchange.isBroken; index++ {
		if index > 0 {
			w.writeText(",")
		}
		writeElement(index)
		w.flushIfFull()
	}
	w.writeText("]")
}

// appendString appends prefix and then text as a JSON string.
func appendString[Text string | []byte](buffer []byte, prefix string, text Text) []byte {
	// The error reports that U+FFFD has replaced invalid UTF-8, which only an error's detail can contain.
	buffer, _ = jsontext.AppendQuote(append(buffer, prefix...), text)
	return buffer
}
