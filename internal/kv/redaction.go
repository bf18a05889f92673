package kv

import (
	"bytes"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A redacted result says only whether its write was applied, and the code of a failure. It is what remains of a result with
// user data once that has expired or is purged.

// okReply certainly has no user data. An integer can be a counter's value.
var okReply = []byte("+OK\r\n")

// hasUserData reports whether result can have a value, or a failure's message, which can quote a key or a value.
func hasUserData(result *wire.Result) bool {
	return result.GetCode() != wire.CodeOK || len(result.GetValue()) > 0 && !bytes.Equal(result.Value, okReply) ||
		slices.ContainsFunc(result.GetDetail().GetResults(), hasUserData)
}

// isRedactable reports whether redact would change the record's result.
func (r *record) isRedactable() bool {
	if r.isFence || !hasUserData(r.result) {
		return false
	}
	code, value := r.getRedactedResult(true)
	return code != r.result.Code || !bytes.Equal(value, r.result.Value) || r.result.Detail != nil
}

// redact removes the user data from a keyed record.
func (r *record) redact() {
	if r.isRedactable() {
		code, value := r.getRedactedResult(true)
		r.result = &wire.Result{Code: code, Value: value}
	}
	r.owner = resultOwner{}
}

// getRedactedResult returns the permanent fields of a result that hasUserData. keepsReply is wire.RuleRedactedReplies.
func (r *record) getRedactedResult(keepsReply bool) (code wire.Code, value []byte) {
	if keepsReply && r.operationType == wire.OpRedisWrite {
		if reply := redactReply(r.result.Value); reply != nil {
			return r.result.Code, reply
		}
	}
	if r.isApplied() {
		return wire.CodeResultExpired, nil
	}
	return r.result.Code, nil
}

// redactReply returns the permanent form of a Redis reply that can mean that its command did nothing, or nil. As
// wire.CodeResultExpired, such a command would count as applied.
func redactReply(reply []byte) []byte {
	switch {
	case len(reply) == 0 || bytes.IndexByte(reply, '\n') != len(reply)-1:
		return nil
	case string(reply) == "_\r\n" || string(reply) == rediscmd.NullArray || string(reply) == ":0\r\n":
		return reply
	case reply[0] != rediscmd.TypeError:
		return nil
	}
	// A script chooses the whole text of its error, so only a known first word is free of user data.
	code, _, _ := strings.Cut(string(reply[1:]), " ")
	if code != "WRONGTYPE" && code != "CROSSSLOT" && code != "NOSCRIPT" {
		code = "ERR"
	}
	return rediscmd.AppendError(nil, code+" the command failed, and its message is no longer kept")
}

// getClientResult returns the record's result, with a message if that is redacted. wire.CodeNotFound needs none.
func (r *record) getClientResult(id requestID) *wire.Result {
	if code := r.result.Code; code == wire.CodeOK || code == wire.CodeNotFound || r.result.Detail != nil {
		return r.result
	}
	format := "request_id=%q has failed; the message is kept for only %s, or until its partition is purged"
	if r.isApplied() {
		format = "applied, result expired: request_id=%q was applied; a result is kept for only %s, or until its partition is purged"
	}
	return wire.NewFailure(r.result.Code, format, id.raw, wire.RequestIDRetention)
}
