package wire

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// MaxWorkerCount leaves each worker several buckets.
const MaxWorkerCount = 4096

// ParseWorker parses NUMBER/COUNT, which names one of several processes that divide the hashes without a coordinator. Number 0 is
// the same worker as COUNT, so a scheduler may count from either 0 or 1. The returned number is from 1 to count.
func ParseWorker(text string) (number, count int, err error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || count < 1 || count > MaxWorkerCount || number < 0 || number > count {
		return 0, 0, fmt.Errorf("expected NUMBER/COUNT, such as 3/16, with a COUNT from 1 to %d and a NUMBER of at most COUNT",
			MaxWorkerCount)
	}
	if number == 0 {
		number = count
	}
	return number, count, nil
}

// GetWorkerRange returns a worker's share of the hashes. It consists of whole buckets, and is all of them if count is 0.
func GetWorkerRange(number, count int) *HashRange {
	share := &HashRange{First: MetadataHash + 1, Last: math.MaxUint64}
	if number > 1 {
		share.First = uint64((number-1)*BucketCount/count) * BucketSize
	}
	if number < count {
		share.Last = uint64(number*BucketCount/count)*BucketSize - 1
	}
	return share
}
