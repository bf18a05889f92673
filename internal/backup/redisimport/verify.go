package redisimport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxCopyAttempts bounds the copies of a key that another writer changes between their parts.
	maxCopyAttempts = 3
	// maxClockSkew is how long before its expiry time, by this machine's clock, a row may be absent from the cluster.
	maxClockSkew = time.Minute
)

var errCopyChanged = errors.New("another writer has changed its copy between two parts")

// verifyCopy sets errCopyChanged unless the cluster has exactly the content of e. No condition of a part can tell
// whose parts precede it. The reads need not be of one moment: whichever run writes last reads a copy that is at rest.
func (i *importer) verifyCopy(ctx context.Context, e *entry) error {
	var isEqual bool
	var err error
	if e.keyType == listType {
		isEqual, err = i.compareList(ctx, e)
	} else {
		isEqual, err = i.compareHash(ctx, e)
	}
	if err != nil {
		return fmt.Errorf("verify the copy of key=%.200q: %w", e.key, err)
	}
	if !isEqual {
		e.err = errCopyChanged
	}
	return nil
}

func mayHaveExpired(expiresAtMs int64) bool {
	return expiresAtMs != 0 && expiresAtMs <= time.Now().Add(maxClockSkew).UnixMilli()
}

func (e *entry) getFieldExpiryMs(field string) int64 {
	if timeMs := e.fieldExpiries[field]; timeMs != 0 {
		return timeMs
	}
	return e.expiresAtMs
}

func (i *importer) compareHash(ctx context.Context, e *entry) (isEqual bool, err error) {
	unseen := make(map[string][]byte, len(e.content)/2)
	for pair := range slices.Chunk(e.content, 2) {
		unseen[string(pair[0])] = pair[1]
	}
	scan := &wire.Operation{
		Type: wire.OpScan, PartitionKey: rediscmd.GetPartitionKey([]byte(e.key)), SortKey: rediscmd.AppendSortKeyPrefix(nil, []byte(e.key)),
		Options: &wire.OperationOptions{Limit: wire.MaxScanLimit},
	}
	for hasNextPage := true; hasNextPage; hasNextPage = scan.Options.ResumeAfter != nil {
		results, err := i.sender.SendOperations(ctx, i.Namespace, []*wire.Operation{scan})
		if err != nil {
			return false, err
		}
		page := results[0].GetDetail()
		for _, item := range page.GetItems() {
			field := string(item.SortKey[len(scan.SortKey):])
			hasOtherExpiry := int64(item.ExpiresAtMs) != e.getFieldExpiryMs(field)
			if value, isExpected := unseen[field]; !isExpected || hasOtherExpiry || !bytes.Equal(value, item.Value) {
				return false, nil
			}
			delete(unseen, field)
		}
		scan.Options.ResumeAfter = page.GetResumeAfter()
	}
	for field := range unseen {
		if !mayHaveExpired(e.getFieldExpiryMs(field)) {
			return false, nil
		}
	}
	return true, nil
}

func (i *importer) compareList(ctx context.Context, e *entry) (isEqual bool, err error) {
	key, expiryReply := []byte(e.key), int64(-1)
	if e.expiresAtMs != 0 {
		expiryReply = e.expiresAtMs
	}
	getElementBytes := func(element []byte) int { return rowOverheadBytes + len(element) }
	for rest := e.content; len(rest) > 0; {
		start := len(e.content) - len(rest)
		elements := takeLeading(&rest, transactionBytes, getElementBytes)
		program := rediscmd.AppendProgramHeader(nil, wire.RedisTransaction)
		program = rediscmd.AppendCommand(program, [][]byte{[]byte("llen"), key})
		program = rediscmd.AppendCommand(program, [][]byte{[]byte("pexpiretime"), key})
		program = rediscmd.AppendCommand(program, [][]byte{[]byte("lrange"), key, []byte(strconv.Itoa(start)), []byte(strconv.Itoa(start + len(elements) - 1))})
		results, err := i.sender.SendOperations(ctx, i.Namespace, []*wire.Operation{{Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(key), Value: program}})
		if err != nil {
			return false, err
		}
		header := slices.Clip(rediscmd.AppendHeader(nil, rediscmd.TypeArray, 3))
		expected := rediscmd.AppendInteger(rediscmd.AppendInteger(header, int64(len(e.content))), expiryReply)
		expected = rediscmd.AppendHeader(expected, rediscmd.TypeArray, len(elements))
		for _, element := range elements {
			expected = rediscmd.AppendBulk(expected, element)
		}
		if !bytes.Equal(results[0].Value, expected) {
			return bytes.HasPrefix(results[0].Value, rediscmd.AppendInteger(header, 0)) && mayHaveExpired(e.expiresAtMs), nil
		}
	}
	return true, nil
}
