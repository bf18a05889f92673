package check

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/target"
)

// executeCall passes one call of register 0 through c, and returns the value of a put.
func executeCall(c *Checker, kind target.Kind, status target.Status, resultValue []byte) []byte {
	call, ticket := &target.Call{Kind: kind, Value: make([]byte, MinValueBytes)}, &Ticket{Class: Register}
	c.Begin(call, ticket, 0)
	call.Result = target.Result{Status: status, Value: resultValue}
	c.Finish(call, ticket, 0)
	return slices.Clone(call.Value)
}

func TestUnknownDeleteExcusesOneDisappearance(t *testing.T) {
	c := New(Config{RegisterCount: 1, MaxValueBytes: MinValueBytes})
	executeCall(c, target.Delete, target.Unknown, nil)
	executeCall(c, target.Delete, target.Unknown, nil)
	for index, expected := range []int64{0, 0, 2} {
		executeCall(c, target.Put, target.OK, nil)
		executeCall(c, target.Get, target.NotFound, nil)
		executeCall(c, target.Get, target.NotFound, nil)
		if count := c.CountViolations(RuleLost); count != expected {
			t.Errorf("violation_count=%d after %d disappearances, expected %d", count, index+1, expected)
		}
	}
}

func TestAppliedRefusalIsDetectedAfterManyRefusals(t *testing.T) {
	c := New(Config{RegisterCount: 1, MaxValueBytes: MinValueBytes})
	executeCall(c, target.Put, target.OK, nil)
	refusedValue := executeCall(c, target.Put, target.Refused, nil)
	unknownValue := executeCall(c, target.Put, target.Unknown, nil)
	for range 200 {
		executeCall(c, target.Put, target.Refused, nil)
	}
	executeCall(c, target.Get, target.OK, refusedValue)
	executeCall(c, target.Get, target.OK, unknownValue)
	if count, samples := c.Violations(); count != 1 || samples[0].Rule != RuleRefusedApplied {
		t.Errorf("violations=%v, expected one of rule=%s", samples, RuleRefusedApplied)
	}
}
