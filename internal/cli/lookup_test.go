package cli

import (
	"testing"

	"github.com/kiwave/kvgate/client"
)

func TestLookupPrintsExpiredResultAsApplied(t *testing.T) {
	outcome := client.Outcome{Applied: true, Final: true, Result: &client.Result{Err: client.ErrResultExpired}}
	if actual, expected := newOutcomeJSON(outcome).formatText(), "applied final=true result_expired=true"; actual != expected {
		t.Errorf("text=%q, expected %q", actual, expected)
	}
}
