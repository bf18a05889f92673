package jsonl

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/kiwave/kvgate/internal/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A listExporter turns the rows of Redis lists into one line per element. It needs the rows of each list in
// key order, in which the header is first. It is safe for concurrent use.
type listExporter struct {
	mutex     sync.Mutex
	openLists map[listID]*openList
}

type listID struct {
	namespaceID uint32
	key         string
}

// An openList is a list whose last element has not been exported.
type openList struct {
	rediscmd.ListExtent
	expiresAtMs uint64
	nextIndex   int64
}

func (e *listExporter) appendLine(buffer []byte, namespace string, row *wire.BackupRow) []byte {
	rowKey := rediscmd.DecodeListRowKey(row.PartitionKey, row.SortKey)
	index, expiresAtMs, isElement := e.observeRow(rowKey, row)
	if !isElement {
		return buffer
	}
	buffer = appendKey(buffer, `{"namespace`, []byte(namespace))
	buffer = appendKey(buffer, `,"list_key`, rowKey.Key)
	buffer = strconv.AppendInt(append(buffer, `,"list_index":`...), index, 10)
	return appendContent(buffer, row, expiresAtMs)
}

// observeRow skips an element outside its header, which an export sees if it continues from a later snapshot.
func (e *listExporter) observeRow(rowKey rediscmd.ListRowKey, row *wire.BackupRow) (index int64, expiresAtMs uint64, isElement bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	id := listID{row.NamespaceId, string(rowKey.Key)}
	if !rowKey.IsElement {
		e.openLists[id] = &openList{ListExtent: rediscmd.DecodeListExtent(row.Value), expiresAtMs: row.ExpiresAtMs}
		return 0, 0, false
	}
	list := e.openLists[id]
	if list == nil || !list.Contains(rowKey.Position) {
		return 0, 0, false
	}
	if !list.Contains(rowKey.Position + 1) {
		delete(e.openLists, id)
	}
	list.nextIndex++
	return list.nextIndex - 1, list.expiresAtMs, true
}

// parseListElement makes l.put a Redis transaction of one command.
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
	case fields.ListIndex == nil:
		return errors.New("list_index is missing")
	case keyMessage != "":
		return errors.New("list_" + strings.TrimPrefix(keyMessage, "ERR "))
	case len(value) > wire.MaxValueBytes:
		return fmt.Errorf("value is %d bytes, the limit is %d", len(value), wire.MaxValueBytes)
	}
	l.put = rediscmd.NewWriteTransaction(key, [][]byte{
		[]byte(rediscmd.RestoreElementCommand), key, strconv.AppendUint(nil, *fields.ListIndex, 10), value,
		strconv.AppendUint(nil, l.put.Options.GetExpiresAtMs(), 10),
	})
	return nil
}
