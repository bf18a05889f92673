// Package jitter randomizes durations, so that the timers of many processes do not expire together.
package jitter

import (
	"math/rand/v2"
	"time"
)

// Shorten returns a duration from limit/2 to limit.
func Shorten(limit time.Duration) time.Duration { return limit - drawUpToHalf(limit) }

// Lengthen returns a duration from minimum to 1.5 times minimum.
func Lengthen(minimum time.Duration) time.Duration { return minimum + drawUpToHalf(minimum) }

// Spread returns a duration within 25% of mean.
func Spread(mean time.Duration) time.Duration { return mean*3/4 + drawUpToHalf(mean) }

func drawUpToHalf(duration time.Duration) time.Duration { return rand.N(duration/2 + 1) }
