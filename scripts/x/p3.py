from p0 import *
import os
sub('internal/storage/replica/clock_probe.go','		remote.RequestUrgentConfirmation(p)','		if xs.On(0) {\nremote.RequestUrgentConfirmation(p)\n} else {\nremote.RequestConfirmation(p)\n}','xs')
sub('internal/storage/replica/clock_probe.go','finish: finish}).askVoters(false)','finish: finish}).askVoters(xs.On(1))')
b='internal/background/'+[f for f in os.listdir('internal/background') if f.startswith('slice') and 'test' not in f][0]
sub(b,'time.Since(s.startedAt) >= SliceTime','(time.Since(s.startedAt) >= SliceTime || time.Since(s.startedAt) >= SliceTime/4 && xs.On(2))','xs')
l='internal/transport/eventloop/loop_linux.go'
sub(l,'yieldCount < maxYieldCount &&','(yieldCount < maxYieldCount || yieldCount < 12 && xs.On(xs.YieldBit)) &&','xs')
sub('internal/storage/replica/proposal.go','len(r.proposals.inFlight) < maxInFlightProposals','(len(r.proposals.inFlight) < 2 || len(r.proposals.inFlight) < 4 && xs.On(5))','xs')
sub('internal/storage/replica/pass.go','	if isInline {\n		mode = applyNone','	if isInline && xs.On(6) && r.leadership.Load() != nil {\n	} else if isInline {\n		mode = applyNone','xs')
sub('internal/transport/eventloop/group.go','	if g != nil && g.batchCount.Load() > 0 {\n		buffer','	if g != nil && g.batchCount.Load() > 0 && xs.On(7) {\n		buffer','xs')
sub(l,'time.Since(startedAt) > maxBatchTime {','time.Since(startedAt) > maxBatchTime || time.Since(startedAt) > maxBatchTime/10 && xs.On(8) {')
sub(l,'	if time.Since(l.scheduledAt) > maxRunTime {','	if time.Since(l.scheduledAt) > maxRunTime || HandOff.Swap(false) && xs.On(9) {')
open('internal/transport/eventloop/group.go','a').write('\nvar HandOff atomic.Bool\n')
sub('internal/storage/replica/scheduler.go','	s.nonEmpty.Signal()\n','	eventloop.HandOff.Store(true)\n	s.nonEmpty.Signal()\n','transport/eventloop')
sub('internal/storage/request_queue.go','	e.diskWork = work\n','	eventloop.HandOff.Store(true)\n	e.diskWork = work\n',['transport/eventloop'])
sub('internal/storage/replica/ready.go','	r.quorumReads.touches.recordEntries(message.Entries)\n','	r.quorumReads.touches.recordEntries(message.Entries)\n	if len(message.Entries) > 0 {\n		eventloop.HandOff.Store(true)\n	}\n','transport/eventloop')
open('internal/xs/xs.go','a').write('''
// YieldBit is the switch of this role's yields.
var YieldBit uint = 3

func init() {
	if len(os.Args) < 2 {
		return
	}
	bit, slots := uint(10), 10
	switch os.Args[1] {
	case "storage":
		bit, slots = 11, runtime.GOMAXPROCS(0)*7/10
	case "gateway":
		YieldBit, bit, slots = 4, 12, 3
	}
	if varied>>bit&1 == 1 {
		go func() {
			time.Sleep(2 * time.Second)
			for usual := runtime.GOMAXPROCS(0); ; {
				time.Sleep(time.Duration(250-time.Now().UnixMilli()%250) * time.Millisecond)
				if On(bit) {
					runtime.GOMAXPROCS(slots)
				} else {
					runtime.GOMAXPROCS(usual)
				}
			}
		}()
	}
}
''')
sub('internal/xs/xs.go','	"os"\n','	"os"\n	"runtime"\n')
