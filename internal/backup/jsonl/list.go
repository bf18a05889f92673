package jsonl

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A listExporter turns the rows of Redis lists into one line per element. It needs the live rows of one snapshot
// in key order, in which each header is followed by its elements.
type listExporter struct {
	// headPosition and expiresAtMs are those of the last header.
	headPosition, expiresAtMs uint64
}

func (e *listExporter) appendLine(buffer []byte, namespace string, row *wire.BackupRow) []byte {
	rowKey := rediscmd.DecodeListRowKey(row.PartitionKey, row.SortKey)
	if !rowKey.IsElement {
		e.headPosition, e.expiresAtMs = rediscmd.DecodeListExtent(row.Value).Head, row.ExpiresAtMs
		return buffer
	}
	buffer = appendKey(buffer, `{"namespace`, []byte(namespace))
	buffer = appendKey(buffer, `,"list_key`, rowKey.Key)
	buffer = strconv.AppendUint(append(buffer, `,"list_index":`...), rowKey.Position-e.headPosition, 10)
	return appendContent(buffer, row, e.expiresAtMs)
}

// A listElement is the content of a line with a list's key.
type listElement struct {
	index uint64
	value []byte
	// expiresAtMs is 0 if the line has no expiry time.
	expiresAtMs uint64
}

// isExpired reports whether the element's line deletes its list, at any index.
func (e listElement) isExpired() bool {
	return e.expiresAtMs != 0 && e.expiresAtMs <= uint64(time.Now().UnixMilli())
}

// parseListElement makes l.put a Redis transaction.
func (l *line) parseListElement(fields *lineJSON) error {
	var key, value []byte
	err := cmp.Or(
		selectField(&key, "list_key", fields.ListKey, "list_key_base64", fields.ListKeyBase64),
		selectField(&value, "value_text", fields.ValueText, "value", fields.Value),
		l.parseExpiry(fields),
	)
	switch keyMessage := rediscmd.ValidateKey(key); {
	case err != nil:
		return err
	case cmp.Or(fields.PartitionKey, fields.SortKey, fields.TTL) != nil || cmp.Or(fields.PartitionKeyBase64, fields.SortKeyBase64) != nil:
		return errors.New("partition_key, sort_key and ttl are not valid for a list element")
	case fields.IsHashExpiry:
		return errors.New("is_hash_expiry is not valid for a list element")
	case fields.ListIndex == nil:
		return errors.New("list_index is missing")
	case *fields.ListIndex > math.MaxInt64:
		return fmt.Errorf("list_index=%d exceeds the limit of %d", *fields.ListIndex, int64(math.MaxInt64))
	case keyMessage != "":
		return errors.New("list_" + strings.TrimPrefix(keyMessage, "ERR "))
	case len(value) > wire.MaxValueBytes:
		return fmt.Errorf("value is %d bytes, the limit is %d", len(value), wire.MaxValueBytes)
	}
	l.listKey, l.element = key, listElement{*fields.ListIndex, value, l.put.Options.GetExpiresAtMs()}
	l.put = l.element.newTransaction(key)
	return nil
}

// newTransaction deletes the key first at index 0, because a string would hide the list, and the fields of a hash
// would reappear after its last pop.
func (e listElement) newTransaction(key []byte) *wire.Operation {
	var commands [][][]byte
	if e.index == 0 {
		commands = append(commands, [][]byte{[]byte("del"), key})
	}
	return rediscmd.NewWriteTransaction(key, append(commands, [][]byte{
		[]byte(rediscmd.RestoreElementCommand), key, strconv.AppendUint(nil, e.index, 10), e.value, strconv.AppendUint(nil, e.expiresAtMs, 10),
	})...)
}

// maxCachedExpiries bounds a lane's listExpiries, beyond the lines in progress.
const maxCachedExpiries = 16 << 10

type listName struct{ namespace, key string }

// listExpiries has the expiry time, or 0, of the lists that a lane has written recently. Unlike the cluster, it
// still has that of a list which expires during the import.
type listExpiries map[listName]uint64

func (l *line) getListName() listName { return listName{l.namespace, string(l.listKey)} }

func (l *line) keepsListExpiry() bool { return l.element.index > 0 && l.element.expiresAtMs == 0 }

// inheritExpiries gives each element after the first that has no expiry time that of its list, because
// rediscmd.RestoreElementCommand replaces it. All earlier lines of the lane must be written.
func (i *importer) inheritExpiries(ctx context.Context, lines []*line, expiries listExpiries) error {
	if len(expiries) > maxCachedExpiries {
		clear(expiries)
	}
	unknownKeys := map[string][][]byte{}
	for _, current := range lines {
		if current.listKey == nil {
			continue
		}
		name := current.getListName()
		if _, isKnown := expiries[name]; !isKnown {
			if expiries[name] = 0; current.keepsListExpiry() {
				unknownKeys[name.namespace] = append(unknownKeys[name.namespace], current.listKey)
			}
		}
	}
	for namespace, keys := range unknownKeys {
		for batch := range slices.Chunk(keys, batchLineCount) {
			if err := i.readExpiries(ctx, namespace, batch, expiries); err != nil {
				return err
			}
		}
	}
	for _, current := range lines {
		if current.listKey == nil {
			continue
		}
		if name := current.getListName(); !current.keepsListExpiry() {
			expiries[name] = current.element.expiresAtMs
		} else if current.element.expiresAtMs = expiries[name]; current.element.expiresAtMs != 0 {
			current.put = current.element.newTransaction(current.listKey)
		}
	}
	return nil
}

func (i *importer) readExpiries(ctx context.Context, namespace string, keys [][]byte, expiries listExpiries) error {
	reads := make([]*wire.Operation, len(keys))
	for index, key := range keys {
		program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, 0), [][]byte{[]byte("pexpiretime"), key})
		reads[index] = &wire.Operation{Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(key), Value: program}
	}
	results, err := i.sender.SendOperations(ctx, namespace, reads)
	if err != nil {
		return fmt.Errorf("read the expiry times of lists: %w", err)
	}
	for index, result := range results {
		timeMs, isInteger := rediscmd.ParseInteger(bytes.Trim(result.Value, ":\r\n"))
		if !isInteger {
			return fmt.Errorf("read the expiry time of list_key=%.100q: the reply is %.100q", keys[index], result.Value)
		}
		expiries[listName{namespace, string(keys[index])}] = uint64(max(timeMs, 0))
	}
	return nil
}
