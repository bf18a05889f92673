package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// The record of an opaque ID is permanent, but the user data in its result must not be. Such a result is
// detached: it is stored under the hour of the write, and so expires as the records of other IDs do.

// okReply certainly has no user data. An integer can be a counter's value.
var okReply = []byte("+OK\r\n")

// hasUserData reports whether result can have a value, or a failure's message, which can quote a key or a value.
func hasUserData(result *wire.Result) bool {
	return result.GetCode() != wire.CodeOK || len(result.GetValue()) > 0 && !bytes.Equal(result.Value, okReply) ||
		slices.ContainsFunc(result.GetDetail().GetResults(), hasUserData)
}

func (r *record) getResultSegment() segment {
	return segment{table: tableOpaqueResults, hour: r.resultHour}
}

// encodeResultKey returns the key of the detached result of the record at recordKey.
func (r *record) encodeResultKey(recordKey []byte) []byte {
	return append(r.getResultSegment().appendPrefix(make([]byte, 0, len(recordKey)+hourBytes)), recordKey[1:]...)
}

// recordResult is addRecord for a write that was applied at timeMs.
func (b *Batch) recordResult(key []byte, added *record, timeMs uint64) error {
	if b.isShareable(key, added) {
		return b.addSharedRecord(key, added)
	}
	if key[0] != tableOpaqueRecords || !wire.RuleDetachedResults.IsActive(b.state.EntryVersion) || added.isFence || !hasUserData(added.result) {
		return b.addRecord(key, added)
	}
	redacted := &record{
		operationType: added.operationType, digest: added.digest, result: &wire.Result{Code: added.result.Code},
		isDetached: true, resultHour: uint32(timeMs / hourMs),
	}
	if reply := b.redactReply(added); reply != nil {
		redacted.result.Value = reply
	} else if added.isApplied() {
		redacted.result.Code = wire.CodeResultExpired
	}
	// A backup's record can be redacted already, although this cluster's watermark is still below its hour.
	if !redacted.getResultSegment().isExpired(b.state.RequestWatermarkMs) && !added.result.EqualVT(redacted.result) {
		if err := b.addRecord(redacted.encodeResultKey(key), added); err != nil {
			return err
		}
	}
	return b.addRecord(key, redacted)
}

// redactReply returns the permanent form of a Redis reply that can mean that its command did nothing, or nil. As
// wire.CodeResultExpired, such a command would count as applied.
func (b *Batch) redactReply(added *record) []byte {
	reply := added.result.GetValue()
	if !wire.RuleRedactedReplies.IsActive(b.state.EntryVersion) || added.operationType != wire.OpRedisWrite || len(reply) == 0 || bytes.IndexByte(reply, '\n') != len(reply)-1 {
		return nil
	}
	switch text := string(reply); {
	case text == "_\r\n" || text == rediscmd.NullArray || text == ":0\r\n":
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

// attachResult returns the detached record at key with its whole result, or with a message that it has expired.
func (v *view) attachResult(id requestID, key []byte, stored *record, watermarkMs uint64) (*record, error) {
	// The batch that advances the watermark still sees the results that it will delete.
	if !stored.getResultSegment().isExpired(watermarkMs) {
		if whole, err := v.getRecord(stored.encodeResultKey(key)); whole != nil || err != nil {
			return whole, err
		}
	}
	if stored.result.Code == wire.CodeOK {
		return stored, nil
	}
	format := "request_id=%q failed before %s; the message is kept for only %s"
	if stored.isApplied() {
		format = "applied, result expired: request_id=%q was applied before %s; a result is kept for only %s"
	}
	stored.result = wire.NewFailure(stored.result.Code, format, id.raw, formatTime(stored.getResultSegment().getEndMs()), wire.RequestIDRetention)
	return stored, nil
}

// requestPurge makes the next Store.PurgeRecords compact segments, also after a restart. The request is
// local to the store. Its key is unique, so that completing one never removes a later one.
func (b *Batch) requestPurge(batch *pebble.Batch, segments ...segment) error {
	for _, purged := range segments {
		key := binary.BigEndian.AppendUint64(purged.appendPrefix([]byte{tablePurges}), b.state.Shard.ShardId)
		if err := batch.Set(binary.BigEndian.AppendUint64(key, b.state.AppliedIndex), purged.appendPrefix(nil), nil); err != nil {
			return err
		}
	}
	return nil
}

// PurgeRecords compacts the key ranges in which request records have expired. A deletion only hides their
// bytes, and a store with few writes would keep them on disk indefinitely.
func (s *Store) PurgeRecords(ctx context.Context) error {
	if err := s.engine.Acquire(); err != nil {
		return err
	}
	defer s.engine.Release()
	keys, prefixes, err := s.listPurges()
	if err != nil || len(keys) == 0 {
		return err
	}
	for _, prefix := range slices.CompactFunc(prefixes, bytes.Equal) {
		// The end of the range is inclusive, and no record key is a bare prefix.
		if err := s.db.Compact(ctx, prefix, layout.GetPrefixEnd(prefix), true); err != nil {
			return err
		}
	}
	return s.engine.Commit(func(batch *pebble.Batch) (err error) {
		for _, key := range keys {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return err
	})
}

// listPurges returns the keys of the requests, and the key prefix of each one's segment, in order.
func (s *Store) listPurges() (keys, prefixes [][]byte, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tablePurges}, UpperBound: []byte{tablePurges + 1}})
	if err != nil {
		return nil, nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keys, prefixes = append(keys, bytes.Clone(iterator.Key())), append(prefixes, bytes.Clone(iterator.Value()))
	}
	return keys, prefixes, iterator.Close()
}
