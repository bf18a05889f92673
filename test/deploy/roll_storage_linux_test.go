package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The stub's pods are all ready, as they are between a failure and their next probes.
func TestRollStorageChecksTheStatusBeforeAnEviction(t *testing.T) {
	const stub = `
kubectl() {
	case "$*" in
	*"get statefulsets"*) echo statefulset/storage ;;
	*controller-revision-hash*) [[ -e $EVICTION_PATH ]] && echo 1 || echo 0 ;;
	*conditions*) echo True ;;
	*jsonpath*) echo 1 ;;
	*" exec "*"status --check"*) return "$STATUS_EXIT_CODE" ;;
	*/eviction*) cat >"$EVICTION_PATH" ;;
	esac
}
source "$0"
`
	for statusExitCode, expectsEviction := range map[string]bool{"0": true, "7": false} {
		evictionPath := filepath.Join(t.TempDir(), "eviction")
		command := exec.CommandContext(t.Context(), "bash", "-c", stub, filepath.Join(deployDirectory, "kubernetes", "roll-storage"))
		command.Env = append(os.Environ(), "TIMEOUT_SECONDS=0", "EVICTION_PATH="+evictionPath, "STATUS_EXIT_CODE="+statusExitCode)
		output, runErr := command.CombinedOutput()
		eviction, _ := os.ReadFile(evictionPath) // The file is absent without an eviction.
		if isEvicted := strings.Contains(string(eviction), "storage-0"); isEvicted != expectsEviction || (runErr == nil) != expectsEviction {
			t.Errorf("status_exit_code=%s: evicted=%t, error=%v, output=%q, expected evicted=%t", statusExitCode, isEvicted, runErr, output, expectsEviction)
		}
	}
}
