package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	pollInterval   = 25 * time.Millisecond
	requestTimeout = 5 * time.Second
	maxErrorBytes  = 600
)

// permanentError ends retryUntilDone at once.
type permanentError struct{ error }

// retryUntilDone calls attempt until it succeeds or ctx is done. The error names the last failure
// that ctx did not cause.
func retryUntilDone(ctx context.Context, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil || errors.As(err, &permanentError{}) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return fmt.Errorf("%w: %w", ctx.Err(), lastErr)
			}
			return lastErr
		case <-time.After(pollInterval):
		}
	}
}

func retryFor(ctx context.Context, timeout time.Duration, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return retryUntilDone(ctx, attempt)
}

// WaitHealthy returns once every running node is ready and no shard is unavailable or
// under-replicated.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	return retryUntilDone(ctx, func() error { return c.checkHealthy(ctx) })
}

func (c *Cluster) checkHealthy(ctx context.Context) error {
	if err := c.checkNodes(ctx, RoleStorage, "/readyz"); err != nil {
		return err
	}
	if err := c.checkNodes(ctx, RoleGateway, "/readyz"); err != nil {
		return err
	}
	return c.checkShards(ctx, true)
}

func (c *Cluster) checkServing(ctx context.Context) error {
	if err := c.checkShards(ctx, false); err != nil {
		return err
	}
	return c.checkNodes(ctx, RoleGateway, "/readyz")
}

// checkNodes requests path from every running node with role.
func (c *Cluster) checkNodes(ctx context.Context, role, path string) error {
	for _, node := range c.listRunningNodes(role) {
		if _, err := c.fetchAdminPath(ctx, node, path); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) checkShards(ctx context.Context, requireReplicated bool) error {
	err := errors.New("no storage node is running")
	for _, node := range c.listRunningNodes(RoleStorage) {
		var body []byte
		if body, err = c.fetchAdminPath(ctx, node, "/v1/status"); err != nil {
			continue
		}
		var status struct {
			ClusterID            wire.ClusterID           `json:"cluster_id"`
			UnavailableCount     int                      `json:"unavailable_shard_count"`
			UnderReplicatedCount int                      `json:"under_replicated_shard_count"`
			Problems             []struct{ Cause string } `json:"problems"`
		}
		if err := json.Unmarshal(body, &status); err != nil {
			return fmt.Errorf("parse the status from %s: %w", node.Name, err)
		}
		c.clusterID.CompareAndSwap(0, uint64(status.ClusterID))
		if status.UnavailableCount > 0 || requireReplicated && status.UnderReplicatedCount > 0 {
			return fmt.Errorf("unavailable_shard_count=%d, under_replicated_shard_count=%d, first problem: %v",
				status.UnavailableCount, status.UnderReplicatedCount, status.Problems[:min(len(status.Problems), 1)])
		}
		return nil
	}
	return err
}

func (c *Cluster) fetchAdminPath(ctx context.Context, node NodeInfo, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.credentials.FormatURL(node.AdminAddress, path), nil)
	if err != nil {
		return nil, err
	}
	response, err := c.credentials.NewHTTPClient(requestTimeout).Do(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: GET %s returned %d: %.*s", node.Name, path, response.StatusCode, maxErrorBytes, strings.TrimSpace(string(body)))
	}
	return body, err
}
