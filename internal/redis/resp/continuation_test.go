package resp

import (
	"testing"
	"time"
)

func TestContinuationJoinsInputsByTheirGap(t *testing.T) {
	long, short, refused := inputShape{isLong: true}, inputShape{}, sessionStatus{hasRefusal: true}
	for name, test := range map[string]struct {
		shape                       inputShape
		status                      sessionStatus
		gap                         time.Duration
		isNextLong, expectsNewStart bool
	}{
		"answered input":                 {long, sessionStatus{}, 0, true, true},
		"partial command":                {inputShape{isPartial: true}, sessionStatus{}, time.Hour, false, false},
		"short refusal, long successor":  {short, refused, maxInputGap / 2, true, false},
		"short refusal, short successor": {short, refused, maxInputGap / 2, false, true},
		"short refusal, pause":           {short, refused, maxInputGap, true, true},
		"long refusal has waited":        {long, refused, 0, true, true},
		"action":                         {long, sessionStatus{hasAction: true}, maxInputGap / 2, true, false},
	} {
		var c continuation
		now := time.Now()
		c.startInput(now, test.shape.isLong)
		if c.finishInput(now, test.shape, test.status) {
			c.recordWait(now, test.shape, false)
		}
		if _, startsPipeline := c.startInput(now.Add(test.gap), test.isNextLong); startsPipeline != test.expectsNewStart {
			t.Errorf("%s: starts_pipeline=%t, expected %t", name, startsPipeline, test.expectsNewStart)
		}
	}
}
