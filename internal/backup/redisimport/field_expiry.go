package redisimport

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gomodule/redigo/redis"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// fieldQueryBytes is about the size of the replies to one fieldQuery.
	fieldQueryBytes = 16 << 10
	// absentField is the reply of HPEXPIRETIME for a field that does not exist.
	absentField      = -2
	expiryRoundingMs = 1
)

// A fieldQuery asks for the values and expiry times of some fields of a hash. The queries of one hash share a WATCH,
// so their replies are of one moment unless the last one reports a change.
type fieldQuery struct {
	*entry
	// pairs is a part of the entry's content.
	pairs           [][]byte
	isFirst, isLast bool
}

// readFieldExpiries follows the read of entries, because HPEXPIRETIME needs the names of the fields. It reads the
// values and the hash's expiry time again, because a write in between can have changed them along with the fields' times.
func (r *keyReader) readFieldExpiries(c sourceConnection, entries []*entry, pipelineBytes int) error {
	var queries []fieldQuery
	for _, current := range selectReadable(entries) {
		if current.keyType == hashType && !r.lacksFieldExpiry.Load() {
			queries = append(queries, listFieldQueries(current)...)
		}
	}
	// A hash's queries are always completed, because the last one ends the WATCH.
	for len(queries) > 0 && (!queries[0].isFirst || !r.lacksFieldExpiry.Load()) {
		pipeline := takeLeading(&queries, pipelineBytes, func(query fieldQuery) int { return estimateReplyBytes(query.pairs) })
		if err := runPipeline(c, pipeline, fieldQuery.listCommands, r.parseFieldExpiries); err != nil {
			return err
		}
	}
	return nil
}

func listFieldQueries(e *entry) (queries []fieldQuery) {
	rows := slices.Collect(slices.Chunk(e.content, 2))
	for start := 0; len(rows) > 0; {
		end := start + 2*len(takeLeading(&rows, fieldQueryBytes, estimateReplyBytes))
		queries = append(queries, fieldQuery{entry: e, pairs: e.content[start:end], isFirst: start == 0, isLast: len(rows) == 0})
		start = end
	}
	return queries
}

func estimateReplyBytes(pairs [][]byte) (sizeBytes int) {
	for pair := range slices.Chunk(pairs, 2) {
		sizeBytes += replyOverheadBytes + len(pair[1])
	}
	return sizeBytes
}

func (q fieldQuery) listCommands() (commands []sourceCommand) {
	var fields []any
	for pair := range slices.Chunk(q.pairs, 2) {
		fields = append(fields, pair[0])
	}
	if q.isFirst {
		commands = append(listWatchCommands(q.entry), newSourceCommand("HLEN", q.key))
	}
	commands = append(commands, newSourceCommand("HMGET", append([]any{q.key}, fields...)...),
		newSourceCommand("HPEXPIRETIME", append([]any{q.key, "FIELDS", len(fields)}, fields...)...))
	if q.isLast {
		commands = append(commands, checkWatchCommands...)
	}
	return commands
}

func (r *keyReader) parseFieldExpiries(query fieldQuery, replies []any) error {
	if err := findError(replies); hasErrorPrefix(err, "ERR unknown command") {
		r.lacksFieldExpiry.Store(true)
		return nil
	} else if err != nil {
		return err
	}
	if query.isFirst {
		query.expiresAtMs = 0
		length, err := redis.Int(replies[3], parseExpiry(query.entry, replies[1], replies[2]))
		if err != nil {
			return err
		}
		query.hasChanged, replies = length != len(query.content)/2, replies[4:]
	}
	values, err := redis.ByteSlices(replies[0], nil)
	if err != nil {
		return err
	} else if len(values) != len(query.pairs)/2 {
		return fmt.Errorf("HMGET returned %d values, expected %d", len(values), len(query.pairs)/2)
	}
	for index, value := range values {
		query.pairs[2*index+1] = value
		query.hasChanged = query.hasChanged || value == nil
	}
	query.hasChanged = query.hasChanged || query.isLast && replies[3] == nil
	return query.parseExpiries(replies[1])
}

// parseExpiries takes the reply of HPEXPIRETIME.
func (q fieldQuery) parseExpiries(reply any) error {
	timesMs, err := redis.Int64s(reply, nil)
	if err != nil {
		return err
	} else if len(timesMs) != len(q.pairs)/2 {
		return fmt.Errorf("HPEXPIRETIME returned %d times, expected %d", len(timesMs), len(q.pairs)/2)
	}
	for index, timeMs := range timesMs {
		q.hasChanged = q.hasChanged || timeMs == absentField
		if timeMs > 0 && (q.expiresAtMs == 0 || timeMs < q.expiresAtMs) {
			if q.fieldExpiries == nil {
				q.fieldExpiries = map[string]int64{}
			}
			q.fieldExpiries[string(q.pairs[2*index])] = timeMs
		}
	}
	return nil
}

// keepHashExpiry drops the own expiry time of the first field in byte order if the hash has one. A row has one time,
// and kvgate reads a hash's from that row, so later fields would otherwise never expire.
func (e *entry) keepHashExpiry() {
	if e.expiresAtMs == 0 || len(e.fieldExpiries) == 0 {
		return
	}
	firstField := e.content[0]
	for pair := range slices.Chunk(e.content, 2) {
		if bytes.Compare(pair[0], firstField) < 0 {
			firstField = pair[0]
		}
	}
	timeMs := e.fieldExpiries[string(firstField)]
	// TIME and PTTL give the hash's time only to within their rounding.
	if delete(e.fieldExpiries, string(firstField)); timeMs != 0 && timeMs < e.expiresAtMs-expiryRoundingMs {
		e.inexactField = firstField
	}
}

// encodeExpiringFields returns atomic batches of puts for rows of e, because no Redis command of kvgate sets the
// expiry time of one field.
func encodeExpiringFields(e *entry, rows [][][]byte) (operations []*wire.Operation) {
	key := []byte(e.key)
	for len(rows) > 0 {
		batch := &wire.OperationOptions{}
		for _, row := range takeLeading(&rows, transactionBytes, getRowBytes) {
			batch.Operations = append(batch.Operations, &wire.Operation{
				Type: wire.OpPut, SortKey: append(rediscmd.AppendSortKeyPrefix(nil, key), row[0]...), Value: row[1],
				Options: &wire.OperationOptions{ExpiresAtMs: uint64(e.fieldExpiries[string(row[0])])},
			})
		}
		operations = append(operations, &wire.Operation{Type: wire.OpAtomicBatch, PartitionKey: rediscmd.GetPartitionKey(key), Options: batch})
	}
	return operations
}
