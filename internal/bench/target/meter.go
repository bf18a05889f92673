package target

import (
	"sync"
	"time"
)

// LoadMeter measures the load on one gateway. The zero value is empty. It is safe for concurrent use.
type LoadMeter struct {
	mutex            sync.Mutex
	total            GatewayLoad
	outstandingCalls int
	updatedAt        time.Time
}

// UpdateLoad changes the outstanding calls by callDelta, adds sent to the total and returns the total.
func (m *LoadMeter) UpdateLoad(callDelta int, sent GatewayLoad) GatewayLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	sent.OutstandingCallSeconds += float64(m.outstandingCalls) * now.Sub(m.updatedAt).Seconds()
	m.total, m.outstandingCalls, m.updatedAt = m.total.Add(sent), m.outstandingCalls+callDelta, now
	return m.total
}
