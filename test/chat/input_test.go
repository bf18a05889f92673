package chat

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
)

func hasStatus(err error, status int) bool {
	return strings.HasPrefix(fmt.Sprint(err), fmt.Sprint("status=", status))
}

func TestBackendsAgreeOnInputAndRefusals(t *testing.T) {
	if testing.Short() {
		t.Skip("the backends run in other processes, so the race detector does not cover them")
	}
	t.Parallel()
	unprotected := []string{"--unsafe-disable-overload-protection"}
	f := startFixture(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected, SidecarArgs: []string{"--timeout", "30s"}})
	backends := map[string]*httpBackend{}
	for _, language := range []string{"go", "python", "node"} {
		backend := f.startBackend(t, language, 1, nil, 30*time.Second)
		backends[language] = backend
		_, tooLarge := backend.sendMessage(t.Context(), language, "", strings.Repeat("x", 257<<10))
		for status, err := range map[int]error{
			400: backend.saveSettings(t.Context(), language, map[string]string{"": "dark"}),
			404: backend.saveSettings(t.Context(), "%7Bid%7D", map[string]string{"theme": "dark"}),
			413: tooLarge,
		} {
			if !hasStatus(err, status) {
				t.Errorf("language=%s: error=%.100v, expected status=%d", language, err, status)
			}
		}
		for index := range 12 {
			turn, err := backend.sendMessage(t.Context(), language, "", strings.Repeat("x", 255<<10))
			if err != nil || len(turn.History) != min(2*index, 20) {
				t.Fatalf("language=%s: turn %d has %d messages and error=%v", language, index, len(turn.History), err)
			}
		}
	}
	for _, name := range []string{"storage-0", "storage-1", "storage-2"} {
		requireNoError(t, f.cluster.Kill(name))
	}
	// A gateway refuses calls after 1 s without a quorum. A write before that has an unknown outcome.
	time.Sleep(2 * time.Second)
	for language, backend := range backends {
		var err error
		for attempt := 0; attempt < 3 && !hasStatus(err, 503); attempt++ {
			err = backend.saveSettings(t.Context(), language, map[string]string{"theme": "dark"})
		}
		if !hasStatus(err, 503) {
			t.Errorf("language=%s: error=%v without storage nodes, expected status=503", language, err)
		}
	}
}
