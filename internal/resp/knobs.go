package resp

import (
	"os"
	"strconv"
)

func readKnob(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
