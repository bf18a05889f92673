package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/transport"
)

// startExampleGateway serves an in-memory gateway on loopback.
func startExampleGateway() (address string, stop func()) {
	return serveOnLoopback(newFakeCluster().newHandler("example"))
}

func serveOnLoopback(handler transport.Handler) (address string, stop func()) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	exitOnError(err)
	server := transport.NewServer(handler, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String(), server.Close
}

// dialExampleGateway returns a client of a new in-memory gateway.
func dialExampleGateway() (db *client.Client, stop func()) {
	address, stopGateway := startExampleGateway()
	db, err := client.Dial(context.Background(), client.Config{Seeds: []string{address}})
	exitOnError(err)
	return db, func() {
		_ = db.Close()
		stopGateway()
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Example() {
	address, stop := startExampleGateway()
	defer stop()

	ctx := context.Background()
	db, err := client.Dial(ctx, client.Config{Seeds: []string{address}, Tenant: "settings-service"})
	exitOnError(err)
	defer db.Close()

	key := client.Key{Partition: "user:42", Sort: "theme"}
	_, err = db.Put(ctx, key, []byte("dark"), client.WithTTL(time.Hour))
	exitOnError(err)
	item, err := db.Get(ctx, key)
	exitOnError(err)
	fmt.Println(string(item.Value))

	exitOnError(db.Delete(ctx, key))
	_, err = db.Get(ctx, key)
	fmt.Println(errors.Is(err, client.ErrNotFound))
	// Output:
	// dark
	// true
}

func ExampleIfVersion() {
	db, stop := dialExampleGateway()
	defer stop()
	ctx, key := context.Background(), client.Key{Partition: "user:42", Sort: "plan"}

	version, err := db.Put(ctx, key, []byte("free"), client.IfAbsent())
	exitOnError(err)
	_, err = db.Put(ctx, key, []byte("pro"), client.IfVersion(version))
	exitOnError(err)
	_, err = db.Put(ctx, key, []byte("team"), client.IfVersion(version))
	fmt.Println(errors.Is(err, client.ErrConditionFailed))
	// Output: true
}

func ExampleWithAction() {
	db, stop := dialExampleGateway()
	defer stop()
	ctx, cancel := context.WithTimeout(client.WithAction(context.Background()), 10*time.Second)
	defer cancel()

	// Concurrent calls of one action are merged into a few frames.
	key := client.Key{Partition: "user:42", Sort: "views"}
	var group sync.WaitGroup
	for range 300 {
		group.Go(func() {
			_, _, err := db.Increment(ctx, key, 1)
			exitOnError(err)
		})
	}
	group.Wait()
	item, err := db.Get(ctx, key)
	exitOnError(err)
	fmt.Println(string(item.Value))
	// Output: 300
}

func ExampleClient_Do() {
	db, stop := dialExampleGateway()
	defer stop()

	var batch client.Batch
	turns := batch.Increment(client.Key{Partition: "user:42", Sort: "turns"}, 1)
	theme := batch.Get(client.Key{Partition: "user:42", Sort: "theme"})
	results, err := db.Do(context.Background(), &batch)
	exitOnError(err)
	fmt.Println(results[turns].ParseInt())
	fmt.Println(results[theme].Err)
	// Output:
	// 1 <nil>
	// kvgate: not_found
}

func ExampleClient_Scan() {
	db, stop := dialExampleGateway()
	defer stop()
	ctx := context.Background()

	var messages client.AtomicBatch
	messages.Put("message/001", []byte("Hello"))
	messages.Put("message/002", []byte("How can I help?"))
	messages.Increment("message_count", 2)
	_, err := db.Atomic(ctx, "conversation:7", &messages)
	exitOnError(err)

	for item, err := range db.Scan(ctx, "conversation:7", client.ScanOptions{Prefix: "message/", Reverse: true}) {
		exitOnError(err)
		fmt.Println(item.SortKey, string(item.Value))
	}
	// Output:
	// message/002 How can I help?
	// message/001 Hello
}

func ExampleClient_Resolve() {
	db, stop := dialExampleGateway()
	defer stop()
	ctx, key := context.Background(), client.Key{Partition: "user:42", Sort: "credits"}

	// An ID that is saved before the write lets any process settle the outcome later.
	requestID := db.NewRequestID(key.Partition)
	_, _, err := db.Increment(ctx, key, 100, client.WithRequestID(requestID))
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		exitOnError(err)
	}
	outcome, err := db.Resolve(ctx, requestID, key.Partition)
	exitOnError(err)
	fmt.Println(outcome.Applied, outcome.Final, string(outcome.Result.Value))
	// Output: true true 100
}
