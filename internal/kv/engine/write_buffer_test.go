package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A bufferModel writes the keys {id, group, index}, and its number of commits under {id}.
type bufferModel struct {
	*WriteBuffer
	id byte
	// history has the content before the first commit and after each one.
	history []map[string]string
}

func openBufferModels(t *testing.T, fs vfs.FS, bufferCount byte) (*Engine, []*bufferModel) {
	e, err := Open("db", Options{FS: fs, CacheBytes: 4 << 20})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, e.Close()) })
	var models []*bufferModel
	for id := range bufferCount {
		models = append(models, &bufferModel{e.NewWriteBuffer(), id, []map[string]string{{}}})
	}
	return e, models
}

func (m *bufferModel) drawKey(random *rand.Rand) (group uint64, key []byte) {
	key = []byte{m.id, byte(random.IntN(8)), byte(random.IntN(4))}
	return uint64(key[1]) << 56, key
}

func (m *bufferModel) getContent() map[string]string {
	return m.history[len(m.history)-1]
}

func (m *bufferModel) commitRandomWrites(random *rand.Rand) error {
	commitCount := uint32(len(m.history))
	m.history = append(m.history, maps.Clone(m.getContent()))
	return m.Commit(func(list *WriteList) {
		for range 3 {
			group, key := m.drawKey(random)
			value := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(4)*50)
			list.AddWrite(group, key, value[:len(value)/2], value[len(value)/2:])
			m.getContent()[string(key)] = string(value)
		}
	}, func(batch *pebble.Batch) error {
		return batch.Set([]byte{m.id}, binary.BigEndian.AppendUint32(nil, commitCount), nil)
	})
}

// readValue returns an empty string for an absent key.
func readValue(t *testing.T, e *Engine, key []byte) string {
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return ""
	}
	requireNoError(t, err)
	defer closer.Close()
	return string(value)
}

// countStoredCommits also checks that the keys in e are those after exactly that many commits.
func (m *bufferModel) countStoredCommits(t *testing.T, e *Engine) (commitCount int) {
	if encoded := readValue(t, e, []byte{m.id}); encoded != "" {
		commitCount = int(binary.BigEndian.Uint32([]byte(encoded)))
	}
	for key := range m.getContent() {
		if actual, expected := readValue(t, e, []byte(key)), m.history[commitCount][key]; actual != expected {
			t.Fatalf("key=%x has value=%.4x, expected %.4x after commit_count=%d", key, actual, expected, commitCount)
		}
	}
	return commitCount
}

// Two buffers are drained in the background when they are full, and many are drained to stay within the budget.
func TestWriteBuffersMatchModel(t *testing.T) {
	for _, bufferCount := range []byte{2, 100} {
		fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		e, models := openBufferModels(t, fs, bufferCount)
		hitCount := 0
		for step := range 3000 {
			m := models[random.IntN(len(models))]
			requireNoError(t, m.commitRandomWrites(random))
			group, key := m.drawKey(random)
			buffered, found := m.AppendValue(nil, group, key)
			actual := string(buffered)
			if random.IntN(50) == 0 {
				requireNoError(t, m.DrainGroup(group))
				found = false
			}
			if found {
				hitCount++
			} else {
				actual = readValue(t, e, key)
			}
			if expected := m.getContent()[string(key)]; actual != expected {
				t.Fatalf("step=%d: key=%x has value=%.4x with is_buffered=%t, expected %.4x", step, key, actual, found, expected)
			}
			if allocatedBytes := e.buffers.allocatedBytes.Load(); allocatedBytes > e.buffers.budgetBytes {
				t.Fatalf("step=%d: allocated_bytes=%d exceeds budget_bytes=%d", step, allocatedBytes, e.buffers.budgetBytes)
			}
		}
		crashed, _ := openBufferModels(t, fs.CrashClone(vfs.CrashCloneCfg{}), 0)
		requireNoError(t, e.Flush())
		flushed, _ := openBufferModels(t, fs.CrashClone(vfs.CrashCloneCfg{}), 0)
		for _, m := range models {
			m.countStoredCommits(t, crashed)
			if commitCount := m.countStoredCommits(t, flushed); commitCount != len(m.history)-1 {
				t.Fatalf("commit_count=%d after Flush, expected %d", commitCount, len(m.history)-1)
			}
		}
		if allocatedBytes := e.buffers.allocatedBytes.Load(); hitCount < 300 || allocatedBytes != 0 {
			t.Errorf("hit_count=%d and allocated_bytes=%d after Flush, expected at least 300 and 0", hitCount, allocatedBytes)
		}
	}
}

func TestIdleWriteBufferIsDrainedWithinOneMemTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	e, models := openBufferModels(t, vfs.NewMem(), 2)
	requireNoError(t, models[0].commitRandomWrites(random))
	for e.buffers.addedBytes.Load() < e.pressure.memTableBytes {
		requireNoError(t, models[1].commitRandomWrites(random))
	}
	if commitCount := models[0].countStoredCommits(t, e); commitCount != 1 {
		t.Fatalf("commit_count=%d in Pebble, expected 1", commitCount)
	}
}
