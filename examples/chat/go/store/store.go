// Package store keeps a chat product's settings, history and sessions in kvgate, as docs/modelling.md describes.
package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/kiwave/kvgate/client"
)

const (
	pluginCount          = 10
	settingsPerPlugin    = 27
	flagsPerPlugin       = 3
	historyLength        = 20
	maxMessagesPerMinute = 600
	sessionTTL           = 30 * time.Minute
	messagePrefix        = "message/"
)

var (
	// ErrRateLimited means that the user has sent too many messages.
	ErrRateLimited = errors.New("too many messages in this minute")
	// ErrNotAdmitted means that kvgate refused the action at its first stage.
	ErrNotAdmitted = errors.New("the action was not admitted")
	// ErrInvalidCursor means that no poll has returned the cursor.
	ErrInvalidCursor = errors.New("expected the cursor of an earlier response, or none")
)

var cursorPattern = regexp.MustCompile(`^(` + messagePrefix + `.{1,100})?$`)

// Turn is the response to a message.
type Turn struct {
	Number int64  `json:"number"`
	Answer string `json:"answer"`
	// History has the newest messages before this turn, oldest first.
	History        []string `json:"history"`
	PreviousDevice string   `json:"previous_device"`
}

// Poll is the response to a device that asks for new messages.
type Poll struct {
	Messages []string `json:"messages"`
	// Cursor is where the device's next poll starts.
	Cursor string `json:"cursor"`
}

// PollMessages returns the next messages after cursor, which is the sort key of the last one that the device has, or empty.
func PollMessages(ctx context.Context, db *client.Client, user, cursor string) (Poll, error) {
	if !cursorPattern.MatchString(cursor) {
		return Poll{}, ErrInvalidCursor
	}
	poll := Poll{Messages: []string{}, Cursor: cursor}
	for item, err := range db.Scan(ctx, "chat:"+user, client.ScanOptions{Prefix: messagePrefix, Start: cursor + "\x00", Limit: historyLength}) {
		if err != nil {
			return Poll{}, markRefusal(err)
		}
		poll.Messages = append(poll.Messages, string(item.Value))
		poll.Cursor = item.SortKey
		if len(poll.Messages) == historyLength {
			break
		}
	}
	return poll, nil
}

// SaveSettings writes all of settings or none.
func SaveSettings(ctx context.Context, db *client.Client, user string, settings map[string]string) error {
	var writes client.AtomicBatch
	for name, value := range settings {
		writes.Put(name, []byte(value))
	}
	_, err := db.Atomic(ctx, "settings:"+user, &writes)
	return markRefusal(err)
}

// markRefusal converts the error of an action's first stage.
func markRefusal(err error) error {
	if errors.Is(err, client.ErrRefused) {
		return fmt.Errorf("%w: %w", ErrNotAdmitted, err)
	}
	return err
}

// SendMessage makes about 300 calls in 12 stages. ctx should have an action.
func SendMessage(ctx context.Context, db *client.Client, user, device, text string) (turn Turn, err error) {
	session := client.Key{Partition: "session:" + user}
	var batch client.Batch
	rate := batch.Increment(client.Key{Partition: "rate:" + user}, 1, client.WithInitialTTL(time.Minute))
	previousDevice := batch.Get(session)
	newest := client.ScanOptions{Prefix: messagePrefix, Reverse: true, Limit: historyLength}
	history := batch.ScanPage("chat:"+user, newest)
	results, err := runBatch(ctx, db, &batch)
	if err != nil {
		return turn, markRefusal(err)
	}
	if messageCount, err := results[rate].ParseInt(); err != nil || messageCount > maxMessagesPerMinute {
		return turn, cmp.Or(err, ErrRateLimited)
	}
	turn = Turn{PreviousDevice: string(results[previousDevice].Value), History: []string{}}
	// A page of large values can be short.
	items := results[history].Items
	for newest.Cursor = results[history].NextCursor; len(items) < historyLength && newest.Cursor != ""; {
		newest.Limit = historyLength - len(items)
		page, err := db.ScanPage(ctx, "chat:"+user, newest)
		if err != nil {
			return turn, err
		}
		items, newest.Cursor = append(items, page.Items...), page.NextCursor
	}
	for _, item := range slices.Backward(items) {
		turn.History = append(turn.History, string(item.Value))
	}

	if turn.Answer, err = computeAnswer(ctx, db, user, text); err != nil {
		return turn, err
	}

	sessionError := make(chan error, 1)
	go func() {
		_, err := db.Put(ctx, session, []byte(device), client.WithTTL(sessionTTL))
		sessionError <- err
	}()
	turn.Number, err = appendTurn(ctx, db, user, text, turn.Answer)
	return turn, errors.Join(err, <-sessionError)
}

// computeAnswer runs plugins in sequence, each of which reads its own configuration. A digest replaces the model.
func computeAnswer(ctx context.Context, db *client.Client, user, text string) (string, error) {
	prompt, settings := []byte(text), "settings:"+user
	var batch client.Batch
	for plugin := range pluginCount {
		batch.Reset()
		for index := range settingsPerPlugin {
			batch.Get(client.Key{Partition: settings, Sort: fmt.Sprintf("plugin%d.option%d", plugin, index)})
		}
		for index := range flagsPerPlugin {
			batch.Get(client.Key{Partition: "flags", Sort: fmt.Sprintf("plugin%d.flag%d", plugin, index)})
		}
		results, err := runBatch(ctx, db, &batch)
		if err != nil {
			return "", err
		}
		for _, result := range results {
			prompt = append(append(prompt, '\n'), result.Value...)
		}
	}
	return fmt.Sprintf("%x", sha256.Sum256(prompt)), nil
}

func appendTurn(ctx context.Context, db *client.Client, user string, messages ...string) (turnNumber int64, err error) {
	var writes client.AtomicBatch
	for _, message := range messages {
		writes.Append(messagePrefix, []byte(message))
	}
	counter := writes.Increment("turns", 1)
	results, err := db.Atomic(ctx, "chat:"+user, &writes)
	if err != nil {
		return 0, err
	}
	return results[counter].ParseInt()
}

// runBatch returns the first error other than an absent key.
func runBatch(ctx context.Context, db *client.Client, batch *client.Batch) ([]client.Result, error) {
	results, err := db.Do(ctx, batch)
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, client.ErrNotFound) {
			return nil, result.Err
		}
	}
	return results, err
}
