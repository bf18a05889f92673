// Longpipeline increments 50,000 keys in one pipeline of go-redis with default options, and prints the first key's value.
// Its arguments are the address and the keys' prefix.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, address, prefix := context.Background(), os.Args[1], os.Args[2]
	db := redis.NewClient(&redis.Options{Addr: address})
	pipeline := db.Pipeline()
	for index := range 50_000 {
		pipeline.Incr(ctx, fmt.Sprint(prefix, index))
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		log.Printf("execute the pipeline: %v", err)
	}
	value, err := db.Get(ctx, prefix+"0").Int()
	if err != nil {
		log.Fatalf("read the first key: %v", err)
	}
	fmt.Println(value)
}
