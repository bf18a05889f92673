package patterns

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/client/clienttest"
)

// fixture has the users ann, bob and cat.
type fixture struct {
	*Store
	t       *testing.T
	ctx     context.Context
	cluster *clienttest.Cluster
}

// runWithFixture runs test in virtual time, in which no call times out on a busy machine.
func runWithFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewCluster(t)
		f := &fixture{&Store{DB: cluster.NewClient(), DigestKey: []byte("secret")}, t, t.Context(), cluster}
		for _, userID := range []string{"ann", "bob", "cat"} {
			f.requireError(f.CreateUser(f.ctx, userID), nil)
		}
		test(f)
	})
}

// crashAtEveryCall runs test once for each way in which a process can stop during an operation: before and after each of its calls.
// test must call crash once, with that operation. The last run lets it finish.
func crashAtEveryCall(t *testing.T, test func(f *fixture, crash func(operation func() error))) {
	for callIndex, isFinished := 0, false; !isFinished && !t.Failed(); callIndex++ {
		for _, fault := range []clienttest.Fault{clienttest.LostRequest, clienttest.LostResponse} {
			t.Run(fmt.Sprintf("call=%d,fault=%d", callIndex, fault), func(t *testing.T) {
				runWithFixture(t, func(f *fixture) {
					test(f, func(operation func() error) {
						callCount := 0
						f.cluster.InjectFaults(func(clienttest.Call) clienttest.Fault {
							if callCount++; callCount <= callIndex {
								return clienttest.NoFault
							} else if callCount == callIndex+1 {
								return fault
							}
							return clienttest.LostRequest
						})
						err := operation()
						f.cluster.InjectFaults(nil)
						if isFinished = callCount <= callIndex; isFinished {
							f.requireError(err, nil)
						}
					})
				})
			})
		}
	}
}

// interleaveAtEveryCall runs test once for each call of an operation. test must call interleave once, which runs all of second
// just before that call of first.
func interleaveAtEveryCall(t *testing.T, test func(f *fixture, interleave func(first, second func()))) {
	for callIndex, isFinished := 0, false; !isFinished && !t.Failed(); callIndex++ {
		t.Run(fmt.Sprintf("call=%d", callIndex), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				test(f, func(first, second func()) {
					callCount := 0
					f.cluster.InjectFaults(func(clienttest.Call) clienttest.Fault {
						if callCount++; callCount == callIndex+1 {
							f.cluster.InjectFaults(nil)
							second()
						}
						return clienttest.NoFault
					})
					first()
					f.cluster.InjectFaults(nil)
					if isFinished = callCount <= callIndex; isFinished {
						second()
					}
				})
			})
		})
	}
}

func (f *fixture) requireError(err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func (f *fixture) requireEqual(actual, expected any) {
	f.t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		f.t.Fatalf("got %#v, expected %#v", actual, expected)
	}
}

// listValues returns the values of the rows with prefix.
func (f *fixture) listValues(partition, prefix string) (values []string) {
	f.t.Helper()
	for item, err := range f.DB.Scan(f.ctx, partition, client.ScanOptions{Prefix: prefix}) {
		f.requireError(err, nil)
		values = append(values, string(item.Value))
	}
	return values
}
