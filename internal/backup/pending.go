package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	pendingPartitionKey = wire.ImportPartitionKey
	// pendingRetention outlasts the request IDs in such a row, which then cannot apply.
	pendingRetention = wire.RequestIDRetention + 2*time.Hour
)

// PendingWrites keeps the request ID of each write in the cluster until it has applied. A paused gateway or a network
// can hold a write for longer than its import runs. If it applied after the next import, it would truncate a list or
// overwrite a later value, so each import first fences what others have left. It is safe for concurrent use.
type PendingWrites struct {
	newRequestID func(partitionKey string) string
	hasSentWrite atomic.Bool

	mutex      sync.Mutex
	namespaces map[string]*pendingNamespace
}

// A pendingNamespace has one run's rows in a namespace. PendingWrites.mutex guards the fields that change.
type pendingNamespace struct {
	fenceOtherRuns func() error
	// unfinished has the resolves in each row whose writes may still apply, by sort key.
	unfinished map[string][]*wire.Operation
	// deletions are those of the finished rows, and accompany the next row.
	deletions []*wire.Operation
}

// NewPendingWrites returns the pending writes of one run.
func NewPendingWrites(newRequestID func(partitionKey string) string) *PendingWrites {
	return &PendingWrites{newRequestID: newRequestID, namespaces: map[string]*pendingNamespace{}}
}

// HasSentWrite reports whether the run may have changed any key.
func (p *PendingWrites) HasSentWrite() bool { return p.hasSentWrite.Load() }

func newPendingOperation(operationType wire.OperationType, sortKey string) *wire.Operation {
	return &wire.Operation{Type: operationType, PartitionKey: []byte(pendingPartitionKey), SortKey: []byte(sortKey)}
}

// saveWrites gives each write without a request ID one, and stores a row with a request that resolves them. It
// returns the row's sort key, or "" if there is no such write.
func (s Sender) saveWrites(ctx context.Context, namespace string, operations []*wire.Operation) (sortKey string, err error) {
	p, resolves := s.Pending, &wire.Request{}
	if p == nil || !slices.ContainsFunc(operations, lacksRequestID) {
		return "", nil
	}
	rows := s.getNamespace(ctx, namespace)
	if err := rows.fenceOtherRuns(); err != nil {
		return "", fmt.Errorf("resolve the pending writes of earlier imports: %w", err)
	}
	sortKey = rand.Text()
	put := newPendingOperation(wire.OpPut, sortKey)
	for _, operation := range operations {
		if lacksRequestID(operation) {
			operation.RequestId = []byte(p.newRequestID(string(operation.PartitionKey)))
			resolves.Operations = append(resolves.Operations, &wire.Operation{Type: wire.OpResolve, PartitionKey: operation.PartitionKey, RequestId: operation.RequestId})
			put.Options = &wire.OperationOptions{ExpiresAtMs: wire.ParseRequestID(operation.RequestId).TimeMs + uint64(pendingRetention.Milliseconds())}
		}
	}
	if put.Value, err = resolves.MarshalVT(); err != nil {
		return "", err
	}
	p.mutex.Lock()
	changes := append([]*wire.Operation{put}, rows.deletions...)
	rows.unfinished[sortKey], rows.deletions = resolves.Operations, nil
	p.mutex.Unlock()
	if err := s.sendUnsaved(ctx, namespace, changes); err != nil {
		return "", err
	}
	p.hasSentWrite.Store(true)
	return sortKey, nil
}

func lacksRequestID(operation *wire.Operation) bool {
	return operation.IsWrite() && len(operation.RequestId) == 0
}

// sendUnsaved is for operations that do no harm if they apply late.
func (s Sender) sendUnsaved(ctx context.Context, namespace string, operations []*wire.Operation) error {
	if len(operations) == 0 {
		return nil
	}
	s.Pending = nil
	_, err := s.SendOperations(ctx, namespace, operations)
	return err
}

func (s Sender) getNamespace(ctx context.Context, namespace string) *pendingNamespace {
	p := s.Pending
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.namespaces[namespace] == nil {
		p.namespaces[namespace] = &pendingNamespace{
			fenceOtherRuns: sync.OnceValue(func() error { return s.fenceStoredWrites(ctx, namespace) }), unfinished: map[string][]*wire.Operation{},
		}
	}
	return p.namespaces[namespace]
}

// finishRows must follow the success of every write in the rows with sortKeys.
func (p *PendingWrites) finishRows(namespace string, sortKeys []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, sortKey := range sortKeys {
		rows := p.namespaces[namespace]
		delete(rows.unfinished, sortKey)
		rows.deletions = append(rows.deletions, newPendingOperation(wire.OpDelete, sortKey))
	}
}

// fenceStoredWrites ensures that no write in a stored row applies from now on. A run that is alive sends such a
// write again under another ID, so the rows need no owner.
func (s Sender) fenceStoredWrites(ctx context.Context, namespace string) error {
	for scan := newPendingOperation(wire.OpScan, ""); ; {
		results, err := s.SendOperations(ctx, namespace, []*wire.Operation{scan})
		if err != nil {
			return err
		}
		page := results[0].GetDetail()
		for _, item := range page.GetItems() {
			resolves := &wire.Request{}
			if resolves.UnmarshalVT(item.Value) != nil || slices.ContainsFunc(resolves.Operations, isNotResolve) {
				return fmt.Errorf("partition_key=%q is reserved, but has a foreign row with sort_key=%.100q; delete it", pendingPartitionKey, item.SortKey)
			}
			if err := s.fenceRow(ctx, namespace, string(item.SortKey), resolves.Operations); err != nil {
				return err
			}
		}
		if page.GetResumeAfter() == nil {
			return nil
		}
		scan.Options = &wire.OperationOptions{ResumeAfter: page.ResumeAfter}
	}
}

func isNotResolve(operation *wire.Operation) bool { return operation.Type != wire.OpResolve }

func (s Sender) fenceRow(ctx context.Context, namespace, sortKey string, resolves []*wire.Operation) error {
	if err := s.sendUnsaved(ctx, namespace, resolves); err != nil {
		return err
	}
	return s.sendUnsaved(ctx, namespace, []*wire.Operation{newPendingOperation(wire.OpDelete, sortKey)})
}

// FenceOwnWrites ensures that no write of this run applies from now on, and deletes its rows. It must follow the
// last SendOperations. After an error, the next import into the namespace does the same.
func (s Sender) FenceOwnWrites(ctx context.Context) error {
	for namespace, rows := range s.Pending.namespaces {
		for sortKey, resolves := range rows.unfinished {
			if err := s.fenceRow(ctx, namespace, sortKey, resolves); err != nil {
				return err
			}
		}
		if err := s.sendUnsaved(ctx, namespace, rows.deletions); err != nil {
			return err
		}
	}
	return nil
}

// IsPendingWritesRow reports whether row belongs to PendingWrites, and so to no export.
func IsPendingWritesRow(row *wire.BackupRow) bool {
	return string(row.PartitionKey) == pendingPartitionKey
}
