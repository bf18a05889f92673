package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/transport"
)

const (
	maxPrintedProblemCount = 10
	statusPollInterval     = 500 * time.Millisecond
)

// runAdminRequest calls request, under the timeout, with addresses that can tell the status of the command's cluster.
func (f *clientFlags) runAdminRequest(command *cobra.Command, request func(context.Context, *transport.Pool, []string) error) error {
	connection, err := f.connectAdmin(command.Context())
	if err != nil {
		return err
	}
	defer connection.pool.Close()
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	return request(ctx, connection.pool, connection.addresses)
}

func (f *clientFlags) fetchStatus(ctx context.Context) (admin.Status, error) {
	connection, err := f.connectAdmin(ctx)
	if err != nil {
		return admin.Status{}, err
	}
	defer connection.pool.Close()
	return admin.NewStatus(connection.status), nil
}

// waitForStatus polls until isReached holds or timeout has passed, and returns the last outcome. It
// retries an unreachable cluster, but not an invalid flag or a rejected credential. It fails as unavailable only
// if no poll was answered, which tells the upgrade loop that a node has never started.
func (f *clientFlags) waitForStatus(command *cobra.Command, timeout time.Duration, isReached func(admin.Status) bool) (admin.Status, error) {
	for deadline, hasAnswered := time.Now().Add(timeout), false; ; {
		status, err := f.fetchStatus(command.Context())
		exitCode, _ := classifyError(err, "")
		if hasAnswered = hasAnswered || err == nil; hasAnswered && exitCode == exitUnavailable && !time.Now().Before(deadline) {
			return status, exitError{fmt.Errorf("the address stopped answering during the wait: %w", err), exitDegraded, "Check that its node is running."}
		}
		if err == nil && isReached(status) || err != nil && exitCode != exitUnavailable || !time.Now().Before(deadline) {
			return status, err
		}
		select {
		case <-command.Context().Done():
			return status, err
		case <-time.After(min(statusPollInterval, time.Until(deadline))):
		}
	}
}

func isFullyReplicated(status admin.Status) bool {
	return status.UnavailableShardCount+status.UnderReplicatedShardCount == 0 && !status.MayBeOutdated
}

// checkNodeStop returns nil if any one storage node may be stopped.
func checkNodeStop(status admin.Status) error {
	switch {
	case !isFullyReplicated(status):
		return exitError{
			errors.New("the cluster has unavailable or under-replicated shards"), exitDegraded,
			"Resolve the listed problems: start the nodes that are not live, and enlarge a full disk or add a node to its zone. Until then, restart no other storage node.",
		}
	case len(status.ClockConflicts) > 0:
		return exitError{
			fmt.Errorf("the stop of a storage node would fail writes that set a TTL: %s", status.ClockConflicts[0]), exitDegraded,
			"Synchronize the clocks of the storage nodes.",
		}
	}
	return nil
}

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var check, checkService bool
	var waitTimeout positiveDuration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster",
		Long: "Show the shards, the storage nodes and the gateways, and why calls are being refused, if they are.\n" +
			"--address may name gateways or storage nodes.",
		Example: `  kvgate status
  kvgate status --wait 10m    # between the steps of a rolling restart`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isRefusing := func(status admin.Status) bool { return checkService && len(status.Refusals) > 0 }
			// With --check-service alone, --wait does not also require full replication.
			requiresReplication := check || waitTimeout > 0 && !checkService
			isDegraded := func(status admin.Status) bool { return requiresReplication && checkNodeStop(status) != nil }
			status, err := flags.waitForStatus(command, time.Duration(waitTimeout), func(status admin.Status) bool {
				return !isRefusing(status) && !isDegraded(status)
			})
			if err != nil {
				return err
			}
			if err := flags.addEntryVersions(command.Context(), &status); err != nil {
				return err
			}
			if err := flags.printResult(command.OutOrStdout(), status, formatStatus(status)); err != nil {
				return err
			}
			if isRefusing(status) {
				return exitError{fmt.Errorf("the cluster refuses calls: reason=%s", status.Refusals[0].Reason), exitRefusing, status.Refusals[0].Advice}
			}
			if isDegraded(status) {
				return checkNodeStop(status)
			}
			return nil
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&check, "check", false, "exit with code 7 if a shard is unavailable or under-replicated, or its clocks disagree")
	command.Flags().BoolVar(&checkService, "check-service", false, "exit with code 9 if calls are being refused for a reason other than overload")
	command.Flags().Var(&waitTimeout, "wait", "wait up to this long for the checks to pass; without a check flag, implies --check")
	return command
}

func formatStatus(status admin.Status) string {
	var text strings.Builder
	if status.MayBeOutdated {
		fmt.Fprintf(&text, "This is the view of %s, and may be outdated: that node cannot confirm the cluster state. If it is cut off, ask another one.\n\n",
			admin.QuoteIfNeeded(status.Reporter))
	}
	// The counts of problems include the metadata shard, so the total does too.
	fmt.Fprintf(&text, "Shards:   %d (%d unavailable, %d under-replicated): %d for data and 1 for metadata\nGateways: %d (and %d lost)\n",
		status.ShardCount+1, status.UnavailableShardCount, status.UnderReplicatedShardCount, status.ShardCount, len(status.Gateways), len(status.LostGateways))
	fmt.Fprintf(&text, "Entry version: %s\n\n", formatEntryVersion(status.EntryVersion))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tID\tZONE\tADDRESS\tSTATE\tLIVE\tREPLICAS\tLEADERS\tDISK FREE\tMAX ENTRY VERSION")
	for _, node := range status.Nodes {
		diskFree := "unknown"
		if node.Live {
			diskFree = fmt.Sprintf("%.1f GiB", float64(node.DiskFreeBytes)/(1<<30))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%t\t%d\t%d\t%s\t%s\n", admin.QuoteIfNeeded(node.Name), node.ID, admin.QuoteIfNeeded(node.Zone), node.Address,
			node.State, node.Live, node.ReplicaCount, node.LeaderCount, diskFree, formatEntryVersion(node.MaxEntryVersion))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	if repair := status.Repair; repair != nil {
		fmt.Fprintf(&text, "\nRepair: %s left at %s/s, about %s.", formatBytes(float64(repair.RemainingBytes)),
			formatBytes(float64(repair.BytesPerSecond)), time.Duration(repair.RemainingSeconds)*time.Second)
	}
	for index, problem := range status.Problems {
		if index == maxPrintedProblemCount {
			fmt.Fprintf(&text, "\n%d more problems are listed by --output json.", len(status.Problems)-index)
			break
		}
		kind := "under-replicated"
		if problem.Unavailable {
			kind = "unavailable"
		}
		fmt.Fprintf(&text, "\nShard %d is %s: %s", problem.ShardID, kind, problem.Cause)
	}
	for _, conflict := range status.ClockConflicts[:min(len(status.ClockConflicts), maxPrintedProblemCount)] {
		fmt.Fprintf(&text, "\nClocks disagree: %s", conflict)
	}
	for _, key := range status.OversizedShardKeys[:min(len(status.OversizedShardKeys), maxPrintedProblemCount)] {
		fmt.Fprintf(&text, "\n%s", key.Describe())
	}
	formatUpgrade(&text, status)
	formatConditions(&text, status.Nodes)
	formatLostGateways(&text, status.LostGateways)
	formatSharedZones(&text, status.SharedZoneShards)
	formatRefusals(&text, status.Refusals)
	return strings.TrimRight(text.String(), "\n")
}

// conditionTexts explains each admin.NodeStatus.Condition but "healthy".
var conditionTexts = map[string]string{
	"probation":      "its fault has ended, and it leads again once it has worked well for long enough",
	"disk_exhausted": "its disk takes no more data; check its free space, inodes and quotas",
	"slow_disk":      "its disk is much slower than its peers' disks",
	"slow":           "it answers most gateways or most peers much later than other nodes do; check its CPU limit and its network",
	"unreachable":    "its peers reach it, but most gateways do not; check the firewalls and routes between them",
}

func formatConditions(text *strings.Builder, nodes []admin.NodeStatus) {
	for _, node := range nodes {
		if explanation, found := conditionTexts[node.Condition]; found {
			fmt.Fprintf(text, "\nNode %s gives up its leaderships (%s): %s", admin.QuoteIfNeeded(node.Name), node.Condition, explanation)
		}
		if node.ExclusionCause != "" {
			fmt.Fprintf(text, "\nNode %s gets no new replicas: %s", admin.QuoteIfNeeded(node.Name), node.ExclusionCause)
		}
	}
}

func formatSharedZones(text *strings.Builder, shards []admin.SharedZoneShard) {
	shardIDsByZone := map[string][]uint64{}
	for _, shard := range shards {
		shardIDsByZone[shard.Zone] = append(shardIDsByZone[shard.Zone], shard.ShardID)
	}
	for _, zone := range slices.Sorted(maps.Keys(shardIDsByZone)) {
		fmt.Fprintf(text, "\nShards with two voters in zone %s, which stop if it fails: %s", admin.QuoteIfNeeded(zone), formatShardIDs(shardIDsByZone[zone]))
	}
}

func formatRefusals(text *strings.Builder, refusals []admin.Refusal) {
	if len(refusals) > 0 && !strings.HasSuffix(text.String(), "\n") {
		text.WriteString("\n")
	}
	for _, refusal := range refusals {
		fmt.Fprintf(text, "\nRefusing calls (%s)", refusal.Reason)
		if len(refusal.ShardIDs) > 0 {
			fmt.Fprintf(text, " on shards %s", formatShardIDs(refusal.ShardIDs))
		}
		fmt.Fprintf(text, "\n  %s\n  %s\n", refusal.Description, refusal.Advice)
	}
}

func formatShardIDs(shardIDs []uint64) string {
	var printed []string
	for _, shardID := range shardIDs[:min(len(shardIDs), maxPrintedProblemCount)] {
		printed = append(printed, strconv.FormatUint(shardID, 10))
	}
	list := strings.Join(printed, ", ")
	if len(shardIDs) > len(printed) {
		list += fmt.Sprintf(" and %d more", len(shardIDs)-len(printed))
	}
	return list
}
