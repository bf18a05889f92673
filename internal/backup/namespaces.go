package backup

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// A namespaceSet keeps entries that the configuration does not name out of a backup, which earlier releases would reject.
// No client can reach such entries: they have passed no gateway, or trust-survivors has lost their namespace.
// It is safe for concurrent use.
type namespaceSet struct {
	fetchConfig func(context.Context) (*wire.ClusterConfig, error)

	mutex sync.Mutex
	// exists has each namespace ID that an entry or the configuration has had.
	exists map[uint32]bool
}

// deleteUnknown returns the number of entries that it has deleted. A namespace is committed before its first
// entry, so the configuration is read again for each ID that has not occurred yet.
func (s *namespaceSet) deleteUnknown(ctx context.Context, entries *wire.BackupEntries) (count int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count = deleteEntries(entries, func(stored entry) bool {
		id := getNamespaceID(stored)
		if _, hasOccurred := s.exists[id]; !hasOccurred && err == nil {
			var config *wire.ClusterConfig
			if config, err = s.fetchConfig(ctx); err == nil {
				s.exists[id] = false
				maps.Copy(s.exists, listNamespaceIDs(config))
			}
		}
		return !s.exists[id]
	})
	return count, err
}

// checkConfig returns an error if config disagrees with a decision of deleteUnknown.
func (s *namespaceSet) checkConfig(config *wire.ClusterConfig) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := listNamespaceIDs(config)
	for id, existed := range s.exists {
		if current[id] != existed {
			return fmt.Errorf("%w: namespace_id=%d was lost or reused during the backup; take a new one in another location", ErrConflict, id)
		}
	}
	return nil
}

func listNamespaceIDs(config *wire.ClusterConfig) map[uint32]bool {
	ids := map[uint32]bool{}
	for _, namespace := range config.Namespaces {
		ids[namespace.Id] = true
	}
	return ids
}
