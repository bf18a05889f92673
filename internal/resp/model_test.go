package resp

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

type mex struct {
	mutex  sync.Mutex
	idleAt time.Time
	cost   time.Duration
}

func (e *mex) FindShedding(time.Time, []byte) admission.Shedding { return admission.Shedding{} }
func (e *mex) ExecuteIndependent(o []*wire.Operation, _ time.Duration, d admission.Decision, r []*wire.Result) []*wire.Result {
	e.mutex.Lock()
	delay := max(time.Until(e.idleAt), 0) + e.cost
	e.idleAt = time.Now().Add(delay)
	e.mutex.Unlock()
	time.Sleep(delay + time.Millisecond + rand.N(time.Millisecond))
	return r
}

func TestModel(t *testing.T) {
	out := ""
	for _, c := range []struct {
		capacity, rounds int
		lifo             bool
	}{{200, 30, true}, {1000, 30, true}, {1000, 30, false}, {2000, 1, true}, {2000, 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(&mex{cost: time.Second / time.Duration(c.capacity*3*c.rounds)}, Options{})
			var mutex sync.Mutex
			var idle []*shedder
			slots := make(chan struct{}, 2048)
			for range 2048 {
				idle = append(idle, &shedder{server: server})
			}
			var ok, broken, late, total atomic.Int32
			var sum atomic.Int64
			var wg sync.WaitGroup
			offer := func(load float64, d time.Duration, count bool) {
				for end := time.Now().Add(d); time.Now().Before(end); {
					time.Sleep(time.Duration(rand.ExpFloat64() * 1e9 / (load * float64(c.capacity))))
					wg.Go(func() {
						start := time.Now()
						if count {
							total.Add(1)
						}
						for stage := range 3 {
							slots <- struct{}{}
							mutex.Lock()
							var s *shedder
							if c.lifo {
								s, idle = idle[len(idle)-1], idle[:len(idle)-1]
							} else {
								s, idle = idle[0], idle[1:]
							}
							mutex.Unlock()
							time.Sleep(100 * time.Microsecond)
							admitted := s.admit(nil, 100)
							if admitted {
								for range c.rounds {
									s.executeRound(nil, nil)
								}
							}
							s.finishInput(false)
							time.Sleep(100 * time.Microsecond)
							mutex.Lock()
							idle = append(idle, s)
							mutex.Unlock()
							<-slots
							time.Sleep(30 * time.Microsecond)
							if time.Since(start) > 2*time.Second {
								late.Add(1)
								return
							}
							if !admitted {
								if stage > 0 {
									broken.Add(1)
								}
								return
							}
						}
						if count {
							ok.Add(1)
							sum.Add(int64(time.Since(start)))
						}
					})
				}
			}
			offer(0.6, 3*time.Second, false)
			offer(5, 8*time.Second, true)
			wg.Wait()
			out += fmt.Sprintf(" | good %.2f broken %.2f late %.3f %4dms", float64(ok.Load())/8/float64(c.capacity), float64(broken.Load())/float64(broken.Load()+ok.Load()), float64(late.Load())/float64(total.Load()), sum.Load()/int64(max(ok.Load(), 1))/1e6)
		})
	}
	fmt.Println(out)
}
