package sim

import (
	"fmt"
	"maps"
	"strings"

	"github.com/kiwave/kvgate/client"
)

type feedRow struct {
	value       string
	version     uint64
	expiresAtMs int64
}

type feedRows map[client.Key]feedRow

// A feedConsumer keeps a copy of some partitions from an export and the changes that follow it. It belongs to one goroutine.
type feedConsumer struct {
	cursor client.ChangeCursor
	// partition is empty unless the consumer is a viewer.
	partition string
	isCovered func(partition string) bool
	rows      feedRows
	// lastVersions has the highest version that each partition has had.
	lastVersions map[string]uint64
	changes      []client.Change
	hasEnded     bool
}

func newFeedConsumer(exported feedRows, cursor client.ChangeCursor, partition string, isCovered func(string) bool) *feedConsumer {
	c := &feedConsumer{cursor: cursor, partition: partition, isCovered: isCovered, rows: feedRows{}, lastVersions: map[string]uint64{}}
	for key, row := range exported {
		if isCovered(key.Partition) {
			c.rows[key] = row
			c.lastVersions[key.Partition] = max(c.lastVersions[key.Partition], row.version)
		}
	}
	return c
}

// applyPage takes the counters that were acknowledged before the page's read.
func (c *feedConsumer) applyPage(page client.ChangePage, acknowledged map[string]int64) error {
	for _, change := range page.Changes {
		switch lastVersion := c.lastVersions[change.Partition]; {
		case !c.isCovered(change.Partition):
			return fmt.Errorf("change=%.300v is outside the cursor", change)
		case change.Version <= lastVersion:
			return fmt.Errorf("change=%.300v is repeated or out of order, expected a version above %d", change, lastVersion)
		}
		c.lastVersions[change.Partition] = change.Version
		c.changes = append(c.changes, change)
		for _, mutation := range change.Mutations {
			if err := c.applyMutation(change.Partition, mutation); err != nil {
				return err
			}
		}
	}
	c.cursor = page.NextCursor
	for partition, expected := range acknowledged {
		value := parseCounter(c.rows[client.Key{Partition: partition, Sort: counterSortKey}])
		if page.IsCaughtUp && c.isCovered(partition) && value < expected {
			return fmt.Errorf("partition=%s is caught up at count=%d, expected the acknowledged count=%d", partition, value, expected)
		}
	}
	return nil
}

func (c *feedConsumer) applyMutation(partition string, mutation client.Mutation) error {
	key := client.Key{Partition: partition, Sort: mutation.SortKey}
	switch mutation.Type {
	case client.MutationPut:
		row := feedRow{value: string(mutation.Value), version: mutation.Version}
		if !mutation.ExpiresAt.IsZero() {
			row.expiresAtMs = mutation.ExpiresAt.UnixMilli()
		}
		expected := parseCounter(c.rows[key]) + 1
		if strings.HasPrefix(partition, "feed/") && key.Sort == counterSortKey && parseCounter(row) != expected {
			return fmt.Errorf("partition=%s continues with count=%s, expected %d", partition, row.value, expected)
		}
		c.rows[key] = row
	case client.MutationDelete:
		delete(c.rows, key)
	case client.MutationDeletePrefix:
		maps.DeleteFunc(c.rows, func(candidate client.Key, _ feedRow) bool {
			return candidate.Partition == partition && strings.HasPrefix(candidate.Sort, key.Sort)
		})
	default:
		return fmt.Errorf("partition=%s has mutation=%.300v, expected none of its type", partition, mutation)
	}
	return nil
}

// compareRows lets exported lack a row with an expiry time, which emits no change.
func (c *feedConsumer) compareRows(exported feedRows) error {
	for key, expected := range exported {
		if row := c.rows[key]; c.isCovered(key.Partition) && row != expected {
			return fmt.Errorf("the copy has key=%v with row=%.100v, expected %.100v", key, row, expected)
		}
	}
	for key, row := range c.rows {
		if _, isExported := exported[key]; !isExported && row.expiresAtMs == 0 {
			return fmt.Errorf("the copy has key=%v with row=%.100v, expected it to be absent", key, row)
		}
	}
	return nil
}
