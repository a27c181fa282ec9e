package transfer

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Most files only add rows to a plain table. Those are tried on several cores, and their SQL runs once: see replica.Inserts.

const (
	mostTrials    = 4
	bytesPerTrial = 128 << 10 // of the file; less does not repay a fork
	groupsAtOnce  = 32        // are shared out among the trials
)

// A group is some rows that are tried together, apart from all others.
type group struct {
	rows   []row
	writes [][]sandbox.Statement
	tried  *replica.TriedInserts // nil unless they have passed
}

// tryApart is try for a file whose rows are all plain inserts, and all pass. It reports false for any other, and leaves the trial as it was.
func (job *csvImport) tryApart(ctx context.Context, trial *replica.Trial) bool {
	inserts, trials := trial.NewInserts(job.sheet.table), []*replica.Trial{trial}
	if inserts == nil {
		return false
	}
	for len(trials) < min(mostTrials, runtime.NumCPU(), job.sheet.size/bytesPerTrial) {
		fork, err := trial.Fork()
		if err != nil {
			break // Other transactions have the places.
		}
		defer fork.Close()
		trials = append(trials, fork)
	}
	job.begin()
	var round []group
	for rows := range job.groups() {
		writes, err := job.writesOf(rows)
		if err != nil {
			return false
		}
		// The first group goes alone, since it usually shows whether the file is of this kind.
		if round = append(round, group{rows: rows, writes: writes}); len(round) < groupsAtOnce && job.report.Rows > 0 {
			continue
		}
		if !job.tryRound(ctx, inserts, trials, round) {
			return false
		}
		round = round[:0]
	}
	if !job.tryRound(ctx, inserts, trials, round) {
		return false
	}
	job.inserts = inserts
	return true
}

// tryRound shares some groups out among the trials, and records them in order.
func (job *csvImport) tryRound(ctx context.Context, inserts *replica.Inserts, trials []*replica.Trial, round []group) bool {
	var taken atomic.Int64
	var trying sync.WaitGroup
	for _, trial := range trials {
		trying.Go(func() {
			for i := taken.Add(1) - 1; i < int64(len(round)); i = taken.Add(1) - 1 {
				ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
				round[i].tried = inserts.TryApart(ctx, trial, round[i].writes)
				cancel()
			}
		})
	}
	trying.Wait()
	for _, g := range round {
		if g.tried == nil || !inserts.Add(g.tried) {
			return false
		}
		job.record(g.rows, g.tried.Footprint, nil)
	}
	return true
}

// saveInserts saves the rows that the trial has kept. It leaves the rest to save once they are outdated, or too large for an operation.
func (job *csvImport) saveInserts(ctx context.Context) error {
	sizes := job.batches
	batches := func(yield func(*replica.InsertBatch) bool) {
		for i := 0; i < len(sizes) && yield(job.inserts.Take(sizes[i])); i++ {
		}
	}
	for batch := range ahead(batches, 0) {
		saved, err := job.replica.SaveInserts(ctx, batch)
		if errors.Is(err, replica.ErrInsertsOutdated) || errors.Is(err, op.ErrTooLarge) {
			return nil
		} else if err != nil {
			return job.stoppedBy(err, job.lineAfter(job.report.Saved))
		}
		job.noteSaved(saved)
		job.report.Saved, job.batches = job.report.Saved+job.batches[0], job.batches[1:]
		job.tell(job.report.Saved, 1+float64(job.report.Saved)/float64(job.report.Rows))
	}
	return nil
}

// lineAfter is the line of the row that follows so many.
func (job *csvImport) lineAfter(rows int) int {
	for r := range job.sheet.rows(func(int, string) {}) {
		if rows--; rows < 0 {
			return r.line
		}
	}
	return 0
}
