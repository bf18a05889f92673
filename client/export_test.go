package client

import "time"

type fakeScheduler func() time.Duration

func (s fakeScheduler) RecordCalls(int) time.Duration         { return s() }
func (s fakeScheduler) EstimateDelay(time.Time) time.Duration { return s() }

// SetSchedulerDelay replaces the measured delay, which is always 0 in virtual time. No call may be in progress.
func (c *Client) SetSchedulerDelay(getDelay func() time.Duration) {
	c.core.local.scheduler = fakeScheduler(getDelay)
}
