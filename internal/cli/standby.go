package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// sourceFlags select the other cluster of a standby. The usual flags select the standby's own.
type sourceFlags struct {
	location, credentials string
}

func (f *sourceFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.location, "from", "", "the source cluster: comma-separated host:port as for --address, or a cluster.json")
	command.Flags().StringVar(&f.credentials, "from-credentials", "", "`directory` with the admin certificate of a secure source")
}

// runWithClusters is runStorageTransfer with a connection to the source too.
func (f *sourceFlags) runWithClusters(
	command *cobra.Command, flags *transferFlags, run func(ctx context.Context, source, target *backup.Cluster) error,
) error {
	from := clientFlags{timeout: flags.timeout}
	from.files.Credentials = f.credentials
	if strings.HasSuffix(f.location, ".json") {
		from.manifestPath = f.location
	} else {
		from.addresses = strings.Split(f.location, ",")
		if err := checkDialAddresses("from", from.addresses...); err != nil {
			return err
		}
	}
	return flags.runStorageTransfer(command, func(ctx context.Context, target *backup.Cluster, _ *transport.Pool) error {
		source, pool, err := flags.connectStorage(ctx, &from)
		if transport.FindDenial(err) != nil {
			// A wrapped denial would get the advice for --credentials.
			return exitError{fmt.Errorf("--from=%s: %s", f.location, err.Error()), exitDenied, "Check --from-credentials."}
		}
		if err != nil {
			exitCode, _ := classifyError(err, command.CommandPath())
			return exitError{fmt.Errorf("--from=%s: %w", f.location, err), exitCode, "Nothing was changed."}
		}
		defer pool.Close()
		return run(ctx, source, target)
	})
}

func newReplicateCommand() *cobra.Command {
	var flags transferFlags
	var from sourceFlags
	var worker backup.Worker
	command := &cobra.Command{
		Use:   "replicate NAMESPACE --from SOURCE",
		Short: "Keep a read-only standby of another cluster's namespace",
		Long: "Copy a namespace from the source into this cluster, and then apply each of its writes, until SIGTERM.\n" +
			"The command outlasts outages of both clusters, and the same command continues after an exit.\n" +
			"After a switchover with 'kvgate promote', it copies in the other direction.",
		Example: "  kvgate replicate chat --from east.example:7400 --address west.example:7400",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if from.location == "" {
				return newUsageError("--from is required")
			}
			return from.runWithClusters(command, &flags, func(ctx context.Context, source, target *backup.Cluster) error {
				err := backup.Replicate(ctx, source, target, backup.ReplicateOptions{
					Namespace: arguments[0], Worker: worker, Report: func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) },
				}, &flags.progress)
				if err != nil {
					return classifyBackupError(err, "The same command continues the replication.")
				}
				return flags.printResult(command.OutOrStdout(), map[string]any{"namespace": arguments[0]},
					"The worker has stopped, so the standby falls behind. The same command continues it.")
			})
		},
	}
	flags.registerStorageTransfer(command)
	from.register(command)
	command.Flags().Var(&worker, "worker", "copy only one share of the partitions, such as 3/16; run every share")
	return command
}

func newPromoteCommand() *cobra.Command {
	var flags transferFlags
	var from sourceFlags
	var acceptsDataLoss bool
	var cursorPath string
	command := &cobra.Command{
		Use:   "promote NAMESPACE (--from SOURCE | --accept-data-loss)",
		Short: "Make a standby accept writes",
		Long: "With --from, stop the writes of the source, apply the last of them here, and swap the roles of the two clusters.\n" +
			"No write is lost, and the two never accept writes at once. After an interruption, the same command completes it.\n\n" +
			"With --accept-data-loss, promote this cluster alone, and report which writes it may lack. Keep clients from the source,\n" +
			"which accepts writes again if it returns.",
		Example: `  kvgate promote chat --from east.example:7400 --address west.example:7400
  kvgate promote chat --accept-data-loss --cursor-file lost.cursor --address west.example:7400`,
		Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			name := arguments[0]
			switch {
			case acceptsDataLoss == (from.location != ""):
				return newUsageError("set either --from, for a switchover that loses nothing, or --accept-data-loss if the source is lost")
			case !acceptsDataLoss && cursorPath != "":
				return newUsageError("--cursor-file=%s needs --accept-data-loss", cursorPath)
			case acceptsDataLoss:
				return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
					loss, err := backup.ForcePromotion(ctx, cluster, name, &flags.progress)
					if err != nil {
						return classifyPromotionError(err)
					}
					return flags.printLoss(command, name, loss, cursorPath)
				})
			}
			return from.runWithClusters(command, &flags, func(ctx context.Context, source, target *backup.Cluster) error {
				if err := backup.SwitchOver(ctx, source, target, name, &flags.progress); err != nil {
					return classifyPromotionError(err)
				}
				primaryID, standbyID := backup.Hex(target.ID()), backup.Hex(source.ID())
				return flags.printResult(command.OutOrStdout(),
					map[string]any{"namespace": name, "primary_cluster_id": primaryID, "standby_cluster_id": standbyID},
					fmt.Sprintf("Namespace %s accepts writes in cluster %s, so point the clients there. Cluster %s is its standby.",
						name, primaryID, standbyID))
			})
		},
	}
	flags.registerStorageTransfer(command)
	from.register(command)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "promote without the source, whose latest writes are then lost")
	command.Flags().StringVar(&cursorPath, "cursor-file", "", "write the cursor of the lost writes to this `file`, for 'kvgate changes'")
	return command
}

func classifyPromotionError(err error) error {
	if errors.Is(err, backup.ErrRolesChanged) {
		return exitError{err, exitOutcomeUnknown, "Writes may be refused in both clusters. Repeat the command to complete it."}
	}
	return classifyBackupError(err, "Nothing was changed.")
}

type resolvedRangeJSON struct {
	First        backup.Hex `json:"first_hash"`
	Last         backup.Hex `json:"last_hash"`
	ResolvedTime time.Time  `json:"resolved_time"`
}

func (f *transferFlags) printLoss(command *cobra.Command, name string, loss backup.Loss, cursorPath string) error {
	ranges, lines := []resolvedRangeJSON{}, []string{fmt.Sprintf("Namespace %s accepts writes in this cluster.", name)}
	result := map[string]any{"namespace": name}
	if loss.Cursor != nil {
		cursor, rows := loss.Cursor.Encode(), []string{"FIRST HASH\tLAST HASH\tCOMPLETE UP TO"}
		for _, position := range loss.Positions {
			described := resolvedRangeJSON{
				backup.Hex(position.First), backup.Hex(position.Last), time.UnixMilli(int64(position.ResolvedTimeMs)).UTC(),
			}
			ranges = append(ranges, described)
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s", described.First, described.Last, backup.FormatTime(described.ResolvedTime)))
		}
		resolvedTimeMs, _ := wire.FindEarliestTimes(loss.Positions)
		resolvedTime := time.UnixMilli(int64(resolvedTimeMs)).UTC()
		result["resolved_time"] = resolvedTime
		result["cursor"] = cursor
		lines = append(lines, fmt.Sprintf("It has every write that cluster %s acknowledged up to %s. Later ones may be lost.",
			backup.Hex(loss.Cursor.ClusterID), backup.FormatTime(resolvedTime)), alignColumns(rows),
			"If that cluster returns within a day, 'kvgate changes --cursor-file' lists the lost writes there from this cursor:", cursor)
		if cursorPath != "" {
			if err := atomicfile.Replace(cursorPath, func(file *os.File) error { return writeCursor(file, cursor) }); err != nil {
				return exitError{err, exitFailure, "The namespace is promoted. Repeat the command to get the cursor."}
			}
		}
	}
	if loss.SuccessorID != 0 {
		result["successor_cluster_id"] = backup.Hex(loss.SuccessorID)
		lines = append(lines, fmt.Sprintf("A switchover with cluster %s was unfinished. Any write that it has accepted is missing here.",
			backup.Hex(loss.SuccessorID)))
	}
	lines = append(lines, "Keep every client away from the other cluster, which may accept writes too.")
	result["ranges"] = ranges
	return f.printResult(command.OutOrStdout(), result, strings.Join(lines, "\n"))
}

// isReadOnlyRejection reports whether a bulk command has tried to write to a standby.
func isReadOnlyRejection(err error) bool {
	rejection, _ := errors.AsType[backup.RejectionError](err)
	return rejection.Result.GetCode() == wire.CodeReadOnly
}
