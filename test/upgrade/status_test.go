package upgrade

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// requireStatusVersions runs the status command of executable against each storage node and gateway, whatever its release.
// upgradedNames are the storage nodes that run executable.
func (c *processCluster) requireStatusVersions(executable string, entryVersion uint32, upgradedNames ...string) {
	c.t.Helper()
	for _, address := range slices.Concat(c.Manifest().Addresses(localcluster.RoleStorage), c.Manifest().Addresses(localcluster.RoleGateway)) {
		output, err := exec.CommandContext(c.t.Context(), executable, "status", "--address", address, "--output", "json").Output()
		requireNoError(c.t, err)
		var status admin.Status
		requireNoError(c.t, json.Unmarshal(output, &status))
		if status.EntryVersion != entryVersion || len(status.Nodes) != len(storageNames) {
			c.t.Errorf("address=%s has status=%s, expected entry_version=%d and %d nodes", address, output, entryVersion, len(storageNames))
		}
		for _, node := range status.Nodes {
			expected := uint32(previousEntryVersion)
			if slices.Contains(upgradedNames, node.Name) {
				expected = wire.MaxEntryVersion
			}
			if node.MaxEntryVersion != expected {
				c.t.Errorf("address=%s: node=%s has max_entry_version=%d, expected %d", address, node.Name, node.MaxEntryVersion, expected)
			}
		}
	}
	output, err := exec.CommandContext(c.t.Context(), executable, "status", "--cluster", c.ManifestPath()).Output()
	requireNoError(c.t, err)
	if isExpected := entryVersion == previousEntryVersion; strings.Contains(string(output), "A rollback is possible") != isExpected {
		c.t.Errorf("status=%s, expected is_rollback_possible=%t", output, isExpected)
	}
}
