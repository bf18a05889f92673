// Package peer defines what kvbench needs from another store in order to compare it with kvgate.
//
// A peer serves gets and unconditional puts without TTL. It acknowledges a put only once a majority
// of three replicas has synced it. Only kvbench imports the peers and their client libraries.
package peer

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// ReplicaCount is the number of copies of every key.
const ReplicaCount = 3

// Config is one configuration of a peer.
type Config interface {
	// Describe summarizes the configuration for the report.
	Describe() string
	// GetProgram returns the requirements on the server executable.
	GetProgram() Program
	// CountPorts returns the number of ports that StartCluster uses.
	CountPorts() int
	// StartCluster returns once the cluster serves. The caller stops the group, also after an error.
	StartCluster(ctx context.Context, options StartOptions) (target.Target, error)
}

// StartOptions holds the resources of one cluster.
type StartOptions struct {
	Group   *localcluster.Group
	DataDir string
	// ClientCount is the number of client instances.
	ClientCount int
}

// Program describes a server executable.
type Program struct {
	// Binary is a path, or a name on PATH.
	Binary             string
	MinMajor, MinMinor int
	// InstallCommand is a shell command that installs it and adds it to PATH.
	InstallCommand string
}

var versionPattern = regexp.MustCompile(`(\d+)\.(\d+)\.\d+`)

// ReadVersion returns an error that includes InstallCommand if the program is missing or too old.
func (p Program) ReadVersion(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, p.Binary, "--version").CombinedOutput()
	match := versionPattern.FindStringSubmatch(string(output))
	if err == nil {
		err = p.checkVersion(match)
	}
	if err != nil {
		return "", fmt.Errorf("binary=%q: %w; install it with: %s", p.Binary, err, p.InstallCommand)
	}
	return match[0], nil
}

func (p Program) checkVersion(match []string) error {
	if match == nil {
		return errors.New("--version printed no version number")
	}
	major, _ := strconv.Atoi(match[1]) // versionPattern matches only digits.
	minor, _ := strconv.Atoi(match[2])
	if major < p.MinMajor || (major == p.MinMajor && minor < p.MinMinor) {
		return fmt.Errorf("version=%s, expected at least %d.%d", match[0], p.MinMajor, p.MinMinor)
	}
	return nil
}

// acceptCall reports whether peers support call. If not, it sets the result to Refused.
func acceptCall(call *target.Call) bool {
	if (call.Kind == target.Get || call.Kind == target.Put) && call.TTL == 0 && call.IfVersion == 0 {
		return true
	}
	call.Result = target.Result{Status: target.Refused, Err: fmt.Errorf(
		"kind=%s, ttl=%s, if_version=%d: a peer supports only gets and plain puts", call.Kind, call.TTL, call.IfVersion)}
	return false
}

// Request is a call with its key in the peer's flat key space.
type Request struct {
	Key  string
	Call *target.Call
}

// AppendRequests appends the supported calls to requests and refuses the others. The keys share one
// allocation. They are distinct because the workloads' partition keys contain no NUL byte.
func AppendRequests(requests []Request, calls []target.Call) []Request {
	size := 0
	for index := range calls {
		size += len(calls[index].Partition) + 1 + len(calls[index].Sort)
	}
	var keys strings.Builder
	keys.Grow(size)
	for index := range calls {
		call, start := &calls[index], keys.Len()
		if acceptCall(call) {
			keys.WriteString(call.Partition)
			keys.WriteByte(0)
			keys.WriteString(call.Sort)
			requests = append(requests, Request{keys.String()[start:], call})
		}
	}
	return requests
}

// MarkUnknown records that err left requests without an answer.
func MarkUnknown(requests []Request, err error) {
	for _, request := range requests {
		request.Call.Result = target.Result{Status: target.Unknown, Err: err}
	}
}
