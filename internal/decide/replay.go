package decide

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// mostProblems is where a replay stops.
const mostProblems = 100

// A replay runs a group's decisions again, and compares each operation with what it should have been.
//
// Building the tables as an operation's signer had them is dear. So the replay goes on in one draft for as long as that agrees with
// the log, and builds the signer's tables only for an operation that differs. That one may have read what others wrote meanwhile.
type replay struct {
	host    Host
	present *replica.Snapshot
	group   string

	draft   *replica.Draft  // has the effects of the blocks so far; nil if it cannot be relied on
	catalog *schema.Catalog // of the draft
	layout  *decided.Layout

	wasCancelled map[call]bool
	isDecided    map[call]bool
	report       apitype.DecisionsReport
}

// Verify checks that a group's decisions are sound, and that each is what its procedure gives. It writes nothing.
func (s *Service) Verify(ctx context.Context, name string, progress func(apitype.Progress)) (apitype.DecisionsReport, error) {
	r := &replay{host: s.host, wasCancelled: map[call]bool{}, isDecided: map[call]bool{}, report: apitype.DecisionsReport{Problems: []string{}}}
	err := s.host.Call(ctx, func(ctx context.Context) (err error) {
		if _, r.group, err = s.resolve(name, false); err != nil {
			return err
		}
		r.present = s.host.Latest()
		defer r.present.Release()
		defer r.dropDraft()
		var fresh audit // The service's forgets the cancelled calls that it has dealt with.
		if err := fresh.advance(ctx, r.present); err != nil {
			return err
		}
		if fresh.groups[r.group] == nil {
			return fmt.Errorf("%w: the group %q has no calls and no decider here", replica.ErrNotFound, r.group)
		}
		return r.check(ctx, fresh.layout, fresh.groups[r.group], replica.NewMeter(time.Now, progress))
	})
	r.report.OK = len(r.report.Problems) == 0
	return r.report, err
}

func (r *replay) note(format string, args ...any) {
	r.report.Problems = append(r.report.Problems, fmt.Sprintf(format, args...))
}

func (r *replay) check(ctx context.Context, present *decided.Layout, g *group, meter *replica.Meter) error {
	if halt := g.halt(); halt != "" {
		r.note("the group has halted: %s", halt)
	}
	for _, c := range g.cancelled {
		r.wasCancelled[c] = true
	}
	for _, b := range g.blocks {
		if len(r.report.Problems) >= mostProblems {
			r.note("the replay has stopped before turn %d", b.first)
			break
		}
		jobs, err := r.checkEffects(ctx, b)
		if err != nil {
			return err
		}
		for i, j := range jobs {
			if err := r.checkCall(ctx, present, b, b.first+int64(i), j); err != nil {
				return err
			}
		}
		r.report.Decisions += int64(len(jobs))
		meter.Mark(r.report.Decisions, r.report.Decisions, g.turns)
	}
	for c := range g.pending.calls {
		if !r.isDecided[c] {
			r.report.Undecided++
		}
	}
	return nil
}

// checkCall compares a decision's copy of its call with the call.
func (r *replay) checkCall(ctx context.Context, present *decided.Layout, b block, turn int64, j job) error {
	if j.isUndo {
		return nil
	}
	made, _, err := r.present.Query(ctx, statement(present.SQL(`SELECT name = ? AND args = ? FROM calls WHERE {group} = ? AND caller = ? AND id = ?`), j.name, j.args, r.group, j.caller, j.id))
	what := fmt.Sprintf("turn %d, in operation %s of key %s, decides the call %q of %.12s", turn, b.id.Short(), b.signer.Short(), j.id, j.caller)
	switch {
	case err != nil:
		return err
	case r.isDecided[j.call]:
		r.note("%s a second time", what)
	case r.wasCancelled[j.call]:
	case len(made.Rows) == 0:
		r.note("%s, which was never made", what)
	case made.Rows[0][0].Int() != 1:
		r.note("%s, which now has another procedure or other arguments", what)
	}
	r.isDecided[j.call] = true
	return nil
}

// checkEffects runs a block's jobs, and returns them.
func (r *replay) checkEffects(ctx context.Context, b block) (jobs []job, _ error) {
	o, err := r.present.Log().Op(b.pos)
	if err != nil {
		return nil, err
	}
	catalog, err := r.present.View().CatalogOf(r.present.Log(), b.pos)
	if err != nil {
		return nil, err
	}
	if catalog != r.catalog {
		r.dropDraft()
		r.catalog, r.layout = catalog, decided.LayoutOf(catalog)
	}
	isRefusal := true
	for _, each := range rowsByGroup(catalog, r.layout, op.RowsOf(o.Body))[r.group] {
		if each.inserts(decided.Decisions) {
			outcome := each.text("outcome")
			isRefusal = len(jobs) == 0 && (outcome == decided.Refused || outcome == decided.Kept)
			jobs = append(jobs, job{each.call(), each.text("name"), each.text("args"), outcome == decided.Undone || outcome == decided.Kept})
		}
	}
	for {
		isOwnPast := r.draft == nil
		if isOwnPast {
			if err := r.beginAt(ctx, o.Parents); err != nil {
				return nil, err
			}
		}
		due, err := r.rehearse(ctx, b, jobs, isRefusal)
		if err != nil {
			return nil, err
		}
		difference := differ(r.describe(op.RowsOf(o.Body)), r.describe(due))
		if difference == "" {
			return jobs, nil
		}
		r.dropDraft()
		if isOwnPast {
			r.note("operation %s of key %s, from turn %d, %s", b.id.Short(), b.signer.Short(), b.first, difference)
			return jobs, nil
		}
	}
}

func (r *replay) beginAt(ctx context.Context, parents []op.ID) error {
	past, err := r.host.Past(ctx, parents)
	if err != nil {
		return err
	}
	defer past.Release()
	r.draft, err = past.NewDraft()
	return err
}

func (r *replay) dropDraft() {
	if r.draft != nil {
		r.draft.Close()
	}
	r.draft = nil
}

// rehearse gives the changes that an honest decider would have made.
//
// The policies may be why a block is one refusal. They have allowed any other block, perhaps for the sake of a further role of the decider's.
func (r *replay) rehearse(ctx context.Context, b block, jobs []job, isRefusal bool) (changes op.Rows, _ error) {
	role, _ := r.catalog.Role(r.layout.Role)
	allow := func(e *merge.Edit) error {
		if !isRefusal {
			return nil
		}
		return r.catalog.Allows(&e.Change, b.signer, []schema.Held{{Role: role, Scope: r.group}})
	}
	first := runner{layout: r.layout, group: r.group, batch: b.batch, turn: b.first - 1}
	edits, failure := r.draft.Rehearse(func(d *replica.Draft) error {
		ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
		defer cancel()
		run := first
		for _, j := range jobs {
			if err := run.run(ctx, d, j); err != nil {
				return err
			}
		}
		return nil
	}, allow)
	err := failure
	if isCallsFault(failure) && len(jobs) == 1 {
		edits, err = r.draft.Rehearse(func(d *replica.Draft) error { return first.refuse(ctx, d, jobs[0], failure) }, allow)
	}
	if err != nil && !isCallsFault(err) {
		return nil, err
	}
	for _, e := range edits {
		changes = append(changes, e.Change)
	}
	return changes, ctx.Err()
}

// describe spells what some changes do to each row. It leaves out a refusal's reason, which another build may word otherwise.
func (r *replay) describe(changes op.Rows) map[string]string {
	byRow := map[string]string{}
	for _, c := range changes {
		t := r.catalog.TableByNumber(c.Table)
		words := []string{c.Verb.String()}
		for _, s := range c.Sets {
			if column := t.Columns[s.Column].Name; t.Name != decided.Decisions || column == "outcome" {
				words = append(words, column+"="+s.Value.String())
			}
		}
		name := fmt.Sprint(t.Name, " ", c.Key)
		byRow[name] = strings.TrimSpace(byRow[name] + " " + strings.Join(words, " "))
	}
	return byRow
}

// differ tells the first difference between what was written and what was due, or is empty.
func differ(written, due map[string]string) string {
	rows := slices.AppendSeq(slices.Collect(maps.Keys(written)), maps.Keys(due))
	isEffect := func(row string) bool { return !strings.HasPrefix(row, decided.Decisions+" ") }
	slices.Sort(rows)
	for _, wantsEffect := range []bool{false, true} {
		for _, row := range rows {
			if isEffect(row) == wantsEffect && written[row] != due[row] {
				return fmt.Sprintf("has %.300s for the row %.300s, where the procedures give %.300s", cmp.Or(written[row], "nothing"), row, cmp.Or(due[row], "nothing"))
			}
		}
	}
	return ""
}
