package replica

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/disk"
	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/tables"
)

// A VerifyReport is the outcome of checking a whole history again.
type VerifyReport struct {
	OK         bool     `json:"ok"`
	Ops        int64    `json:"ops"`
	StateHash  op.ID    `json:"state_hash"` // what the replica shows
	Recomputed op.ID    `json:"recomputed"`
	Problems   []string `json:"problems"`
	// Damage is set if the replica can repair what is wrong by being opened again.
	Damage error `json:"-"`
}

// Verify trusts nothing that s has concluded. It gives every operation to an
// empty replica in scratch, as a peer would, and compares the outcomes. An error
// means that it could not finish, and not that anything is wrong.
func (s *Snapshot) Verify(ctx context.Context, scratch disk.FS, meter *Meter) (VerifyReport, error) {
	report := VerifyReport{Ops: int64(s.Position()), StateHash: s.Hash(), Problems: []string{}}
	err := s.verify(ctx, scratch, meter, &report)
	if IsDamage(err) {
		report.Problems, report.Damage, err = append(report.Problems, err.Error()), err, nil
	}
	report.OK = err == nil && len(report.Problems) == 0
	return report, err
}

func (s *Snapshot) verify(ctx context.Context, scratch disk.FS, meter *Meter, report *VerifyReport) error {
	for p, err := Pos(1), error(nil); p <= s.Position(); {
		if p, err = s.log.Scrub(p, limit.ScrubOps); cmp.Or(err, ctx.Err()) != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	witness, err := openLedger(scratch, op.GenerateSigner(), Options{DB: s.log.DB()})
	if err != nil {
		return err
	}
	defer witness.Log.Close()
	// Judging takes about twice as long as folding.
	total := int64(s.Position())
	refusals, err := s.judgeAgain(ctx, witness, func(p Pos) { meter.Mark(int64(p), 2*int64(p), 3*total) })
	for _, r := range refusals {
		report.Problems = append(report.Problems, fmt.Sprintf("operation %s: %s", r.Op, r.Reason))
	}
	if err != nil || len(refusals) > 0 {
		return err
	}
	log, view := witness.Log.Snapshot(), witness.Ledger.View()
	if log.Digest(view.Len) != s.log.Digest(s.Position()) {
		report.Problems = append(report.Problems, "the operations do not hash to the ids in the log's index")
	}
	report.Recomputed, err = tables.Recompute(ctx, scratch, log, view, func(p Pos) { meter.Mark(total, 2*total+int64(p), 3*total) })
	if err != nil {
		return err
	}
	if report.Recomputed != report.StateHash {
		return fmt.Errorf("%w: the state hash is not the one that the log gives", tables.ErrDamaged)
	}
	return s.state.Audit(ctx)
}

// judgeAgain stops at the first batch with a refusal, as the rest descend from it.
func (s *Snapshot) judgeAgain(ctx context.Context, witness *Replica, progress func(Pos)) ([]Refusal, error) {
	var (
		verifier op.Verifier
		batch    Checked
		bytes    int
	)
	im := witness.NewImporter()
	for p, record := range s.log.Scan(1, s.Position()) {
		o, err := s.log.Assemble(p, record)
		if err != nil {
			return nil, err
		}
		batch.ops, bytes = append(batch.ops, o), bytes+o.Size()
		if len(batch.ops) < limit.ImportBatchOps && bytes < limit.ImportBatchBytes && p < s.Position() {
			continue
		}
		batch.verified = verifier.Verify(batch.ops)
		if err := cmp.Or(ctx.Err(), im.Stage(batch)); err != nil {
			return nil, err
		}
		if _, err := witness.Commit(time.Time{}); err != nil {
			return nil, err
		}
		if im.report.Refused+len(im.waiting) > 0 {
			break
		}
		batch, bytes = Checked{}, 0
		progress(p)
	}
	report, _ := im.Finish()
	return report.Refusals, s.log.Err()
}
