package replica

import "github.com/kiwave/kvgate/internal/wire"

// A namespaceIndex has the namespaces of config by ID.
type namespaceIndex struct {
	config     *wire.ClusterConfig
	namespaces map[uint32]*wire.Namespace
}

// FindNamespace returns nil if the node's configuration lacks namespaceID. Nodes differ in their configurations, so a leader must
// copy each setting that affects a write into the log entry.
func (s *Set) FindNamespace(namespaceID uint32) *wire.Namespace {
	config, index := s.host.ClusterState().GetConfig(), s.namespaceIndex.Load()
	if index == nil || index.config != config {
		index = &namespaceIndex{config: config, namespaces: map[uint32]*wire.Namespace{}}
		for _, namespace := range config.GetNamespaces() {
			index.namespaces[namespace.Id] = namespace
		}
		s.namespaceIndex.Store(index)
	}
	return index.namespaces[namespaceID]
}
