package wire

import (
	"os"
	"strings"
)

// IsExperimentEnabled reports whether KVGATE_EXPERIMENT lists name. Some experiments are unsafe.
func IsExperimentEnabled(name string) bool {
	return strings.Contains(os.Getenv("KVGATE_EXPERIMENT"), name)
}
