package jsonl

import (
	"context"
	"fmt"

	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// An expectation is what the input has for a suspect.
type expectation struct {
	*compare.Suspect
	value compare.Value
	// options are those of a row's last line.
	options *wire.OperationOptions
}

// readExpectation replays the lines of a suspect as an import does.
func (c *comparer) readExpectation(cursor lineCursor, suspect *compare.Suspect) (e expectation, err error) {
	e.Suspect = suspect
	var expiresAtMs uint64
	err = cursor.visitLines(suspect.Name, func(number int64, put *wire.Operation) error {
		index := put.GetOptions().GetDelta()
		if timeMs := put.GetOptions().GetExpiresAtMs(); timeMs != 0 || index == 0 {
			expiresAtMs = timeMs
		}
		switch {
		case expiresAtMs != 0 && expiresAtMs <= c.startedAtMs:
		case index > int64(len(e.value.Content)):
			return fmt.Errorf("line %d: list_index=%d is past the end of a list of %d elements", number, index, len(e.value.Content))
		case suspect.IsRedisKey:
			e.value.Content = append(e.value.Content[:index], put.Value)
			e.value.Type = compare.ListType
			e.value.ExpiresAtMs = int64(expiresAtMs)
		default:
			e.value = compare.Value{Type: compare.StringType, Content: [][]byte{put.Value}, ExpiresAtMs: int64(expiresAtMs)}
			e.options = put.Options
		}
		return nil
	})
	return e, err
}

// checkNames is a compare.CheckFunc. It groups the suspects of one namespace and kind, up to about batchBytes.
func (c *comparer) checkNames(ctx context.Context, suspects []*compare.Suspect) error {
	cursor, err := c.lines.openCursor()
	if err != nil {
		return err
	}
	defer cursor.Close()
	var group []expectation
	sizeBytes := 0
	for index, suspect := range suspects {
		next, err := c.readExpectation(cursor, suspect)
		if err != nil {
			return err
		}
		group = append(group, next)
		for _, part := range next.value.Content {
			sizeBytes += len(part)
		}
		if rest := suspects[index+1:]; len(rest) > 0 && sizeBytes < batchBytes &&
			rest[0].Namespace == suspect.Namespace && rest[0].IsRedisKey == suspect.IsRedisKey {
			continue
		}
		check := c.checkRows
		if suspect.IsRedisKey {
			check = c.checkLists
		}
		if err := check(ctx, suspect.Namespace, group); err != nil {
			return err
		}
		group, sizeBytes = nil, 0
	}
	return nil
}

// recordCheck reports whether to repair the key.
func (c *comparer) recordCheck(e expectation, actual compare.Value, nowMs uint64) bool {
	// An export cannot write a later time.
	actual.ExpiresAtMs = min(actual.ExpiresAtMs, maxExpiresAtMs)
	// A ttl has started at an import, whose time is unknown, so any expiry time up to it from now matches.
	if ttlMs := e.options.GetTtlMs(); ttlMs != 0 {
		e.value.ExpiresAtMs = int64(nowMs + ttlMs)
		if actual.ExpiresAtMs != 0 {
			e.value.ExpiresAtMs = min(e.value.ExpiresAtMs, actual.ExpiresAtMs)
		}
	}
	kind := c.checker.Classify(e.value, actual, int64(nowMs))
	if kind == compare.Equal {
		return e.RecordCheck(kind, 0)
	}
	return e.RecordCheck(kind, compare.ComputeDigest(e.value, actual))
}

func (c *comparer) checkRows(ctx context.Context, namespace string, group []expectation) error {
	reads := make([]*wire.Operation, len(group))
	for index, e := range group {
		reads[index] = &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(e.Key), SortKey: []byte(e.SortKey)}
	}
	results, err := c.importer.sender.SendOperations(ctx, namespace, reads)
	if err != nil {
		return fmt.Errorf("read from namespace=%q: %w", namespace, err)
	}
	var repairs []*wire.Operation
	var repaired []*compare.Suspect
	nowMs := c.importer.sender.GetTimeMs()
	for index, result := range results {
		var actual compare.Value
		conditions := &wire.OperationOptions{IfAbsent: true}
		if result.Code == wire.CodeOK {
			actual = compare.Value{Type: compare.StringType, Content: [][]byte{result.Value}, ExpiresAtMs: int64(result.ExpiresAtMs)}
			conditions = &wire.OperationOptions{IfVersion: result.Version}
		}
		e := group[index]
		if !c.recordCheck(e, actual, nowMs) {
			continue
		}
		repair := &wire.Operation{Type: wire.OpDelete, PartitionKey: []byte(e.Key), SortKey: []byte(e.SortKey), Options: conditions}
		if e.value.Type != "" {
			repair.Type = wire.OpPut
			repair.Value = e.value.Content[0]
			conditions.TtlMs = e.options.GetTtlMs()
			conditions.ExpiresAtMs = e.options.GetExpiresAtMs()
			conditions.IsHashExpiry = e.options.GetIsHashExpiry()
		}
		repairs = append(repairs, repair)
		repaired = append(repaired, e.Suspect)
	}
	return c.sendRepairs(ctx, namespace, repairs, repaired)
}

// sendRepairs takes writes and the suspects that are parallel to them.
func (c *comparer) sendRepairs(ctx context.Context, namespace string, repairs []*wire.Operation, suspects []*compare.Suspect) error {
	results, err := c.importer.sendBatch(ctx, namespace, repairs)
	if err != nil {
		return fmt.Errorf("write to namespace=%q: %w", namespace, err)
	}
	for index, result := range results {
		if result.Code == wire.CodeOK {
			suspects[index].RecordRepair()
		}
	}
	return nil
}

func (c *comparer) checkLists(ctx context.Context, namespace string, group []expectation) error {
	keys := make([]string, len(group))
	for index, e := range group {
		keys[index] = e.Key
	}
	stored, err := c.getNamespace(namespace).ReadKeys(ctx, keys)
	if err != nil {
		return err
	}
	var deletions []*wire.Operation
	var repaired []expectation
	nowMs := c.importer.sender.GetTimeMs()
	for index, e := range group {
		actual := stored[index].Value
		if actual.Type != compare.ListType {
			// The rows of a string or a hash are checked one by one.
			actual = compare.Value{}
		}
		if c.recordCheck(e, actual, nowMs) {
			key := []byte(e.Key)
			command := [][]byte{[]byte("del"), key}
			if e.value.Type == "" {
				// DEL would also remove the rows that the extra list hides, and the input may have those.
				command = [][]byte{[]byte("ltrim"), key, []byte("1"), []byte("0")}
			}
			deletion := rediscmd.NewWriteTransaction(key, command)
			deletions = append(deletions, rediscmd.AddConditions(deletion, stored[index].Conditions...))
			repaired = append(repaired, e)
		}
	}
	results, err := c.importer.sendBatch(ctx, namespace, deletions)
	if err != nil {
		return fmt.Errorf("write to namespace=%q: %w", namespace, err)
	}
	var lines []*line
	for index, e := range repaired {
		if results[index].Code == wire.CodeOK {
			e.RecordRepair()
			lines = append(lines, e.listLines()...)
		}
	}
	_, err = c.importer.writeLines(ctx, lines, nil)
	return err
}

// listLines returns the lines that write an expected list.
func (e expectation) listLines() []*line {
	lines := make([]*line, len(e.value.Content))
	for index, value := range e.value.Content {
		key := []byte(e.Key)
		element := listElement{uint64(index), value, uint64(e.value.ExpiresAtMs)}
		lines[index] = &line{namespace: e.Namespace, listKey: key, element: element, put: element.newTransaction(key)}
	}
	return lines
}
