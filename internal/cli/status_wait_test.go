package cli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
)

// The upgrade loop rolls back a node after exitUnavailable, which is safe only if that node has never answered.
func TestWaitForStatusExitsAsUnavailableOnlyWithoutAnyAnswer(t *testing.T) {
	nodes := startTestCluster(t)
	var flags clientFlags
	command := &cobra.Command{}
	command.SetContext(t.Context())
	flags.register(command)
	if err := command.ParseFlags([]string{"--address", nodes[2].Address(), "--timeout", "2s"}); err != nil {
		t.Fatal(err)
	}
	// The node stops at its first answer, so it never answers the second wait.
	for _, expectedCode := range []int{exitDegraded, exitUnavailable} {
		_, err := flags.waitForStatus(command, 2*time.Second, func(admin.Status) bool {
			if err := nodes[2].Close(); err != nil {
				t.Error(err)
			}
			return false
		})
		if exitCode, _ := classifyError(err, ""); exitCode != expectedCode {
			t.Errorf("exit_code=%d for error=%v, expected %d", exitCode, err, expectedCode)
		}
	}
}
