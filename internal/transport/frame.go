package transport

import (
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/wire"
)

// MaxMessageBytes is the size limit of a request, a response and a one-way message.
const MaxMessageBytes = 64 << 20

const (
	protocolMagic   = "KVGT"
	protocolVersion = 1
	prefaceBytes    = 16
	// rejectionMagic replaces protocolMagic in the answer of a server that does not admit the client.
	rejectionMagic = "KVNO"
	// MaxTokenBytes is the size limit of a client's token.
	MaxTokenBytes = 256

	headerBytes = 16
	// maxFramePayloadBytes bounds how long one frame can delay the others on its connection.
	maxFramePayloadBytes = 64 << 10
	// MaxUnfragmentedBytes is the largest message that is encoded in place. A larger one is copied twice more.
	MaxUnfragmentedBytes = maxFramePayloadBytes
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindOneWay
	kindResponse
	kindError
	// kindDropped replaces a response that did not fit in the server's output backlog.
	kindDropped
	// kindGoAway asks the client to open a replacement connection and then finish this one.
	kindGoAway
	// kindShutdown asks the client to finish this connection at once.
	kindShutdown
	// kindFinish is the last frame that a client sends.
	kindFinish
	// kindFinishAck confirms that the server has dispatched everything before kindFinish.
	kindFinishAck
)

func (k frameKind) hasPayload() bool { return k <= kindError }

const (
	flagFragment uint8 = 1 << iota
	flagLastFragment
)

// deniedMarker is the method field of a kindError frame for a call that the caller may not make.
const deniedMarker wire.Method = 1

// header identifies a message. Every fragment of the message repeats it.
type header struct {
	kind   frameKind
	method wire.Method
	callID uint64
}

func appendHeader(buffer []byte, h header, flags uint8, payloadBytes int) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(payloadBytes))
	buffer = append(buffer, byte(h.kind), flags)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.method))
	return binary.BigEndian.AppendUint64(buffer, h.callID)
}

func parseHeader(encoded []byte) (h header, flags uint8, payloadBytes uint32) {
	h = header{
		kind:   frameKind(encoded[4]),
		method: wire.Method(binary.BigEndian.Uint16(encoded[6:])),
		callID: binary.BigEndian.Uint64(encoded[8:]),
	}
	return h, encoded[5], binary.BigEndian.Uint32(encoded)
}
