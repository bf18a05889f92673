package admission

import (
	"testing"
	"time"
)

// It shows a known issue of the README, and fails once that is gone. These cases then belong in
// TestDelayThatLoadDoesNotCauseRefusesNothing. See journal/bugs/slower-store-causes-refusals.md.
func TestExpectedFailureMuchSlowerStoreCausesRefusals(t *testing.T) {
	for name, getDelay := range map[string]func(*model) time.Duration{
		"120 ms more":      func(*model) time.Duration { return 120 * time.Millisecond },
		"0 to 240 ms more": func(m *model) time.Duration { return time.Duration(m.random.Int64N(int64(240 * time.Millisecond))) },
	} {
		m, steady := newModel(Config{}, 4), newSource("", 0.5, 0, 20)
		m.schedule(8*time.Second, func() { m.extraDelay = func() time.Duration { return getDelay(m) } })
		m.run(steady)
		ratio := summarize(0, 20, steady).successRatio
		if t.Logf("%s: success_ratio=%.4f", name, ratio); ratio == 1 {
			t.Errorf("%s: nothing was refused, so the known issue is gone", name)
		}
	}
}
