package jsonl

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/wire"
)

// sortedLines indexes an input of any size by name, in a temporary database. Its keys are an encoded compare.Name and
// a line number, and addLines describes its values.
type sortedLines struct {
	directory string
	database  *pebble.DB
}

// lineNumberBytes is the size of the end of a key.
const lineNumberBytes = 8

// quietLogger keeps the database's progress messages from the command's stderr.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openSortedLines() (*sortedLines, error) {
	directory, err := os.MkdirTemp("", "kvgate-compare-")
	if err != nil {
		return nil, fmt.Errorf("sort the input in TMPDIR=%s: %w", os.TempDir(), err)
	}
	database, err := pebble.Open(directory, &pebble.Options{
		DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 192 << 20, Logger: quietLogger{pebble.DefaultLogger},
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("sort the input in %s: %w", directory, err), os.RemoveAll(directory))
	}
	return &sortedLines{directory, database}, nil
}

func (s *sortedLines) Close() error {
	return errors.Join(s.database.Close(), os.RemoveAll(s.directory))
}

// encodeName gives no name an encoding that is a prefix of another's. Lists sort before rows.
func encodeName(name compare.Name) []byte {
	encoded := []byte{1}
	if name.IsRedisKey {
		encoded[0] = 0
	}
	for _, part := range []string{name.Namespace, name.Key, name.SortKey} {
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(part))), part...)
	}
	return encoded
}

func decodeName(encoded []byte) compare.Name {
	name := compare.Name{IsRedisKey: encoded[0] == 0}
	encoded = encoded[1:]
	for _, part := range []*string{&name.Namespace, &name.Key, &name.SortKey} {
		end := 2 + int(binary.BigEndian.Uint16(encoded))
		*part = string(encoded[2:end])
		encoded = encoded[end:]
	}
	return name
}

func (l *line) getName() compare.Name {
	if l.listKey != nil {
		return compare.Name{Namespace: l.namespace, Key: string(l.listKey), IsRedisKey: true}
	}
	return compare.Name{Namespace: l.namespace, Key: string(l.put.PartitionKey), SortKey: string(l.put.SortKey)}
}

// addLines stores each line as a put without keys. That of a list element has its index as the Delta.
func (s *sortedLines) addLines(lines []line) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	for index := range lines {
		current := &lines[index]
		put := &wire.Operation{Type: wire.OpPut, Value: current.put.Value, Options: current.put.Options}
		if current.listKey != nil {
			put.Value = current.element.value
			put.Options = &wire.OperationOptions{Delta: int64(current.element.index), ExpiresAtMs: current.element.expiresAtMs}
		}
		value, err := put.MarshalVT()
		if err != nil {
			return err
		}
		if err := batch.Set(binary.BigEndian.AppendUint64(encodeName(current.getName()), uint64(current.number)), value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// A lineCursor reads a sortedLines. It is not safe for concurrent use.
type lineCursor struct{ *pebble.Iterator }

func (s *sortedLines) openCursor() (lineCursor, error) {
	iterator, err := s.database.NewIter(nil)
	return lineCursor{iterator}, err
}

func (c lineCursor) getEncodedName() []byte { return c.Key()[:len(c.Key())-lineNumberBytes] }

func (c lineCursor) hasName(name compare.Name) bool {
	encoded := encodeName(name)
	return c.SeekGE(encoded) && string(c.getEncodedName()) == string(encoded)
}

// visitLines passes the lines with name to visit, in input order and as addLines has stored them.
func (c lineCursor) visitLines(name compare.Name, visit func(number int64, put *wire.Operation) error) error {
	encoded := encodeName(name)
	for c.SeekGE(encoded); c.Valid() && string(c.getEncodedName()) == string(encoded); c.Next() {
		put := &wire.Operation{}
		if err := put.UnmarshalVT(c.Value()); err != nil {
			return err
		}
		if err := visit(int64(binary.BigEndian.Uint64(c.Key()[len(encoded):])), put); err != nil {
			return err
		}
	}
	return c.Error()
}
