package redisimport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

// ErrClusterNode means that the source has only a part of a Redis Cluster's keys.
var ErrClusterNode = errors.New("the source is one node of a Redis Cluster")

// Source is a Redis or Valkey server.
type Source struct {
	// URL has the scheme redis or rediss, and may have a user, a password and a database number.
	URL *url.URL
	// TLS is nil for the system's authorities.
	TLS *tls.Config
	// Timeout bounds each read and write.
	Timeout time.Duration
	// IsClusterNode accepts a node of a Redis Cluster.
	IsClusterNode bool
}

// String returns the address and the database.
func (s Source) String() string {
	return s.URL.Host + s.URL.Path
}

type sourceConnection struct{ redis.Conn }

// dialServer returns a connection that closes when ctx ends.
func (s Source) dialServer(ctx context.Context) (sourceConnection, error) {
	connection, err := redis.DialURLContext(ctx, s.URL.String(), redis.DialTLSConfig(s.TLS),
		redis.DialConnectTimeout(s.Timeout), redis.DialReadTimeout(s.Timeout), redis.DialWriteTimeout(s.Timeout))
	if err != nil {
		return sourceConnection{}, fmt.Errorf("connect to the source %s: %w", s, err)
	}
	return sourceConnection{contextConnection{connection, context.AfterFunc(ctx, func() { _ = connection.Close() })}}, nil
}

// A contextConnection closes when a context ends. Close releases the context's reference to it.
type contextConnection struct {
	redis.Conn
	stop func() bool
}

func (c contextConnection) Close() error {
	c.stop()
	return c.Conn.Close()
}

// redialServer returns another connection to the process with runID, because a cursor of SCAN holds for no other.
func (s Source) redialServer(ctx context.Context, runID string) (sourceConnection, error) {
	connection, err := s.dialServer(ctx)
	if err != nil {
		return connection, err
	}
	server, err := connection.describeServer()
	if err == nil && (runID == "" || server.runID != runID) {
		err = fmt.Errorf("source: a connection closed, and the new one has run_id=%q, which does not identify the process with run_id=%q", server.runID, runID)
	}
	return connection, err
}

// isOpen reports whether the source still answers on c. It sends TIME, because the documented permissions lack PING.
func (c sourceConnection) isOpen() bool {
	if c.Send("TIME") != nil || c.Flush() != nil {
		return false
	}
	_, err := c.receiveReplies(1)
	return err == nil
}

type serverDescription struct {
	runID         string
	isClusterNode bool
	keyCount      int64
	// maxMemoryBytes is 0 without a limit.
	maxMemoryBytes, usedMemoryBytes int64
	peakMemoryBytes, evictedCount   int64
	refusesEviction                 bool
}

func (c sourceConnection) describeServer() (server serverDescription, err error) {
	info, err := redis.String(c.Do("INFO"))
	if err != nil {
		return server, fmt.Errorf("source: INFO: %w", err)
	}
	integers := map[string]*int64{
		"maxmemory": &server.maxMemoryBytes, "used_memory": &server.usedMemoryBytes, "used_memory_peak": &server.peakMemoryBytes, "evicted_keys": &server.evictedCount,
	}
	for line := range strings.Lines(info) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name {
		case "run_id":
			server.runID = value
		case "maxmemory_policy":
			server.refusesEviction = value == "noeviction"
		case "cluster_enabled":
			server.isClusterNode = value == "1"
		default:
			if target := integers[name]; target != nil {
				if *target, err = strconv.ParseInt(value, 10, 64); err != nil {
					return server, fmt.Errorf("source: INFO: %s: %w", name, err)
				}
			}
		}
	}
	if server.keyCount, err = redis.Int64(c.Do("DBSIZE")); err != nil {
		return server, fmt.Errorf("source: DBSIZE: %w", err)
	}
	return server, nil
}

// scanKeys advances cursor over about count keys, of which each reply has about countPerReply.
func (c sourceConnection) scanKeys(cursor, pattern string, count, countPerReply int) (keys []string, nextCursor string, err error) {
	for nextCursor = cursor; ; {
		var found []string
		reply, err := redis.Values(c.Do("SCAN", nextCursor, "MATCH", pattern, "COUNT", min(count, countPerReply)))
		if err == nil {
			_, err = redis.Scan(reply, &nextCursor, &found)
		}
		if err != nil {
			return nil, "", fmt.Errorf("source: SCAN %s: %w", nextCursor, err)
		}
		if keys, count = append(keys, found...), count-countPerReply; count <= 0 || nextCursor == firstCursor {
			return keys, nextCursor, nil
		}
	}
}

type sourceCommand struct {
	name      string
	arguments []any
}

func newSourceCommand(name string, arguments ...any) sourceCommand {
	return sourceCommand{name, arguments}
}

// A pipelined is an entry, or a part of one.
type pipelined interface{ getEntry() *entry }

// runPipeline sends the commands of all items at once, and passes the replies to each item's commands to parseReplies.
// An error reply is a redis.Error among them. If the key has changed, only its entry fails.
func runPipeline[Item pipelined](c sourceConnection, items []Item, listCommands func(Item) []sourceCommand, parseReplies func(Item, []any) error) error {
	commandCounts := make([]int, len(items))
	for index, item := range items {
		for _, command := range listCommands(item) {
			commandCounts[index]++
			if err := c.Send(command.name, command.arguments...); err != nil {
				return fmt.Errorf("source: %w", err)
			}
		}
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	for index, item := range items {
		replies, err := c.receiveReplies(commandCounts[index])
		if err == nil {
			err = parseReplies(item, replies)
		}
		if hasErrorPrefix(err, "WRONGTYPE") || errors.Is(err, errKeyChanged) {
			item.getEntry().err = errKeyChanged
		} else if err != nil {
			return fmt.Errorf("source: read key=%.100q: %w", item.getEntry().key, err)
		}
	}
	return nil
}

func (c sourceConnection) receiveReplies(count int) ([]any, error) {
	replies := make([]any, count)
	for index := range replies {
		reply, err := c.Receive()
		if errorReply, isReply := errors.AsType[redis.Error](err); isReply {
			reply = errorReply
		} else if err != nil {
			return nil, err
		}
		replies[index] = reply
	}
	return replies, nil
}

// findError returns the first error among replies, or nil.
func findError(replies []any) error {
	for _, reply := range replies {
		if err, isError := reply.(redis.Error); isError {
			return err
		}
	}
	return nil
}

func hasErrorPrefix(err error, prefix string) bool {
	reply, ok := errors.AsType[redis.Error](err)
	return ok && strings.HasPrefix(string(reply), prefix)
}
