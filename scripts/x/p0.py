from ed import *
sub('internal/bench/load/runner.go','	latency := time.Since(next.scheduledAt)\n','	latency := time.Since(next.scheduledAt)\n	xs.Record(next.scheduledAt, latency, outcome.CallCount)\n','xs')
sub('internal/bench/load/runner.go','	defer pollerTimer.close()\n','	defer pollerTimer.close()\n	defer xs.Dump()\n')
