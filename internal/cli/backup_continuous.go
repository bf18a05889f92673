package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/transport"
)

// timeFlag is a time in RFC 3339. It implements pflag.Value.
type timeFlag struct{ time.Time }

func (f *timeFlag) Set(text string) (err error) {
	if f.Time, err = time.Parse(time.RFC3339, text); err != nil || f.Before(time.Unix(0, 0)) {
		return errors.New("expected a time in RFC 3339 from 1970 on, such as 2027-01-31T09:30:00Z")
	}
	return nil
}

func (f *timeFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return backup.FormatTime(f.Time)
}

func (*timeFlag) Type() string { return "time" }

// continuousFlags are those of 'kvgate backup' that select and modify a continuous backup.
type continuousFlags struct {
	isEnabled               bool
	baseInterval, retention time.Duration
}

func (f *continuousFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isEnabled, "continuous", false, "copy every write of --namespace until SIGTERM, for 'kvgate restore --at'")
	flags.DurationVar(&f.baseInterval, "base-interval", backup.DefaultBaseInterval, "with --continuous: the time between two full copies")
	flags.DurationVar(&f.retention, "retention", 0,
		"with --continuous: delete the files that only earlier times need, such as 720h (default keep all)")
}

func (f *continuousFlags) validate(command *cobra.Command, transfer *transferFlags) error {
	switch flags := command.Flags(); {
	case !f.isEnabled && (flags.Changed("base-interval") || flags.Changed("retention")):
		return newUsageError("--base-interval and --retention need --continuous")
	case f.isEnabled && transfer.namespace == "":
		return newUsageError("--continuous needs --namespace; run one backup for each namespace, each in a location of its own")
	case f.isEnabled && transfer.skipsAbandonedShards:
		return newUsageError("--continuous contradicts --skip-abandoned-shards")
	case f.baseInterval <= 0:
		return newUsageError("--base-interval=%s must be positive", f.baseInterval)
	case flags.Changed("retention") && f.retention <= 0:
		return newUsageError("--retention=%s must be positive", f.retention)
	}
	return nil
}

func (f *continuousFlags) runBackup(command *cobra.Command, transfer *transferFlags, store objectstore.Store, worker backup.Worker) error {
	return transfer.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
		restorable, err := backup.RunContinuous(ctx, cluster, store, backup.ContinuousOptions{
			Namespace: transfer.namespace, Worker: worker, BaseInterval: f.baseInterval, Retention: f.retention,
			Report: func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) },
		}, &transfer.progress)
		if err != nil {
			return classifyBackupError(err, "The same command continues the backup.")
		}
		return transfer.printResult(command.OutOrStdout(), map[string]any{"namespace": transfer.namespace, "restorable_until": restorable},
			fmt.Sprintf("The backup has the writes up to %s, in %s. The same command continues it.", backup.FormatTime(restorable),
				store.FormatPath("")))
	})
}

// openAnyBackup returns an ordinary backup or a continuous one.
func openAnyBackup(ctx context.Context, store objectstore.Store) (*backup.Reader, *backup.Continuous, error) {
	source, err := backup.Open(ctx, store)
	if !errors.As(err, new(*backup.DamageError)) {
		return source, nil, err
	}
	continuous, continuousErr := backup.OpenContinuous(ctx, store)
	if errors.Is(continuousErr, backup.ErrNotContinuous) {
		return nil, nil, err
	}
	return nil, continuous, continuousErr
}

// openRestoreSource needs at for a continuous backup, and refuses it for any other.
func (f *transferFlags) openRestoreSource(ctx context.Context, store objectstore.Store, at time.Time) (*backup.Reader, error) {
	if !at.IsZero() {
		continuous, err := backup.OpenContinuous(ctx, store)
		if err != nil {
			return nil, err
		}
		return continuous.OpenAt(ctx, at, f.parallelism, &f.progress)
	}
	source, continuous, err := openAnyBackup(ctx, store)
	if continuous == nil {
		return source, err
	}
	periods, err := continuous.ListPeriods(ctx, f.parallelism)
	if err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: a continuous backup needs --at; it can restore %s", backup.ErrInvalidOptions,
		backup.FormatPeriods(periods))
}

func (f *transferFlags) verifyContinuous(
	ctx context.Context, command *cobra.Command, source *backup.Continuous, worker backup.Worker,
) error {
	if err := source.Verify(ctx, worker, f.parallelism, &f.progress); err != nil {
		return err
	}
	outcome := "is intact"
	if worker.Count > 1 {
		outcome += " in the share of worker " + worker.String()
	}
	return f.printPeriods(ctx, command, source, outcome, map[string]any{"complete": worker.Count <= 1})
}

// printPeriods adds the times that source can restore to a result.
func (f *transferFlags) printPeriods(
	ctx context.Context, command *cobra.Command, source *backup.Continuous, outcome string, result map[string]any,
) error {
	periods, err := source.ListPeriods(ctx, f.parallelism)
	if err != nil {
		return err
	}
	identity := source.GetIdentity()
	result["backup_id"] = identity.BackupID
	result["namespace"] = identity.Namespace
	result["restorable"] = append([]backup.Period{}, periods...)
	return f.printResult(command.OutOrStdout(), result,
		fmt.Sprintf("Backup %s of namespace %s %s. It can restore %s.", identity.BackupID, identity.Namespace, outcome,
			backup.FormatPeriods(periods)))
}

// setContinuousAction makes command run action on the continuous backup in its argument, without a cluster.
func setContinuousAction(
	command *cobra.Command, flags *transferFlags, location *storeFlags, action func(context.Context, *backup.Continuous) error,
) {
	flags.registerOutput(command)
	flags.registerProgress(command, backup.DefaultParallelism)
	command.Args = expectArguments(1, 1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := location.openStore(command, arguments[0])
		if err != nil {
			return err
		}
		return flags.runTransfer(command, func(ctx context.Context) error {
			source, err := backup.OpenContinuous(ctx, store)
			if err == nil {
				err = action(ctx, source)
			}
			return classifyBackupError(err, "The command can be repeated.")
		})
	}
}

func newPruneCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	var before timeFlag
	command := &cobra.Command{
		Use:   "prune LOCATION --before TIME",
		Short: "Delete the files of a continuous backup that only earlier times need",
		Long: "Delete the bases and logs of a continuous backup that no restore from TIME on needs. The latest base always stays.\n" +
			"The workers can keep running. It needs no cluster.\n\n" + locationHelp,
		Example: "  kvgate backup prune s3://backups/chat --before 2027-01-01T00:00:00Z",
	}
	setContinuousAction(command, &flags, &location, func(ctx context.Context, source *backup.Continuous) error {
		if before.IsZero() || before.After(time.Now()) {
			return fmt.Errorf("%w: --before=%q, expected a time in the past", backup.ErrInvalidOptions, before.String())
		}
		sizeBytes, err := source.Prune(ctx, before.Time, location.worker, flags.parallelism, &flags.progress)
		if err != nil {
			return err
		}
		return flags.printPeriods(ctx, command, source, "is pruned by "+formatBytes(float64(sizeBytes)),
			map[string]any{"deleted_bytes": sizeBytes})
	})
	location.register(command)
	command.Flags().Var(&before, "before", "the earliest time that must stay restorable, in RFC 3339")
	return command
}

func newEraseCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	var partition string
	command := &cobra.Command{
		Use:   "erase LOCATION --partition KEY",
		Short: "Leave one partition out of every restore from a continuous backup",
		Long: "Make every later restore from a continuous backup leave out a partition, and its future writes, for good.\n" +
			"A running backup erases what 'kvgate delete --all --purge' removes by itself. It needs no cluster.\n\n" + locationHelp,
		Example: "  kvgate backup erase s3://backups/chat --partition user:42",
	}
	setContinuousAction(command, &flags, &location, func(ctx context.Context, source *backup.Continuous) error {
		if err := source.Erase(ctx, []byte(partition)); err != nil {
			return err
		}
		return flags.printResult(command.OutOrStdout(), map[string]any{"backup_id": source.GetIdentity().BackupID, "erased": true},
			"No later restore returns the partition. Its bytes stay in the files until those are pruned.")
	})
	location.registerAccess(command)
	command.Flags().StringVar(&partition, "partition", "", "the partition `key`")
	return command
}
