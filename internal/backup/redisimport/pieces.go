package redisimport

import (
	"cmp"
	"slices"

	"github.com/gomodule/redigo/redis"
)

// readPieces reads a key with replies of about pieceBytes. It sets errKeyChanged unless they are of one moment.
func (c sourceConnection) readPieces(e *entry, pieceBytes int) error {
	err := runPipeline(c, []*entry{e}, listWatchCommands, func(e *entry, replies []any) error {
		return cmp.Or(findError(replies), parseExpiry(e, replies[1], replies[2]))
	})
	if err != nil {
		return err
	}
	readErr := e.readPieces(c, e, max(int(int64(e.length)*int64(pieceBytes)/int64(e.estimatedBytes)), 1))
	return runPipeline(c, []*entry{e}, func(*entry) []sourceCommand { return checkWatchCommands }, func(e *entry, replies []any) error {
		if err := cmp.Or(readErr, findError(replies)); err != nil || replies[1] == nil {
			return cmp.Or(err, errKeyChanged)
		}
		if len(e.content) == 0 {
			e.err = errKeyRemoved
		}
		return nil
	})
}

// The following functions set e.content with commands that each return about pieceLength units of e.length.

func readStringPieces(c sourceConnection, e *entry, pieceLength int) error {
	// GETRANGE does not tell an absent key from an empty string, so the key is described again.
	length, err := redis.Int(c.Do("STRLEN", e.key))
	if err != nil || length == 0 {
		return cmp.Or(err, errKeyChanged)
	}
	var value []byte
	for start := 0; start < length; start += pieceLength {
		piece, err := redis.Bytes(c.Do("GETRANGE", e.key, start, start+pieceLength-1))
		if err != nil {
			return err
		}
		value = append(value, piece...)
	}
	e.content = [][]byte{value}
	return nil
}

func readListPieces(c sourceConnection, e *entry, pieceLength int) error {
	for {
		piece, err := redis.ByteSlices(c.Do("LRANGE", e.key, len(e.content), len(e.content)+pieceLength-1))
		if e.content = append(e.content, piece...); err != nil || len(piece) < pieceLength {
			return err
		}
	}
}

func readHashPieces(c sourceConnection, e *entry, pieceLength int) error {
	// HSCAN can return a field twice.
	isRead := map[string]bool{}
	for cursor := firstCursor; ; {
		var piece [][]byte
		reply, err := redis.Values(c.Do("HSCAN", e.key, cursor, "COUNT", pieceLength))
		if err == nil {
			_, err = redis.Scan(reply, &cursor, &piece)
		}
		for row := range slices.Chunk(piece, 2) {
			if !isRead[string(row[0])] {
				isRead[string(row[0])], e.content = true, append(e.content, row...)
			}
		}
		if err != nil || cursor == firstCursor {
			return err
		}
	}
}
