package dashboard

import (
	"context"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/usage"
)

const (
	storedBytesInterval = 10 * time.Second
	maxListedNamespaces = 10
)

// storedSummary is immutable.
type storedSummary struct {
	// Gap is empty if the sizes are complete.
	Gap   string `json:"gap"`
	AgeMs int64  `json:"age_ms"`
	// Namespaces has the largest ones and then, under an empty name, the sum of any others.
	Namespaces []usage.NamespaceSize `json:"namespaces"`
}

// updateStoredBytes keeps no connection to the storage nodes between its calls.
func (c *collection) updateStoredBytes(ctx context.Context) {
	if status := c.cluster.Load().status; status != nil {
		pool := transport.NewPool(transport.ChannelOptions{Network: c.config.Network})
		defer pool.Close()
		c.stored.Store(summarizeStoredBytes(usage.FetchStoredBytes(ctx, pool, status, statusTimeout)))
	}
}

func summarizeStoredBytes(report usage.StoredReport) *storedSummary {
	summary := &storedSummary{AgeMs: report.OldestAge.Milliseconds(), Namespaces: report.Namespaces}
	if len(report.Gaps) > 0 {
		summary.Gap = report.Gaps[len(report.Gaps)-1]
	}
	if len(report.Namespaces) > maxListedNamespaces {
		var remainder usage.NamespaceSize
		for _, namespace := range report.Namespaces[maxListedNamespaces:] {
			remainder.StoredBytes += namespace.StoredBytes
		}
		summary.Namespaces = append(summary.Namespaces[:maxListedNamespaces:maxListedNamespaces], remainder)
	}
	return summary
}
