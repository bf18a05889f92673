package distributed

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/testing/history"
)

const (
	resultFormatVersion = 3
	// maxResultBytes bounds a result file after decompression.
	maxResultBytes = 1 << 30
)

// Run identifies a run. It is equal in all its generators.
type Run struct {
	// Name is the scenario's name, and Parameters its content.
	Name, Parameters string
	Seed             uint64
	GeneratorCount   int
	// StartUnixMs is when the first phase begins.
	StartUnixMs int64
}

// GetStart returns when the first phase begins.
func (r Run) GetStart() time.Time { return time.UnixMilli(r.StartUnixMs) }

// Result is what one generator measured.
type Result struct {
	FormatVersion int
	Run           Run
	Index         int
	// Error is why the generator did not finish, or empty.
	Error    string
	CPUCount int
	// ReadyIn is the time that the generator took to connect and preload.
	ReadyIn time.Duration

	Series []load.CompactSummary
	// Phases is parallel to the schedule.
	Phases []PhaseUsage
	// WindowFrameCounts has the frames sent in each concurrency window.
	WindowFrameCounts []uint64
	// WindowCallMs has, by gateway address, the integral of the outstanding calls in each window.
	WindowCallMs map[string][]uint64

	WrongAnswers       int64
	WrongAnswerSamples []check.Violation
	History            *history.History
	SharedCalls        check.SharedCalls
	// Clocks relates the times of History and SharedCalls to those of other generators.
	Clocks ClockSamples
}

// PhaseUsage is what a phase consumed.
type PhaseUsage struct {
	ClientCPUSeconds float64
	FrameCount       uint64
	// Servers has the observed servers by role.
	Servers map[string]*ServerUsage
}

func (p *PhaseUsage) addUsage(other PhaseUsage) {
	p.ClientCPUSeconds += other.ClientCPUSeconds
	p.FrameCount += other.FrameCount
	for role, usage := range other.Servers {
		p.getServers(role).addUsage(usage)
	}
}

func (p *PhaseUsage) getServers(role string) *ServerUsage {
	if p.Servers == nil {
		p.Servers = map[string]*ServerUsage{}
	}
	if p.Servers[role] == nil {
		p.Servers[role] = &ServerUsage{CounterRates: map[string]float64{}}
	}
	return p.Servers[role]
}

// WriteFile saves r. It replaces path atomically, so a file that exists is complete.
func (r *Result) WriteFile(path string) error {
	r.FormatVersion = resultFormatVersion
	return atomicfile.Replace(path, func(file *os.File) error {
		compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1))
		if err != nil {
			return err
		}
		return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close(), file.Chmod(0o644))
	})
}

// ReadResult loads a file that Result.WriteFile saved.
func ReadResult(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	result, content := &Result{}, io.LimitReader(decompressor, maxResultBytes)
	if err = gob.NewDecoder(content).Decode(result); err == nil {
		// The checksum is verified at the end of the stream.
		_, err = io.Copy(io.Discard, content)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is not an intact result of `kvbench generate`: %w", path, err)
	case result.FormatVersion != resultFormatVersion:
		return nil, fmt.Errorf("%s has format_version=%d, expected %d", path, result.FormatVersion, resultFormatVersion)
	case result.History != nil && slices.ContainsFunc(result.History.Operations, func(o *history.Operation) bool { return o.Request == nil }):
		return nil, fmt.Errorf("%s has an operation without a request", path)
	}
	return result, nil
}
