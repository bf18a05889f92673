package patterns

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/kiwave/kvgate/client"
)

// A credit is the half of a transfer that is still to be made.
type credit struct {
	AccountID string `json:"account_id"`
	Amount    int64  `json:"amount"`
}

// Transfer moves amount between two accounts, once per transferID, or returns ErrInsufficientFunds. The debit and the row of
// the pending credit are one atomic write. Calling it again completes it, and so does SettleTransfers.
//
// The request IDs are opaque, so the cluster remembers them at any age and the application keeps no marker rows.
func (s *Store) Transfer(ctx context.Context, transferID, fromID, toID string, amount int64) error {
	if amount <= 0 {
		return fmt.Errorf("amount=%d is not positive", amount)
	}
	pending, err := json.Marshal(credit{toID, amount})
	if err != nil {
		return err
	}
	var debit client.AtomicBatch
	debit.Increment("balance", -amount, client.WithMinimum(0))
	debit.Put("pending/"+transferID, pending)
	_, err = s.DB.Atomic(ctx, "account:"+fromID, &debit, client.WithRequestID("debit/"+transferID))
	// ErrResultExpired means that the write applied over a day ago.
	if err != nil && !errors.Is(err, client.ErrResultExpired) {
		return replaceError(err, client.ErrConditionFailed, ErrInsufficientFunds)
	}
	key := client.Key{Partition: "account:" + fromID, Sort: "pending/" + transferID}
	return s.settleCredit(ctx, key, pending)
}

// SettleTransfers makes the credits of all interrupted transfers. Run it periodically. One that fails stays pending, and delays no other.
func (s *Store) SettleTransfers(ctx context.Context) (failures error) {
	for partition, err := range s.DB.ListPartitions(ctx, client.PartitionOptions{Prefix: "account:"}) {
		if err != nil {
			return errors.Join(failures, err)
		}
		for item, err := range s.DB.Scan(ctx, partition, client.ScanOptions{Prefix: "pending/"}) {
			if err == nil {
				err = s.settleCredit(ctx, client.Key{Partition: partition, Sort: item.SortKey}, item.Value)
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (s *Store) settleCredit(ctx context.Context, pendingKey client.Key, encodedCredit []byte) error {
	var pending credit
	if err := json.Unmarshal(encodedCredit, &pending); err != nil {
		return fmt.Errorf("decode key=%+v: %w", pendingKey, err)
	}
	requestID := client.WithRequestID("credit/" + strings.TrimPrefix(pendingKey.Sort, "pending/"))
	_, _, err := s.DB.Increment(ctx, client.Key{Partition: "account:" + pending.AccountID, Sort: "balance"}, pending.Amount, requestID)
	if err != nil && !errors.Is(err, client.ErrResultExpired) {
		return fmt.Errorf("make the credit of key=%+v: %w", pendingKey, err)
	}
	return s.DB.Delete(ctx, pendingKey)
}
