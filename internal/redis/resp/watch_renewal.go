package resp

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// watchRenewalInterval lets a watch outlast 22 failed renewals.
const watchRenewalInterval = rediscmd.WatchLifetime / 24

// A watchRenewal repeats the rediscmd.WatchCommand of one key, so that its watch lasts as long as the connection needs it.
// After a write that starts a watch with another token, so the transaction still aborts.
type watchRenewal struct {
	mutex sync.Mutex
	// timer is nil once the renewal is stopped.
	timer *time.Timer
}

// startWatchRenewal retains partitionKey.
func startWatchRenewal(server *Server, partitionKey, command []byte) *watchRenewal {
	program := append(rediscmd.AppendProgramHeader(nil, wire.RedisWrites), command...)
	r := &watchRenewal{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(watchRenewalInterval, func() {
		operation := &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: partitionKey, Value: program}
		server.executor.ExecuteIndependent([]*wire.Operation{operation}, server.options.Timeout, admission.Decision{}, nil)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.timer != nil {
			r.timer.Reset(watchRenewalInterval)
		}
	})
	return r
}

func (r *watchRenewal) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer.Stop()
	r.timer = nil
}
