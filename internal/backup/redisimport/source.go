package redisimport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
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

func (s Source) dialServer(ctx context.Context) (sourceConnection, error) {
	connection, err := redis.DialURLContext(ctx, s.URL.String(), redis.DialTLSConfig(s.TLS),
		redis.DialConnectTimeout(s.Timeout), redis.DialReadTimeout(s.Timeout), redis.DialWriteTimeout(s.Timeout))
	if err != nil {
		return sourceConnection{}, fmt.Errorf("connect to the source %s: %w", s, err)
	}
	return sourceConnection{connection}, nil
}

type serverDescription struct {
	runID         string
	isClusterNode bool
	keyCount      int64
}

func (c sourceConnection) describeServer() (server serverDescription, err error) {
	info, err := redis.String(c.Do("INFO"))
	if err != nil {
		return server, fmt.Errorf("source: INFO: %w", err)
	}
	for line := range strings.Lines(info) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name {
		case "run_id":
			server.runID = value
		case "cluster_enabled":
			server.isClusterNode = value == "1"
		}
	}
	if server.keyCount, err = redis.Int64(c.Do("DBSIZE")); err != nil {
		return server, fmt.Errorf("source: DBSIZE: %w", err)
	}
	return server, nil
}

func (c sourceConnection) scanKeys(cursor, pattern string, count int) (keys []string, nextCursor string, err error) {
	reply, err := redis.Values(c.Do("SCAN", cursor, "MATCH", pattern, "COUNT", count))
	if err == nil {
		_, err = redis.Scan(reply, &nextCursor, &keys)
	}
	if err != nil {
		return nil, "", fmt.Errorf("source: SCAN %s: %w", cursor, err)
	}
	return keys, nextCursor, nil
}

type sourceCommand struct {
	name      string
	arguments []any
}

func newSourceCommand(name string, arguments ...any) sourceCommand {
	return sourceCommand{name, arguments}
}

// runPipeline sends the commands of all entries at once, and passes the reply to each entry's last command to parseReply.
func (c sourceConnection) runPipeline(entries []*entry, listCommands func(*entry) []sourceCommand, parseReply func(*entry, any) error) error {
	commandCounts := make([]int, len(entries))
	for index, current := range entries {
		for _, command := range listCommands(current) {
			commandCounts[index]++
			if err := c.Send(command.name, command.arguments...); err != nil {
				return fmt.Errorf("source: %w", err)
			}
		}
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	for index, current := range entries {
		for remainingCount := commandCounts[index]; remainingCount > 0; remainingCount-- {
			reply, err := c.Receive()
			if err == nil && remainingCount == 1 {
				err = parseReply(current, reply)
			}
			if isWrongType(err) {
				current.err = errTypeChanged
			} else if err != nil {
				return fmt.Errorf("source: read key=%.100q: %w", current.key, err)
			}
		}
	}
	return nil
}
