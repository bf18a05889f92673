package runtimetuning

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/fdlimit"
)

func TestDescriptorTableGrowsWithoutKeepingADescriptor(t *testing.T) {
	growDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	tableSize, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	expectedSize := min(fdlimit.GetLimit(), fdlimit.FullLimit)
	if err != nil || tableSize < expectedSize {
		t.Errorf("FDSize=%d, error %v, expected at least %d", tableSize, err, expectedSize)
	}
	if _, err := os.Lstat("/proc/self/fd/" + strconv.Itoa(expectedSize-1)); err == nil {
		t.Errorf("descriptor=%d is still open", expectedSize-1)
	}
}
