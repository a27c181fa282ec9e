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
	content
	isUndo bool
	// source is the operation that has the content: the call's insert, or the decision that is to be undone.
	source replica.Pos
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
	stage Stage
	// rowsByName has the most rows that a call of each procedure has changed, with its decision.
	rowsByName map[string]int

	queue []job
	// alone is how many of those get a transaction each, since they have failed together.
	alone int

	log reader
	// sources has the rows of the operations that have been read for the jobs' contents.
	sources map[replica.Pos][]row
}

// mostJobs bounds one save's jobs in a group.
const mostJobs = 4 * limit.GroupWrites

// decideSome stages decisions until there is no work left, or no time. It stages at least one, or fails.
// Jobs that have failed together are all tried alone in the same save, however long that takes, since the next save would join them again.
func decideSome(log reader, g *group, stage Stage, rowsByName map[string]int, hasTime func() bool) error {
	d := &decider{
		runner: runner{layout: log.present, group: g.name, batch: newTag(), turn: g.turns},
		stage:  stage, rowsByName: rowsByName, queue: g.docket.next(mostJobs), log: log, sources: map[replica.Pos][]row{},
	}
	for isFirst := true; len(d.queue) > 0 && (isFirst || d.alone > 0 || hasTime()); isFirst = false {
		if err := d.stageNext(); err != nil {
			return err
		}
	}
	return nil
}

// stageNext stages one operation, or finds that the jobs for one must be tried alone.
func (d *decider) stageNext() error {
	turn, taken := d.turn, 0
	for i := range d.queue[:min(len(d.queue), limit.SmallRows)] {
		if err := d.fillIn(&d.queue[i]); err != nil {
			return err
		}
	}
	err := d.stage(d.group, func(ctx context.Context, draft *replica.Draft) error {
		for _, j := range d.queue[:min(len(d.queue), limit.SmallRows)] {
			before := draft.ChangedRows()
			if taken > 0 && (d.alone > 0 || before+d.rowsByName[j.name] > limit.SmallRows) {
				return nil
			}
			taken++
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
		case !isCallsFault(err) || taken == 0:
			return err
		case taken > 1:
			d.alone = taken
			return nil
		}
		// If the fault is the device's after all, as when its role has been revoked, then the refusal fails too.
		why := err
		if err := d.stage(d.group, func(ctx context.Context, draft *replica.Draft) error { return d.refuse(ctx, draft, d.queue[0], why) }); err != nil {
			return err
		}
	}
	d.queue, d.alone = d.queue[taken:], max(0, d.alone-1)
	return nil
}

// fillIn reads a job's content from the log, unless the job has that already.
func (d *decider) fillIn(j *job) error {
	if j.source == 0 {
		return nil
	}
	if d.sources[j.source] == nil {
		found, err := d.log.readAt(j.source)
		if err != nil {
			return err
		}
		d.sources[j.source] = found.groups[d.group]
	}
	for _, r := range d.sources[j.source] {
		if j.isUndo && r.inserts(decided.Decisions) && r.call() == j.call {
			j.content = r.content() // The last decision counts.
		} else if !j.isUndo && r.inserts(decided.Calls) && r.call() == j.call {
			j.content = r.content() // The first insert counts.
			break
		}
	}
	j.source = 0
	return nil
}
