package wire

import (
	"encoding/base64"

	"github.com/cespare/xxhash/v2"
)

// HashActionID returns the Request.ActionId of an ID that a client has chosen. It is never 0. Every protocol
// uses it, so that an ID has the same rank in all of them.
func HashActionID(text string) uint64 {
	return max(xxhash.Sum64String(text), 1)
}

// EncodeAction returns the action that request belongs to as a short URL-safe string.
func EncodeAction(request *Request) string {
	var header Request
	header.CopyAction(request)
	encoded, _ := header.MarshalVT() // Marshaling into a new buffer cannot fail.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// DecodeAction returns a request with the action in encoded, or nil if that is no result of EncodeAction.
func DecodeAction(encoded string) *Request {
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil
	}
	if header, err := (*Arena)(nil).DecodeClientRequest(data); err == nil && header.ActionId != 0 {
		return header
	}
	return nil
}

// CopyAction makes the request part of the action of source.
func (x *Request) CopyAction(source *Request) {
	x.ActionId, x.Priority, x.ActionInProgress = source.ActionId, source.Priority, source.ActionInProgress
	x.ActionOrigin, x.ActionPartition, x.ShedLevel = source.ActionOrigin, source.ActionPartition, source.ShedLevel
}
