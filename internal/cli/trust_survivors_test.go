package cli

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/adminclient"
)

func TestRecoveryThatNeedsTheOperatorExitsAsDegraded(t *testing.T) {
	if err := checkRecoveryResult(adminclient.RecoveryResult{Generation: 17}, true); err != nil {
		t.Errorf("error=%v for a complete recovery", err)
	}
	if err := checkRecoveryResult(adminclient.RecoveryResult{Generation: 17, MayHaveLostConfig: true}, false); err != nil {
		t.Errorf("error=%v for a cluster without revocations", err)
	}
	for expected, result := range map[string]adminclient.RecoveryResult{
		"kvgate token list":   {Generation: 17, MayHaveLostConfig: true},
		"--min-generation 17": {Generation: 17, SilentGateways: []string{"gateway:1"}},
		"name them as lost":   {Generation: 17, MissingNodeNames: []string{"storage-1"}},
	} {
		exitCode, advice := classifyError(checkRecoveryResult(result, true), "kvgate")
		if exitCode != exitDegraded || !strings.Contains(advice, expected) {
			t.Errorf("result=%+v has exit_code=%d and advice=%q, expected %d and %q", result, exitCode, advice, exitDegraded, expected)
		}
		if text := newRecoveryOutput(result).formatText(); !strings.Contains(text, "--min-generation 17") {
			t.Errorf("output=%q lacks the generation", text)
		}
	}
}
