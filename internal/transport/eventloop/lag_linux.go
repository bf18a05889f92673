package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// lagSampleInterval limits the system calls of a lagMeter.
const lagSampleInterval = time.Millisecond

// lagMeter measures how long an event waits in the epoll queue while every loop is busy. It adds a marker to
// the end of that queue, and times its return. poller.mutex guards it.
type lagMeter struct {
	// marker is an eventfd, which is always writable.
	marker   int
	isMarked bool
	markedAt time.Time
	// lag is the latest wait, or 0 if a loop has been idle since.
	lag time.Duration
}

func (m *lagMeter) startSampleIfDue(p *poller, now time.Time) {
	if !m.isMarked && now.Sub(m.markedAt) >= lagSampleInterval {
		m.markedAt, m.isMarked = now, p.controlDescriptor(unix.EPOLL_CTL_MOD, m.marker) == nil
	}
}

func (m *lagMeter) finishSample(now time.Time) {
	if m.isMarked {
		m.isMarked, m.lag = false, now.Sub(m.markedAt)
	}
}
