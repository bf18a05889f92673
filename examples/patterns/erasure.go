package patterns

import (
	"bytes"
	"context"
	"errors"

	"github.com/kiwave/kvgate/client"
)

// erasureQueue has a row for each erasure in progress.
const erasureQueue = "erasures"

// EraseUser removes the user's profile, conversations, memberships and group messages, and frees the unique values.
// Once its first write has applied, ResumeErasures completes it.
func (s *Store) EraseUser(ctx context.Context, userID string) error {
	job := client.Key{Partition: erasureQueue, Sort: userID}
	if _, err := s.DB.Put(ctx, job, nil); err != nil {
		return err
	}
	// From here on the user's partition takes no write, so its pointers are complete.
	if err := s.DB.Delete(ctx, getProfileKey(userID)); err != nil {
		return err
	}
	groupIDs, err := s.listGroupPointers(ctx, userID)
	if err != nil {
		return err
	}
	for _, groupID := range groupIDs {
		if err := s.eraseFromGroup(ctx, userID, "group:"+groupID); err != nil {
			return err
		}
	}
	// The pointers go last, because a repeated call needs them.
	if err := s.DB.DeletePartition(ctx, "user:"+userID, client.WithPurge()); err != nil {
		return err
	}
	return s.DB.Delete(ctx, job)
}

// ResumeErasures completes all interrupted erasures. Run it periodically.
func (s *Store) ResumeErasures(ctx context.Context) (failures error) {
	for job, err := range s.DB.Scan(ctx, erasureQueue, client.ScanOptions{}) {
		if err == nil {
			err = s.EraseUser(ctx, job.SortKey)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (s *Store) eraseFromGroup(ctx context.Context, userID, partition string) error {
	// The marker refuses a JoinGroup that has already written its pointer.
	var exclusion client.AtomicBatch
	exclusion.Put("erased/"+userID, nil)
	exclusion.Delete("member/" + userID)
	if _, err := s.DB.Atomic(ctx, partition, &exclusion); err != nil {
		return err
	}
	for message, err := range s.DB.Scan(ctx, partition, client.ScanOptions{Prefix: "message/"}) {
		if err == nil && bytes.HasPrefix(message.Value, []byte(userID+":")) {
			err = s.DB.Delete(ctx, client.Key{Partition: partition, Sort: message.SortKey})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
