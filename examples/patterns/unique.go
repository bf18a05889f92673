package patterns

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"github.com/kiwave/kvgate/client"
)

// getClaimKey returns the row that names the only user whose profile may have value.
func (s *Store) getClaimKey(attribute, value string) client.Key {
	digest := hmac.New(sha256.New, s.DigestKey)
	digest.Write([]byte(value))
	return client.Key{Partition: attribute + ":" + hex.EncodeToString(digest.Sum(nil)), Sort: "claim"}
}

// FindUser returns the user whose attribute has value, or ErrNoUser. A claim counts only if the profile confirms it.
func (s *Store) FindUser(ctx context.Context, attribute, value string) (userID string, err error) {
	claim, err := s.DB.Get(ctx, s.getClaimKey(attribute, value))
	if err != nil {
		return "", replaceError(err, client.ErrNotFound, ErrNoUser)
	}
	profile, _, err := s.GetProfile(ctx, string(claim.Value))
	if err != nil {
		return "", err
	}
	if stored, ok := profile[attribute]; !ok || stored != value {
		return "", ErrNoUser
	}
	return string(claim.Value), nil
}

// SetUnique gives the user's attribute a value that no other user has, and frees the previous one, or returns ErrTaken.
// An interrupted call needs no repair, because the next user takes over a claim that its profile does not confirm.
func (s *Store) SetUnique(ctx context.Context, userID, attribute, value string) error {
	for {
		if err := s.attemptSetUnique(ctx, userID, attribute, value); !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
}

func (s *Store) attemptSetUnique(ctx context.Context, userID, attribute, value string) error {
	// The version must precede the claim, so that whoever takes the claim over can invalidate it.
	profile, version, err := s.GetProfile(ctx, userID)
	if err != nil {
		return err
	}
	claimKey, condition := s.getClaimKey(attribute, value), client.IfAbsent()
	claim, err := s.DB.Get(ctx, claimKey)
	if err == nil {
		condition = client.IfVersion(claim.Version)
		if holderID := string(claim.Value); holderID != userID {
			if err := s.fenceHolder(ctx, holderID, attribute, value); err != nil {
				return err
			}
		}
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	// The user's own claim is written again too, which fails a takeover in progress.
	if _, err := s.DB.Put(ctx, claimKey, []byte(userID), condition); err != nil {
		return err
	}
	profile[attribute] = value
	return s.putProfile(ctx, userID, profile, version)
}

// fenceHolder returns ErrTaken if the holder has confirmed its claim. Otherwise it gives the profile a new version, so that it cannot.
func (s *Store) fenceHolder(ctx context.Context, holderID, attribute, value string) error {
	profile, version, err := s.GetProfile(ctx, holderID)
	if err != nil {
		return replaceError(err, ErrNoUser, nil)
	}
	if stored, ok := profile[attribute]; ok && stored == value {
		return ErrTaken
	}
	return s.putProfile(ctx, holderID, profile, version)
}
