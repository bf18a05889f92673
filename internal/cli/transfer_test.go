package cli

import (
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
)

func TestProgressOmitsFiguresThatAreZero(t *testing.T) {
	previous := backup.Status{Phase: "restore", Counts: backup.Counts{StoredBytes: 2 << 10}}
	counts := backup.Counts{RowCount: 7, StoredBytes: 6 << 10}
	for expected, status := range map[string]backup.Status{
		"publish":                                    {Phase: "publish"},
		"check the cluster: 25.0%":                   {Phase: "check the cluster", Fraction: 0.25},
		"verify: 7 rows, 6.0 KiB":                    {Phase: "verify", Counts: counts},
		"restore: 50.0%, 7 rows, 6.0 KiB, 2.0 KiB/s": {Phase: "restore", Fraction: 0.5, Counts: counts},
	} {
		if text := formatProgress(status, previous); text != expected {
			t.Errorf("progress=%q, expected %q", text, expected)
		}
	}
}
