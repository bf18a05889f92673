package jsonl

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// An outcome is what an import has done with a valid line.
type outcome uint8

const (
	outcomeImported outcome = iota
	outcomeExpired
	// outcomeExisting is that of a line which ImportOptions.IfAbsent has left out.
	outcomeExisting
	outcomeCount
)

// maxCachedExpiries bounds listStates.expiries, beyond the lines in progress.
const maxCachedExpiries = 16 << 10

type listName struct{ namespace, key string }

// A listDigest identifies a list in a fixed number of bytes.
type listDigest [16]byte

// listStates is what the earlier lines of a lane's lists mean for their later ones.
type listStates struct {
	// expiries has the expiry time, or 0, of the lists in recent lines. The cluster has that of the others.
	expiries map[listName]uint64
	// expired has the lists whose latest expiry time has passed. The cluster cannot tell those, so none is evicted.
	expired map[listDigest]struct{}
	// isCreated tells, with IfAbsent, whether this import has created each list. It may extend no other.
	isCreated map[listDigest]bool
}

func newListStates() *listStates {
	return &listStates{expiries: map[listName]uint64{}, expired: map[listDigest]struct{}{}, isCreated: map[listDigest]bool{}}
}

func (l *line) getListName() listName { return listName{l.namespace, string(l.listKey)} }

func (l *line) getListDigest() listDigest {
	digest := sha256.Sum256(slices.Concat([]byte(l.namespace), []byte{0}, l.listKey))
	return listDigest(digest[:])
}

func (l *line) keepsListExpiry() bool { return l.element.index > 0 && l.element.expiresAtMs == 0 }

func (l *line) isExpired(nowMs uint64) bool {
	expiresAtMs := l.put.GetOptions().GetExpiresAtMs()
	if l.listKey != nil {
		expiresAtMs = l.element.expiresAtMs
	}
	return expiresAtMs != 0 && expiresAtMs <= nowMs
}

// selectLines marks the expired lines, and returns those to write. All earlier lines of the lane must be written.
func (i *importer) selectLines(ctx context.Context, lines []*line, lists *listStates) ([]*line, error) {
	if err := i.readUnknownExpiries(ctx, lines, lists); err != nil {
		return nil, err
	}
	nowMs := i.sender.GetTimeMs()
	selected := make([]*line, 0, len(lines))
	for _, current := range lines {
		if current.listKey != nil {
			lists.inheritExpiry(current, nowMs)
		}
		if current.isExpired(nowMs) {
			current.outcome = outcomeExpired
		}
		if current.number >= i.StartLine && (current.outcome != outcomeExpired || i.DeletesExpired) {
			selected = append(selected, current)
		}
	}
	return selected, nil
}

// inheritExpiry gives an element after the first that has no expiry time that of its list, because
// rediscmd.RestoreElementCommand replaces it.
func (s *listStates) inheritExpiry(current *line, nowMs uint64) {
	name := current.getListName()
	digest := current.getListDigest()
	if current.keepsListExpiry() {
		current.element.expiresAtMs = s.expiries[name]
		if _, isExpired := s.expired[digest]; isExpired {
			current.element.expiresAtMs = minExpiresAtMs
		}
		if current.element.expiresAtMs != 0 {
			current.put = current.element.newTransaction(current.listKey)
		}
	}
	s.expiries[name] = current.element.expiresAtMs
	if current.isExpired(nowMs) {
		s.expired[digest] = struct{}{}
	} else {
		delete(s.expired, digest)
	}
}

// readUnknownExpiries ensures that lists.expiries has each list of lines.
func (i *importer) readUnknownExpiries(ctx context.Context, lines []*line, lists *listStates) error {
	if len(lists.expiries) > maxCachedExpiries {
		clear(lists.expiries)
	}
	unknownKeys := map[string][][]byte{}
	for _, current := range lines {
		if current.listKey == nil {
			continue
		}
		name := current.getListName()
		if _, isKnown := lists.expiries[name]; !isKnown {
			if lists.expiries[name] = 0; current.keepsListExpiry() {
				unknownKeys[name.namespace] = append(unknownKeys[name.namespace], current.listKey)
			}
		}
	}
	for namespace, keys := range unknownKeys {
		for batch := range slices.Chunk(keys, batchLineCount) {
			if err := i.readExpiries(ctx, namespace, batch, lists.expiries); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *importer) readExpiries(ctx context.Context, namespace string, keys [][]byte, expiries map[listName]uint64) error {
	reads := make([]*wire.Operation, len(keys))
	for index, key := range keys {
		program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, 0), [][]byte{[]byte("pexpiretime"), key})
		reads[index] = &wire.Operation{Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(key), Value: program}
	}
	results, err := i.sender.SendOperations(ctx, namespace, reads)
	if err != nil {
		return fmt.Errorf("read the expiry times of lists: %w", err)
	}
	for index, result := range results {
		timeMs, isInteger := rediscmd.ParseInteger(bytes.Trim(result.Value, ":\r\n"))
		if !isInteger {
			return fmt.Errorf("read the expiry time of list_key=%.100q: the reply is %.100q", keys[index], result.Value)
		}
		expiries[listName{namespace, string(keys[index])}] = uint64(max(timeMs, 0))
	}
	return nil
}
