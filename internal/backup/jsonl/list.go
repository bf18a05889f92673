package jsonl

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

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
