package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
)

// redisImportRun is one run of 'import-redis'.
type redisImportRun struct {
	flags        transferFlags
	options      redisimport.Options
	sourceCAPath string
}

func newImportRedisCommand() *cobra.Command {
	var run redisImportRun
	command := &cobra.Command{
		Use:   "import-redis SOURCE",
		Short: "Copy keys from a running Redis or Valkey",
		Long: "Copy strings, hashes and lists with their expiry times, replacing the keys of the same names.\n" +
			"SOURCE is HOST:PORT or redis[s]://[USER@]HOST[:PORT][/DATABASE], and REDISCLI_AUTH is its password.\n\n" +
			"After an interruption, the same command continues from its checkpoint. A key that cannot be\n" +
			"stored, such as a sorted set, is named on stderr and makes the exit code 2.",
		Example: "  kvgate import-redis localhost:6379\n  kvgate import-redis rediss://migration@cache.example.com/2 --match 'session:*' --namespace sessions",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := run.parseSource(arguments[0]); err != nil {
				return err
			}
			if run.options.Match == "" || run.options.CheckpointPath == "" {
				return newUsageError("--match=%q and --checkpoint=%q must not be empty", run.options.Match, run.options.CheckpointPath)
			}
			return run.flags.runImport(command, func(ctx context.Context, target importTarget) error { return run.copyKeys(ctx, command, target) })
		},
	}
	run.flags.registerImport(command)
	flags := command.Flags()
	flags.BoolVar(&run.options.IfAbsent, "if-absent", false, "copy only the keys that do not exist, for a migration without downtime")
	flags.StringVar(&run.options.CheckpointPath, "checkpoint", "import-redis.checkpoint", "`file` that records the progress until the import ends")
	run.registerSource(command)
	return command
}

// registerSource is for 'import-redis' and 'compare-redis'.
func (r *redisImportRun) registerSource(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&r.options.Match, "match", "*", "use only the keys that match this `pattern`, as in SCAN")
	flags.StringVar(&r.sourceCAPath, "source-ca-file", "", "PEM `file` with the authorities of a rediss source (default the system's)")
	flags.BoolVar(&r.options.Source.IsClusterNode, "cluster-node", false, "use the keys of one primary of a Redis Cluster")
}

// parseSource never quotes text, which can contain a password.
func (r *redisImportRun) parseSource(text string) error {
	if !strings.Contains(text, "://") {
		text = "redis://" + text
	}
	address, err := url.Parse(text)
	if err != nil || address.Scheme != "redis" && address.Scheme != "rediss" || address.Hostname() == "" ||
		address.RawQuery+address.Fragment+strings.TrimLeft(strings.TrimPrefix(address.Path, "/"), "0123456789") != "" {
		return newUsageError("SOURCE is not HOST:PORT or redis[s]://[USER@]HOST[:PORT][/DATABASE]; pass a password in REDISCLI_AUTH")
	}
	if _, hasPassword := address.User.Password(); !hasPassword && (address.User != nil || os.Getenv("REDISCLI_AUTH") != "") {
		address.User = url.UserPassword(address.User.Username(), os.Getenv("REDISCLI_AUTH"))
	}
	if r.options.Source.URL = address; r.sourceCAPath == "" {
		return nil
	}
	if address.Scheme != "rediss" {
		return newUsageError("--source-ca-file=%s needs a SOURCE that starts with rediss://", r.sourceCAPath)
	}
	certificates, err := os.ReadFile(r.sourceCAPath)
	if err != nil {
		return usageError{err}
	}
	r.options.Source.TLS = &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: x509.NewCertPool()}
	if !r.options.Source.TLS.RootCAs.AppendCertsFromPEM(certificates) {
		return newUsageError("--source-ca-file=%s has no PEM certificate", r.sourceCAPath)
	}
	return nil
}

func (r *redisImportRun) buildOptions(command *cobra.Command, target importTarget) redisimport.Options {
	options := r.options
	options.Namespace, options.ClusterID, options.Parallelism = r.flags.namespace, target.clusterID, r.flags.parallelism
	options.Source.Timeout = r.flags.timeout
	options.ReportNotice = func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) }
	return options
}

func describeRedisImport(result redisimport.Result) string {
	text := fmt.Sprintf("Copied %d keys.", result.CopiedCount)
	if result.ExpiredCount > 0 {
		text += fmt.Sprintf(" Skipped %d keys that have expired by the cluster's clock.", result.ExpiredCount)
	}
	if result.ExistingCount > 0 {
		text += fmt.Sprintf(" Kept %d existing keys, which can differ from the source's; 'kvgate compare-redis' checks them.",
			result.ExistingCount)
	}
	return text
}

func (r *redisImportRun) copyKeys(ctx context.Context, command *cobra.Command, target importTarget) error {
	result, err := redisimport.Import(ctx, target.sender, r.buildOptions(command, target), &r.flags.progress)
	advice := fmt.Sprintf("%d keys are copied. Repeat the command to continue.", result.CopiedCount)
	switch {
	case errors.Is(err, redisimport.ErrClusterNode):
		return exitError{err, exitUsage, "Run the command for each primary, with --cluster-node."}
	case errors.Is(err, redisimport.ErrForeignCheckpoint):
		return exitError{err, exitUsage, "Remove the file, or name another with --checkpoint."}
	case errors.Is(err, redisimport.ErrCheckpointInUse):
		return exitError{err, exitConflict, "Nothing was changed. End that process, or name another --checkpoint for a different import."}
	case errors.Is(err, backup.ErrUnavailable) && target.sender.Pending.HasSentWrite():
		return exitError{err, exitOutcomeUnknown, advice}
	case err != nil:
		return classifyTransferError(err, advice)
	}
	if err := r.flags.printResult(command.OutOrStdout(), result, describeRedisImport(result)); err != nil {
		return err
	}
	var omissions []error
	if result.SkippedCount > 0 {
		omissions = append(omissions, fmt.Errorf("skipped %d keys that cannot be stored", result.SkippedCount))
	}
	if result.EvictedCount > 0 {
		omissions = append(omissions, fmt.Errorf("the source has evicted %d keys during the import, which the copy may lack; raise its maxmemory", result.EvictedCount))
	} else if result.MayHaveEvicted {
		omissions = append(omissions, errors.New("the source has been full and may have evicted keys for the first connection, which the copy would lack; "+
			"raise its maxmemory above its used_memory_peak"))
	}
	if result.OutdatedCount > 0 {
		omissions = append(omissions, fmt.Errorf("%d keys have changed during their copy and still differ; run 'kvgate compare-redis --repair'",
			result.OutdatedCount))
	}
	if result.InexactCount > 0 {
		omissions = append(omissions, fmt.Errorf("%d hashes have a field that expires later than on the source", result.InexactCount))
	}
	if len(omissions) > 0 {
		return exitError{errors.Join(omissions...), exitUsage, ""}
	}
	return nil
}
