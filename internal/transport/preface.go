package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/kiwave/kvgate/internal/wire"
)

// preface is what each end sends first. It announces the limits of what that end will receive.
type preface struct {
	maxMessageBytes uint32
	// maxRequests is 0 for no cap. In a client's preface, its field has the size of the token that follows.
	maxRequests uint32
}

func (p preface) encode() []byte {
	return encodeGreeting(protocolMagic, p.maxMessageBytes, p.maxRequests)
}

func encodeGreeting(magic string, first, second uint32) []byte {
	encoded := append(make([]byte, 0, prefaceBytes), magic...)
	encoded = binary.BigEndian.AppendUint32(encoded, protocolVersion)
	encoded = binary.BigEndian.AppendUint32(encoded, first)
	return binary.BigEndian.AppendUint32(encoded, second)
}

func (e *RejectionError) encode() []byte {
	text := e.Message[:min(len(e.Message), maxErrorBytes)]
	return append(encodeGreeting(rejectionMagic, uint32(e.Code), uint32(len(text))), text...)
}

// exchangePrefaces is the client's side of the exchange. It returns the server's preface.
func exchangePrefaces(conn io.ReadWriter, token string) (preface, error) {
	if _, err := conn.Write(append(encodeGreeting(protocolMagic, MaxMessageBytes, uint32(len(token))), token...)); err != nil {
		return preface{}, err
	}
	return readPreface(conn)
}

// readPreface returns a *RejectionError if a rejection arrives instead.
func readPreface(reader io.Reader) (preface, error) {
	var encoded [prefaceBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return preface{}, fmt.Errorf("read preface: %w", err)
	}
	magic := string(encoded[:4])
	if magic != protocolMagic && magic != rejectionMagic {
		return preface{}, newMalformedError("preface has magic=%q, expected %q", magic, protocolMagic)
	}
	if version := binary.BigEndian.Uint32(encoded[4:]); version != protocolVersion {
		return preface{}, newMalformedError("preface has version=%d, expected %d", version, protocolVersion)
	}
	first, second := binary.BigEndian.Uint32(encoded[8:]), binary.BigEndian.Uint32(encoded[12:])
	if magic == protocolMagic {
		return preface{maxMessageBytes: first, maxRequests: second}, nil
	}
	text, err := readText(reader, "rejection", second, maxErrorBytes)
	if err != nil {
		return preface{}, err
	}
	code := wire.Code(first)
	if code != wire.CodeUnauthenticated && code != wire.CodePermissionDenied {
		code = wire.CodeUnavailable
	}
	return preface{}, &RejectionError{Code: code, Message: text}
}

// readToken reads a client's preface and returns the token after it.
func readToken(reader io.Reader) (string, error) {
	received, err := readPreface(reader)
	if err != nil {
		return "", err
	}
	return readText(reader, "token", received.maxRequests, MaxTokenBytes)
}

func readText(reader io.Reader, name string, sizeBytes, limitBytes uint32) (string, error) {
	if sizeBytes > limitBytes {
		return "", newMalformedError("%s has %d bytes, the limit is %d", name, sizeBytes, limitBytes)
	}
	text := make([]byte, sizeBytes)
	if _, err := io.ReadFull(reader, text); err != nil {
		return "", fmt.Errorf("read %s: %w", name, err)
	}
	return string(text), nil
}
