package redisimport

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

var (
	// errKeyRemoved means that a key expired or was deleted after the scan returned it.
	errKeyRemoved = errors.New("the key no longer exists")
	// errKeyExpired means that the source has a key whose expiry time the cluster's clock has passed.
	errKeyExpired = errors.New("the key has expired")
	// errConditionFailed means that entry.conditions did not hold, so nothing was written.
	errConditionFailed = errors.New("the cluster's key has changed")
)

// A keyType has the commands that read and write one type of key.
type keyType struct {
	typeName                                 string
	lengthCommand, readCommand, writeCommand string
	readArguments                            []any
	// argumentsPerRow is the number of arguments of writeCommand that make one row.
	argumentsPerRow int
	readPieces      func(c sourceConnection, e *entry, pieceLength int) error
}

var (
	stringType = &keyType{compare.StringType, "STRLEN", "GET", "set", nil, 1, readStringPieces}
	hashType   = &keyType{compare.HashType, "HLEN", "HGETALL", "hset", nil, 2, readHashPieces}
	listType   = &keyType{compare.ListType, "LLEN", "LRANGE", "rpush", []any{0, -1}, 1, readListPieces}
	// keyTypes is indexed by the reply of TYPE.
	keyTypes = map[string]*keyType{compare.StringType: stringType, compare.HashType: hashType, compare.ListType: listType}
)

// An entry is a key of the source.
type entry struct {
	*keyType
	key string
	// length is the reply of lengthCommand, and estimatedBytes the size of the reply of readCommand.
	length, estimatedBytes int
	// content is a string's value, a hash's fields and values in turn, or a list's elements.
	content [][]byte
	// expiryCommand is absoluteExpiryCommand if the source accepts that, and otherwise relativeExpiryCommand.
	expiryCommand string
	// expiresAtMs is by the source's clock, or 0.
	expiresAtMs int64
	// fieldExpiries has the expiry time of each field that expires before its hash.
	fieldExpiries map[string]int64
	// hasChanged is set if a hash changed so that its content and expiry times may not be of one moment.
	hasChanged bool
	// inexactField, unless nil, is copied without its own expiry time; see keepHashExpiry.
	inexactField []byte
	// conditions must hold for the first transaction that writes the key.
	conditions []rediscmd.Condition
	// isMultipart is set if the key is written in several transactions.
	isMultipart bool
	// err is why the key is not copied.
	err error
}

func (e *entry) getEntry() *entry { return e }

func (e *entry) getEstimatedBytes() int { return e.estimatedBytes }

func (e *entry) hasFailed() bool { return e.err != nil }

func (e *entry) resetContent() {
	*e = entry{keyType: e.keyType, key: e.key, length: e.length, estimatedBytes: e.estimatedBytes, expiryCommand: e.expiryCommand}
}

// isExpired reports whether every row of the key has expired by nowMs.
func (e *entry) isExpired(nowMs int64) bool {
	for row := range slices.Chunk(e.content, e.argumentsPerRow) {
		if timeMs := e.getFieldExpiryMs(string(row[0])); timeMs == 0 || timeMs > nowMs {
			return false
		}
	}
	return true
}

func (e *entry) describeSkip() string {
	return fmt.Sprintf("skipped key=%.200q: %v", e.key, e.err)
}

func (e *entry) countData() backup.Counts {
	counts := backup.Counts{RowCount: int64(len(e.content) / e.argumentsPerRow), StoredBytes: int64(len(e.key))}
	for _, argument := range e.content {
		counts.StoredBytes += int64(len(argument))
	}
	return counts
}

// validateContent finds what cannot be stored before any part of the key replaces the destination's.
func (e *entry) validateContent() error {
	maxFieldBytes := wire.MaxKeyBytes - len(rediscmd.AppendSortKeyPrefix(nil, []byte(e.key)))
	for index, argument := range e.content {
		if isField := e.keyType == hashType && index%2 == 0; isField && (len(argument) == 0 || len(argument) > maxFieldBytes) {
			return fmt.Errorf("field=%.100q is %d bytes, expected 1 to %d", argument, len(argument), maxFieldBytes)
		}
		if err := checkValueSize(len(argument)); err != nil {
			return err
		}
	}
	return nil
}

func checkValueSize(sizeBytes int) error {
	if sizeBytes > wire.MaxValueBytes {
		return fmt.Errorf("a value is %d bytes, the limit is %d", sizeBytes, wire.MaxValueBytes)
	}
	return nil
}
