package gateway

import (
	"testing"
	"time"
)

func TestConfigIsConfirmedOnlyByAMajorityWithoutALaterOne(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		requireConfirmation := func(expected bool) {
			t.Helper()
			if actual := c.gateway.ConfirmConfig(); actual != expected {
				t.Errorf("is_confirmed=%t, expected %t", actual, expected)
			}
		}
		c.network.Pause(formatHost(1))
		requireConfirmation(true)
		c.network.Pause(formatHost(2))
		requireConfirmation(false)
		c.network.Resume(formatHost(1))
		c.network.Resume(formatHost(2))
		advanceTime(time.Second)

		// The gateway's long poll is not woken, as if its source lagged.
		c.mutex.Lock()
		c.state.Version++
		c.state.Config.Revision++
		c.mutex.Unlock()
		requireConfirmation(false)
		c.update(func() {})
		advanceTime(100 * time.Millisecond)
		requireConfirmation(true)
	})
}
