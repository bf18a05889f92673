package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/cpuset"
)

// With burst.source.own_process, a child process sends the added traffic, so that its goroutines and its
// garbage do not delay the baseline's clients. The parent sends three JSON messages, and the child answers each:
//
//  1. A sourceJob. The child preloads its keys, and the answer is a sourceLoad.
//  2. The start of the timeline. The answer is a sourceSeries.
//  3. The end of the timeline. The child reads its keys back, and the answer is a sourceVerdict.

const sourceCommand = "burst-source"

type sourceJob struct {
	Spec         *Spec
	Seed         uint64
	Load         sourceLoad
	ManifestPath string
	// CPUs is empty if the process keeps its parent's affinity.
	CPUs []int
}

type sourceSeries struct {
	Intervals []load.CompactSummary
	// During is the tenant's summary of the bursts.
	During load.CompactSummary
}

type sourceVerdict struct {
	WrongAnswers, RefusedWritesApplied int64
	WrongAnswerSamples                 []check.Violation
}

// IsSourceCommand reports whether arguments are those of a process that must call ServeSource.
func IsSourceCommand(arguments []string) bool {
	return slices.Equal(arguments, []string{sourceCommand})
}

// messagePipe is either end of the protocol.
type messagePipe struct {
	encoder *json.Encoder
	decoder *json.Decoder
}

// exchangeMessages sends one message and receives the next. Either may be nil, for a message without content.
func (p messagePipe) exchangeMessages(sent, received any) error {
	err := p.encoder.Encode(sent)
	if err == nil {
		err = p.decoder.Decode(&received)
	}
	if err != nil {
		return fmt.Errorf("the pipe of burst.source.own_process: %w", err)
	}
	return nil
}

func (r *burstRun) measureWithSourceProcess(ctx context.Context) (_ report.Report, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, sourceCommand)
	command.Stderr = r.Progress
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, input.Close(), command.Wait()) }()
	pipe := messagePipe{json.NewEncoder(input), json.NewDecoder(output)}
	job := sourceJob{r.spec, r.Seed, r.sourceLoad, r.cluster.manifestPath, r.cluster.cpus.source}
	if err := pipe.exchangeMessages(job, &r.sourceLoad); err != nil {
		return nil, err
	}
	result, err := r.measureTimeline(ctx, func(context.Context) (series []*load.Summary, _ error) {
		var received sourceSeries
		err := pipe.exchangeMessages(nil, &received)
		for index := range received.Intervals {
			series = append(series, &load.Summary{Start: time.Duration(index) * r.spec.Interval, Duration: r.spec.Interval})
			series[index].AddCompact(&received.Intervals[index])
		}
		r.tenants[r.spec.Tenants].during.Summary.AddCompact(&received.During)
		return series, err
	})
	if err != nil {
		return nil, err
	}
	var verdict sourceVerdict
	err = pipe.exchangeMessages(nil, &verdict)
	burst := result.(*report.Burst)
	burst.WrongAnswers += verdict.WrongAnswers
	burst.RefusedWritesApplied += verdict.RefusedWritesApplied
	burst.WrongAnswerSamples = append(burst.WrongAnswerSamples, verdict.WrongAnswerSamples...)
	return result, err
}

// ServeSource is the child process of burst.source.own_process. It returns an error on any wrong answer.
func ServeSource(ctx context.Context, input io.Reader, output, progress io.Writer) (err error) {
	pipe, job := messagePipe{json.NewEncoder(output), json.NewDecoder(input)}, sourceJob{}
	if err := pipe.decoder.Decode(&job); err != nil {
		return err
	}
	if len(job.CPUs) > 0 {
		if err := cpuset.PinProcess(job.CPUs); err != nil {
			return err
		}
		runtime.GOMAXPROCS(len(job.CPUs))
	}
	// The baseline's clients only preload and read back here.
	preloadSpec := *job.Spec
	preloadSpec.Clients = 1
	bed := &testbed{
		environment: &environment{Options: Options{Seed: job.Seed, Progress: progress}, spec: job.Spec},
		cluster:     &kvgateCluster{manifestPath: job.ManifestPath},
	}
	run, err := newBurstRun(bed)
	if err != nil {
		return err
	}
	if bed.store, err = bed.cluster.dialClients(ctx, &preloadSpec); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.closeFleets(bed), bed.store.Close()) }()
	run.sourceLoad = job.Load
	if err := run.dialSource(ctx); err != nil {
		return err
	}
	result := &report.Burst{}
	measured, err := run.runWithSourceWorkload(ctx, bed, func() (report.Report, error) { return result, run.serveTimeline(ctx, pipe) })
	if measured == nil {
		return err
	}
	return errors.Join(err, pipe.encoder.Encode(sourceVerdict{result.WrongAnswers, result.RefusedWritesApplied, result.WrongAnswerSamples}))
}

// serveTimeline answers the first two messages, and returns at the third.
func (r *burstRun) serveTimeline(ctx context.Context, pipe messagePipe) error {
	if err := r.findSourceLoad(ctx); err != nil {
		return err
	}
	if err := pipe.exchangeMessages(r.sourceLoad, nil); err != nil {
		return err
	}
	series, err := r.offerAddedLoad(ctx)
	if err != nil {
		return err
	}
	sent := sourceSeries{During: r.tenants[r.spec.Tenants].during.Summary.Compact()}
	for _, interval := range series {
		sent.Intervals = append(sent.Intervals, interval.Compact())
	}
	return pipe.exchangeMessages(sent, nil)
}
