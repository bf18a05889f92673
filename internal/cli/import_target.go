package cli

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
)

// An importTarget is the cluster that an import writes to.
type importTarget struct {
	clusterID uint64
	sender    backup.Sender
}

// registerImport is for 'import' and 'import-redis'.
func (f *transferFlags) registerImport(command *cobra.Command) {
	f.registerWithNamespace(command)
	f.registerProgress(command, jsonl.DefaultParallelism)
	f.registerRetryTimeout(command)
}

// runImport is runTransfer with a connection to the gateways. It fences the writes that write leaves in flight.
func (f *transferFlags) runImport(command *cobra.Command, write func(context.Context, importTarget) error) error {
	// The sender must see every failure. A retry by the SDK would meet the quota that the failed attempt has used, and hide an outage.
	f.maxAttempts = 1
	return f.runTransfer(command, func(ctx context.Context) error {
		store, err := f.dialCluster(ctx)
		if err != nil {
			return err
		}
		defer store.Close()
		sender := backup.Sender{
			Executor: store, CallTimeout: f.timeout, RetryTimeout: f.retryTimeout, Pending: backup.NewPendingWrites(store.NewRequestID),
			SuccessCount: &atomic.Int64{}, OutageStartedAt: &atomic.Pointer[time.Time]{},
		}
		err = write(ctx, importTarget{store.ClusterID(), sender})
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.timeout)
		defer cancel()
		// After a success no write is in flight, and a row that is not deleted expires.
		fenceErr := sender.FenceOwnWrites(ctx)
		if failure, ok := errors.AsType[exitError](err); ok && fenceErr != nil && failure.exitCode != exitUsage && sender.Pending.HasSentWrite() {
			failure.advice = "Some writes can still apply, until the next import into their namespace.\n" + failure.advice
			return failure
		}
		return err
	})
}
