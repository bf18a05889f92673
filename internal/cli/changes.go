package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func newFeedCommand(name, summary, description string, isEnabled bool) *cobra.Command {
	flags := transferFlags{parallelism: backup.DefaultParallelism, isQuiet: true}
	command := &cobra.Command{
		Use: name + " NAME", Short: summary, Long: description,
		Example: "  kvgate namespace " + name + " chat", Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
				switch err := cluster.SetFeed(ctx, arguments[0], isEnabled); {
				case errors.Is(err, backup.ErrNamespaceNotFound):
					return exitError{err, exitNotFound, "'kvgate namespace list' shows the names."}
				case errors.Is(err, backup.ErrFeedUnconfirmed):
					return exitError{err, exitDegraded, "Each shard applies it by itself once it is available."}
				case errors.Is(err, backup.ErrConflict):
					return exitError{err, exitConflict, "Nothing was changed."}
				case err != nil:
					return exitError{err, exitOutcomeUnknown, "Repeat the command."}
				}
				return flags.printResult(command.OutOrStdout(), map[string]any{"namespace": arguments[0], "feed": isEnabled},
					fmt.Sprintf("The change feed of namespace %s is %s.", arguments[0], formatFeedState(isEnabled)))
			})
		},
	}
	flags.register(command)
	flags.registerRetryTimeout(command)
	return command
}

func newEnableFeedCommand() *cobra.Command {
	return newFeedCommand("enable-feed", "Record every write of a namespace for 'kvgate changes' and the other consumers",
		"Start the change feed of a namespace. The command returns once every shard records its writes.\n"+
			"The cluster keeps each change for a day, so the namespace needs disk space for a day of its writes.", true)
}

func newDisableFeedCommand() *cobra.Command {
	return newFeedCommand("disable-feed", "Stop recording the writes of a namespace",
		"End the change feed of a namespace. Its cursors cannot continue, also if the feed is enabled again.", false)
}

func formatFeedState(isEnabled bool) string {
	if isEnabled {
		return "enabled"
	}
	return "disabled"
}

type changesFlags struct {
	clientFlags
	cursorPath, partition string
	worker                backup.Worker
	follows, startsNow    bool
}

func newChangesCommand() *cobra.Command {
	var flags changesFlags
	command := &cobra.Command{
		Use:   "changes",
		Short: "Print the writes of a namespace or a partition as JSON Lines",
		Long: "Print one JSON object per change, in order for each partition, and exit once every earlier write is printed.\n" +
			"The cursor file is replaced after each printed page, so the next run repeats at most one page and misses none.\n" +
			"Without a cursor file, the command starts at the current position and follows.",
		Example: "  kvgate export chat.jsonl --namespace chat --cursor-file chat.cursor\n" +
			"  kvgate changes --cursor-file chat.cursor --follow\n" +
			"  kvgate changes --namespace chat --partition conversation:7",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.registerWithNamespace(command)
	command.Flags().StringVar(&flags.cursorPath, "cursor-file", "",
		"continue at the cursor in this `file`, which also names the namespace")
	command.Flags().BoolVar(&flags.startsNow, "from-now", false, "create the cursor file at the current position, unless it exists")
	command.Flags().BoolVarP(&flags.follows, "follow", "f", false, "wait for further changes until SIGINT or SIGTERM")
	command.Flags().StringVar(&flags.partition, "partition", "", "print only the changes of this partition key")
	command.Flags().Var(&flags.worker, "worker",
		"print one share of the partitions, such as 3/16; each worker needs its own copy of the cursor file")
	return command
}

func (f *changesFlags) run(command *cobra.Command) error {
	for _, name := range []string{"cursor-file", "partition"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return newUsageError("--%s is empty", name)
		}
	}
	if f.worker.Count > 0 && f.partition != "" {
		return newUsageError("--worker=%s contradicts --partition=%.100q", f.worker, f.partition)
	}
	cursor, err := f.loadCursor(command.Flags().Changed("namespace"))
	if err != nil {
		return err
	}
	return f.runConnected(command, func(ctx context.Context, store *client.Client) error {
		start, err := f.selectStart(ctx, store, cursor)
		if err != nil {
			return err
		}
		return f.printChanges(ctx, command.OutOrStdout(), store, start)
	})
}

func (f *changesFlags) printChanges(ctx context.Context, output io.Writer, store *client.Client, cursor client.ChangeCursor) (err error) {
	var selection client.ChangeOption
	if f.partition != "" {
		selection = client.WithPartition(f.partition)
	}
	if f.follows || f.cursorPath == "" {
		for page, err := range store.FollowChanges(ctx, cursor, selection) {
			if err == nil {
				err = f.printPage(output, page)
			} else if ctx.Err() != nil {
				return nil
			}
			if err != nil {
				return err
			}
		}
	}
	for page := (client.ChangePage{NextCursor: cursor}); !page.IsCaughtUp; {
		pageContext, cancel := context.WithTimeout(ctx, f.timeout)
		page, err = store.ReadChanges(pageContext, page.NextCursor, selection)
		cancel()
		if err == nil {
			err = f.printPage(output, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadCursor returns "" for the current position. It selects the cursor's namespace unless the caller has named one.
func (f *changesFlags) loadCursor(hasNamespace bool) (client.ChangeCursor, error) {
	if f.cursorPath == "" {
		return "", nil
	}
	content, err := readLimitedFile(f.cursorPath, 2*wire.MaxChangeCursorBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist) && f.startsNow:
		return "", nil
	case errors.Is(err, fs.ErrNotExist):
		return "", newUsageError("--cursor-file=%q does not exist; create it with 'kvgate export --cursor-file', or add --from-now",
			f.cursorPath)
	case err != nil:
		return "", newUsageError("--cursor-file: %w", err)
	}
	text := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	parsed, err := wire.ParseChangeCursor(text)
	if err != nil {
		return "", newUsageError("--cursor-file=%q: %w", f.cursorPath, err)
	}
	if !hasNamespace {
		f.namespace = parsed.Namespace
	}
	return client.ChangeCursor(text), nil
}

func readLimitedFile(path string, limitBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limitBytes))
}

// selectStart returns the worker's share of cursor, or of the current position if that is empty, and saves it.
func (f *changesFlags) selectStart(
	ctx context.Context, store *client.Client, cursor client.ChangeCursor,
) (_ client.ChangeCursor, err error) {
	isNew := cursor == ""
	if isNew {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		if cursor, err = store.GetChangeCursor(ctx, f.partition); err != nil {
			return "", err
		}
	}
	if f.worker.Count > 0 {
		share, err := wire.SelectWorkerShare(string(cursor), f.worker.Number, f.worker.Count)
		if err != nil {
			return "", usageError{err}
		}
		cursor = client.ChangeCursor(share)
	}
	if isNew {
		err = f.saveCursor(cursor)
	}
	return cursor, err
}

// printPage saves the cursor only after the changes have left the process, and have reached the disk if output is a file.
func (f *changesFlags) printPage(output io.Writer, page client.ChangePage) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	for _, change := range page.Changes {
		if err := encoder.Encode(newChangeJSON(change)); err != nil {
			return err
		}
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	if file, isFile := output.(*os.File); isFile && f.cursorPath != "" && len(page.Changes) > 0 {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	return f.saveCursor(page.NextCursor)
}

func (f *changesFlags) saveCursor(cursor client.ChangeCursor) error {
	if f.cursorPath == "" {
		return nil
	}
	err := atomicfile.Replace(f.cursorPath, func(file *os.File) error { return writeCursor(file, string(cursor)) })
	if err != nil {
		return fmt.Errorf("save --cursor-file=%q: %w", f.cursorPath, err)
	}
	return nil
}

func writeCursor(output io.Writer, cursor string) error {
	_, err := fmt.Fprintln(output, cursor)
	return err
}

// changeJSON has the same fields as a change of the HTTP API.
type changeJSON struct {
	PartitionKey       *string        `json:"partition_key,omitempty"`
	PartitionKeyBase64 []byte         `json:"partition_key_base64,omitempty"`
	Version            uint64         `json:"version,string"`
	CommitTimeMs       int64          `json:"commit_time_ms"`
	IsContinued        bool           `json:"continued,omitempty"`
	Mutations          []mutationJSON `json:"mutations"`
}

type mutationJSON struct {
	Type          client.MutationType `json:"op"`
	SortKey       *string             `json:"sort_key,omitempty"`
	SortKeyBase64 []byte              `json:"sort_key_base64,omitempty"`
	Value         []byte              `json:"value,omitzero"`
	Version       uint64              `json:"version,string,omitzero"`
	ExpiresAtMs   int64               `json:"expires_at_ms,omitempty"`
	IsPurge       bool                `json:"purge,omitempty"`
}

func newChangeJSON(change client.Change) changeJSON {
	converted := changeJSON{Version: change.Version, CommitTimeMs: change.CommitTime.UnixMilli(), IsContinued: change.IsContinued}
	if utf8.ValidString(change.Partition) {
		converted.PartitionKey = &change.Partition
	} else {
		converted.PartitionKeyBase64 = []byte(change.Partition)
	}
	for _, mutation := range change.Mutations {
		item := newItemJSON(client.Item{SortKey: mutation.SortKey, Value: mutation.Value, ExpiresAt: mutation.ExpiresAt})
		if mutation.Type != client.MutationPut {
			item.Value = nil
		}
		converted.Mutations = append(converted.Mutations, mutationJSON{
			Type: mutation.Type, SortKey: item.SortKey, SortKeyBase64: item.SortKeyBase64, Value: item.Value,
			Version: mutation.Version, ExpiresAtMs: item.ExpiresAtMs, IsPurge: mutation.IsPurge,
		})
	}
	return converted
}
