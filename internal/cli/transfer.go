package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/transport"
)

const (
	maxParallelism   = 256
	progressInterval = 2 * time.Second
)

// transferFlags are the flags of the commands that move much data: backup, restore, import and export.
type transferFlags struct {
	clientFlags
	parallelism          int
	retryTimeout         time.Duration
	maxRate              byteSize
	isQuiet              bool
	skipsAbandonedShards bool
	progress             backup.Progress
}

func (f *transferFlags) registerProgress(command *cobra.Command, defaultParallelism int) {
	command.Flags().IntVar(&f.parallelism, "parallelism", defaultParallelism, fmt.Sprintf("transfers in progress at once, up to %d", maxParallelism))
	command.Flags().BoolVarP(&f.isQuiet, "quiet", "q", false, "print no progress on stderr")
	f.retryTimeout = backup.DefaultRetryTimeout
}

func (f *transferFlags) registerRetryTimeout(command *cobra.Command) {
	command.Flags().DurationVar(&f.retryTimeout, "retry-timeout", backup.DefaultRetryTimeout, "how long to retry while a shard is unavailable")
}

// registerStorageTransfer is for the commands that call storage nodes.
func (f *transferFlags) registerStorageTransfer(command *cobra.Command) {
	f.register(command)
	f.registerProgress(command, backup.DefaultParallelism)
	f.registerRetryTimeout(command)
	command.Flags().Var(&f.maxRate, "max-rate", "uncompressed bytes per second, such as 200MiB")
	command.Flags().Lookup("max-rate").DefValue = "no limit"
}

func (f *transferFlags) registerSkipAbandonedShards(command *cobra.Command) {
	command.Flags().BoolVar(&f.skipsAbandonedShards, "skip-abandoned-shards", false, "leave out the shards that trust-survivors has abandoned, and exit with code 7 if there are any")
}

// checkNoShardSkipped keeps exit code 0 for a copy of every shard. subject is "backup" or "export".
func checkNoShardSkipped(subject string, shardIDs []uint64) error {
	if len(shardIDs) == 0 {
		return nil
	}
	return exitError{fmt.Errorf("the %s lacks the keys of the abandoned shard_ids=%v", subject, shardIDs), exitDegraded, "The command has finished for all other shards."}
}

// runTransfer prints progress while transfer runs. SIGINT and SIGTERM end its context.
func (f *transferFlags) runTransfer(command *cobra.Command, transfer func(context.Context) error) error {
	if f.parallelism < 1 || f.parallelism > maxParallelism {
		return newUsageError("--parallelism=%d must be from 1 to %d", f.parallelism, maxParallelism)
	}
	if f.retryTimeout <= 0 {
		return newUsageError("--retry-timeout=%s must be positive", f.retryTimeout)
	}
	var printer sync.WaitGroup
	defer printer.Wait()
	ctx, stop := notifyOnTermination(command.Context())
	defer stop()
	if !f.isQuiet {
		printer.Go(func() { printProgress(ctx, command.ErrOrStderr(), &f.progress) })
	}
	return transfer(ctx)
}

// runStorageTransfer is runTransfer with a connection to the storage nodes.
func (f *transferFlags) runStorageTransfer(command *cobra.Command, transfer func(context.Context, *backup.Cluster, *transport.Pool) error) error {
	return f.runTransfer(command, func(ctx context.Context) error {
		cluster, pool, err := f.connectStorage(ctx, &f.clientFlags)
		if err != nil {
			return err
		}
		defer pool.Close()
		return transfer(ctx, cluster, pool)
	})
}

// connectStorage connects to the storage nodes of the cluster that selection names. The caller must close the pool.
func (f *transferFlags) connectStorage(ctx context.Context, selection *clientFlags) (*backup.Cluster, *transport.Pool, error) {
	connection, err := selection.connectAdmin(ctx)
	if err != nil {
		return nil, nil, err
	}
	cluster, err := backup.Connect(ctx, connection.pool, adminclient.ListLiveAddresses(connection.status), backup.Options{
		Parallelism: f.parallelism, CallTimeout: f.timeout, RetryTimeout: f.retryTimeout, MaxBytesPerSecond: int64(f.maxRate),
		SkipsAbandonedShards: f.skipsAbandonedShards,
	})
	if err != nil {
		connection.pool.Close()
		return nil, nil, classifyTransferError(err,
			"Nothing was changed. 'kvgate status' shows what shard 0, which has the cluster state, waits for.")
	}
	return cluster, connection.pool, nil
}

func printProgress(ctx context.Context, output io.Writer, progress *backup.Progress) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for previous := (backup.Status{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := progress.GetStatus()
		if status.Phase == "" {
			continue
		}
		fmt.Fprintln(output, formatProgress(status, previous))
		previous = status
	}
}

// formatProgress omits the figures that are still 0, because a phase that waits or plans has none.
// previous is the status of progressInterval ago.
func formatProgress(status, previous backup.Status) string {
	var figures []string
	if status.Fraction > 0 {
		figures = append(figures, fmt.Sprintf("%.1f%%", 100*status.Fraction))
	}
	if status.Counts != (backup.Counts{}) {
		figures = append(figures, formatCounts(status.Counts))
		if status.Phase == previous.Phase {
			figures = append(figures, formatBytes(float64(status.StoredBytes-previous.StoredBytes)/progressInterval.Seconds())+"/s")
		}
	}
	if len(figures) == 0 {
		return status.Phase
	}
	return status.Phase + ": " + strings.Join(figures, ", ")
}

func formatCounts(counts backup.Counts) string {
	text := fmt.Sprintf("%d rows, ", counts.RowCount)
	if counts.RecordCount > 0 {
		text += fmt.Sprintf("%d request records, ", counts.RecordCount)
	}
	return text + formatBytes(float64(counts.StoredBytes))
}

func formatBytes(size float64) string {
	units := []string{"KiB", "MiB", "GiB", "TiB"}
	for size /= 1024; size >= 1024 && len(units) > 1; size /= 1024 {
		units = units[1:]
	}
	return fmt.Sprintf("%.1f %s", size, units[0])
}

// classifyTransferError gives advice to every failure but a conflict, whose message has its own unless
// shards remain locked.
func classifyTransferError(err error, advice string) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, backup.ErrConflict) && errors.Is(err, backup.ErrUnfinished):
		return exitError{err, exitConflict, advice}
	case errors.Is(err, backup.ErrConflict), isReadOnlyRejection(err):
		return exitError{err, exitConflict, ""}
	case errors.Is(err, backup.ErrUnavailable):
		return exitError{err, exitUnavailable, advice}
	}
	return exitError{err, exitFailure, advice}
}
