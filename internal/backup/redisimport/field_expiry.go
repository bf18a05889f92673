package redisimport

import (
	"fmt"
	"slices"

	"github.com/gomodule/redigo/redis"

	"github.com/kiwave/kvgate/internal/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	fieldsPerQuery = 256
	// absentField is the reply of HPEXPIRETIME for a field that does not exist.
	absentField = -2
)

// A fieldQuery asks for the expiry times of some fields of a hash.
type fieldQuery struct {
	*entry
	// pairs is a part of the entry's content.
	pairs [][]byte
}

// readFieldExpiries follows the read of entries, because HPEXPIRETIME needs the names of the fields.
func (r *keyReader) readFieldExpiries(c sourceConnection, entries []*entry, pipelineBytes int) error {
	var queries []fieldQuery
	for _, current := range selectReadable(entries) {
		if current.keyType == hashType {
			for pairs := range slices.Chunk(current.content, 2*fieldsPerQuery) {
				queries = append(queries, fieldQuery{current, pairs})
			}
		}
	}
	for len(queries) > 0 && !r.lacksFieldExpiry.Load() {
		pipeline := takeLeading(&queries, pipelineBytes, func(query fieldQuery) int { return len(query.pairs) / 2 * replyOverheadBytes })
		if err := runPipeline(c, pipeline, fieldQuery.listCommands, r.parseFieldExpiries); err != nil {
			return err
		}
	}
	return nil
}

func (q fieldQuery) listCommands() []sourceCommand {
	arguments := []any{q.key, "FIELDS", len(q.pairs) / 2}
	for pair := range slices.Chunk(q.pairs, 2) {
		arguments = append(arguments, pair[0])
	}
	return []sourceCommand{newSourceCommand("HPEXPIRETIME", arguments...)}
}

func (r *keyReader) parseFieldExpiries(query fieldQuery, replies []any) error {
	timesMs, err := redis.Int64s(replies[0], nil)
	switch {
	case hasErrorPrefix(err, "ERR unknown command"):
		r.lacksFieldExpiry.Store(true)
		return nil
	case err != nil:
		return err
	case len(timesMs) != len(query.pairs)/2:
		return fmt.Errorf("HPEXPIRETIME returned %d times, expected %d", len(timesMs), len(query.pairs)/2)
	}
	for index, timeMs := range timesMs {
		if timeMs == absentField {
			// Whether the field had an expiry time is unknown, so it is copied as one that has expired.
			query.hasRemovedField, timeMs = true, 1
		}
		if timeMs > 0 && (query.expiresAtMs == 0 || timeMs < query.expiresAtMs) {
			if query.fieldExpiries == nil {
				query.fieldExpiries = map[string]int64{}
			}
			query.fieldExpiries[string(query.pairs[2*index])] = timeMs
		}
	}
	return nil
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
