// Package patterns has the data models of docs/modelling.md. Each function may stop after any call, as in a crash, and
// run beside any other. Its comment says what completes the work. IDs must be random, have no "/" or ":", and never be reused.
package patterns

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kiwave/kvgate/client"
)

// The errors that are answers, not failures.
var (
	ErrNoUser            = errors.New("the user does not exist")
	ErrNotMember         = errors.New("the user is not a member of the group")
	ErrTaken             = errors.New("another user has the value")
	ErrInsufficientFunds = errors.New("the balance is too low")
	ErrOtherWriter       = errors.New("another writer has continued the reply")
)

// Store is safe for concurrent use.
type Store struct {
	DB *client.Client
	// DigestKey is a secret that keeps names and email addresses out of partition keys.
	DigestKey []byte
}

// A Profile has a user's unique attributes, such as "name" and "email".
type Profile map[string]string

// profileRow exists exactly as long as its user. Other writes check it, so none follows an erasure.
const profileRow = "profile"

func getProfileKey(userID string) client.Key {
	return client.Key{Partition: "user:" + userID, Sort: profileRow}
}

// CreateUser stores an empty profile. Its request ID keeps a late retry from undoing a change or an erasure.
func (s *Store) CreateUser(ctx context.Context, userID string) error {
	_, err := s.DB.Put(ctx, getProfileKey(userID), []byte("{}"), client.WithRequestID("create"))
	return err
}

// GetProfile returns the profile and its version.
func (s *Store) GetProfile(ctx context.Context, userID string) (profile Profile, version uint64, err error) {
	item, err := s.DB.Get(ctx, getProfileKey(userID))
	if err != nil {
		return nil, 0, replaceError(err, client.ErrNotFound, ErrNoUser)
	}
	if err := json.Unmarshal(item.Value, &profile); err != nil {
		return nil, 0, fmt.Errorf("decode the profile of user_id=%s: %w", userID, err)
	}
	return profile, item.Version, nil
}

func (s *Store) putProfile(ctx context.Context, userID string, profile Profile, expectedVersion uint64) error {
	value, err := json.Marshal(profile)
	if err != nil {
		return err
	}
	_, err = s.DB.Put(ctx, getProfileKey(userID), value, client.IfVersion(expectedVersion))
	return err
}

// replaceError returns replacement if err matches target, and otherwise err.
func replaceError(err, target, replacement error) error {
	if errors.Is(err, target) {
		return replacement
	}
	return err
}
