package patterns

import (
	"context"
	"errors"
	"strings"

	"github.com/kiwave/kvgate/client"
)

// JoinGroup makes the user a member. The user's pointer to the group is written first and stays until the erasure,
// so no membership lacks one. Calling it again completes it.
func (s *Store) JoinGroup(ctx context.Context, userID, groupID string) error {
	var pointer, membership client.AtomicBatch
	pointer.Check(profileRow, client.IfPresent())
	pointer.Put("group/"+groupID, nil)
	_, err := s.DB.Atomic(ctx, "user:"+userID, &pointer)
	if err == nil {
		membership.Check("erased/"+userID, client.IfAbsent())
		membership.Put("member/"+userID, nil)
		_, err = s.DB.Atomic(ctx, "group:"+groupID, &membership)
	}
	return replaceError(err, client.ErrConditionFailed, ErrNoUser)
}

// LeaveGroup ends the membership. No post of the user follows it.
func (s *Store) LeaveGroup(ctx context.Context, userID, groupID string) error {
	return s.DB.Delete(ctx, client.Key{Partition: "group:" + groupID, Sort: "member/" + userID})
}

// PostToGroup stores a message if the user is a member at that moment. A call with the same requestID and arguments completes it.
func (s *Store) PostToGroup(ctx context.Context, userID, groupID, text, requestID string) error {
	var batch client.AtomicBatch
	batch.Check("member/"+userID, client.IfPresent())
	batch.Append("message/", []byte(userID+":"+text))
	_, err := s.DB.Atomic(ctx, "group:"+groupID, &batch, client.WithRequestID(requestID))
	return replaceError(err, client.ErrConditionFailed, ErrNotMember)
}

// ListGroups returns the user's groups. A pointer counts only if the group confirms it.
func (s *Store) ListGroups(ctx context.Context, userID string) (groupIDs []string, err error) {
	candidates, err := s.listGroupPointers(ctx, userID)
	if err != nil {
		return nil, err
	}
	var memberships client.Batch
	for _, groupID := range candidates {
		memberships.Get(client.Key{Partition: "group:" + groupID, Sort: "member/" + userID})
	}
	results, err := s.DB.Do(ctx, &memberships)
	for index, result := range results {
		if result.Err == nil {
			groupIDs = append(groupIDs, candidates[index])
		} else if !errors.Is(result.Err, client.ErrNotFound) {
			return nil, result.Err
		}
	}
	return groupIDs, err
}

func (s *Store) listGroupPointers(ctx context.Context, userID string) (groupIDs []string, err error) {
	for item, err := range s.DB.Scan(ctx, "user:"+userID, client.ScanOptions{Prefix: "group/"}) {
		if err != nil {
			return nil, err
		}
		groupIDs = append(groupIDs, strings.TrimPrefix(item.SortKey, "group/"))
	}
	return groupIDs, nil
}
