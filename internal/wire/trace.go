package wire

import (
	"encoding/hex"
	"strings"
)

// traceParentLength is the length of a W3C traceparent of version 00: "00-<trace ID>-<span ID>-<flags>".
const traceParentLength = 55

// FormatTraceParent returns the Request.TraceParent for a sampled span.
func FormatTraceParent(traceID [16]byte, spanID [8]byte) string {
	text := append(make([]byte, 0, traceParentLength), "00-"...)
	text = append(hex.AppendEncode(text, traceID[:]), '-')
	return string(append(hex.AppendEncode(text, spanID[:]), "-01"...))
}

// ParseTraceParent reads a W3C traceparent. isSampled is false for an invalid one, which the
// standard says to ignore. It does not allocate.
func ParseTraceParent(text string) (traceID [16]byte, spanID [8]byte, isSampled bool) {
	if len(text) < traceParentLength || text[2] != '-' || text[35] != '-' || text[52] != '-' {
		return traceID, spanID, false
	}
	// Only a later version may have more fields.
	if len(text) > traceParentLength && (text[:2] == "00" || text[traceParentLength] != '-') {
		return traceID, spanID, false
	}
	var version, flags [1]byte
	isSampled = decodeLowerHex(flags[:], text[53:55]) && flags[0]&1 == 1 &&
		decodeLowerHex(version[:], text[:2]) && version[0] != 0xff &&
		decodeLowerHex(traceID[:], text[3:35]) && traceID != [16]byte{} &&
		decodeLowerHex(spanID[:], text[36:52]) && spanID != [8]byte{}
	return traceID, spanID, isSampled
}

// NormalizeTraceParent returns text in version 00 if it is valid and sampled, and otherwise "".
func NormalizeTraceParent(text string) string {
	if traceID, spanID, isSampled := ParseTraceParent(text); isSampled {
		return FormatTraceParent(traceID, spanID)
	}
	return ""
}

func decodeLowerHex(decoded []byte, text string) bool {
	_, err := hex.Decode(decoded, []byte(text))
	return err == nil && !strings.ContainsAny(text, "ABCDEF")
}
