// Package redsync_test is a module of its own, so that kvgate does not depend on redsync. TestRedsync runs it and sets REDIS_URL.
package redsync_test

import (
	"os"
	"testing"
	"time"

	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
)

func TestMutex(t *testing.T) {
	options, err := redis.ParseURL(os.Getenv("REDIS_URL"))
	if err != nil {
		t.Fatal(err)
	}
	options.ReadTimeout = time.Minute
	client := redis.NewClient(options)
	defer client.Close()
	locks := redsync.New(goredis.NewPool(client))
	owner, rival := locks.NewMutex("redsync", redsync.WithExpiry(time.Hour)), locks.NewMutex("redsync", redsync.WithExpiry(time.Hour))
	if err := owner.Lock(); err != nil {
		t.Fatal(err)
	}
	if rival.TryLock() == nil {
		t.Fatal("TryLock succeeded on a locked mutex")
	}
	if isExtended, err := owner.Extend(); !isExtended {
		t.Fatalf("Extend failed with error=%v", err)
	}
	if isReleased, err := owner.Unlock(); !isReleased {
		t.Fatalf("Unlock failed with error=%v", err)
	}
	if err := rival.TryLock(); err != nil {
		t.Fatal(err)
	}
	if isReleased, _ := owner.Unlock(); isReleased {
		t.Fatal("Unlock released the lock of another owner")
	}
}
