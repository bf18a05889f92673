package chat

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/examples/chat/go/store"
)

const (
	pluginCount       = 10
	settingsPerPlugin = 27
	flagsPerPlugin    = 3
	historyLength     = 20
)

type backend interface {
	saveSettings(ctx context.Context, user string, settings map[string]string) error
	sendMessage(ctx context.Context, user, device, text string) (store.Turn, error)
}

func formatName(plugin int, kind string, index int) string {
	return fmt.Sprintf("plugin%d.%s%d", plugin, kind, index)
}

// generateValues returns settings or flags that are unique to owner. Every seventh is absent.
func generateValues(owner, kind string, countPerPlugin int) map[string]string {
	values := map[string]string{}
	for index := range pluginCount * countPerPlugin {
		if name := formatName(index/countPerPlugin, kind, index%countPerPlugin); index%7 != 6 {
			values[name] = owner + "/" + name
		}
	}
	return values
}

// A user has at most one action in progress, so its next response is known exactly.
type user struct {
	name, device string
	// promptSuffix has every setting and flag, in the order of their reads.
	promptSuffix []byte
	history      []string
}

func newUser(name string) (_ *user, settings map[string]string) {
	created := &user{name: name, history: []string{}}
	settings, flags := generateValues(name, "option", settingsPerPlugin), generateValues("shared", "flag", flagsPerPlugin)
	for plugin := range pluginCount {
		for index := range settingsPerPlugin {
			created.promptSuffix = fmt.Append(created.promptSuffix, "\n", settings[formatName(plugin, "option", index)])
		}
		for index := range flagsPerPlugin {
			created.promptSuffix = fmt.Append(created.promptSuffix, "\n", flags[formatName(plugin, "flag", index)])
		}
	}
	return created, settings
}

type workload struct {
	t       *testing.T
	backend backend
	// idleUsers omits a user after a broken action, whose writes may still apply.
	idleUsers chan *user
}

func newWorkload(t *testing.T, target backend, prefix string, userCount int) *workload {
	w := &workload{t, target, make(chan *user, userCount)}
	var writers errgroup.Group
	writers.SetLimit(4)
	for index := range userCount {
		writers.Go(func() error {
			created, settings := newUser(fmt.Sprint(prefix, "-", index))
			w.idleUsers <- created
			return target.saveSettings(t.Context(), created.name, settings)
		})
	}
	requireNoError(t, writers.Wait())
	return w
}

// runAction checks the response. A refused action that has written a turn fails the check of the user's next one.
func (w *workload) runAction(sender *user) error {
	number := len(sender.history)/2 + 1
	text, device := fmt.Sprintf("message %d of %s: ¿qué tal?\r\n", number, sender.name), fmt.Sprint("device", number)
	turn, err := w.backend.sendMessage(w.t.Context(), sender.name, device, text)
	if err == nil {
		expected := store.Turn{
			Number: int64(number), Answer: fmt.Sprintf("%x", sha256.Sum256(append([]byte(text), sender.promptSuffix...))),
			History: sender.history[max(len(sender.history)-historyLength, 0):], PreviousDevice: sender.device,
		}
		if !reflect.DeepEqual(turn, expected) {
			w.t.Errorf("user=%s got %+v, expected %+v", sender.name, turn, expected)
			return errors.New("the response is wrong")
		}
		sender.history, sender.device = append(sender.history, text, turn.Answer), device
	}
	if err == nil || errors.Is(err, store.ErrNotAdmitted) {
		w.idleUsers <- sender
	}
	return err
}

type phaseResult struct {
	duration time.Duration
	// latencies are those of the successful actions, from their scheduled start, in ascending order.
	latencies []time.Duration
	// An action is broken if it fails in any way but a refusal at its first stage, and dropped if no user is idle.
	refusedCount, brokenCount, droppedCount int
	lastError                               error
}

func (r *phaseResult) String() string {
	var median, p99 time.Duration
	if count := len(r.latencies); count > 0 {
		median, p99 = r.latencies[count/2], r.latencies[count*99/100]
	}
	return fmt.Sprintf("goodput=%.0f/s p50=%.1fms p99=%.1fms succeeded=%d refused=%d broken=%d dropped=%d last_error=%v",
		float64(len(r.latencies))/r.duration.Seconds(), 1000*median.Seconds(), 1000*p99.Seconds(),
		len(r.latencies), r.refusedCount, r.brokenCount, r.droppedCount, r.lastError)
}

// runPhase offers Poisson arrivals, and returns when all have ended.
func (w *workload) runPhase(actionsPerSecond float64, duration time.Duration) *phaseResult {
	var result phaseResult
	var mutex sync.Mutex
	var actions sync.WaitGroup
	random, startedAt := rand.New(rand.NewPCG(1, 2)), time.Now()
	for offset := time.Duration(0); offset < duration; offset += time.Duration(random.ExpFloat64() / actionsPerSecond * float64(time.Second)) {
		scheduledAt := startedAt.Add(offset)
		time.Sleep(time.Until(scheduledAt))
		if len(w.idleUsers) == 0 {
			result.droppedCount++
			continue
		}
		sender := <-w.idleUsers
		actions.Go(func() {
			err := w.runAction(sender)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				result.latencies = append(result.latencies, time.Since(scheduledAt))
			case errors.Is(err, store.ErrNotAdmitted):
				result.refusedCount++
			default:
				result.brokenCount, result.lastError = result.brokenCount+1, err
			}
		})
	}
	actions.Wait()
	result.duration = max(time.Since(startedAt), duration)
	slices.Sort(result.latencies)
	return &result
}

// verifyUsers runs one more action for each idle user, which shows whether an earlier write was lost or repeated.
func (w *workload) verifyUsers() {
	deadline := time.Now().Add(time.Minute)
	for verified := map[*user]bool{}; len(verified) < len(w.idleUsers); {
		sender := <-w.idleUsers
		if err := w.runAction(sender); !errors.Is(err, store.ErrNotAdmitted) || time.Now().After(deadline) {
			requireNoError(w.t, err)
			verified[sender] = true
		}
	}
}
