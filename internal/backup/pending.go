package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/wire"
)

const pendingFileSuffix = ".pending"

// PendingWrites saves the request ID of each write until it has applied. A paused gateway or a network can hold a
// write for longer than its import runs. If it applied after the next import, it would truncate a list or overwrite a
// later value, so each import first fences what earlier ones have left. It is safe for concurrent use.
type PendingWrites struct {
	state        *ImportState
	newRequestID func(partitionKey string) string
	// runID starts the name of each file of this run.
	runID     string
	fileCount atomic.Int64
}

// NewPendingWrites returns the pending writes of one run.
func NewPendingWrites(state *ImportState, newRequestID func(partitionKey string) string) *PendingWrites {
	return &PendingWrites{state: state, newRequestID: newRequestID, runID: rand.Text()}
}

// HasSentWrite reports whether the run may have changed any key.
func (p *PendingWrites) HasSentWrite() bool { return p.fileCount.Load() > 0 }

// saveWrites gives each write of request that has no request ID one, and saves a request that resolves them.
// It returns the file's name, or "" if there is no such write.
func (p *PendingWrites) saveWrites(request *wire.Request) (name string, err error) {
	resolves := &wire.Request{Namespace: request.Namespace}
	for _, operation := range request.Operations {
		if operation.IsWrite() && len(operation.RequestId) == 0 {
			operation.RequestId = []byte(p.newRequestID(string(operation.PartitionKey)))
			resolves.Operations = append(resolves.Operations, &wire.Operation{Type: wire.OpResolve, PartitionKey: operation.PartitionKey, RequestId: operation.RequestId})
		}
	}
	content, err := resolves.MarshalVT()
	if err != nil || len(resolves.Operations) == 0 {
		return "", err
	}
	name = fmt.Sprint(p.runID, "-", p.fileCount.Add(1), pendingFileSuffix)
	return name, p.state.WriteFile(name, content)
}

// FenceEarlierWrites ensures that no write of another run applies from now on, unless that run is alive and sends
// it again. It must precede the first write.
func (s Sender) FenceEarlierWrites(ctx context.Context) error {
	return s.fenceWrites(ctx, "")
}

// FenceOwnWrites ensures that no write of this run applies from now on. It must follow the last SendOperations.
func (s Sender) FenceOwnWrites(ctx context.Context) error {
	return s.fenceWrites(ctx, s.Pending.runID)
}

func (s Sender) fenceWrites(ctx context.Context, namePrefix string) error {
	names, err := s.Pending.state.ListFiles(namePrefix)
	if err != nil {
		return err
	}
	return runConcurrently(ctx, len(names), DefaultParallelism, func(ctx context.Context, index int) error {
		if !strings.HasSuffix(names[index], pendingFileSuffix) {
			return nil
		}
		if err := s.fenceFile(ctx, names[index]); err != nil {
			return fmt.Errorf("resolve the writes in %s: %w", s.Pending.state.getPath(names[index]), err)
		}
		return nil
	})
}

func (s Sender) fenceFile(ctx context.Context, name string) error {
	content, err := os.ReadFile(s.Pending.state.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	resolves := &wire.Request{}
	if err == nil {
		err = resolves.UnmarshalVT(content)
	}
	if err == nil {
		_, err = s.SendOperations(ctx, resolves.Namespace, resolves.Operations)
	}
	// This run cannot write to that namespace either, so the file is left for one that can.
	if rejection, ok := errors.AsType[RejectionError](err); ok && (rejection.Result.Code == wire.CodePermissionDenied || rejection.Result.Code == wire.CodeNamespaceNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return s.Pending.state.removeFile(name)
}
