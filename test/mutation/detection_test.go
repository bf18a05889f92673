package mutation

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/testing/history"
)

const moduleRoot = "../.."

var (
	runFlag       = flag.Bool("mutation.run", false, "build and simulate every mutation")
	firstSeedFlag = flag.Int("mutation.first-seed", 1, "the first seed")
	seedCountFlag = flag.Int("mutation.seeds", 300, "the seeds within which a mutation must be detected")
	allSeedsFlag  = flag.Bool("mutation.all-seeds", false, "continue after the first detection, to measure the detection rate")
)

// TestSubstitutionsMatch always runs, so that an edit of the product cannot disable a mutation.
func TestSubstitutionsMatch(t *testing.T) {
	for _, planted := range slices.Concat(mutations, quorumReadMutations, feedMutations, cacheMutations, standbyMutations) {
		t.Run(planted.name, func(t *testing.T) { applySubstitutions(t, planted.substitutions) })
	}
}

func TestSimulationDetectsMutations(t *testing.T) {
	if !*runFlag {
		t.Skip("run with -mutation.run, or with make test-mutations")
	}
	unmodifiedBinary := buildTests(t, "./internal/testing/sim", nil)
	// A build uses few cores, so other mutations simulate meanwhile.
	semaphore := make(chan struct{}, max(runtime.GOMAXPROCS(0)/8, 1))
	for _, planted := range slices.Concat(mutations, quorumReadMutations, feedMutations, cacheMutations, standbyMutations) {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			seeds := findDetectingSeeds(t, buildTests(t, "./internal/testing/sim", planted.substitutions), planted.expectedPromises)
			if len(seeds) == 0 {
				t.Fatalf("none of seed_count=%d seeds reported any of promises=%v", *seedCountFlag, planted.expectedPromises)
			}
			t.Logf("detected by seeds=%v", seeds)
			outcome := runSeed(t.Context(), t, unmodifiedBinary, seeds[0], planted.expectedPromises)
			if violation := findViolation(outcome, planted.expectedPromises); violation != "" {
				t.Errorf("seed=%d also fails without the mutation: %s", seeds[0], violation)
			}
		})
	}
}

// applySubstitutions returns the modified sources by absolute path.
func applySubstitutions(t *testing.T, substitutions []substitution) map[string]string {
	sources := map[string]string{}
	for _, edit := range substitutions {
		path, err := filepath.Abs(filepath.Join(moduleRoot, edit.path))
		if err != nil {
			t.Fatal(err)
		}
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			sources[path] = string(content)
		}
		if count := strings.Count(sources[path], edit.original); count != 1 {
			t.Fatalf("path=%s contains original=%q %d times, expected once; update the mutation to match the source", edit.path, edit.original, count)
		}
		sources[path] = strings.Replace(sources[path], edit.original, edit.replacement, 1)
	}
	return sources
}

// buildTests returns the path of the test binary of packagePath with substitutions applied.
func buildTests(t *testing.T, packagePath string, substitutions []substitution) string {
	outputDirectory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(outputDirectory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replacements := map[string]string{}
	for path, source := range applySubstitutions(t, substitutions) {
		replacements[path] = writeFile(strconv.Itoa(len(replacements))+".go", []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(outputDirectory, "sim.test")
	command := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", writeFile("overlay.json", overlay), "-o", binary, packagePath)
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build the tests of package=%s: %v\n%s", packagePath, err, output)
	}
	return binary
}

// findDetectingSeeds returns, in order, the seeds that reported one of expectedPromises.
func findDetectingSeeds(t *testing.T, binary string, expectedPromises []history.Promise) []int {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	var seeds []int
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeedFlag; seed < *firstSeedFlag+*seedCountFlag && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			output := runSeed(ctx, t, binary, seed, expectedPromises)
			violation := findViolation(output, expectedPromises)
			if violation == "" {
				if *allSeedsFlag && !bytes.HasSuffix(output, []byte("PASS\n")) {
					t.Logf("seed=%d failed without an expected promise: %.200q", seed, output)
				}
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			if seeds = append(seeds, seed); len(seeds) == 1 {
				t.Logf("seed=%d: %.400s", seed, violation)
			}
			if !*allSeedsFlag {
				cancel()
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	slices.Sort(seeds)
	return seeds
}

// runSeed returns the output of one simulation, in its own process because a mutation may panic.
func runSeed(ctx context.Context, t *testing.T, binary string, seed int, expectedPromises []history.Promise) []byte {
	command := exec.CommandContext(ctx, binary, "-test.run=^TestSimulation$", fmt.Sprint("-sim.first-seed=", seed),
		"-sim.child-output="+t.TempDir(),
		fmt.Sprint("-sim.feed=", slices.Contains(expectedPromises, history.PromiseChangeFeed)),
		fmt.Sprint("-sim.standby=", slices.Contains(expectedPromises, history.PromiseStandby)),
		fmt.Sprint("-sim.cache=", slices.Contains(expectedPromises, history.PromiseCachedRead)))
	command.Env = append(os.Environ(), "GOGC=400", "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	if command.ProcessState == nil && ctx.Err() == nil {
		t.Errorf("start seed=%d: %v", seed, err)
	}
	return output
}

// findViolation returns the first line of output that reports one of promises, or "".
func findViolation(output []byte, promises []history.Promise) string {
	for line := range bytes.Lines(output) {
		for _, promise := range promises {
			if bytes.Contains(line, fmt.Appendf(nil, "promise=%s is violated", promise)) {
				return string(bytes.TrimSpace(line))
			}
		}
	}
	return ""
}
