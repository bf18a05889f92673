package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/history"
)

// recordHistory injects no fault itself. It serves faults that only the machines can cause, such as
// a power loss.
func recordHistory(ctx context.Context, bed *testbed) (report.Report, error) {
	run := &faultsRun{testbed: bed, result: &faultsReport{}, recorder: history.NewRecorder(history.Options{
		Seed: bed.Seed, ThinkTime: bed.spec.Faults.ThinkTime, SharesShardKeys: bed.spec.Workload.IsDeclared,
	})}
	manifest, err := localcluster.ReadManifest(bed.cluster.manifestPath)
	if err != nil {
		return nil, err
	}
	kv, err := dialTenant(ctx, bed.spec, manifest, historyTenant)
	if err != nil {
		return nil, err
	}
	defer kv.Close()

	clientCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var clients sync.WaitGroup
	for index := range bed.spec.Faults.HistoryClients {
		clients.Go(func() { run.recorder.RunClient(clientCtx, run.selectNamespace(kv), index) })
	}
	measured, err := bed.measureLoad(ctx, offering{label: "history", schedule: load.Schedule{{Rate: bed.spec.Rate, Duration: bed.spec.Duration}}})
	cancel()
	clients.Wait()
	if err != nil {
		return nil, err
	}
	run.result.Common = measured.buildReport()
	if err := run.checkHistory(ctx, kv, false); err != nil {
		path := fmt.Sprintf("%s-%d", historyFileName, bed.Seed)
		return run.result, errors.Join(fmt.Errorf("%w\nThe history is in %s", err, path), run.recorder.History().WriteFile(path))
	}
	if run.recorder.AcknowledgedWriteCount() == 0 {
		return run.result, errors.New("the history has no acknowledged write")
	}
	return run.result, nil
}
