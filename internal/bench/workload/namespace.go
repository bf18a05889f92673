package workload

import "github.com/kiwave/kvgate/internal/wire"

// DefaultNamespace is the namespace of a workload that is not declared.
const DefaultNamespace = "default"

// GetNamespace returns the definition of the workload's namespace. The third field of a partition key is a number, which is the user's
// unless the table is global. The partitions of the global tables are cached, and so are those of a recorded history.
func (s *Spec) GetNamespace() *wire.Namespace {
	if !s.IsDeclared {
		return &wire.Namespace{Name: DefaultNamespace}
	}
	return &wire.Namespace{
		Name:           "kvbench-declared",
		ShardKey:       &wire.ShardKey{Separator: "/", Field: 3},
		CachedPrefixes: []string{"flags/", "history-", "shared/"},
	}
}
