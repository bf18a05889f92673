package topology

import (
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestDropsOfBothKindsOfNamespaceTakeBoundedSpace(t *testing.T) {
	config := &wire.ClusterConfig{NextNamespaceId: 1}
	for number := range 20 {
		namespace := &wire.Namespace{Name: "n" + strconv.Itoa(number)}
		if number%2 == 0 {
			namespace.ShardKey = &wire.ShardKey{Separator: ":", Field: 2}
		}
		created, err := ReviseConfig(config, &wire.ClusterConfig{Namespaces: []*wire.Namespace{namespace}})
		if err != nil {
			t.Fatal(err)
		}
		id := created.Namespaces[0].Id
		config, err = ChangeNamespaces(created, &wire.NamespaceChange{Action: &wire.NamespaceChange_DropNamespaceId{DropNamespaceId: id}})
		if err != nil || created.DroppedNamespaces.Contains(id) || !config.DroppedNamespaces.Contains(id) {
			t.Fatalf("config=%v and error=%v, expected a new drop of namespace_id=%d", config, err, id)
		}
	}
	if bounds := config.DroppedNamespaces.Bounds; len(bounds) != 4 {
		t.Errorf("bounds=%v, expected two runs", bounds)
	}
}
