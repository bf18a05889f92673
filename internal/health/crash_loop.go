package health

import "time"

const (
	// A peer is in a crash loop once minShortRunCount processes in a row have each run for less than MaxShortRunTime.
	minShortRunCount = 3
	// MaxShortRunTime is the run time from which a process is not part of a crash loop.
	MaxShortRunTime = 20 * time.Second
	// minStableRunTime is the shortest run that ends a crash loop.
	minStableRunTime = 5 * time.Second
)

// CrashLoop follows the processes of one node. Each of them may answer heartbeats, so liveness does not show that
// the node makes no progress.
type CrashLoop struct {
	// startedAt and liveAt are when the current process was first seen, and last seen live.
	startedAt, liveAt time.Duration
	shortRunCount     int
	longestRunTime    time.Duration
	// firstExitAt is the end of the first short run.
	firstExitAt time.Duration
}

// Update takes one observation at a positive time, and returns the time of the loop's first exit, or 0.
func (c *CrashLoop) Update(now time.Duration, isLive, isNewProcess bool) time.Duration {
	if isNewProcess {
		if runTime := c.liveAt - c.startedAt; c.startedAt != 0 && runTime < MaxShortRunTime {
			if c.shortRunCount++; c.shortRunCount == 1 {
				c.firstExitAt, c.longestRunTime = c.liveAt, 0
			}
			c.longestRunTime = max(c.longestRunTime, runTime)
		}
		c.startedAt, c.liveAt = now, now
	}
	if isLive {
		c.liveAt = now
	}
	stableRunTime := MaxShortRunTime
	if c.shortRunCount >= minShortRunCount {
		stableRunTime = min(max(2*c.longestRunTime, minStableRunTime), MaxShortRunTime)
	}
	if c.liveAt-c.startedAt >= stableRunTime {
		c.shortRunCount = 0
	}
	if c.shortRunCount < minShortRunCount {
		return 0
	}
	return c.firstExitAt
}
