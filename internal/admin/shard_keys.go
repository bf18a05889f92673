package admin

import (
	"fmt"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

// OversizedShardKey is a value of a namespace's shard key that keeps its shard above a limit, because no split divides it.
type OversizedShardKey struct {
	ShardID   uint64 `json:"shard_id"`
	Namespace string `json:"namespace"`
	// ValueBase64 replaces Value if that is not UTF-8.
	Value       string `json:"value,omitempty"`
	ValueBase64 []byte `json:"value_base64,omitempty"`
	// One of these estimates is set.
	SizeBytes      uint64 `json:"size_bytes,omitempty"`
	CallsPerSecond uint32 `json:"calls_per_second,omitempty"`
}

func convertOversizedShardKeys(keys []*wire.OversizedShardKey) (converted []OversizedShardKey) {
	for _, key := range keys {
		entry := OversizedShardKey{
			ShardID: key.ShardId, Namespace: key.Namespace,
			SizeBytes: key.Usage.GetSizeBytes(), CallsPerSecond: key.Usage.GetCallsPerSecond(),
		}
		if value := key.Usage.GetValue(); utf8.Valid(value) {
			entry.Value = string(value)
		} else {
			entry.ValueBase64 = value
		}
		converted = append(converted, entry)
	}
	return converted
}

// Describe returns one line of the status as text.
func (k OversizedShardKey) Describe() string {
	problem, usage := "busy", fmt.Sprintf("%d calls/s", k.CallsPerSecond)
	if k.SizeBytes != 0 {
		problem, usage = "large", fmt.Sprintf("%.1f MiB", float64(k.SizeBytes)/(1<<20))
	}
	return fmt.Sprintf("Shard key %q of namespace %s is too %s to split: it has about %s in shard %d",
		k.Value+string(k.ValueBase64), k.Namespace, problem, usage, k.ShardID)
}
