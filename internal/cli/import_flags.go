package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
)

// importFlags are the flags of 'import' and 'import-redis'.
type importFlags struct {
	transferFlags
	stateDirectory string
}

// An importTarget is the cluster that an import writes to.
type importTarget struct {
	clusterID uint64
	sender    backup.Sender
	state     *backup.ImportState
}

func (f *importFlags) registerImport(command *cobra.Command) {
	f.registerWithNamespace(command)
	f.registerProgress(command, jsonl.DefaultParallelism)
	f.registerRetryTimeout(command)
	command.Flags().StringVar(&f.stateDirectory, "state-dir", "", "`directory` in which a failed import leaves its pending writes for the next one (default ~/.cache/kvgate)")
}

// openState falls back to the temporary directory for the user of a service or a container, who often has no home.
func (f *importFlags) openState(clusterID uint64) (*backup.ImportState, error) {
	if f.stateDirectory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if f.stateDirectory = filepath.Join(cacheDirectory, "kvgate"); err != nil || os.MkdirAll(f.stateDirectory, 0o700) != nil {
			f.stateDirectory = filepath.Join(os.TempDir(), fmt.Sprint("kvgate-", os.Getuid()))
		}
	}
	state, err := backup.OpenImportState(f.stateDirectory, clusterID)
	if err != nil {
		return nil, newUsageError("--state-dir=%s must be a writable directory: %w", f.stateDirectory, err)
	}
	return state, nil
}

// runImport calls write once no write of an earlier import can apply, and then ensures the same for those of write.
func (f *importFlags) runImport(command *cobra.Command, write func(context.Context, importTarget) error) error {
	return f.runTransfer(command, func(ctx context.Context) error {
		store, err := f.dialCluster(ctx)
		if err != nil {
			return err
		}
		defer store.Close()
		state, err := f.openState(store.ClusterID())
		if err != nil {
			return err
		}
		sender := backup.Sender{Executor: store, CallTimeout: f.timeout, RetryTimeout: f.retryTimeout, Pending: backup.NewPendingWrites(state, store.NewRequestID)}
		if err := sender.FenceEarlierWrites(ctx); err != nil {
			return classifyTransferError(err, "Nothing was changed. Repeat the command.")
		}
		if err = write(ctx, importTarget{store.ClusterID(), sender, state}); err == nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.timeout)
		defer cancel()
		if failure, ok := errors.AsType[exitError](err); sender.FenceOwnWrites(ctx) != nil && ok {
			failure.advice = fmt.Sprintf("Some writes can still apply until the next import with --state-dir %s cancels them.\n%s", f.stateDirectory, failure.advice)
			return failure
		}
		return err
	})
}
