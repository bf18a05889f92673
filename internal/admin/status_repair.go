package admin

import "github.com/kiwave/kvgate/internal/wire"

// RepairProgress estimates, in bytes on disk, the copies that the under-replicated shards need.
type RepairProgress struct {
	RemainingBytes   uint64 `json:"remaining_bytes"`
	BytesPerSecond   uint64 `json:"bytes_per_second"`
	RemainingSeconds uint64 `json:"remaining_seconds"`
}

func convertRepairProgress(repair *wire.RepairProgress) *RepairProgress {
	if repair.GetBytesPerSecond() == 0 {
		return nil
	}
	return &RepairProgress{
		RemainingBytes:   repair.RemainingBytes,
		BytesPerSecond:   repair.BytesPerSecond,
		RemainingSeconds: (repair.RemainingBytes + repair.BytesPerSecond - 1) / repair.BytesPerSecond,
	}
}
