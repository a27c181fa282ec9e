package decide

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A job is a call to run, or to undo.
type job struct {
	call
	name, args string
	isUndo     bool
}

// A runner writes the decisions of one batch.
type runner struct {
	layout       *decided.Layout
	group, batch string
	turn         int64 // the last that has been decided
}

func newTag() string { return rand.Text()[:13] }

// mostReasonBytes bounds a refusal's reason, which the decider pays for.
const mostReasonBytes = 300

// isCallsFault reports whether a call has failed by itself, and so is to be refused. Any other failure is the device's, and the call waits.
func isCallsFault(err error) bool {
	is := func(kind error) bool { return errors.Is(err, kind) }
	own := []error{schema.ErrConstraint, schema.ErrForbidden, sandbox.ErrSyntax, sandbox.ErrAborted, op.ErrTooLarge, ledger.ErrCrossPartition, context.DeadlineExceeded}
	return slices.ContainsFunc(own, is) && !is(ledger.ErrAllowanceSpent) && !is(context.Canceled) && !replica.IsDamage(err)
}

func reasonOf(err error) string {
	if refusal, ok := errors.AsType[*sandbox.Refusal](err); ok {
		err = refusal
	}
	reason := strings.ReplaceAll(err.Error(), "\x00", "")
	return strings.ToValidUTF8(reason[:min(len(reason), mostReasonBytes)], "")
}

func (r *runner) record(ctx context.Context, d *replica.Draft, j job, outcome string, reason op.Value) error {
	_, err := d.Run(ctx, statement(`INSERT INTO decisions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)`, r.group, r.turn+1, r.batch, j.caller, j.id, j.name, j.args, outcome, reason))
	return err
}

func (r *runner) refuse(ctx context.Context, d *replica.Draft, j job, why error) error {
	outcome := decided.Refused
	if j.isUndo {
		outcome = decided.Kept
	}
	err := r.record(ctx, d, j, outcome, op.Text(reasonOf(why)))
	r.turn++
	return err
}

var errNoProcedure = errors.New("the schema no longer has this procedure")

// run decides a job in an open transaction. If that fails, the transaction may have a part of the job's effects.
func (r *runner) run(ctx context.Context, d *replica.Draft, j job) error {
	if r.layout.Procedure(j.name) == nil {
		return r.refuse(ctx, d, j, errNoProcedure)
	}
	begun, ended := decided.Running, decided.Confirmed
	if j.isUndo {
		begun, ended = decided.Undoing, decided.Undone
	}
	before := d.ChangedRows()
	if err := r.record(ctx, d, j, begun, op.Value{}); err != nil {
		isTakenBack := isCallsFault(err) && d.ChangedRows() == before
		if isTakenBack && r.refuse(ctx, d, j, err) == nil {
			return nil
		}
		return err
	}
	r.turn++
	if _, err := d.Run(ctx, statement(r.layout.SQL(`UPDATE decisions SET outcome = ? WHERE {group} = ? AND turn = ? AND batch = ?`), ended, r.group, r.turn, r.batch)); err != nil {
		return err
	}
	return d.CheckDeferred()
}

// A decider works through one group's calls within a save.
//
// It puts as many in each operation as keep that small, since peers take a sponsor's small operations eight times as fast as its
// large ones: see limit.SmallShare. All the operations share the save's fsync.
type decider struct {
	runner
	state *group
	stage Stage
	// rowsByName has the most rows that a call of each procedure has changed, with its decision.
	rowsByName map[string]int

	// The queue has these jobs, with only their calls filled in.
	queue []job
	// alone is how many of those get a transaction each, since they have failed together.
	alone int
}

// mostJobs bounds one save's jobs in a group.
const mostJobs = 4 * limit.GroupWrites

// decideSome stages decisions until there is no work left, or no time.
func decideSome(l *decided.Layout, g *group, stage Stage, rowsByName map[string]int, hasTime func() bool) error {
	d := &decider{runner: runner{layout: l, group: g.name, batch: newTag(), turn: g.turns}, state: g, stage: stage, rowsByName: rowsByName}
	for _, c := range slices.Backward(g.cancelled[max(0, len(g.cancelled)-mostJobs):]) {
		d.queue = append(d.queue, job{call: c, isUndo: true})
	}
	for _, c := range g.pending.next(mostJobs - len(d.queue)) {
		d.queue = append(d.queue, job{call: c})
	}
	for isFirst := true; len(d.queue) > 0 && (isFirst || hasTime()); isFirst = false {
		if err := d.stageNext(); err != nil {
			return err
		}
	}
	return nil
}

// stageNext stages one operation, or finds that the jobs for one must be tried alone.
func (d *decider) stageNext() error {
	turn, taken := d.turn, 0
	var last job
	var needless []job
	err := d.stage(d.group, func(ctx context.Context, draft *replica.Draft) error {
		for _, j := range d.queue {
			j, isDue, err := d.complete(ctx, draft, j)
			before := draft.ChangedRows()
			if err != nil || taken > 0 && (d.alone > 0 || before+d.rowsByName[j.name] > limit.SmallRows || taken == limit.SmallRows) {
				return err
			}
			if taken++; !isDue {
				needless = append(needless, j)
				continue
			}
			last = j
			if err := d.run(ctx, draft, j); err != nil {
				return err
			}
			d.rowsByName[j.name] = max(d.rowsByName[j.name], draft.ChangedRows()-before)
		}
		return nil
	})
	if err != nil {
		d.turn = turn
		switch {
		case !isCallsFault(err) || last == job{}:
			return err
		case taken > 1:
			d.alone = taken
			return nil
		}
		// If the fault is the device's after all, as when its role has been revoked, then the refusal fails too.
		why := err
		if err := d.stage(d.group, func(ctx context.Context, draft *replica.Draft) error { return d.refuse(ctx, draft, last, why) }); err != nil {
			return err
		}
	}
	d.forget(needless)
	d.queue, d.alone = d.queue[taken:], max(0, d.alone-1)
	return nil
}

// complete reads a job's procedure and arguments, and reports whether the job is still to be done.
func (d *decider) complete(ctx context.Context, draft *replica.Draft, j job) (_ job, isDue bool, _ error) {
	const (
		theCall   = `{group} = ?1 AND caller = ?2 AND id = ?3`
		undecided = `SELECT name, args FROM calls WHERE ` + theCall + ` AND NOT EXISTS (SELECT 1 FROM decisions WHERE ` + theCall + `)`
		orphaned  = `SELECT name, args FROM (SELECT * FROM decisions WHERE ` + theCall + ` ORDER BY turn DESC LIMIT 1)
			WHERE outcome = 'confirmed' AND NOT EXISTS (SELECT 1 FROM calls WHERE ` + theCall + `)`
	)
	sql := undecided
	if j.isUndo {
		sql = orphaned
	}
	found, err := draft.Run(ctx, statement(d.layout.SQL(sql), d.group, j.caller, j.id))
	if err != nil || len(found.Rows) == 0 {
		return j, false, err
	}
	j.name, j.args = found.Rows[0][0].Text(), found.Rows[0][1].Text()
	p := d.layout.Procedure(j.name)
	return j, !j.isUndo || p != nil && p.HasUndo, nil
}

// forget drops jobs that need no decision. The others leave when the audit reads their decisions, or an undoing is found needless
// in the next save, so a save that fails loses none.
func (d *decider) forget(needless []job) {
	for _, j := range needless {
		if !j.isUndo {
			d.state.pending.remove(j.call)
			continue
		}
		for i, c := range slices.Backward(d.state.cancelled) {
			if c == j.call {
				d.state.cancelled = slices.Delete(d.state.cancelled, i, i+1)
				break
			}
		}
	}
}
