// Package cli implements the commands of the kvgate executable.
//
// Results go to stdout and diagnostics to stderr. The exit code says what a script may conclude;
// see exit.go. An invalid command line changes nothing.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentPrefix = "KVGATE_"

// optionalFlagNames are the flags for which "" means none. The empty variable of any other counts as unset.
var optionalFlagNames = []string{"admin-listen", "http-listen", witnessFlagName}

// Run executes the command line in arguments and returns the process's exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return RunWithStarter(ctx, defaultStarter{}, arguments, stdin, stdout, stderr)
}

// RunWithStarter is Run for a program that starts the nodes in its own way.
func RunWithStarter(ctx context.Context, starter NodeStarter, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand(starter, stdout)
	root.SetArgs(append([]string{}, arguments...)) // For nil, cobra reads os.Args.
	root.SetIn(stdin)
	root.SetErr(stderr)
	// Cobra runs this hook after it has parsed the flags and counted the arguments, so an error
	// before it is a usage error.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		isParsed = true
		return applyEnvironmentTo(command.Flags(), "output")
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if !isParsed {
		err = newUsageError("%w", err)
	}
	exitCode, advice := classifyError(err, command.CommandPath())
	// A server must exit even if nothing reads its stderr.
	diagnostics := newLogWriter(stderr)
	defer diagnostics.Close()
	// Errors of the SDK already start with the prefix.
	fmt.Fprintln(diagnostics, "kvgate:", strings.TrimPrefix(err.Error(), "kvgate: "))
	for _, origin := range listFlagOrigins(command.Flags(), err) {
		fmt.Fprintln(diagnostics, origin)
	}
	if advice != "" {
		fmt.Fprintln(diagnostics, advice)
	}
	return exitCode
}

func newRootCommand(starter NodeStarter, stdout io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:   "kvgate",
		Short: "A replicated key-value store behind a self-healing gateway fleet",
		Long:  "A replicated key-value store behind a self-healing gateway fleet.\n\n" + exitCodeHelp,
		Example: `  kvgate dev                         # start a local cluster; then, in another terminal:
  kvgate put user:42 theme dark
  kvgate get user:42 theme`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(stdout) // The completion command captures it when it is added.
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addGroup("Servers:", newDevCommand(), newStorageCommand(starter), newGatewayCommand(starter), newSidecarCommand())
	addGroup("Data:", newGetCommand(), newPutCommand(), newAppendCommand(), newDeleteCommand(), newScanCommand(),
		newPartitionsCommand(), newIncrementCommand(), newSetTTLCommand(), newLookupCommand())
	addGroup("Administration:", newInitCommand(), newStatusCommand(), newProbeCommand(), newDashboardCommand(), newUsageCommand(),
		newNodeCommand(), newShardCommand(), newCredentialsCommand(), newTokenCommand(), newConfigCommand(), newNamespaceCommand())
	addGroup("Backup and bulk transfer:", newBackupCommand(), newRestoreCommand(), newImportCommand(), newImportRedisCommand(),
		newExportCommand(), newChangesCommand(), newCompareCommand(), newCompareRedisCommand())
	addGroup("Standby clusters:", newReplicateCommand(), newPromoteCommand())
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if strings.HasPrefix(err.Error(), "unknown shorthand flag") {
			return fmt.Errorf("%w (put -- before an argument that starts with -)", err)
		}
		return err
	})
	normalizeFlags(root)
	AddVersion(root)
	registerCompletions(root)
	AddCompletion(root)
	return root
}

// applyEnvironment sets each flag that the command line omits from its KVGATE_* variable, and
// then those that remain from the command's settings file.
func applyEnvironment(command *cobra.Command, _ []string) error {
	var names []string
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if isSetting(flag.Name) || flag.Name == settingsFlagName {
			names = append(names, flag.Name)
		}
	})
	if err := applyEnvironmentTo(command.Flags(), names...); err != nil {
		return err
	}
	return applySettingsFile(command)
}

func applyEnvironmentTo(flags *pflag.FlagSet, flagNames ...string) error {
	for _, flagName := range flagNames {
		variable := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
		value, isSet := os.LookupEnv(variable)
		if isSet && (value != "" || slices.Contains(optionalFlagNames, flagName)) && flags.Lookup(flagName) != nil && !flags.Changed(flagName) {
			if err := flags.Set(flagName, value); err != nil {
				return newUsageError("%s=%q: %w", variable, value, err)
			}
			recordFlagOrigin(flags, flagName, "the variable "+variable)
		}
	}
	return nil
}

// notifyOnTermination returns a context that the first SIGINT or SIGTERM ends. A second one kills
// the process.
func notifyOnTermination(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	// Without this, a write to a closed stdout or stderr pipe would end the process.
	signal.Ignore(syscall.SIGPIPE)
	return ctx, stop
}
