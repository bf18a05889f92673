package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// writeFlags are the flags of put, append, delete, increment and set-ttl.
type writeFlags struct {
	clientFlags
	requestID           string
	ttl, initialTTL     time.Duration
	ifVersion           uint64
	ifAbsent, ifPresent bool
}

type writeJSON struct {
	SortKey       string `json:"sort_key,omitempty"`
	SortKeyBase64 []byte `json:"sort_key_base64,omitempty"`
	Value         []byte `json:"value,omitempty"`
	Version       uint64 `json:"version,omitempty,string"`
}

func (f *writeFlags) registerWrite(command *cobra.Command, storesValue bool) {
	f.registerRequest(command)
	flags := command.Flags()
	flags.Uint64Var(&f.ifVersion, "if-version", 0, "apply only if the key has this version")
	flags.BoolVar(&f.ifPresent, "if-present", false, "apply only if the key exists")
	if storesValue {
		flags.BoolVar(&f.ifAbsent, "if-absent", false, "apply only if the key does not exist")
		f.registerTTL(command)
	}
}

func (f *writeFlags) registerRequest(command *cobra.Command) {
	f.registerWithNamespace(command)
	command.Flags().StringVar(&f.requestID, "request-id", "", "apply at most once, however often the command is repeated with this ID;\n"+
		"a UUIDv7 or ULID is recorded for a day, and any other ID permanently, at about 45 bytes per replica")
}

func (f *writeFlags) registerTTL(command *cobra.Command) {
	command.Flags().DurationVar(&f.ttl, "ttl", 0, "expire the key after this long, such as 30s or 24h")
}

// buildOptions rejects a flag whose zero value would silently turn it off.
func (f *writeFlags) buildOptions(command *cobra.Command) ([]client.WriteOption, error) {
	var options []client.WriteOption
	for _, flag := range []struct {
		name    string
		isValid bool
		option  client.WriteOption
	}{
		{"request-id", f.requestID != "", client.WithRequestID(f.requestID)},
		{"ttl", f.ttl > 0, client.WithTTL(f.ttl)},
		{"initial-ttl", f.initialTTL > 0, client.WithInitialTTL(f.initialTTL)},
		{"if-version", f.ifVersion > 0, client.IfVersion(f.ifVersion)},
	} {
		if flag.isValid {
			options = append(options, flag.option)
		} else if command.Flags().Changed(flag.name) {
			return nil, newUsageError("--%s=%q must not be empty, zero or negative", flag.name, command.Flag(flag.name).Value)
		}
	}
	if f.ifAbsent && (f.ifPresent || f.ifVersion > 0) {
		return nil, newUsageError("--if-absent contradicts --if-present=%t, --if-version=%d", f.ifPresent, f.ifVersion)
	}
	if f.ifAbsent {
		options = append(options, client.IfAbsent())
	}
	if f.ifPresent {
		options = append(options, client.IfPresent())
	}
	return options, nil
}

// runWrite is runRequest, with advice for an unknown outcome. A request ID means nothing in another cluster, namespace or partition.
func (f *writeFlags) runWrite(command *cobra.Command, partition string, write func(context.Context, *client.Client) error) error {
	err := f.runRequest(command, write)
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || !errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	lookup := "kvgate lookup --resolve --namespace " + quoteForShell(f.namespace)
	for _, flag := range [][2]string{
		{"address", strings.Join(f.addresses, ",")}, {"cluster", f.manifestPath},
		{"credentials", f.files.Credentials}, {"ca-file", f.files.CAFile}, {"token-file", f.files.TokenFile},
	} {
		if command.Flags().Changed(flag[0]) {
			lookup += " --" + flag[0] + " " + quoteForShell(flag[1])
		}
	}
	if strings.HasPrefix(failure.RequestID, "-") || strings.HasPrefix(partition, "-") {
		lookup += " --"
	}
	return exitError{err, exitOutcomeUnknown, fmt.Sprintf("The write may have applied. Repeat the command with --request-id %s, or run: %s %[1]s %[3]s",
		quoteForShell(failure.RequestID), lookup, quoteForShell(partition))}
}

func quoteForShell(word string) string {
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// readValueAndOptions checks the flags before it waits for stdin.
func (f *writeFlags) readValueAndOptions(command *cobra.Command, arguments []string) ([]byte, []client.WriteOption, error) {
	options, err := f.buildOptions(command)
	if err != nil {
		return nil, nil, err
	}
	value, err := readValue(arguments, command.InOrStdin())
	return value, options, err
}

func newPutCommand() *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:   "put PARTITION_KEY SORT_KEY [VALUE]",
		Short: "Store a value",
		Long:  "Store a value and print the key's new version. Without VALUE, or with -, it is read from stdin.",
		Example: `  kvgate put user:42 theme dark
  kvgate put user:42 avatar < avatar.png
  kvgate put session:9 lock worker-3 --if-absent --ttl 30s`,
		Args: expectArguments(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			value, options, err := flags.readValueAndOptions(command, arguments[2:])
			if err != nil {
				return err
			}
			return flags.runWrite(command, arguments[0], func(ctx context.Context, store *client.Client) error {
				version, err := store.Put(ctx, client.Key{Partition: arguments[0], Sort: arguments[1]}, value, options...)
				if err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(), writeJSON{Version: version}, fmt.Sprintf("OK version=%d", version))
			})
		},
	}
	flags.registerWrite(command, true)
	return command
}

func newSetTTLCommand() *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "set-ttl PARTITION_KEY SORT_KEY TTL",
		Short:   "Change when a key expires",
		Long:    "Make a key expire after TTL, keep its value, and print its new version. The exit code is 3 if\nthe key is absent.",
		Example: `  kvgate set-ttl session:9 state 30m`,
		Args:    expectArguments(3, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions(command)
			if err != nil {
				return err
			}
			ttl, err := time.ParseDuration(arguments[2])
			if err != nil || ttl <= 0 {
				return newUsageError("TTL=%q, expected a positive duration with a unit, such as 30s or 24h", arguments[2])
			}
			return flags.runWrite(command, arguments[0], func(ctx context.Context, store *client.Client) error {
				version, err := store.SetTTL(ctx, client.Key{Partition: arguments[0], Sort: arguments[1]}, ttl, options...)
				if err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(), writeJSON{Version: version}, fmt.Sprintf("OK version=%d", version))
			})
		},
	}
	flags.registerWrite(command, false)
	return command
}

func readValue(arguments []string, stdin io.Reader) ([]byte, error) {
	if len(arguments) > 0 && arguments[0] != "-" {
		return []byte(arguments[0]), nil
	}
	if len(arguments) == 0 && isCharacterDevice(stdin) {
		return nil, newUsageError("VALUE is missing; pass it as an argument or redirect stdin")
	}
	value, err := io.ReadAll(io.LimitReader(stdin, wire.MaxValueBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read the value from stdin: %w", err)
	}
	if len(value) > wire.MaxValueBytes {
		return nil, newUsageError("the value on stdin exceeds the limit of %d bytes", wire.MaxValueBytes)
	}
	return value, nil
}

func newDeleteCommand() *cobra.Command {
	var flags writeFlags
	var prefix string
	var all, purge bool
	command := &cobra.Command{
		Use:   "delete PARTITION_KEY (SORT_KEY | --prefix PREFIX | --all [--purge])",
		Short: "Delete a key, a prefix or a partition",
		Long: `Delete one key, or a range of a partition atomically. Deleting an absent key succeeds.

For about a day the cluster keeps the result of each write, such as the value of an increment, and
backups include it. --purge removes these too, so no later backup has the partition's key or values.
A retry of an earlier write still does not apply again.`,
		Example: `  kvgate delete user:42 theme
  kvgate delete conversation:7 --prefix draft:
  kvgate delete conversation:7 --all
  kvgate delete user:42 --all --purge`,
		Args: expectArguments(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			hasSortKey, hasPrefix := len(arguments) == 2, command.Flags().Changed("prefix")
			if hasPrefix && prefix == "" {
				return newUsageError("--prefix is empty; use --all to delete the whole partition")
			}
			if hasSortKey && hasPrefix || all == (hasSortKey || hasPrefix) {
				return newUsageError("expected exactly one of SORT_KEY, --prefix and --all")
			}
			if purge && !all {
				return newUsageError("--purge erases a whole partition, and needs --all")
			}
			options, err := flags.buildOptions(command)
			if err != nil {
				return err
			}
			if purge {
				options = append(options, client.WithPurge())
			}
			return flags.runWrite(command, arguments[0], func(ctx context.Context, store *client.Client) (err error) {
				switch {
				case hasSortKey:
					err = store.Delete(ctx, client.Key{Partition: arguments[0], Sort: arguments[1]}, options...)
				case hasPrefix:
					err = store.DeleteRange(ctx, arguments[0], prefix, options...)
				default:
					err = store.DeletePartition(ctx, arguments[0], options...)
				}
				if err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(), writeJSON{}, "OK")
			})
		},
	}
	flags.registerWrite(command, false)
	command.Flags().StringVar(&prefix, "prefix", "", "delete the sort keys that start with this")
	command.Flags().BoolVar(&all, "all", false, "delete the whole partition")
	command.Flags().BoolVar(&purge, "purge", false, "with --all: also remove the values from the recorded results of the partition's writes")
	return command
}

func newIncrementCommand() *cobra.Command {
	var flags writeFlags
	var minimum int64
	command := &cobra.Command{
		Use:   "increment PARTITION_KEY SORT_KEY [DELTA]",
		Short: "Add to an integer",
		Long:  "Add DELTA (default 1) to a decimal integer and print the new value. An absent key counts as 0.",
		Example: `  kvgate increment user:42 logins
  kvgate increment user:42 credits --minimum 0 --request-id "$order_uuid_v7" -- -25`,
		Args: expectArguments(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions(command)
			if err != nil {
				return err
			}
			if command.Flags().Changed("minimum") {
				options = append(options, client.WithMinimum(minimum))
			}
			delta := int64(1)
			if len(arguments) == 3 {
				if delta, err = strconv.ParseInt(arguments[2], 10, 64); err != nil {
					return newUsageError("DELTA=%q, expected a signed 64-bit decimal integer", arguments[2])
				}
			}
			return flags.runWrite(command, arguments[0], func(ctx context.Context, store *client.Client) error {
				value, version, err := store.Increment(ctx, client.Key{Partition: arguments[0], Sort: arguments[1]}, delta, options...)
				if err != nil {
					return err
				}
				text := strconv.FormatInt(value, 10)
				return flags.printResult(command.OutOrStdout(), writeJSON{Value: []byte(text), Version: version}, text)
			})
		},
	}
	flags.registerWrite(command, true)
	command.Flags().DurationVar(&flags.initialTTL, "initial-ttl", 0, "like --ttl, but only if the increment creates the key")
	command.Flags().Int64Var(&minimum, "minimum", 0, "apply only if the new value is at least this (default no bound)")
	return command
}
