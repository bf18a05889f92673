package patterns

import (
	"context"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/client"
)

// replyTTL removes a reply in progress, whether or not its writer has finished. Store the whole text with AddMessage.
const replyTTL = time.Hour

func getChunkKey(replyID string, offset int) client.Key {
	return client.Key{Partition: "reply:" + replyID, Sort: fmt.Sprintf("%010d", offset)}
}

// WriteChunk continues a reply that has offset bytes. An empty chunk ends it. After an error, or in another process,
// continue from the length that ReadReply returns. Of two writers at one offset, one gets ErrOtherWriter.
func (s *Store) WriteChunk(ctx context.Context, replyID string, offset int, chunk string) error {
	_, err := s.DB.Put(ctx, getChunkKey(replyID, offset), []byte(chunk), client.IfAbsent(), client.WithTTL(replyTTL))
	return replaceError(err, client.ErrConditionFailed, ErrOtherWriter)
}

// ReadReply returns the text from offset on, which must be 0 or the end of an earlier read.
func (s *Store) ReadReply(ctx context.Context, replyID string, offset int) (text string, isComplete bool, err error) {
	var chunks []byte
	start := getChunkKey(replyID, offset)
	for item, err := range s.DB.Scan(ctx, start.Partition, client.ScanOptions{Start: start.Sort}) {
		if err != nil {
			return "", false, err
		}
		if item.SortKey != getChunkKey(replyID, offset+len(chunks)).Sort {
			return "", false, fmt.Errorf("reply_id=%s has expired at offset=%d", replyID, offset+len(chunks))
		}
		chunks, isComplete = append(chunks, item.Value...), len(item.Value) == 0
	}
	return string(chunks), isComplete, nil
}

// FollowReply passes the reply to show in parts, until it ends. The namespace needs a change feed, which tells when to read again.
func (s *Store) FollowReply(ctx context.Context, replyID string, show func(part string)) error {
	// The cursor precedes the first read, so no chunk falls between the two.
	cursor, err := s.DB.GetChangeCursor(ctx, "reply:"+replyID)
	if err != nil {
		return err
	}
	offset := 0
	showRest := func() (isComplete bool, err error) {
		text, isComplete, err := s.ReadReply(ctx, replyID, offset)
		if offset += len(text); text != "" {
			show(text)
		}
		// The feed yields a page at least every 10 s, which repeats a refused read.
		return isComplete, replaceError(err, client.ErrRefused, nil)
	}
	if isComplete, err := showRest(); isComplete || err != nil {
		return err
	}
	for _, err := range s.DB.FollowChanges(ctx, cursor) {
		if err != nil {
			return err
		}
		if isComplete, err := showRest(); isComplete || err != nil {
			return err
		}
	}
	return nil
}
