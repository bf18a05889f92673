package slicepool

import (
	"os"
	"strings"
)

var disabled = !strings.Contains(os.Getenv("KVGATE_EXPERIMENT"), "pooled")
