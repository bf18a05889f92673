package integration

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// devNode repeats the public fields of cluster.json, so that a renamed field fails these tests.
type devNode struct {
	Name         string   `json:"name"`
	Role         string   `json:"role"`
	Zone         string   `json:"zone"`
	PID          int      `json:"pid"`
	Address      string   `json:"address"`
	AdminAddress string   `json:"admin_address"`
	HTTPAddress  string   `json:"http_address"`
	RedisAddress string   `json:"redis_address"`
	DataDir      string   `json:"data_dir"`
	Command      []string `json:"command"`
}

// devCluster controls `kvgate dev` as an external script does: by cluster.json, signals and HTTP.
type devCluster struct {
	t                 *testing.T
	ctx               context.Context
	dataDirectory     string
	parent            *exec.Cmd
	parentExited      <-chan struct{}
	storage, gateways []*devNode
	sidecars          []*devNode
	security          devSecurity
}

// devSecurity is the zero value unless the cluster uses TLS.
type devSecurity struct {
	Credentials string `json:"credentials"`
	CAFile      string `json:"ca_file"`
	TokenFile   string `json:"token_file"`

	token                     string
	tlsConfig                 *tls.Config
	tenantClient, adminClient *http.Client
}

func (s *devSecurity) loadCredentials(t *testing.T) {
	token, err := os.ReadFile(s.TokenFile)
	requireNoError(t, err)
	authority, err := os.ReadFile(s.CAFile)
	requireNoError(t, err)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(s.Credentials, "tls.crt"), filepath.Join(s.Credentials, "tls.key"))
	requireNoError(t, err)
	s.token, s.tlsConfig = strings.TrimSpace(string(token)), &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "node.kvgate.internal"}
	s.tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	newClient := func(certificates ...tls.Certificate) *http.Client {
		transport := httpTransport.Clone()
		transport.TLSClientConfig = &tls.Config{RootCAs: s.tlsConfig.RootCAs, ServerName: s.tlsConfig.ServerName, Certificates: certificates}
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport, Timeout: httpClient.Timeout}
	}
	s.tenantClient, s.adminClient = newClient(), newClient(certificate)
}

func startDev(ctx context.Context, t *testing.T, dataDirectory string, arguments ...string) *devCluster {
	t.Helper()
	c := &devCluster{t: t, ctx: ctx, dataDirectory: dataDirectory}
	requireNoError(t, os.MkdirAll(filepath.Join(dataDirectory, "logs"), 0o755))
	t.Cleanup(c.printLogsAfterFailure)
	manifestPath := filepath.Join(dataDirectory, "cluster.json")
	staleContent, _ := os.ReadFile(manifestPath)
	c.parent, c.parentExited = c.startProcess("dev", append([]string{binaryPath, "dev", "--data-dir", dataDirectory, "--base-port", "0"}, arguments...))
	var content []byte
	waitUntil(ctx, t, "dev writes cluster.json", func() bool {
		if !isProcessRunning(c.parent.Process.Pid) {
			t.Fatal("dev exited before it wrote cluster.json")
		}
		content, _ = os.ReadFile(manifestPath)
		return content != nil && !slices.Equal(content, staleContent)
	})
	var manifest struct {
		Nodes    []*devNode
		Security devSecurity
	}
	requireNoError(t, json.Unmarshal(content, &manifest))
	if c.security = manifest.Security; c.security.CAFile != "" {
		c.security.loadCredentials(t)
	}
	for _, node := range manifest.Nodes {
		switch node.Role {
		case "storage":
			c.storage = append(c.storage, node)
		case "gateway":
			c.gateways = append(c.gateways, node)
		case "sidecar":
			c.sidecars = append(c.sidecars, node)
		}
	}
	return c
}

func (c *devCluster) printLogsAfterFailure() {
	paths, _ := filepath.Glob(filepath.Join(c.dataDirectory, "logs", "*.log"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); c.t.Failed() {
			c.t.Logf("end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-4096):])
		}
	}
}

func (c *devCluster) listNodes() []*devNode {
	return slices.Concat(c.storage, c.gateways)
}

func (c *devCluster) startProcess(name string, arguments []string) (*exec.Cmd, <-chan struct{}) {
	logFile, err := os.OpenFile(filepath.Join(c.dataDirectory, "logs", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	requireNoError(c.t, err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(c.t, command.Start())
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // ProcessState has the outcome.
		close(exited)
	}()
	c.t.Cleanup(func() {
		if isProcessRunning(command.Process.Pid) {
			_ = command.Process.Signal(syscall.SIGCONT)
			_ = command.Process.Signal(syscall.SIGTERM)
		}
		<-exited
	})
	return command, exited
}

// readThreadStates returns one state letter of proc(5) per thread.
func readThreadStates(pid int) (states string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			states += strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))[0]
		}
	}
	return states
}

// isProcessRunning is true while any thread can hold the process's ports. It reads the thread count, because
// a listing of the threads can omit some while others exit.
func isProcessRunning(pid int) bool {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	status := string(content)
	return err == nil && (!strings.Contains(status, "\nState:\tZ") || !strings.Contains(status, "\nThreads:\t1\n"))
}

func (c *devCluster) stopNodes(signal syscall.Signal, nodes ...*devNode) {
	for _, node := range nodes {
		if err := syscall.Kill(node.PID, signal); err != nil {
			c.t.Fatalf("%s exited by itself: %v", node.Name, err)
		}
	}
	c.waitForExit(nodes...)
}

func (c *devCluster) waitForExit(nodes ...*devNode) {
	for _, node := range nodes {
		waitUntil(c.ctx, c.t, node.Name+" exits", func() bool { return !isProcessRunning(node.PID) })
	}
}

func (c *devCluster) startNodes(nodes ...*devNode) {
	for _, node := range nodes {
		command, _ := c.startProcess(node.Name, node.Command)
		node.PID = command.Process.Pid
	}
}

// pauseNode returns once every thread has stopped.
func (c *devCluster) pauseNode(node *devNode) {
	requireNoError(c.t, syscall.Kill(node.PID, syscall.SIGSTOP))
	waitUntil(c.ctx, c.t, node.Name+" stops", func() bool { return strings.Trim(readThreadStates(node.PID), "T") == "" })
}

func (c *devCluster) resumeNode(node *devNode) {
	requireNoError(c.t, syscall.Kill(node.PID, syscall.SIGCONT))
}

// reportsFullReplication is the condition on which an operator continues a rolling restart.
func (c *devCluster) reportsFullReplication(node *devNode) bool {
	response := sendRequest(c.ctx, node.AdminAddress, httpRequest{method: http.MethodGet, path: "/v1/status", tlsClient: c.security.adminClient})
	if response.status == statusNotSent || response.status == statusNoResponse || response.status == http.StatusServiceUnavailable {
		return false
	}
	var status struct {
		ShardCount           *int `json:"shard_count"`
		UnavailableCount     *int `json:"unavailable_shard_count"`
		UnderReplicatedCount *int `json:"under_replicated_shard_count"`
	}
	err := json.Unmarshal([]byte(response.body), &status)
	if err != nil || response.status != http.StatusOK || status.ShardCount == nil || status.UnavailableCount == nil || status.UnderReplicatedCount == nil {
		c.t.Errorf("%s: /v1/status returned %v, expected the three counts", node.Name, response)
		return false
	}
	return *status.UnavailableCount == 0 && *status.UnderReplicatedCount == 0
}

func (c *devCluster) isReady(node *devNode) bool {
	return sendRequest(c.ctx, node.AdminAddress, httpRequest{method: http.MethodGet, path: "/readyz", tlsClient: c.security.adminClient}).status == http.StatusOK
}

// hasSpareNode reports whether a storage node can be without voters, so that its state does not affect the status.
func (c *devCluster) hasSpareNode() bool {
	return len(c.storage) > 3
}

// waitForFullReplication returns as soon as any node reports it. Without a spare node, none may be recovering then.
func (c *devCluster) waitForFullReplication() {
	var reporter *devNode
	waitUntil(c.ctx, c.t, "a node reports full replication", func() bool {
		for _, reporter = range c.listNodes() {
			if !isProcessRunning(reporter.PID) {
				c.t.Fatalf("%s exited by itself", reporter.Name)
			}
			if c.reportsFullReplication(reporter) {
				return true
			}
		}
		return false
	})
	for _, node := range c.storage {
		if c.hasSpareNode() {
			waitUntil(c.ctx, c.t, node.Name+" is ready", func() bool { return c.isReady(node) })
		} else if !c.isReady(node) {
			c.t.Errorf("%s reported under_replicated_shard_count=0 while %s is not ready", reporter.Name, node.Name)
		}
	}
}
