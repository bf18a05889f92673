package httpapi

import (
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	testStepGap  = 200 * time.Microsecond
	otherGetLine = "GET /v1/kv/n/other/s"
	shedGetLine  = "GET /v1/kv/shed/p/s"
)

// startPausingClient returns a connection whose tenant has paused between its requests. The server refuses the namespace "shed".
func startPausingClient(t *testing.T, options Options) (*fixture, *rawConnection) {
	f := startFixture(t, options, func(request *wire.Request) *wire.Response {
		if request.Namespace == "shed" {
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
		}
		return respondWith(&wire.Result{Version: 1})(request)
	})
	connection := f.dialServer()
	for range 3 {
		connection.sendRequest(testGetLine, "")
		time.Sleep(maxCountedGap)
	}
	f.takeRequests()
	return f, connection
}

func TestOnlyAPromptRequestAfterAServedOneIsInProgress(t *testing.T) {
	for name, test := range map[string]struct {
		firstLine    string
		gap          time.Duration
		headers      []string
		isInProgress bool
	}{
		"prompt":                                    {testGetLine, testStepGap, nil, true},
		"after a short pause":                       {testGetLine, maxCountedGap / 20, nil, true},
		"immediate after another partition":         {otherGetLine, testStepGap, nil, true},
		"after another partition and a short pause": {otherGetLine, maxCountedGap / 20, nil, false},
		"after a pause":                             {testGetLine, maxCountedGap, nil, false},
		"after a refusal":                           {shedGetLine, testStepGap, nil, false},
		"another tenant":                            {testGetLine, testStepGap, []string{lightHeader}, false},
		"another priority":                          {testGetLine, testStepGap, []string{"Kvgate-Priority: -1"}, false},
		"a named action":                            {testGetLine, testStepGap, []string{"Kvgate-Action-Id: a"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, connection := startPausingClient(t, Options{})
				connection.sendRequest(test.firstLine, "")
				if f.takeOnlyRequest().ActionInProgress {
					t.Error("the first request is in progress")
				}
				time.Sleep(test.gap)
				connection.sendRequest(testGetLine, "", test.headers...)
				request := f.takeOnlyRequest()
				if request.ActionInProgress != test.isInProgress || test.isInProgress && request.ActionPartition != wire.HashKey([]byte("p")) {
					t.Errorf("request=%v, expected action_in_progress=%t", request, test.isInProgress)
				}
			})
		})
	}
}

func TestClosedLoopIsNoActionInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := startPausingClient(t, Options{})
		for tenant, expectedCount := range map[string]int{"": maxStepCount, "without pauses": 0} {
			var headers []string
			if tenant != "" {
				headers = []string{"Kvgate-Tenant: " + tenant}
			}
			connection, inProgressCount := f.dialServer(), 0
			for range 4 * maxStepCount {
				if connection.sendRequest(testGetLine, "", headers...); f.takeOnlyRequest().ActionInProgress {
					inProgressCount++
				}
				time.Sleep(testStepGap)
			}
			if inProgressCount != expectedCount {
				t.Errorf("tenant=%q: %d requests were in progress, expected %d", tenant, inProgressCount, expectedCount)
			}
		}
	})
}

func TestConnectionOfARefusedTenantIsRetiredBetweenActions(t *testing.T) {
	for _, endsWithRefusal := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startPausingClient(t, Options{MaxConnectionRequests: 8})
			f.sendRequest(shedGetLine, "")
			connection := f.dialServer()
			for index := range maxStepCount {
				if connection.sendRequest(testGetLine, "").isLastReply {
					t.Fatalf("request %d has ended the connection", index)
				}
			}
			if endsWithRefusal && !connection.sendRequest(shedGetLine, "").isLastReply {
				t.Error("a refusal has not ended the connection")
			}
			for index := 0; !endsWithRefusal && !connection.sendRequest(testGetLine, "").isLastReply; index++ {
				if index == 8 {
					t.Fatal("the connection outlasts its cap by more than maxStepCount requests")
				}
			}
		})
	}
}

// The executor admits a fifth of the new actions. Without inference, none of the 12 steps would get through.
func TestPoolThatNamesNoActionsFinishesTheAdmittedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actionCount, stepCount = 1000, 12
		var newCount, startedCount, finishedCount atomic.Int64
		f := startFixture(t, Options{MaxConnectionRequests: 100}, func(request *wire.Request) *wire.Response {
			if !request.ActionInProgress && newCount.Add(1)%5 != 0 {
				return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
			}
			time.Sleep(5 * time.Millisecond)
			return respondWith(&wire.Result{Version: 1})(request)
		})
		transport, random := f.newTransport(0), rand.New(rand.NewPCG(1, 0))
		var actions sync.WaitGroup
		for range actionCount {
			actions.Go(func() {
				for step := range stepCount {
					response, err := transport.RoundTrip(newTenantGet("heavy"))
					if err != nil {
						t.Error(err)
						return
					}
					_, _ = io.Copy(io.Discard, response.Body)
					if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
						return
					}
					if step == 0 {
						startedCount.Add(1)
					}
					time.Sleep(testStepGap)
				}
				finishedCount.Add(1)
			})
			time.Sleep(time.Duration(random.ExpFloat64() * float64(40*time.Millisecond)))
		}
		actions.Wait()
		t.Logf("%d actions started and %d finished", startedCount.Load(), finishedCount.Load())
		if started := startedCount.Load(); finishedCount.Load() < started*90/100 || started > actionCount*2/3 {
			t.Errorf("expected at most %d actions to start, and 90%% of them to finish", actionCount*2/3)
		}
	})
}
