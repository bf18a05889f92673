package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/usage"
	"github.com/kiwave/kvgate/internal/wire"
)

var errStateFileInUse = errors.New("another 'kvgate usage' is running with this --state-file")

type usageJSON struct {
	Since           time.Time             `json:"since"`
	Until           time.Time             `json:"until"`
	IsComplete      bool                  `json:"complete"`
	HasEarlierCalls bool                  `json:"has_earlier_calls"`
	RunningCount    int                   `json:"running_gateway_count"`
	StoppedCount    int                   `json:"stopped_gateway_count"`
	TenantGaps      []string              `json:"tenant_gaps"`
	Tenants         []tenantUsageJSON     `json:"tenants"`
	NamespaceGaps   []string              `json:"namespace_gaps"`
	StoredAgeMs     int64                 `json:"stored_bytes_age_ms"`
	Namespaces      []usage.NamespaceSize `json:"namespaces"`
}

type tenantUsageJSON struct {
	Tenant       *string `json:"tenant,omitempty"`
	TenantBase64 []byte  `json:"tenant_base64,omitempty"`
	IsRemainder  bool    `json:"is_remainder,omitempty"`
	Calls        uint64  `json:"calls"`
	RefusedCalls uint64  `json:"refused_calls"`
	ReadBytes    uint64  `json:"read_bytes"`
	WrittenBytes uint64  `json:"written_bytes"`
}

func newUsageCommand() *cobra.Command {
	var flags clientFlags
	var statePath string
	command := &cobra.Command{
		Use:   "usage",
		Short: "Sum the calls and bytes of each tenant, and the stored bytes of each namespace",
		Long: `Sum the calls and bytes of each tenant over all gateways, and the stored bytes of each namespace.

Gateways that were stopped or restarted are included, because each leaves its counts with the storage
nodes. A crash loses up to a minute of one gateway's counts. The storage nodes keep them only in memory,
so run the command regularly with --state-file, and add up its reports.

If any count may be missing, the report says INCOMPLETE and why, and the exit code is 7. With
--state-file, the counts of a gateway that answers again later are in a later report.`,
		Example: `  kvgate usage
  kvgate usage --state-file usage.state --output json >> usage.jsonl    # every hour`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.reportUsage(command, statePath) },
	}
	flags.register(command)
	command.Flags().StringVar(&statePath, "state-file", "", "report only the calls since the previous run with this file, and update it")
	return command
}

func (f *clientFlags) reportUsage(command *cobra.Command, statePath string) error {
	if statePath != "" {
		unlock, err := objectstore.LockFile(statePath, errStateFileInUse)
		if errors.Is(err, errStateFileInUse) {
			return exitError{err, exitConflict, "That run reports the calls."}
		} else if err != nil {
			return newUsageError("--state-file=%q: %w", statePath, err)
		}
		defer unlock()
	}
	previous, err := readUsageState(statePath)
	if err != nil {
		return err
	}
	connection, err := f.connectAdmin(command.Context())
	if err != nil {
		return err
	}
	defer connection.pool.Close()
	if clusterID := connection.status.ClusterId; previous != nil && previous.ClusterId != clusterID {
		return newUsageError("--state-file=%q belongs to cluster_id=%016x, not %016x", statePath, previous.ClusterId, clusterID)
	}
	answers := usage.FetchAnswers(command.Context(), connection.pool, connection.status, f.timeout)
	if err := command.Context().Err(); err != nil {
		return err
	}
	tenants, next := answers.SumTenants(previous)
	report := newUsageJSON(tenants, answers.SumStoredBytes())
	printReport := func() error { return f.printResult(command.OutOrStdout(), report, formatUsage(report)) }
	if statePath == "" {
		err = printReport()
	} else if err = saveUsageState(statePath, next, printReport); err != nil {
		err = fmt.Errorf("--state-file=%q is unchanged, so the next report includes this one: %w", statePath, err)
	}
	if err == nil && !report.IsComplete {
		reason := slices.Concat(report.TenantGaps, report.NamespaceGaps)[0]
		return exitError{fmt.Errorf("the report is incomplete: %s", reason), exitDegraded, ""}
	}
	return err
}

// readUsageState returns nil if path is empty or names no file.
func readUsageState(path string) (*wire.UsageState, error) {
	encoded, err := os.ReadFile(path)
	if path == "" || errors.Is(err, fs.ErrNotExist) || err == nil && len(encoded) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, newUsageError("read --state-file=%q: %w", path, err)
	}
	state, err := usage.DecodeState(encoded)
	if err != nil {
		return nil, newUsageError("--state-file=%q: %w", path, err)
	}
	return state, nil
}

// saveUsageState prints the report only once the state is written, and replaces the file only once the report is printed.
func saveUsageState(path string, state *wire.UsageState, printReport func() error) error {
	return atomicfile.Replace(path, func(file *os.File) error {
		if err := usage.WriteState(file, state); err != nil {
			return err
		}
		return printReport()
	})
}

func newUsageJSON(tenants usage.TenantReport, stored usage.StoredReport) usageJSON {
	roundTime := func(moment time.Time) time.Time { return moment.UTC().Truncate(time.Millisecond) }
	report := usageJSON{
		Since: roundTime(tenants.Since), Until: roundTime(tenants.Until), IsComplete: len(tenants.Gaps)+len(stored.Gaps) == 0,
		HasEarlierCalls: tenants.HasEarlierCalls, RunningCount: tenants.RunningCount, StoppedCount: tenants.StoppedCount,
		TenantGaps: append([]string{}, tenants.Gaps...), Tenants: []tenantUsageJSON{},
		NamespaceGaps: append([]string{}, stored.Gaps...), StoredAgeMs: stored.OldestAge.Milliseconds(), Namespaces: stored.Namespaces,
	}
	for _, tenant := range tenants.Tenants {
		row := tenantUsageJSON{
			IsRemainder: tenant.IsRemainder, Calls: tenant.CallCount, RefusedCalls: tenant.RefusedCallCount,
			ReadBytes: tenant.ReadBytes, WrittenBytes: tenant.WrittenBytes,
		}
		if !utf8.Valid(tenant.Tenant) {
			row.TenantBase64 = tenant.Tenant
		} else if !tenant.IsRemainder {
			row.Tenant = new(string(tenant.Tenant))
		}
		report.Tenants = append(report.Tenants, row)
	}
	return report
}

func (t tenantUsageJSON) formatName() string {
	switch {
	case t.IsRemainder:
		return telemetry.RemainderLabel
	case t.Tenant == nil:
		return admin.QuoteIfNeeded(string(t.TenantBase64))
	case *t.Tenant == telemetry.RemainderLabel:
		return fmt.Sprintf("%q", *t.Tenant)
	}
	return admin.QuoteIfNeeded(*t.Tenant)
}

func formatUsage(report usageJSON) string {
	var text strings.Builder
	writeGaps := func(gaps []string) {
		for _, gap := range gaps {
			fmt.Fprintf(&text, "INCOMPLETE: %s.\n", gap)
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "Calls from %s to %s, on %d running and %d stopped gateways.\n",
		report.Since.Format(time.RFC3339), report.Until.Format(time.RFC3339), report.RunningCount, report.StoppedCount)
	if report.HasEarlierCalls {
		text.WriteString("Gateways that started before then are counted from their start.\n")
	}
	writeGaps(report.TenantGaps)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TENANT\tCALLS\tREFUSED\tREAD BYTES\tWRITTEN BYTES")
	for _, row := range report.Tenants {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\n", row.formatName(), row.Calls, row.RefusedCalls, row.ReadBytes, row.WrittenBytes)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	age := (time.Duration(report.StoredAgeMs) * time.Millisecond).Truncate(time.Second) + time.Second
	fmt.Fprintf(&text, "\nKeys and values of live rows, without replicas, measured in the last %s.\n", age)
	writeGaps(report.NamespaceGaps)
	fmt.Fprintln(table, "NAMESPACE\tSTORED BYTES")
	for _, row := range report.Namespaces {
		fmt.Fprintf(table, "%s\t%d\n", row.Namespace, row.StoredBytes)
	}
	_ = table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}
