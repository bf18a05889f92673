// Command go is the chat backend of docs/modelling.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/examples/chat/go/store"
)

// maxBodyBytes keeps the newest messages of a history within the 8 MiB of one Redis reply.
const maxBodyBytes = 256 << 10

// userPattern leaves out braces, which are a hash tag in a Redis key.
var userPattern = regexp.MustCompile(`^[\w-]+$`)

var (
	seeds   = flag.String("kvgate", "127.0.0.1:7406", "gateway addresses, separated by commas")
	port    = flag.Int("port", 8080, "HTTP port on loopback")
	timeout = flag.Float64("timeout", 2, "deadline of a request, in seconds")
)

func main() {
	flag.Parse()
	db, err := client.Dial(context.Background(), client.Config{Seeds: strings.Split(*seeds, ","), Tenant: "chat"})
	if err != nil {
		log.Fatal(err)
	}
	handleAction("PUT /users/{user}/settings", func(ctx context.Context, user string, body map[string]string) (any, error) {
		return struct{}{}, store.SaveSettings(ctx, db, user, body)
	})
	handleAction("POST /users/{user}/messages", func(ctx context.Context, user string, body map[string]string) (any, error) {
		return store.SendMessage(ctx, db, user, body["device"], body["text"])
	})
	handleAction("GET /users/{user}/messages", func(ctx context.Context, user string, query map[string]string) (any, error) {
		return store.PollMessages(ctx, db, user, query["cursor"])
	})
	handleAction("POST /users/{user}/reply", func(ctx context.Context, user string, body map[string]string) (any, error) {
		answer, err := store.StreamReply(ctx, db, user, body["text"])
		return map[string]string{"answer": answer}, err
	})
	http.HandleFunc("GET /users/{user}/reply", func(writer http.ResponseWriter, request *http.Request) { serveReply(db, writer, request) })
	server := http.Server{Addr: "127.0.0.1:" + strconv.Itoa(*port), ReadTimeout: time.Minute}
	log.Fatal(server.ListenAndServe())
}

// serveReply sends the reply so far as server-sent events, until the device disconnects.
func serveReply(db *client.Client, writer http.ResponseWriter, request *http.Request) {
	if !userPattern.MatchString(request.PathValue("user")) {
		http.NotFound(writer, request)
		return
	}
	hasStarted := false
	err := store.FollowReply(request.Context(), db, request.PathValue("user"), func(reply string) error {
		hasStarted = true
		writer.Header().Set("Content-Type", "text/event-stream")
		data, _ := json.Marshal(reply) // A string has no error.
		_, err := fmt.Fprintf(writer, "data: %s\n\n", data)
		return errors.Join(err, http.NewResponseController(writer).Flush())
	})
	// After the end of a stream, a device connects again.
	if !hasStarted {
		http.Error(writer, err.Error(), http.StatusBadGateway)
	}
}

// readFields returns the cursor of a GET request, or the JSON body of any other.
func readFields(writer http.ResponseWriter, request *http.Request) (fields map[string]string, err error) {
	if request.Method == http.MethodGet {
		return map[string]string{"cursor": request.URL.Query().Get("cursor")}, nil
	}
	err = json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes)).Decode(&fields)
	return fields, err
}

// handleAction runs each request for pattern as one kvgate action.
func handleAction(pattern string, run func(ctx context.Context, user string, body map[string]string) (any, error)) {
	http.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		body, err := readFields(writer, request)
		switch _, hasEmptyName := body[""]; {
		case !userPattern.MatchString(request.PathValue("user")):
			http.NotFound(writer, request)
			return
		case errors.As(err, new(*http.MaxBytesError)):
			http.Error(writer, "expected a body of at most "+strconv.Itoa(maxBodyBytes)+" bytes", http.StatusRequestEntityTooLarge)
			return
		case err != nil || len(body) == 0 || hasEmptyName:
			http.Error(writer, "expected a JSON object of strings, with no empty name", http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(client.WithAction(request.Context()), time.Duration(*timeout*float64(time.Second)))
		defer cancel()
		switch response, err := run(ctx, request.PathValue("user"), body); {
		case errors.Is(err, store.ErrNotAdmitted):
			writer.Header().Set("Retry-After", "1")
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case errors.Is(err, store.ErrInvalidCursor):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case errors.Is(err, store.ErrRateLimited):
			http.Error(writer, err.Error(), http.StatusTooManyRequests)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusBadGateway)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(response) // An error means that the client has disconnected.
		}
	})
}
