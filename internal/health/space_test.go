package health

import "testing"

func TestPeerHasMoreSpaceOnlyAfterClearAndLastingDifference(t *testing.T) {
	for _, test := range []struct {
		own, peer SpaceLevel
		expected  bool
	}{
		{SpaceLow, SpaceAmple, false},
		{SpaceFull, SpaceLow, false},
		{SpaceFull, SpaceAmple, true},
		{SpaceCritical, SpaceFull, false},
		{SpaceCritical, SpaceLow, true},
		{SpaceExhausted, SpaceCritical, true},
		{SpaceExhausted, SpaceExhausted, false},
	} {
		f := newMonitorFixture(t)
		f.sample.Space, f.peers[0].Status.Space = test.own, test.peer
		if f.advanceBy(minFaultDuration - testTickInterval); f.GetAssessment(suspectID).HasMoreSpace {
			t.Errorf("%+v: has_more_space=true before minFaultDuration", test)
		}
		if f.advanceBy(testTickInterval); f.GetAssessment(suspectID).HasMoreSpace != test.expected {
			t.Errorf("%+v: has_more_space=%t", test, !test.expected)
		}
	}
}
