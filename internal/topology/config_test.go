package topology

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func newNamespaceConfig(names ...string) *wire.ClusterConfig {
	config := &wire.ClusterConfig{}
	for _, name := range names {
		config.Namespaces = append(config.Namespaces, &wire.Namespace{Name: name, Id: 99})
	}
	return config
}

func TestReviseConfigKeepsAndAssignsIDs(t *testing.T) {
	current := &wire.ClusterConfig{Revision: 4, Namespaces: []*wire.Namespace{{Name: "default", Id: 1}}, NextNamespaceId: 7}
	revised, err := ReviseConfig(current, newNamespaceConfig("chat", "default"))
	expected := &wire.ClusterConfig{Revision: 5, Namespaces: []*wire.Namespace{{Name: "chat", Id: 7}, {Name: "default", Id: 1}}, NextNamespaceId: 8}
	if err != nil || !revised.EqualVT(expected) {
		t.Fatalf("config={%v} error=%v, expected {%v}", revised, err, expected)
	}
	if repeated, err := ReviseConfig(revised, newNamespaceConfig("chat", "default")); err != nil || !repeated.EqualVT(expected) {
		t.Fatalf("after a repetition config={%v} error=%v, expected {%v}", repeated, err, expected)
	}
}

func TestReviseConfigRejectsBadInput(t *testing.T) {
	for expected, requested := range map[string]*wire.ClusterConfig{
		"kvgate namespace drop":                  nil,
		`"default" is missing`:                   newNamespaceConfig("chat"),
		`name="default" is listed twice`:         newNamespaceConfig("default", "default"),
		`name="a/b" must match`:                  newNamespaceConfig("default", "a/b"),
		"is 129 bytes":                           newNamespaceConfig("default", strings.Repeat("a", 129)),
		"namespace_count=4097 exceeds the limit": newNamespaceConfig(make([]string, MaxNamespaceCount+1)...),
		`tenant name="" must match`:              {Tenants: []*wire.Tenant{{}}},
		"weight=1000001":                         {Tenants: []*wire.Tenant{{Name: "search", Weight: MaxTenantWeight + 1}}},
	} {
		if _, err := ReviseConfig(newNamespaceConfig("default"), requested); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected it to contain %q", err, expected)
		}
	}
}
