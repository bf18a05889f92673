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

func TestLookupPrintsTheSortKeyOfAnAppend(t *testing.T) {
	for sortKey, expected := range map[string]string{
		"m/~00000000000000000007":   "applied final=true version=7 sort_key=m/~00000000000000000007",
		"\xff~00000000000000000007": `applied final=true version=7 sort_key="\xff~00000000000000000007"`,
	} {
		outcome := client.Outcome{Applied: true, Final: true, Result: &client.Result{Value: []byte(sortKey), Version: 7}}
		if actual := newOutcomeJSON(outcome).formatText(); actual != expected {
			t.Errorf("text=%q, expected %q", actual, expected)
		}
	}
}
