package deploy

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The stub cluster repairs itself at once, so only a request to the failed host itself fails.
func TestUpgradeLoopStopsAtANodeThatDoesNotReturn(t *testing.T) {
	const stubs = `
ssh() { echo "$1"; }
kvgate() { [[ $* != *"--address $FAILED_HOST:"* ]]; }
STORAGE_HOSTS="a b c"
`
	manual, err := os.ReadFile("../../docs/operations.md")
	if err != nil {
		t.Fatal(err)
	}
	loop := regexp.MustCompile("for host in \\$STORAGE_HOSTS[^`]*").Find(manual)
	for failedHost, expected := range map[string]string{"a": "a stopped at a", "c": "a b c stopped at c", "none": "a b c"} {
		command := exec.CommandContext(t.Context(), "bash", "-c", stubs+string(loop))
		command.Env = append(os.Environ(), "FAILED_HOST="+failedHost)
		output, err := command.CombinedOutput()
		if actual := strings.Join(strings.Fields(string(output)), " "); err != nil || actual != expected {
			t.Errorf("failed_host=%s: output=%q and error=%v, expected %q", failedHost, actual, err, expected)
		}
	}
}
