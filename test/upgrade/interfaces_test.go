package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/client"
)

// errTransient marks the errors that a restart may cause: a refusal, an unknown outcome or a lost connection.
var errTransient = errors.New("transient failure")

// retryWhileTransient returns the first other outcome of attempt, or the last error after stepTimeout.
func retryWhileTransient(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if !errors.Is(err, errTransient) || ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// A rowClient reads and writes the same rows through one interface. An absent row has the value "".
type rowClient interface {
	getRow(ctx context.Context, key client.Key) (string, error)
	// putRow deletes the row if value is "".
	putRow(ctx context.Context, key client.Key, value, requestID string) error
	// incrementRow adds 1 and returns the new value.
	incrementRow(ctx context.Context, key client.Key, requestID string) (string, error)
}

type sdkClient struct{ store *client.Client }

func classifySDKError(err error) error {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return nil
	case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrOutcomeUnknown):
		return errors.Join(errTransient, err)
	}
	return err
}

func (c sdkClient) getRow(ctx context.Context, key client.Key) (string, error) {
	item, err := c.store.Get(ctx, key)
	return string(item.Value), classifySDKError(err)
}

func (c sdkClient) putRow(ctx context.Context, key client.Key, value, requestID string) error {
	if value == "" {
		return classifySDKError(c.store.Delete(ctx, key, client.WithRequestID(requestID)))
	}
	_, err := c.store.Put(ctx, key, []byte(value), client.WithRequestID(requestID))
	return classifySDKError(err)
}

func (c sdkClient) incrementRow(ctx context.Context, key client.Key, requestID string) (string, error) {
	value, _, err := c.store.Increment(ctx, key, 1, client.WithRequestID(requestID))
	return strconv.FormatInt(value, 10), classifySDKError(err)
}

type httpClient struct{ address string }

func (c httpClient) sendRequest(ctx context.Context, method string, key client.Key, query, body, requestID string) (string, error) {
	url := fmt.Sprintf("http://%s/v1/kv/default/%s/%s%s", c.address, key.Partition, key.Sort, query)
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	if requestID != "" {
		request.Header.Set("Idempotency-Key", requestID)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", errors.Join(errTransient, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return "", errors.Join(errTransient, err)
	}
	switch response.StatusCode {
	case http.StatusOK:
		return string(content), nil
	case http.StatusNotFound:
		return "", nil
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return "", fmt.Errorf("%w: %s", errTransient, content)
	}
	return "", fmt.Errorf("%s %s has status=%d: %s", method, url, response.StatusCode, content)
}

func (c httpClient) getRow(ctx context.Context, key client.Key) (string, error) {
	return c.sendRequest(ctx, http.MethodGet, key, "", "", "")
}

func (c httpClient) putRow(ctx context.Context, key client.Key, value, requestID string) error {
	method := http.MethodPut
	if value == "" {
		method = http.MethodDelete
	}
	_, err := c.sendRequest(ctx, method, key, "", value, requestID)
	return err
}

func (c httpClient) incrementRow(ctx context.Context, key client.Key, requestID string) (string, error) {
	return c.sendRequest(ctx, http.MethodPost, key, "?increment=1", "", requestID)
}

// redisClient uses a partition as a hash.
type redisClient struct{ connection *redis.Client }

var transientRedisCodes = []string{"UNAVAILABLE", "OVERLOADED", "TIMEOUT", "OUTCOMEUNKNOWN"}

func (c redisClient) runCommand(ctx context.Context, arguments ...any) (string, error) {
	reply, err := c.connection.Do(ctx, arguments...).Result()
	switch {
	case err == nil:
		return fmt.Sprint(reply), nil
	case errors.Is(err, redis.Nil):
		return "", nil
	}
	code, _, _ := strings.Cut(err.Error(), " ")
	if _, isReply := errors.AsType[redis.Error](err); !isReply || slices.Contains(transientRedisCodes, code) {
		return "", errors.Join(errTransient, err)
	}
	return "", err
}

func (c redisClient) getRow(ctx context.Context, key client.Key) (string, error) {
	return c.runCommand(ctx, "HGET", key.Partition, key.Sort)
}

func (c redisClient) putRow(ctx context.Context, key client.Key, value, requestID string) error {
	arguments := []any{"KVGATE.ONCE", requestID, "HSET", key.Partition, key.Sort, value}
	if value == "" {
		arguments = []any{"KVGATE.ONCE", requestID, "HDEL", key.Partition, key.Sort}
	}
	_, err := c.runCommand(ctx, arguments...)
	return err
}

func (c redisClient) incrementRow(ctx context.Context, key client.Key, requestID string) (string, error) {
	return c.runCommand(ctx, "KVGATE.ONCE", requestID, "HINCRBY", key.Partition, key.Sort, 1)
}
