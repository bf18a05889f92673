package patterns

import (
	"context"
	"slices"

	"github.com/kiwave/kvgate/client"
)

// AddMessage stores a message and moves its conversation to the top of the user's list, atomically.
// A call with the same requestID and arguments completes it.
func (s *Store) AddMessage(ctx context.Context, userID, conversationID, text, requestID string) error {
	var batch client.AtomicBatch
	batch.Check(profileRow, client.IfPresent())
	batch.Append("conversation/"+conversationID+"/", []byte(text))
	batch.Append("recent/", []byte(conversationID))
	_, err := s.DB.Atomic(ctx, "user:"+userID, &batch, client.WithRequestID(requestID))
	return replaceError(err, client.ErrConditionFailed, ErrNoUser)
}

// ListConversations returns up to limit conversations, the most recent first. It deletes the outdated rows that it passes,
// so each message costs it at most one read and one delete.
func (s *Store) ListConversations(ctx context.Context, userID string, limit int) (conversationIDs []string, err error) {
	const maxDeleteCount = 1000
	var outdated client.Batch
	for item, err := range s.DB.Scan(ctx, "user:"+userID, client.ScanOptions{Prefix: "recent/", Reverse: true}) {
		if err != nil {
			return nil, err
		}
		if len(conversationIDs) == limit {
			break
		}
		if conversationID := string(item.Value); !slices.Contains(conversationIDs, conversationID) {
			conversationIDs = append(conversationIDs, conversationID)
		} else if outdated.Len() < maxDeleteCount {
			outdated.Delete(client.Key{Partition: "user:" + userID, Sort: item.SortKey})
		}
	}
	_, err = s.DB.Do(ctx, &outdated) // The next call repeats a delete that has failed.
	return conversationIDs, err
}
