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
	*started*) echo true ;;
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

// The stub has two pods, of which FAILING_POD never starts with the new template.
func TestRollStorageRestoresOnlyTheLastPodIfItDoesNotStart(t *testing.T) {
	const stub = `
kubectl() {
	local pod=${4#pod/}
	case "$*" in
	*"get statefulsets"*) echo statefulset/storage ;;
	*.spec.replicas*) echo 2 ;;
	*updateRevision*) echo storage-new ;;
	*controller-revision-hash*) grep -qs "$pod" "$LOG_PATH" && echo storage-new || echo storage-old ;;
	*controllerrevision/storage-old*) echo 7 ;;
	*conditions*) [[ $pod == "$FAILING_POD" ]] || echo True ;;
	*started*) [[ $pod == "$FAILING_POD" ]] || echo true ;;
	*jsonpath*) echo 1 ;;
	*/eviction*) grep -o 'storage-[0-9]' | sed 's/^/evict /' >>"$LOG_PATH" ;;
	*" rollout "* | *" delete "*) echo "${*:3}" >>"$LOG_PATH" ;;
	esac
}
source "$0"
`
	for failingPod, expectedLog := range map[string]string{
		"":          "evict storage-0\nevict storage-1\n",
		"storage-0": "evict storage-0\n",
		"storage-1": "evict storage-0\nevict storage-1\nrollout undo statefulset/storage --to-revision 7\ndelete pod storage-1\n",
	} {
		logPath := filepath.Join(t.TempDir(), "log")
		command := exec.CommandContext(t.Context(), "bash", "-c", stub, filepath.Join(deployDirectory, "kubernetes", "roll-storage"))
		command.Env = append(os.Environ(), "TIMEOUT_SECONDS=0", "START_TIMEOUT_SECONDS=0", "LOG_PATH="+logPath, "FAILING_POD="+failingPod)
		output, runErr := command.CombinedOutput()
		log, err := os.ReadFile(logPath)
		if err != nil || string(log) != expectedLog || (runErr == nil) != (failingPod == "") {
			t.Errorf("failing_pod=%q: log=%q, errors=%v and %v, output=%q, expected log=%q", failingPod, log, err, runErr, output, expectedLog)
		}
	}
}
