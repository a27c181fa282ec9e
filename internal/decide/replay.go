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

// A replay runs a group's decisions again, each as its signer, and compares each operation with what it should have been.
//
// Building the tables as an operation's signer had them is dear. So the replay goes on in one draft for as long as that agrees with
// the log, and builds the signer's tables only for an operation that differs. That one may have read what others wrote meanwhile.
type replay struct {
	host    Host
	present *replica.Snapshot
	group   string

	draft   *replica.Draft  // has the effects of the blocks so far; nil if it cannot be relied on
	signer  op.Key          // of the draft
	catalog *schema.Catalog // of the draft
	layout  *decided.Layout

	calls  *callCheck
	report apitype.DecisionsReport
}

// Verify checks that a group's decisions are sound, and that each is what its procedure gives. It writes nothing.
func (s *Service) Verify(ctx context.Context, name string, progress func(apitype.Progress)) (apitype.DecisionsReport, error) {
	r := &replay{host: s.host, report: apitype.DecisionsReport{Problems: []string{}}}
	err := s.host.Call(ctx, func(ctx context.Context) (err error) {
		if _, r.group, err = s.resolve(name, false); err != nil {
			return err
		}
		r.present = s.host.Latest()
		defer r.present.Release()
		defer r.dropDraft()
		var fresh audit // The service's own may not wait for a replay.
		if err := fresh.advance(ctx, r.present); err != nil {
			return err
		}
		g := fresh.groups[r.group]
		if g == nil {
			return fmt.Errorf("%w: the group %q has no calls and no decider here", replica.ErrNotFound, r.group)
		}
		if r.calls, err = newCallCheck(s.host, r.present, &fresh, g); err != nil {
			return err
		}
		return cmp.Or(r.check(ctx, g, replica.NewMeter(time.Now, progress)), r.present.Log().Err())
	})
	r.report.OK = len(r.report.Problems) == 0
	return r.report, err
}

func (r *replay) note(format string, args ...any) {
	r.report.Problems = append(r.report.Problems, fmt.Sprintf(format, args...))
}

func (r *replay) check(ctx context.Context, g *group, meter *replica.Meter) error {
	for _, fault := range decided.Judge(r.present.View().Catalog) {
		r.note("the group has halted: %v", fault)
	}
	if halt := g.halt(); halt != "" {
		r.note("the group has halted: %s", halt)
	}
	for _, w := range g.late.accepted[:min(len(g.late.accepted), mostNamed)] {
		r.note("%s, and a forced appointment has accepted that", describeLate(w))
	}
	for _, b := range g.blocks {
		if len(r.report.Problems) >= mostProblems {
			r.note("the replay has stopped before turn %d", b.first)
			break
		}
		if err := r.checkBlock(ctx, b); err != nil {
			return err
		}
		meter.Mark(r.report.Decisions, r.report.Decisions, g.turns)
	}
	r.report.Undecided = int64(len(g.docket.pending.ranks))
	return nil
}

func (r *replay) checkBlock(ctx context.Context, b block) error {
	o, err := r.present.Log().Op(b.pos)
	if err != nil {
		return err
	}
	catalog, err := r.present.View().CatalogOf(r.present.Log(), b.pos)
	if err != nil {
		return err
	}
	if catalog != r.catalog || b.signer != r.signer {
		r.dropDraft()
		r.catalog, r.layout, r.signer = catalog, decided.LayoutOf(catalog), b.signer
	}
	var made []decision
	for _, each := range rowsByGroup(catalog, r.layout, r.layout, op.RowsOf(o.Body))[r.group] {
		if each.inserts(decided.Decisions) {
			made = append(made, each.decision())
		}
	}
	if err := r.checkEffects(ctx, b, o, made); err != nil {
		return err
	}
	for _, d := range made {
		problem, err := r.calls.check(ctx, b, o.Parents, d)
		if err != nil {
			return err
		}
		if problem != "" {
			r.note("turn %d, in operation %s of key %s, %s", d.turn, b.id.Short(), b.signer.Short(), problem)
		}
	}
	r.report.Decisions += int64(len(made))
	return nil
}

// checkEffects runs a block's decisions: first in the running draft, and then in the block's own past, under each identity that the signer has.
// The block does not say which build has made it, so last of all a counter gets the meaning that it had in the first build with procedures.
func (r *replay) checkEffects(ctx context.Context, b block, o *op.Op, made []decision) error {
	var difference string
	try := func() (bool, error) {
		due, err := r.rehearse(ctx, b, made)
		if difference = differ(r.describe(op.RowsOf(o.Body)), r.describe(due)); difference != "" {
			r.dropDraft()
		}
		return difference == "", err
	}
	if r.draft != nil {
		if agrees, err := try(); agrees || err != nil {
			return err
		}
	}
	past, err := r.host.Past(ctx, o.Parents)
	if err != nil {
		return err
	}
	defer past.Release()
	inherited, err := inheritedBy(ctx, past, b.signer)
	if err != nil {
		return err
	}
	for _, recountsPlainly := range []bool{false, true} {
		for _, identity := range append(inherited, b.signer) {
			if r.draft, err = past.NewDraftAs(b.signer, identity, recountsPlainly); err != nil {
				return err
			}
			if agrees, err := try(); agrees || err != nil {
				return err
			}
		}
	}
	r.note("operation %s of key %s, from turn %d, %s", b.id.Short(), b.signer.Short(), b.first, difference)
	return nil
}

func (r *replay) dropDraft() {
	if r.draft != nil {
		r.draft.Close()
	}
	r.draft = nil
}

// rehearse gives the changes that an honest decider would have made.
//
// The checks of staging may be why a block is one refusal. They have passed any other block, perhaps for the sake of a further role of the decider's.
func (r *replay) rehearse(ctx context.Context, b block, made []decision) (changes op.Rows, _ error) {
	isRefusal := len(made) == 1 && (made[0].outcome == decided.Refused || made[0].outcome == decided.Kept)
	role, _ := r.catalog.Role(r.layout.Role)
	allow := func(edits []merge.Edit) error {
		if !isRefusal {
			return nil
		}
		return replica.CheckEdits(r.catalog, edits, decided.Permit{Group: r.group}, b.signer, []schema.Held{{Role: role, Scope: r.group}})
	}
	jobOf := func(d decision) job { return job{call: d.call, content: d.content, isUndo: d.isUndo()} }
	first := runner{layout: r.layout, group: r.group, batch: b.batch, turn: b.first - 1}
	edits, failure := r.draft.Rehearse(func(draft *replica.Draft) error {
		ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
		defer cancel()
		run := first
		for _, d := range made {
			if err := run.run(ctx, draft, jobOf(d)); err != nil {
				return err
			}
		}
		return nil
	}, allow)
	err := failure
	if isCallsFault(failure) && len(made) == 1 {
		edits, err = r.draft.Rehearse(func(draft *replica.Draft) error { return first.refuse(ctx, draft, jobOf(made[0]), failure) }, allow)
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
