package chat

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/examples/chat/go/store"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const actionTimeout = 2 * time.Second

var (
	measuredBackends = flag.String("measure.backends", "", "the backends to measure, in order: sdk, go, python, node or valkey")
	serverCPUs       = flag.String("measure.server-cpus", "0,1", "the CPUs of the storage nodes and gateways, or of Valkey")
	sidecarCPUs      = flag.String("measure.sidecar-cpus", "2", "the CPUs of the sidecar")
	backendCPUs      = flag.String("measure.backend-cpus", "3,4,5,6,7,8", "the CPUs of the backend, which runs one process for each")
	steadyRate       = flag.Float64("measure.rate", 150, "actions per second outside the burst")
	burstRate        = flag.Float64("measure.burst-rate", 2000, "actions per second in the burst")
	phaseDuration    = flag.Duration("measure.duration", 8*time.Second, "the duration of each phase")
)

func parseCPUs(t *testing.T, list string) (cpus []int) {
	for text := range strings.SplitSeq(list, ",") {
		cpu, err := strconv.Atoi(text)
		requireNoError(t, err)
		cpus = append(cpus, cpu)
	}
	return cpus
}

// TestMeasureBackends logs the figures of docs/benchmarks.md. Each backend gets a new cluster.
func TestMeasureBackends(t *testing.T) {
	if *measuredBackends == "" {
		t.Skip("-measure.backends is not set")
	}
	for name := range strings.SplitSeq(*measuredBackends, ",") {
		t.Run(name, func(t *testing.T) {
			var target backend
			var f *fixture
			if cpus := parseCPUs(t, *serverCPUs); name == "valkey" {
				target = startValkey(t, cpus)
			} else {
				f = startFixture(t, localcluster.Options{CPUsByNode: map[string][]int{
					"storage-0": cpus, "storage-1": cpus, "storage-2": cpus, "gateway-0": cpus, "gateway-1": cpus, "sidecar-0": parseCPUs(t, *sidecarCPUs),
				}})
				if target = (sdkBackend{f.db}); name != "sdk" {
					cpus := parseCPUs(t, *backendCPUs)
					target = f.startBackend(t, name, len(cpus), cpus, actionTimeout)
				}
			}
			w := newWorkload(t, target, "user", 1000)
			w.runPhase(*steadyRate, 2*time.Second)
			pidsByRole := listPIDsByRole(t, f, target)
			before := readCPUSeconds(t, pidsByRole)
			steady := w.runPhase(*steadyRate, *phaseDuration)
			t.Log("steady:", steady)
			costs := map[string]string{}
			for role, seconds := range readCPUSeconds(t, pidsByRole) {
				costs[role] = fmt.Sprintf("%.2f", 1000*(seconds-before[role])/float64(len(steady.latencies)))
			}
			t.Log("CPU ms per steady action:", costs)
			t.Log("burst:", w.runPhase(*burstRate, *phaseDuration))
			if f != nil {
				killError := make(chan error, 1)
				time.AfterFunc(*phaseDuration/8, func() { killError <- f.cluster.Kill("storage-0") })
				t.Log("burst with a kill:", w.runPhase(*burstRate, *phaseDuration/2))
				requireNoError(t, <-killError)
			}
		})
	}
}

// listPIDsByRole returns the processes of f, which may be nil, and those of target.
func listPIDsByRole(t *testing.T, f *fixture, target backend) map[string][]int {
	pidsByRole := map[string][]int{}
	if f != nil {
		for _, node := range f.cluster.Manifest().Nodes {
			pidsByRole[node.Role] = append(pidsByRole[node.Role], node.PID)
		}
	}
	if started, isHTTP := target.(*httpBackend); isHTTP {
		pids, err := started.group.ListPIDs()
		requireNoError(t, err)
		pidsByRole["backend"] = pids
	}
	return pidsByRole
}

func readCPUSeconds(t *testing.T, pidsByRole map[string][]int) map[string]float64 {
	secondsByRole := map[string]float64{}
	for role, pids := range pidsByRole {
		for _, pid := range pids {
			process, err := procfs.NewProc(pid)
			requireNoError(t, err)
			stat, err := process.Stat()
			requireNoError(t, err)
			secondsByRole[role] += stat.CPUTime()
		}
	}
	return secondsByRole
}

// sdkBackend is the Go backend without its HTTP server.
type sdkBackend struct{ db *client.Client }

func (b sdkBackend) saveSettings(ctx context.Context, user string, settings map[string]string) error {
	return store.SaveSettings(ctx, b.db, user, settings)
}

func (b sdkBackend) sendMessage(ctx context.Context, user, device, text string) (store.Turn, error) {
	ctx, cancel := context.WithTimeout(client.WithAction(ctx), actionTimeout)
	defer cancel()
	return store.SendMessage(ctx, b.db, user, device, text)
}

// valkeyBackend sends the Python backend's commands with go-redis to one Valkey server, which syncs every write.
type valkeyBackend struct{ db *redis.Client }

func startValkey(t *testing.T, cpus []int) valkeyBackend {
	directory := t.TempDir()
	group, err := localcluster.NewGroup(t.Context(), directory, 1, cpus)
	requireNoError(t, err)
	db := redis.NewClient(&redis.Options{Addr: group.Address(0), PoolSize: 256, MaxRetries: -1, ContextTimeoutEnabled: true})
	t.Cleanup(func() { requireNoError(t, errors.Join(db.Close(), group.Stop())) })
	requireNoError(t, group.StartProcess("valkey", []string{
		"valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(group.Port(0)), "--dir", directory, "--save", "", "--appendonly", "yes", "--appendfsync", "always",
	}, nil))
	requireNoError(t, group.WaitUntil(t.Context(), func(ctx context.Context) error {
		return db.HSet(ctx, "flags", generateValues("shared", "flag", flagsPerPlugin)).Err()
	}))
	return valkeyBackend{db}
}

func (b valkeyBackend) saveSettings(ctx context.Context, user string, settings map[string]string) error {
	return b.db.HSet(ctx, "settings:"+user, settings).Err()
}

func (b valkeyBackend) sendMessage(ctx context.Context, user, device, text string) (turn store.Turn, err error) {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	stage, chat := b.db.Pipeline(), "{chat:"+user+"}"
	stage.Do(ctx, "MULTI")
	stage.Do(ctx, "INCR", "rate:"+user)
	stage.Do(ctx, "EXPIRE", "rate:"+user, 60, "NX")
	stage.Do(ctx, "EXEC")
	previousDevice, history := stage.Get(ctx, "session:"+user), stage.LRange(ctx, chat+":history", -historyLength, -1)
	if _, err := stage.Exec(ctx); err != nil && !errors.Is(err, redis.Nil) {
		return turn, err
	}
	prompt := []byte(text)
	for plugin := range pluginCount {
		for index := range settingsPerPlugin {
			stage.HGet(ctx, "settings:"+user, formatName(plugin, "option", index))
		}
		for index := range flagsPerPlugin {
			stage.HGet(ctx, "flags", formatName(plugin, "flag", index))
		}
		commands, err := stage.Exec(ctx)
		if err != nil && !errors.Is(err, redis.Nil) {
			return turn, err
		}
		for _, command := range commands {
			prompt = append(append(prompt, '\n'), command.(*redis.StringCmd).Val()...)
		}
	}
	answer, transaction := fmt.Sprintf("%x", sha256.Sum256(prompt)), b.db.TxPipeline()
	transaction.RPush(ctx, chat+":history", text, answer)
	number := transaction.Incr(ctx, chat+":turns")
	transaction.Set(ctx, "session:"+user, device, 30*time.Minute)
	_, err = transaction.Exec(ctx)
	return store.Turn{Number: number.Val(), Answer: answer, History: history.Val(), PreviousDevice: previousDevice.Val()}, err
}
