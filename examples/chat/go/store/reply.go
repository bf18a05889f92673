package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/client"
)

// chunkBytes stands for the part of a reply that a model produces at a time.
const chunkBytes = 8

// StreamReply stores the reply to text chunk by chunk, in place of the user's previous one. ctx should have an action.
func StreamReply(ctx context.Context, db *client.Client, user, text string) (answer string, err error) {
	if err := db.DeletePartition(ctx, "reply:"+user); err != nil {
		return "", markRefusal(err)
	}
	if answer, err = computeAnswer(ctx, db, user, text); err != nil {
		return "", err
	}
	for offset := 0; offset < len(answer) && err == nil; offset += chunkBytes {
		key := client.Key{Partition: "reply:" + user, Sort: fmt.Sprintf("%08d", offset)}
		_, err = db.Put(ctx, key, []byte(answer[offset:min(offset+chunkBytes, len(answer))]))
	}
	return answer, err
}

// FollowReply calls show with the user's reply so far: at once, after each change, and every few seconds. It returns the first error.
func FollowReply(ctx context.Context, db *client.Client, user string, show func(reply string) error) error {
	// The cursor precedes the scan, so no chunk falls between the two.
	cursor, err := db.GetChangeCursor(ctx, "reply:"+user)
	if err != nil {
		return err
	}
	chunks := map[string]string{}
	for item, err := range db.Scan(ctx, "reply:"+user, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		chunks[item.SortKey] = string(item.Value)
	}
	if err := show(joinChunks(chunks)); err != nil {
		return err
	}
	for page, err := range db.FollowChanges(ctx, cursor) {
		for _, change := range page.Changes {
			applyMutations(chunks, change.Mutations)
		}
		if err == nil && page.IsCaughtUp {
			err = show(joinChunks(chunks))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func applyMutations(chunks map[string]string, mutations []client.Mutation) {
	for _, mutation := range mutations {
		switch mutation.Type {
		case client.MutationPut:
			chunks[mutation.SortKey] = string(mutation.Value)
		case client.MutationDelete, client.MutationDeletePrefix:
			maps.DeleteFunc(chunks, func(sortKey, _ string) bool { return strings.HasPrefix(sortKey, mutation.SortKey) })
		}
	}
}

func joinChunks(chunks map[string]string) string {
	var reply strings.Builder
	for _, sortKey := range slices.Sorted(maps.Keys(chunks)) {
		reply.WriteString(chunks[sortKey])
	}
	return reply.String()
}
