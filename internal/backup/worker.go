package backup

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxWorkerCount leaves each worker several buckets.
const maxWorkerCount = 4096

// Worker names one of several processes that divide a command without a coordinator. The zero value is a process that
// does all the work. It implements pflag.Value.
type Worker struct {
	// Number is from 1 to Count.
	Number, Count int
}

// Set parses NUMBER/COUNT. Number 0 is the same worker as COUNT, so a scheduler may count from either 0 or 1.
func (w *Worker) Set(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || count < 1 || count > maxWorkerCount || number < 0 || number > count {
		return fmt.Errorf("expected NUMBER/COUNT, such as 3/16, with a COUNT from 1 to %d and a NUMBER of at most COUNT", maxWorkerCount)
	}
	if number == 0 {
		number = count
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
	share := newFullRange()
	if w.Number > 1 {
		share.First = uint64((w.Number-1)*wire.BucketCount/w.Count) * wire.BucketSize
	}
	if w.Number < w.Count {
		share.Last = uint64(w.Number*wire.BucketCount/w.Count)*wire.BucketSize - 1
	}
	return share
}

// selectParts returns the worker's share of the parts of a finished backup.
func (w Worker) selectParts(parts []*part) (share []*part) {
	for index := max(w.Number-1, 0); index < len(parts); index += max(w.Count, 1) {
		share = append(share, parts[index])
	}
	return share
}
