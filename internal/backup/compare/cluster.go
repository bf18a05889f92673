package compare

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// listPageLength is the number of elements that a read of a large list first asks for.
const listPageLength = 4096

// A Namespace reads one namespace of the cluster through its gateways.
type Namespace struct {
	Sender backup.Sender
	Name   string
}

// A StoredKey is a Redis key of the cluster.
type StoredKey struct {
	Value
	// Conditions hold while the key is unchanged. Those of a key above rediscmd.MaxWorkBytes cover only its type and a list's length.
	Conditions []rediscmd.Condition
}

// VisitKeys passes the Redis keys of the namespace to visit, in pages. Each item has a key as its SortKey and the type as its Value.
func (n Namespace) VisitKeys(ctx context.Context, visit func([]*wire.Item) error) error {
	for position := make([]byte, wire.ListingHashBytes); position != nil; {
		results, err := n.Sender.SendOperations(ctx, n.Name, []*wire.Operation{wire.NewKeyListing(position, wire.MaxScanLimit)})
		if err != nil {
			return fmt.Errorf("list the keys of namespace=%q: %w", n.Name, err)
		}
		if err := visit(results[0].GetDetail().GetItems()); err != nil {
			return err
		}
		position = results[0].GetDetail().GetResumeAfter()
	}
	return nil
}

// NewKeyScan returns the scan of the rows of a Redis key.
func NewKeyScan(key []byte) *wire.Operation {
	return &wire.Operation{Type: wire.OpScan, PartitionKey: rediscmd.GetPartitionKey(key), SortKey: rediscmd.AppendSortKeyPrefix(nil, key)}
}

// VisitRows runs each of scans to its end, and passes each row to visit.
func (n Namespace) VisitRows(ctx context.Context, scans []*wire.Operation, visit func(scan *wire.Operation, row *wire.Item) error) error {
	for len(scans) > 0 {
		results, err := n.Sender.SendOperations(ctx, n.Name, scans)
		if err != nil {
			return fmt.Errorf("scan namespace=%q: %w", n.Name, err)
		}
		var unfinished []*wire.Operation
		for index, result := range results {
			for _, row := range result.GetDetail().GetItems() {
				if err := visit(scans[index], row); err != nil {
					return err
				}
			}
			if resumeAfter := result.GetDetail().GetResumeAfter(); resumeAfter != nil {
				scans[index].Options = &wire.OperationOptions{ResumeAfter: resumeAfter, Limit: wire.MaxScanLimit}
				unfinished = append(unfinished, scans[index])
			}
		}
		scans = unfinished
	}
	return nil
}

// A keyRead is a transaction of read commands on one key.
type keyRead struct {
	key      []byte
	commands [][]string
}

func (r keyRead) encodeCommand(index int) []byte {
	arguments := [][]byte{[]byte(r.commands[index][0]), r.key}
	for _, argument := range r.commands[index][1:] {
		arguments = append(arguments, []byte(argument))
	}
	return rediscmd.AppendCommand(nil, arguments)
}

// A keyReply is the result of a keyRead. It has no replies if they exceed a limit.
type keyReply struct {
	replies    []reply
	conditions []rediscmd.Condition
}

func (n Namespace) runReads(ctx context.Context, reads ...keyRead) ([]keyReply, error) {
	operations := make([]*wire.Operation, len(reads))
	for index, read := range reads {
		program := rediscmd.AppendProgramHeader(nil, wire.RedisTransaction)
		for commandIndex := range read.commands {
			program = append(program, read.encodeCommand(commandIndex)...)
		}
		operations[index] = &wire.Operation{Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(read.key), Value: program}
	}
	n.Sender.AcceptsTooLarge = true
	results, err := n.Sender.SendOperations(ctx, n.Name, operations)
	if err != nil {
		return nil, fmt.Errorf("read from namespace=%q: %w", n.Name, err)
	}
	parsed := make([]keyReply, len(reads))
	for index, result := range results {
		if result.Code == wire.CodeTooLarge {
			continue
		}
		replies, ok := parseReplies(result.Value)
		if !ok || len(replies) != len(reads[index].commands) {
			return nil, fmt.Errorf("read key=%.200q: the reply=%.100q is malformed", reads[index].key, result.Value)
		}
		parsed[index].replies = replies
		for commandIndex, current := range replies {
			condition := rediscmd.Condition{Command: reads[index].encodeCommand(commandIndex), Reply: current.encoded}
			parsed[index].conditions = append(parsed[index].conditions, condition)
		}
	}
	return parsed, nil
}

// wholeKeyCommands read a key of any type, because the commands for the other types only reply with an error.
var wholeKeyCommands = [][]string{{"type"}, {"pexpiretime"}, {"get"}, {"hgetall"}, {"lrange", "0", "-1"}}

// ReadKeys reads each key's content at one moment, unless it exceeds rediscmd.MaxWorkBytes.
func (n Namespace) ReadKeys(ctx context.Context, keys []string) ([]StoredKey, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	reads := make([]keyRead, len(keys))
	for index, key := range keys {
		reads[index] = keyRead{[]byte(key), wholeKeyCommands}
	}
	results, err := n.runReads(ctx, reads...)
	if err != nil {
		return nil, err
	}
	stored := make([]StoredKey, len(keys))
	for index, result := range results {
		if result.replies == nil {
			if stored[index], err = n.readLargeKey(ctx, reads[index].key); err != nil {
				return nil, err
			}
			continue
		}
		replies := result.replies
		stored[index].Conditions = result.conditions
		if typeName := string(replies[0].text); typeName != "none" {
			content := slices.Concat(replies[2].bulks, replies[3].bulks, replies[4].bulks)
			stored[index].Value = Value{Type: typeName, Content: content, ExpiresAtMs: max(replies[1].integer, 0)}
		}
	}
	return stored, n.readFieldExpiries(ctx, keys, stored)
}

// readFieldExpiries scans the hashes among stored, because no Redis command of kvgate reads the expiry time of one field.
func (n Namespace) readFieldExpiries(ctx context.Context, keys []string, stored []StoredKey) error {
	var scans []*wire.Operation
	hashes := map[*wire.Operation]*StoredKey{}
	for index, key := range keys {
		if stored[index].Type == HashType {
			scan := NewKeyScan([]byte(key))
			scans = append(scans, scan)
			hashes[scan] = &stored[index]
			stored[index].FieldExpiries = map[string]int64{}
		}
	}
	return n.VisitRows(ctx, scans, func(scan *wire.Operation, row *wire.Item) error {
		if hash := hashes[scan]; int64(row.ExpiresAtMs) != hash.ExpiresAtMs {
			hash.FieldExpiries[string(row.SortKey[len(scan.SortKey):])] = int64(row.ExpiresAtMs)
		}
		return nil
	})
}

func (n Namespace) readLargeKey(ctx context.Context, key []byte) (stored StoredKey, err error) {
	results, err := n.runReads(ctx, keyRead{key, [][]string{{"type"}, {"llen"}}}, keyRead{key, [][]string{{"pexpiretime"}}})
	if err != nil {
		return stored, err
	} else if results[0].replies == nil {
		return stored, fmt.Errorf("read the type of key=%.200q: it exceeds the work limit", key)
	}
	stored.Conditions = results[0].conditions
	if results[1].replies != nil {
		stored.ExpiresAtMs = max(results[1].replies[0].integer, 0)
	}
	if string(results[0].replies[0].text) == ListType {
		stored.Type = ListType
		stored.Content, err = n.readElements(ctx, key)
		return stored, err
	}
	// If the key is no longer a large hash, the conditions fail or the next check finds that.
	stored.Type = HashType
	err = n.VisitRows(ctx, []*wire.Operation{NewKeyScan(key)}, func(scan *wire.Operation, row *wire.Item) error {
		stored.Content = append(stored.Content, row.SortKey[len(scan.SortKey):], row.Value)
		return nil
	})
	return stored, err
}

// readElements halves the length of its pages until they fit the limit of a reply.
func (n Namespace) readElements(ctx context.Context, key []byte) (elements [][]byte, err error) {
	for length := listPageLength; length > 0; {
		command := []string{"lrange", strconv.Itoa(len(elements)), strconv.Itoa(len(elements) + length - 1)}
		results, err := n.runReads(ctx, keyRead{key, [][]string{command}})
		if err != nil {
			return nil, err
		} else if results[0].replies == nil {
			length /= 2
			continue
		}
		page := results[0].replies[0].bulks
		elements = append(elements, page...)
		if len(page) < length {
			return elements, nil
		}
		length = min(length+length/8+1, listPageLength)
	}
	return nil, fmt.Errorf("read index=%d of key=%.200q: it exceeds the work limit", len(elements), key)
}
