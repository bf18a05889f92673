package redisimport

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gomodule/redigo/redis"

	"github.com/kiwave/kvgate/internal/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	fieldsPerQuery = 256
	// absentField is the reply of HPEXPIRETIME for a field that does not exist.
	absentField      = -2
	expiryRoundingMs = 1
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
	if hasErrorPrefix(findError(replies), "ERR unknown command") {
		r.lacksFieldExpiry.Store(true)
		return nil
	}
	return query.parseExpiries(replies[0])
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
		q.hasRemovedField = q.hasRemovedField || timeMs == absentField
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
