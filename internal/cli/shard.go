package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

type shardJSON struct {
	ShardID         uint64   `json:"shard_id"`
	FirstHash       string   `json:"first_hash"`
	LastHash        string   `json:"last_hash"`
	Leader          string   `json:"leader,omitempty"`
	Voters          []string `json:"voters"`
	Learners        []string `json:"learners"`
	SizeBytes       uint64   `json:"size_bytes"`
	CallsPerSecond  float64  `json:"calls_per_second"`
	WritesPerSecond float64  `json:"writes_per_second"`
}

func newShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "shard",
		Short:   "List or split shards",
		Long:    "List or split shards. The cluster splits large and busy shards by itself.",
		Example: "  kvgate shard list\n  kvgate shard split 7",
	}
	command.AddCommand(newShardListCommand(), newShardSplitCommand())
	return requireSubcommand(command)
}

func newShardListCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "list",
		Short:   "Show each shard's hash range, replicas, size and load",
		Example: "  kvgate shard list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				summaries, err := adminclient.ListShards(ctx, pool, addresses)
				if err != nil {
					return newUnreachableError(err)
				}
				shards := make([]shardJSON, len(summaries))
				for index, summary := range summaries {
					shards[index] = newShardJSON(summary)
				}
				return flags.printResult(command.OutOrStdout(), map[string][]shardJSON{"shards": shards}, formatShards(shards))
			})
		},
	}
	flags.register(command)
	return command
}

func newShardJSON(summary adminclient.ShardSummary) shardJSON {
	hashRange := summary.Descriptor.HashRange
	return shardJSON{
		ShardID: summary.Descriptor.ShardId, FirstHash: fmt.Sprintf("%016x", hashRange.First), LastHash: fmt.Sprintf("%016x", hashRange.Last),
		Leader: summary.LeaderName, Voters: summary.VoterNames, Learners: summary.LearnerNames,
		SizeBytes: summary.SizeBytes, CallsPerSecond: summary.CallsPerSecond, WritesPerSecond: summary.WritesPerSecond,
	}
}

func formatShards(shards []shardJSON) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tFIRST HASH\tLAST HASH\tSIZE\tCALLS/S\tWRITES/S\tLEADER\tVOTERS\tLEARNERS")
	formatNames := func(names ...string) string { return admin.QuoteIfNeeded(cmp.Or(strings.Join(names, ","), "none")) }
	for _, shard := range shards {
		fmt.Fprintf(table, "%d\t%s\t%s\t%.1f MiB\t%.0f\t%.0f\t%s\t%s\t%s\n", shard.ShardID, shard.FirstHash, shard.LastHash,
			float64(shard.SizeBytes)/(1<<20), shard.CallsPerSecond, shard.WritesPerSecond,
			formatNames(shard.Leader), formatNames(shard.Voters...), formatNames(shard.Learners...))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return strings.TrimRight(text.String(), "\n")
}

func newShardSplitCommand() *cobra.Command {
	var flags clientFlags
	var splitHashText string
	command := &cobra.Command{
		Use:     "split SHARD_ID",
		Short:   "Give the upper half of a shard's hash range to a new shard",
		Long:    "Give the upper half of a shard's hash range to a new shard with the same replicas. Shards are never merged.",
		Example: "  kvgate shard split 7\n  kvgate shard split 7 --at 2400000000000000",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			shardID, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return newUsageError("SHARD_ID=%q is not a shard ID from 'kvgate shard list'", arguments[0])
			}
			splitHash, err := parseSplitHash(splitHashText)
			if err != nil {
				return err
			}
			return flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				childID, err := adminclient.SplitShard(ctx, pool, addresses, shardID, splitHash)
				if err != nil {
					return classifySplitError(err)
				}
				return flags.printResult(command.OutOrStdout(), map[string]uint64{"shard_id": shardID, "new_shard_id": childID},
					fmt.Sprintf("Shard %d has the hashes of shard %d from %016x on.", childID, shardID, wire.GetSplitHash(childID)))
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&splitHashText, "at", "", "the new shard's first hash: 16 hexadecimal digits, a multiple of 0004000000000000")
	return command
}

// parseSplitHash returns 0 for an empty text.
func parseSplitHash(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	splitHash, err := strconv.ParseUint(text, 16, 64)
	if err != nil || splitHash == 0 || splitHash%wire.BucketSize != 0 {
		return 0, newUsageError("--at=%q must be a positive hexadecimal multiple of %016x", text, wire.BucketSize)
	}
	return splitHash, nil
}

func classifySplitError(err error) error {
	rejection, isRejected := errors.AsType[*wire.RequestError](err)
	switch {
	case !isRejected:
		return exitError{err, exitOutcomeUnknown, "The split may have applied. Check 'kvgate shard list'; repeating the command is safe only with --at."}
	case rejection.Code == wire.CodeNotFound:
		return exitError{err, exitNotFound, "Run 'kvgate shard list' for the IDs of the shards."}
	default:
		return err
	}
}
