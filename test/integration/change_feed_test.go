package integration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

type changeLine struct {
	PartitionKey string `json:"partition_key"`
	Mutations    []struct {
		Op      string
		SortKey string `json:"sort_key"`
		Value   []byte
	}
}

func parseExportedRows(t *testing.T, output string) map[client.Key]string {
	rows := map[client.Key]string{}
	for text := range strings.Lines(output) {
		var line struct {
			PartitionKey string `json:"partition_key"`
			SortKey      string `json:"sort_key"`
			Value        []byte
		}
		requireNoError(t, json.Unmarshal([]byte(text), &line))
		rows[client.Key{Partition: line.PartitionKey, Sort: line.SortKey}] = string(line.Value)
	}
	return rows
}

func TestExportAndChangesOfTwoWorkersEqualTheNamespace(t *testing.T) {
	t.Parallel()
	cluster, directory := startTransferCluster(t, 3, 4), t.TempDir()
	cursorPath := filepath.Join(directory, "cursor")
	cluster.runCommand("namespaces: [default, chat]\n", "config", "apply", "-")
	cluster.startCommand("", "export", "-n", "chat", "--cursor-file", cursorPath).requireExit(4, "enable-feed")
	cluster.startCommand("", "changes", "--cursor-file", cursorPath).requireExit(2, "does not exist")
	cluster.startCommand("", "namespace", "enable-feed", "absent").requireExit(3, "does not exist")
	cluster.runCommand("", "namespace", "enable-feed", "chat")
	cluster.runCommand("namespaces: [default, chat, other]\n", "config", "apply", "-")

	store := dialCluster(cluster.ctx, t, cluster.Cluster).WithNamespace("chat")
	ctx, stopWrites := context.WithCancel(cluster.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWrites()
	for writer := range 4 {
		writers.Go(func() {
			for serial := 0; ctx.Err() == nil || serial < 100; serial++ {
				key := client.Key{Partition: fmt.Sprint(writer, "/", serial%37), Sort: fmt.Sprint(serial % 5)}
				_, err := store.Put(cluster.ctx, key, fmt.Append(nil, serial))
				if serial%7 == 0 {
					err = errors.Join(err, store.Delete(cluster.ctx, key))
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	rows := parseExportedRows(t, cluster.runCommand("", "export", "-q", "-n", "chat", "--cursor-file", cursorPath))
	cluster.startCommand("", "export", "-n", "chat", "--cursor-file", cursorPath).requireExit(4, "already exists")
	stopWrites()
	writers.Wait()
	cluster.runCommand(`{"partition_key": "imported", "sort_key": "", "value_text": "v"}`, "import", "-n", "chat")

	cursor, err := os.ReadFile(cursorPath)
	requireNoError(t, err)
	for number := 1; number <= 2; number++ {
		// An editor may save the file with a byte order mark and CRLF.
		path := filepath.Join(directory, fmt.Sprint("worker", number))
		requireNoError(t, os.WriteFile(path, []byte("\ufeff"+strings.TrimSpace(string(cursor))+"\r\n"), 0o600))
		arguments := []string{"changes", "--cursor-file", path, "--worker", fmt.Sprint(number, "/2")}
		for text := range strings.Lines(cluster.runCommand("", arguments...)) {
			var change changeLine
			requireNoError(t, json.Unmarshal([]byte(text), &change))
			key := client.Key{Partition: change.PartitionKey, Sort: change.Mutations[0].SortKey}
			if rows[key] = string(change.Mutations[0].Value); change.Mutations[0].Op == "delete" {
				delete(rows, key)
			}
		}
		if output := cluster.runCommand("", arguments...); output != "" {
			t.Errorf("the second run printed output=%.200q, expected nothing", output)
		}
	}
	if expected := parseExportedRows(t, cluster.runCommand("", "export", "-q", "-n", "chat")); !maps.Equal(rows, expected) {
		t.Errorf("the copy has %d rows that differ from the %d expected ones", len(rows), len(expected))
	}
	cluster.runCommand("", "namespace", "disable-feed", "chat")
	cluster.startCommand("", "changes", "--cursor-file", cursorPath).requireExit(4, "feed_disabled")
}

func TestHTTPViewerOfGatewayAndSidecarGetsOnlyItsPartition(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{GatewayCount: 1, SidecarCount: 1, ShardCount: 2})
	(&transferCluster{Cluster: cluster, t: t, ctx: ctx}).runCommand("", "namespace", "enable-feed", "default")
	store, portCount := dialCluster(ctx, t, cluster), 0
	for _, node := range cluster.Manifest().Nodes {
		if node.HTTPAddress == "" {
			continue
		}
		portCount++
		var page struct {
			Changes    []changeLine
			NextCursor string `json:"next_cursor"`
		}
		base := "http://" + node.HTTPAddress + "/v1/changes/default?partition_key=a%2Fb"
		requireNoError(t, json.Unmarshal(sendAPIRequest(t, newAPIRequest(t, "GET", base, "")).body, &page))
		for query, expected := range map[string]int{
			"x&cursor=" + page.NextCursor: 400, "&cursor=damaged": 400, "&wait=10": 400, "&wait=-1s": 400, "&worker=1/2": 400,
			"&cursor=": 400,
			"&wait=30s&timeout=2s&cursor=" + page.NextCursor: 200,
		} {
			if response := sendAPIRequest(t, newAPIRequest(t, "GET", base+query, "")); response.status != expected {
				t.Errorf("node=%s, query=%s: status=%d, body=%s, expected %d", node.Name, query, response.status, response.body, expected)
			}
		}
		time.AfterFunc(100*time.Millisecond, func() {
			_, _ = store.Put(ctx, client.Key{Partition: "other"}, nil)
			_, _ = store.Put(ctx, client.Key{Partition: "a/b", Sort: "s"}, []byte(node.Name))
		})
		response := sendAPIRequest(t, newAPIRequest(t, "GET", base+"&wait=10s&cursor="+page.NextCursor, ""))
		requireNoError(t, json.Unmarshal(response.body, &page))
		if len(page.Changes) != 1 || string(page.Changes[0].Mutations[0].Value) != node.Name {
			t.Errorf("node=%s: body=%s, expected the one put", node.Name, response.body)
		}
	}
	if portCount != 2 {
		t.Errorf("port_count=%d, expected a gateway and a sidecar", portCount)
	}
}

func TestTokenLimitsTheFeedAndItsRevocationEndsAWait(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	secure := startSecureCluster(ctx, t, 1)
	cluster := &transferCluster{Cluster: secure.Cluster, t: t, ctx: ctx}
	cluster.runCommand("namespaces: [default, chat]\n", "config", "apply", "-")
	cursors, stores, tokens := map[string]client.ChangeCursor{}, map[string]*client.Client{}, map[string]string{}
	for _, name := range []string{"default", "chat"} {
		cluster.runCommand("", "namespace", "enable-feed", name)
		tokens[name] = secure.createToken(t, name, name)
		var err error
		stores[name], err = secure.dialClient(t, client.Config{TLS: secure.trust, Token: tokens[name], Namespace: name})
		requireNoError(t, err)
		cursors[name], err = stores[name].GetChangeCursor(ctx, "p")
		requireNoError(t, err)
	}
	foreign := stores["chat"].WithNamespace("default")
	if _, err := foreign.ReadChanges(ctx, cursors["default"]); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("another namespace returned error=%v, expected permission_denied", err)
	}
	if _, err := stores["chat"].ReadChanges(ctx, cursors["default"]); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("another namespace's cursor returned error=%v, expected invalid_argument", err)
	}
	for _, node := range secure.Manifest().Nodes {
		if node.Role == localcluster.RoleGateway {
			caller := credential{config: secure.trust, token: tokens["chat"]}
			status, content := caller.sendRequest(t, "GET", node.HTTPAddress, "/v1/changes/default", "")
			if status != http.StatusForbidden {
				t.Errorf("status=%d, content=%s, expected 403", status, content)
			}
		}
	}
	ended := make(chan error)
	go func() {
		for page, err := range stores["chat"].FollowChanges(ctx, cursors["chat"]) {
			if err != nil || len(page.Changes) > 0 {
				ended <- err
				return
			}
		}
	}()
	secure.revokeToken(t, "chat")
	cluster.runCommand("", "put", "-n", "chat", "p", "s", "secret")
	if err := <-ended; !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("the revoked viewer ended with error=%v, expected unauthenticated and no change", err)
	}
}
