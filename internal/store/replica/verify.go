package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// Verify trusts nothing that s has concluded. It gives every operation to an
// empty replica in scratch, as a peer would, and compares the outcomes. If it finds damage, the report
// has that too. Any other error means that it could not finish, and not that anything is wrong.
func (s *Snapshot) Verify(ctx context.Context, scratch disk.FS, meter *Meter) (apitype.VerifyReport, error) {
	report := apitype.VerifyReport{Ops: int64(s.Position()), StateHash: s.Hash(), Problems: []string{}}
	err := s.verify(ctx, scratch, meter, &report)
	if IsDamage(err) {
		report.Problems = append(report.Problems, err.Error())
	}
	report.OK = err == nil && len(report.Problems) == 0
	return report, err
}

func (s *Snapshot) verify(ctx context.Context, scratch disk.FS, meter *Meter, report *apitype.VerifyReport) error {
	s.log.Uncache()
	for p, err := Pos(1), error(nil); p <= s.Position(); {
		p, err = s.log.Scrub(p, limit.ScrubOps)
		if cmp.Or(err, ctx.Err()) != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	// The replay takes far longer than the audit, and would be wasted on tables that have to be rebuilt.
	if err := s.state.Audit(ctx); err != nil {
		return err
	}
	witness, err := openLedger(scratch, op.GenerateSigner(), Options{DB: s.log.DB()})
	if err != nil {
		return err
	}
	defer witness.Log.Close()
	refusals, err := s.replay(ctx, witness, scratch, meter, report)
	for _, r := range refusals {
		report.Problems = append(report.Problems, fmt.Sprintf("operation %s: %s", r.Op, r.Reason))
	}
	if err != nil || len(refusals) > 0 {
		report.Recomputed = op.ID{}
		return err
	}
	if witness.Log.Digest(witness.Log.Len()) != s.log.Digest(s.Position()) {
		report.Problems = append(report.Problems, "the operations do not hash to the ids in the log's index")
	}
	if report.Recomputed != report.StateHash {
		return fmt.Errorf("%w: the state hash is not the one that the log gives", tables.ErrDamaged)
	}
	return nil
}

// replay runs four stages at once: reading, checking signatures, judging and folding.
func (s *Snapshot) replay(ctx context.Context, witness *Replica, scratch disk.FS, meter *Meter, report *apitype.VerifyReport) (refusals []apitype.Refusal, err error) {
	ctx, cancel := context.WithCancel(ctx)
	ops := pipeline.NewReader(opsOf(s.log, s.Position()))
	defer ops.Close()
	judged := make(chan Saved)
	var stages sync.WaitGroup
	var judgeErr error
	stages.Go(func() {
		defer close(judged)
		refusals, judgeErr = judgeAgain(ctx, witness, ops, judged)
	})
	report.Recomputed, err = tables.Recompute(ctx, scratch, func(yield func(*oplog.Reader, ledger.View) bool) {
		for saved := range judged {
			saved.View.Following = s.view.Following
			if !yield(saved.log, saved.View) {
				return
			}
		}
	}, func(p Pos) { meter.Mark(int64(p), int64(p), int64(s.Position())) })
	err = cmp.Or(err, ctx.Err())
	cancel()
	stages.Wait()
	return refusals, cmp.Or(s.log.Err(), err, judgeErr)
}

var errEndOfLog = errors.New("the end of the log")

// opsOf returns a function that gives a log's operations up to last, one by one, and then errEndOfLog.
func opsOf(log *oplog.Reader, last Pos) func() (*op.Op, error) {
	const scannedBytes = 1 << 20
	var given Pos
	var records []oplog.Record // those that follow given
	return func() (*op.Op, error) {
		if bytes := 0; len(records) == 0 {
			for _, record := range log.Scan(given+1, last) {
				record.Rest = slices.Clone(record.Rest)
				records = append(records, record)
				if bytes += len(record.Rest) + 8*len(record.Parents); bytes > scannedBytes {
					break
				}
			}
		}
		if len(records) == 0 {
			return nil, cmp.Or(log.Err(), errEndOfLog)
		}
		record := records[0]
		given, records = given+1, records[1:]
		return log.Assemble(given, record)
	}
}

// judgeAgain hands on what the witness has saved, in stretches that suit the tables.
// It stops at the first batch with a refusal, as the rest descend from it.
func judgeAgain(ctx context.Context, witness *Replica, ops *pipeline.Reader, judged chan<- Saved) ([]apitype.Refusal, error) {
	var handed Pos
	hand := func() {
		select {
		case judged <- witness.saved(ledger.Batch{}):
			handed = witness.Log.Len()
		case <-ctx.Done():
		}
	}
	im := witness.NewImporter()
	for isLast := false; !isLast; {
		batch, err := ReadChecked(ctx, ops)
		if isLast = errors.Is(err, errEndOfLog); err != nil && !isLast {
			return nil, err
		}
		if err := im.Stage(batch); err != nil {
			return nil, err
		}
		if _, err := witness.Commit(time.Time{}); err != nil {
			return nil, err
		}
		if im.report.Refused+len(im.waiting) > 0 {
			return im.Finish().Refusals, nil
		}
		if witness.Log.Len()-handed > limit.UnshownOps-limit.ImportBatchOps {
			hand()
		}
	}
	hand()
	return nil, nil
}
