package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A Period has the times from From to To, each of which a continuous backup can restore.
type Period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// FormatPeriods describes the times that a backup can restore.
func FormatPeriods(periods []Period) string {
	if len(periods) == 0 {
		return "no time yet, because not every worker has finished a base"
	}
	texts := make([]string, len(periods))
	for index, period := range periods {
		texts[index] = FormatTime(period.From) + " to " + FormatTime(period.To)
	}
	return "the times from " + strings.Join(texts, ", and from ")
}

// ListPeriods returns the times that every stream can restore, in order.
func (c *Continuous) ListPeriods(ctx context.Context, parallelism int) ([]Period, error) {
	streams := c.listStreams()
	byStream := make([][]Period, len(streams))
	err := runConcurrently(ctx, len(streams), parallelism, func(ctx context.Context, index int) (err error) {
		byStream[index], err = streams[index].listPeriods(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	common := byStream[0]
	for _, periods := range byStream[1:] {
		common = intersectPeriods(common, periods)
	}
	return common, nil
}

func intersectPeriods(left, right []Period) (common []Period) {
	for _, first := range left {
		for _, second := range right {
			from, to := max(first.From.UnixMilli(), second.From.UnixMilli()), min(first.To.UnixMilli(), second.To.UnixMilli())
			if from <= to {
				common = append(common, Period{convertTime(uint64(from)), convertTime(uint64(to))})
			}
		}
	}
	return common
}

// listPeriods returns a period for each history of the log, from its first base on.
func (s *stream) listPeriods(ctx context.Context) (periods []Period, err error) {
	bases, err := s.readBases(ctx)
	if err != nil {
		return nil, err
	}
	for index, base := range bases {
		if index > 0 && bases[index-1].HistoryStart == base.HistoryStart {
			continue
		}
		last, err := s.findIndex(ctx, base, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		if last.ResolvedTimeMs >= base.TimeMs {
			periods = append(periods, Period{convertTime(base.TimeMs), convertTime(last.ResolvedTimeMs)})
		}
	}
	return periods, nil
}

// Verify reads and checks every file that a restore of worker's share can need. Its error joins those of each stream.
func (c *Continuous) Verify(ctx context.Context, worker Worker, parallelism int, progress *Progress) error {
	_, err := erasureSet{}.readFiles(ctx, c.store, parallelism)
	errs := []error{err}
	for _, verified := range selectShare(worker, c.listStreams()) {
		errs = append(errs, verified.verify(ctx, parallelism, progress))
	}
	return errors.Join(errs...)
}

func (s *stream) verify(ctx context.Context, parallelism int, progress *Progress) error {
	bases, err := s.readBases(ctx)
	if err != nil {
		return err
	}
	if len(bases) == 0 {
		return fmt.Errorf("worker %s has not finished a base in %s", s.worker, s.store.FormatPath(""))
	}
	errs := []error{erasureSet{}.readStream(ctx, s, bases[0].Sequence, parallelism)}
	for _, base := range bases {
		_, indexErr := s.readIndex(ctx, base.Sequence)
		reader, err := s.openBaseReader(base)
		if err == nil {
			err = reader.verifyParts(ctx, base.Parts, parallelism, progress)
			reader.Close()
		}
		errs = append(errs, indexErr, err)
	}
	sequences, err := s.listDocuments(ctx, logDirectory)
	if err == nil {
		progress.startRange("verify the log", s.worker.getHashRange())
		last := slices.Max(append(sequences, bases[len(bases)-1].Sequence))
		err = s.visitLog(ctx, bases[0].Sequence+1, last, parallelism, progress, func(index *logIndex, _ []*wire.LoggedChange) error {
			_, err := s.parsePositions(index)
			return err
		})
	}
	return errors.Join(append(errs, err)...)
}
