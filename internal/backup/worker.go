package backup

import (
	"fmt"

	"github.com/kiwave/kvgate/internal/wire"
)

// Worker names one of several processes that divide a command without a coordinator. The zero value is a process that
// does all the work. It implements pflag.Value.
type Worker struct {
	// Number is from 1 to Count.
	Number, Count int
}

// Set parses NUMBER/COUNT as wire.ParseWorker does.
func (w *Worker) Set(text string) error {
	number, count, err := wire.ParseWorker(text)
	if err != nil {
		return err
	}
	*w = Worker{Number: number, Count: count}
	return nil
}

func (w Worker) String() string {
	if !w.isSet() {
		return ""
	}
	return fmt.Sprintf("%d/%d", w.Number, w.Count)
}

// Type names the value in help texts.
func (Worker) Type() string { return "number/count" }

func (w Worker) isSet() bool { return w.Count > 0 }

// getHashRange returns the worker's share of a backup. It consists of whole buckets.
func (w Worker) getHashRange() *wire.HashRange {
	return wire.GetWorkerRange(w.Number, w.Count)
}

// selectShare returns the worker's share of the parts of a finished backup, or of the streams of a continuous one. It is contiguous,
// so that a worker's parts need the logs of few streams.
func selectShare[T any](w Worker, all []T) []T {
	if !w.isSet() {
		return all
	}
	return all[len(all)*(w.Number-1)/w.Count : len(all)*w.Number/w.Count]
}
