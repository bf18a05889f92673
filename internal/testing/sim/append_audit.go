package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
)

const (
	appendAuditPrefix      = "message/"
	appendAuditWriterCount = 3
)

// An AppendAudit checks that a reader that polls a partition from its last sort key sees each append exactly once.
type AppendAudit struct {
	partition string
	seed      uint64

	mutex sync.Mutex
	// acknowledgedKeys has the sort key that each successful append returned, by its unique value.
	acknowledgedKeys map[string]string

	// The remaining fields belong to the reader. polledKeys has the sort keys at which it found each value.
	polledKeys  map[string][]string
	lastSortKey string
}

// NewAppendAudit returns an audit whose partition and workload depend on seed.
func NewAppendAudit(seed uint64) *AppendAudit {
	return &AppendAudit{
		partition: fmt.Sprint("appends-", seed), seed: seed, acknowledgedKeys: map[string]string{}, polledKeys: map[string][]string{},
	}
}

// Run appends through writer and polls through reader until ctx ends. The reader also deletes some of the newest rows.
func (a *AppendAudit) Run(ctx context.Context, writer, reader *client.Client) {
	var writers sync.WaitGroup
	defer writers.Wait()
	for writerIndex := range appendAuditWriterCount {
		writers.Go(func() { a.runWriter(ctx, writer, writerIndex) })
	}
	random := rand.New(rand.NewPCG(a.seed, 140))
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 0, 4*auditInterval)) {
		if a.pollRows(ctx, reader) == nil && random.IntN(4) == 0 {
			_ = reader.Delete(ctx, client.Key{Partition: a.partition, Sort: a.lastSortKey}) // Either outcome is valid.
		}
	}
}

func (a *AppendAudit) runWriter(ctx context.Context, kv *client.Client, writerIndex int) {
	random := rand.New(rand.NewPCG(a.seed, uint64(141+writerIndex)))
	for serial := 0; ctx.Err() == nil; serial++ {
		value := fmt.Sprintf("writer=%d serial=%d", writerIndex, serial)
		requestID := client.WithRequestID(drawElement(random, []string{value, kv.NewRequestID(a.partition)}))
		isAtomic := random.IntN(2) == 0
		for errors.Is(a.appendValue(ctx, kv, value, isAtomic, requestID), client.ErrOutcomeUnknown) && ctx.Err() == nil {
			time.Sleep(auditInterval)
		}
		time.Sleep(drawDuration(random, 0, 12*auditInterval))
	}
}

func (a *AppendAudit) appendValue(ctx context.Context, kv *client.Client, value string, isAtomic bool, requestID client.WriteOption) error {
	if !isAtomic {
		sortKey, _, err := kv.Append(ctx, a.partition, appendAuditPrefix, []byte(value), requestID)
		if err == nil {
			a.recordAcknowledgement(value, sortKey)
		}
		return err
	}
	var batch client.AtomicBatch
	values := []string{value + " first", value + " second"}
	for _, appended := range values {
		batch.Append(appendAuditPrefix, []byte(appended))
	}
	results, err := kv.Atomic(ctx, a.partition, &batch, requestID)
	for index, result := range results {
		a.recordAcknowledgement(values[index], string(result.Value))
	}
	return err
}

func (a *AppendAudit) recordAcknowledgement(value, sortKey string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.acknowledgedKeys[value] = sortKey
}

func (a *AppendAudit) pollRows(ctx context.Context, kv *client.Client) error {
	for item, err := range kv.Scan(ctx, a.partition, client.ScanOptions{Prefix: appendAuditPrefix, Start: a.lastSortKey + "\x00", Limit: 3}) {
		if err != nil {
			return err
		}
		a.polledKeys[string(item.Value)] = append(a.polledKeys[string(item.Value)], item.SortKey)
		a.lastSortKey = item.SortKey
	}
	return nil
}

// Verify polls the remaining rows after Run has returned. It returns the number of acknowledged appends, and any violation.
func (a *AppendAudit) Verify(ctx context.Context, kv *client.Client) (acknowledgedCount int, err error) {
	for a.pollRows(ctx, kv) != nil {
		if ctx.Err() != nil {
			return 0, fmt.Errorf("poll partition=%s: %w", a.partition, ctx.Err())
		}
		time.Sleep(auditInterval)
	}
	for value, sortKeys := range a.polledKeys {
		if len(sortKeys) > 1 {
			err = errors.Join(err, fmt.Errorf("the reader saw value=%q at sort_keys=%q, expected one", value, sortKeys))
		}
	}
	for value, sortKey := range a.acknowledgedKeys {
		if polled := a.polledKeys[value]; len(polled) == 0 || polled[0] != sortKey {
			err = errors.Join(err, fmt.Errorf("value=%q got sort_key=%q, and the reader saw it at %q", value, sortKey, polled))
		}
	}
	return len(a.acknowledgedKeys), err
}
