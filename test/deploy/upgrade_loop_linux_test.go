package deploy

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The stub cluster repairs itself at once, so only a request to the failed host itself fails. The stubs print the waits for that
// host, which must stay below the 2 minutes after which the entry version rises without it.
func TestUpgradeLoopStopsAtANodeThatDoesNotReturn(t *testing.T) {
	const stubs = `
ssh() { if [[ $2 == *.previous* ]]; then echo "revert-$1"; else echo "$1"; fi; }
kvgate() { [[ $* != *"--address $FAILED_HOST:"* ]] || { echo "wait-$3" >&2; return "$EXIT_CODE"; }; }
STORAGE_HOSTS="a b c"
`
	manual, err := os.ReadFile("../../docs/operations.md")
	if err != nil {
		t.Fatal(err)
	}
	loop := regexp.MustCompile("for host in \\$STORAGE_HOSTS[^`]*").Find(manual)
	for _, test := range []struct{ failedHost, exitCode, expected string }{
		{"a", "5", "a wait-1m revert-a rolled back a"},
		{"c", "5", "a b c wait-1m revert-c rolled back c"},
		{"b", "7", "a b wait-1m wait-30m stopped at b"},
		{"none", "5", "a b c"},
	} {
		command := exec.CommandContext(t.Context(), "bash", "-c", stubs+string(loop))
		command.Env = append(os.Environ(), "FAILED_HOST="+test.failedHost, "EXIT_CODE="+test.exitCode)
		output, err := command.CombinedOutput()
		if actual := strings.Join(strings.Fields(string(output)), " "); err != nil || actual != test.expected {
			t.Errorf("failed_host=%s: output=%q and error=%v, expected %q", test.failedHost, actual, err, test.expected)
		}
	}
}
