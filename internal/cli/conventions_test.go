package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func listCommands(command *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{command}
	for _, child := range command.Commands() {
		if child.Name() != "completion" {
			commands = append(commands, listCommands(child)...)
		}
	}
	return commands
}

func TestEveryCommandHasAnExampleAndJSONOutput(t *testing.T) {
	for _, command := range listCommands(newRootCommand(defaultStarter{}, io.Discard)) {
		if !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%q has no example of itself", command.CommandPath())
		}
		// A server's only output is its log.
		if flags := command.Flags(); !command.HasSubCommands() && flags.Lookup("output") == nil && flags.Lookup("log-format") == nil {
			t.Errorf("%q has neither --output nor --log-format", command.CommandPath())
		}
	}
}

func TestExamplesUseExistingFlags(t *testing.T) {
	for _, command := range listCommands(newRootCommand(defaultStarter{}, io.Discard)) {
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", " ")) {
			line, _, _ = strings.Cut(line, "#")
			for stage := range strings.SplitSeq(line, "|") {
				words := strings.Fields(stage)
				if index := slices.Index(words, "kvgate"); index >= 0 {
					target, arguments, err := newRootCommand(defaultStarter{}, io.Discard).Find(words[index+1:])
					if err == nil {
						err = target.ParseFlags(arguments)
					}
					if err != nil {
						t.Errorf("example %q: %v", stage, err)
					}
				}
			}
		}
	}
}

func TestCommandsWithoutAClusterPrintJSON(t *testing.T) {
	store := filepath.Join(t.TempDir(), "secrets")
	t.Setenv("KVGATE_OUTPUT", "json")
	for _, step := range [][2]string{{"version", "go_version"}, {"credentials create " + store, "certificates"}, {"credentials list " + store, "certificates"}} {
		_, stdout, stderr := runLine(t, step[0], "")
		var document map[string]any
		if err := json.Unmarshal([]byte(stdout), &document); err != nil || document[step[1]] == nil {
			t.Errorf("kvgate %s: output %q, expected JSON with %s", step[0], stdout+stderr, step[1])
		}
	}
}

func TestCompletionAndSuggestions(t *testing.T) {
	requireResult(t, "completion bash", exitOK, "__start_kvgate")
	requireResult(t, "completion bsh", exitUsage, "did you mean bash")
	requireResult(t, "__complete status --output j", exitOK, "json\n")
	requireResult(t, "__complete get user", exitOK, "ShellCompDirectiveNoFileComp")
	requireResult(t, "__complete import rows", exitOK, "ShellCompDirectiveDefault")
	requireResult(t, "node drian storage-0", exitUsage, "did you mean drain")
}

// No line has --data-dir, so none can start a node.
func TestInvalidValueNamesItsOrigin(t *testing.T) {
	requireResult(t, "storage --config "+writeSettings(t, "\ufeffzone: a\r\nlisten: nowhere\r\n"), exitUsage, "--listen comes from line 2 of")
	requireResult(t, "storage --config "+writeSettings(t, "zone: a\nsedes:\n  - a:1\n"), exitUsage, `line 2: key="sedes"`)
	t.Setenv("KVGATE_LISTEN", "nowhere")
	requireResult(t, "storage --config "+writeSettings(t, "listen: other"), exitUsage, "--listen comes from the variable KVGATE_LISTEN")
}

func TestProbeExitCodeFollowsTheStatus(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/healthz" {
			http.Error(writer, "recovering", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	requireResult(t, "probe "+server.URL+"/healthz", exitOK, "OK")
	requireResult(t, "probe "+server.URL+"/readyz", exitUnavailable, "answered 503: recovering")
	requireResult(t, "probe "+server.Listener.Addr().String(), exitUsage, "http://HOST:PORT/PATH")
}

func TestDryRunPrintsASettingsFileAndStartsNothing(t *testing.T) {
	dataDirectory := filepath.Join(t.TempDir(), "data")
	_, expected, _ := runLine(t, "storage --dry-run --zone b --seeds a:1,b:2 --data-dir "+dataDirectory, "")
	if exitCode, actual, stderr := runLine(t, "storage --dry-run --config "+writeSettings(t, expected), ""); exitCode != exitOK || actual != expected || !strings.Contains(actual, "zone: b\n") {
		t.Errorf("exit code %d, output %q; expected %q", exitCode, actual+stderr, expected)
	}
	if _, err := os.Stat(dataDirectory); err == nil {
		t.Error("--dry-run created the data directory")
	}
}
