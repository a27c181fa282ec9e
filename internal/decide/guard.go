package decide

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Nothing cancels a witnessed decision unless it is forced. This file works out what a revocation, a move or a withdrawal would do to answers.

// An act is the change of verdicts that a revocation, a move or a withdrawal would make.
type act struct {
	cancelled, revived []replica.Pos
	// ended has the grants that would cease to be live, by key.
	ended map[op.Key][]heldGrant
}

func (a *act) noteGrant(key op.Key, g heldGrant, status authority.Status) {
	if status != "revoked" && status != "cancelled" {
		return
	}
	if a.ended == nil {
		a.ended = map[op.Key][]heldGrant{}
	}
	a.ended[key] = append(a.ended[key], g)
}

func actOf(outcome ledger.Outcome) act {
	a := act{cancelled: outcome.Cancelled, revived: outcome.Revived}
	for g := range outcome.After.ChangedGrants(outcome.Before) {
		a.noteGrant(g.Key, heldGrant{id: g.Ref.ID(), role: g.Role, scope: g.Scope}, g.Status)
	}
	return a
}

// A harm is what an act would do to answers.
type harm struct {
	// These count witnessed decisions, by group. A decision also counts as cancelled if its witness's signature is.
	cancelled, revived map[string]int
	// halted has the groups in which a decision with no witness would be live again. That changes no answer.
	halted map[string]int
	// unseated describes the deciders, witnesses and appointments that would end.
	unseated []string
	// unseen has the scopes of grants that would end, and that may be a seat in a group which this device does not follow.
	unseen []string
}

// changesAnswers also holds if the act ends a pair, which may have given answers that have not reached this device.
func (h harm) changesAnswers() bool {
	return len(h.cancelled)+len(h.revived)+len(h.unseated)+len(h.unseen) > 0
}

// mostNamed bounds a list in a message, since the end of one lead can unseat the deciders of many groups.
const mostNamed = 3

func someOf(items []string) string {
	if more := len(items) - mostNamed; more > 0 {
		items = append(items[:mostNamed:mostNamed], fmt.Sprintf("%d more", more))
	}
	return strings.Join(items, " and ")
}

func counted(byGroup map[string]int) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(byGroup)) {
		items = append(items, fmt.Sprintf("%d in %q", byGroup[name], name))
	}
	return someOf(items)
}

func (h harm) String() string {
	var clauses []string
	if len(h.unseated) > 0 {
		clauses = append(clauses, "this unseats "+someOf(h.unseated)+", so calls there stay pending until you appoint another, and answers that have not reached this device may change. "+
			"Unless the device is stolen, appoint first")
	}
	if len(h.unseen) > 0 {
		clauses = append(clauses, "this ends a role that may decide or witness in "+someOf(h.unseen)+", of which this device does not have all the rows, so answers there may change")
	}
	if len(h.cancelled) > 0 {
		clauses = append(clauses, "this cancels decisions that callers may have been told of ("+counted(h.cancelled)+"), so those calls and all later ones are decided again, perhaps differently")
	}
	if len(h.revived) > 0 {
		clauses = append(clauses, "this brings back witnessed decisions ("+counted(h.revived)+"), which changes the answers of any calls that have been decided again")
	}
	if len(h.halted) > 0 {
		clauses = append(clauses, "this brings back decisions that have no witness ("+counted(h.halted)+"), so calls there may stay pending until you appoint again")
	}
	return strings.Join(clauses, "; ")
}

// Guard refuses an act that could change an answer.
func (s *Service) Guard(ctx context.Context) replica.Guard {
	return func(latest *replica.Snapshot, outcome ledger.Outcome) error {
		l := s.layoutOf(latest)
		if l == nil {
			return nil
		}
		h, err := harmOf(ctx, latest, l, actOf(outcome))
		if err == nil && h.changesAnswers() {
			return fmt.Errorf("%w: nothing was changed, since %v. To go ahead, add change_answers (--yes), or force a proposal", schema.ErrConstraint, h)
		}
		return err
	}
}

// Preview gives a dry run's effect the warning of what the act would do to answers, and says whether Guard would refuse the act.
func (s *Service) Preview(ctx context.Context, effect apitype.Effect) (warning string, changesAnswers bool, _ error) {
	latest := s.host.Latest()
	defer latest.Release()
	l := s.layoutOf(latest)
	if l == nil {
		return "", false, nil
	}
	find := func(ids []op.ID) (positions []replica.Pos) {
		for _, id := range ids {
			if p := latest.Log().Find(id); p != 0 {
				positions = append(positions, p)
			}
		}
		return positions
	}
	a := act{cancelled: find(effect.CancelledOps), revived: find(effect.RevivedOps)}
	for _, g := range effect.Grants {
		a.noteGrant(g.Key, heldGrant{id: g.ID, role: g.Role, scope: g.Scope}, authority.Status(g.Status))
	}
	h, err := harmOf(ctx, latest, l, a)
	return h.String(), h.changesAnswers(), err
}

// harmOf judges an act against a snapshot that does not have the act. It reads only the operations whose verdicts would change.
func harmOf(ctx context.Context, latest *replica.Snapshot, l *decided.Layout, a act) (h harm, err error) {
	cancelled, err := readChanged(ctx, latest, l, a.cancelled)
	if err != nil {
		return h, err
	}
	revived, err := readChanged(ctx, latest, l, a.revived)
	if err != nil {
		return h, err
	}
	h = harm{cancelled: map[string]int{}, revived: map[string]int{}, halted: map[string]int{}}
	for b, change := range cancelled.batches {
		shown, err := showBatch(ctx, latest, l, b)
		if err != nil {
			return h, err
		}
		if lost := max(countUpTo(change.turns, shown.witnessed), countUpTo(shown.turns, change.witnessed)); lost > 0 {
			h.cancelled[b.group] += lost
		}
	}
	for b, change := range revived.batches {
		shown, err := showBatch(ctx, latest, l, b)
		if err != nil {
			return h, err
		}
		if back := countUpTo(change.turns, max(shown.witnessed, change.witnessed)); back > 0 {
			h.revived[b.group] += back
		} else if len(change.turns) > 0 {
			h.halted[b.group] += len(change.turns)
		}
	}
	h.unseen = unseenScopes(latest.View(), l, a.ended)
	h.unseated, err = unseatedBy(ctx, latest, l, a.ended, cancelled.terms)
	return h, err
}

// unseenScopes quotes the scopes of those of some grants that could decide or witness in a group which the device does not follow.
func unseenScopes(view *ledger.View, l *decided.Layout, ended map[op.Key][]heldGrant) (scopes []string) {
	deciding, _ := view.Catalog.Role(l.Role)
	for _, grants := range ended {
		for _, g := range grants {
			role, _ := view.Catalog.Role(g.role)
			if (role == deciding || view.Catalog.Outranks(role, deciding)) && !follows(view, g.scope) { // A device that has left out a group does not follow '*'.
				scopes = append(scopes, strconv.Quote(g.scope))
			}
		}
	}
	slices.Sort(scopes)
	return slices.Compact(scopes)
}

// A batchName names one batch of one group.
type batchName struct{ group, batch string }

// A batchState is some turns of a batch, and the last turn for which a witness has signed.
type batchState struct {
	turns     []int64
	witnessed int64
}

func countUpTo(turns []int64, last int64) (count int) {
	for _, turn := range turns {
		if turn <= last {
			count++
		}
	}
	return count
}

// changedRows is what some operations have written of decisions, witnesses' signatures and terms.
type changedRows struct {
	batches map[batchName]batchState
	terms   map[string]bool // by tag
}

func readChanged(ctx context.Context, latest *replica.Snapshot, l *decided.Layout, positions []replica.Pos) (changedRows, error) {
	changed := changedRows{map[batchName]batchState{}, map[string]bool{}}
	r := reader{latest, l, new(scratch)}
	for _, p := range positions {
		if p > latest.Position() { // It is staged with the act.
			continue
		}
		found, err := r.readAt(p)
		if err != nil {
			return changed, err
		}
		for group, rows := range found.groups {
			for _, each := range rows {
				changed.add(group, each)
			}
		}
	}
	return changed, ctx.Err()
}

func (c changedRows) add(group string, r row) {
	switch {
	case r.inserts(decided.Terms):
		c.terms[r.text("tag")] = true
	case r.inserts(decided.Decisions), r.inserts(decided.Witnessed):
		name := batchName{group, r.text("batch")}
		state := c.batches[name]
		if r.own == decided.Decisions {
			state.turns = append(state.turns, r.int("turn"))
		} else {
			state.witnessed = max(state.witnessed, r.int("turn"))
		}
		c.batches[name] = state
	}
}

// showBatch reads a batch from the tables. It leaves out the turns that cannot be of the same save as the last that is witnessed.
func showBatch(ctx context.Context, latest *replica.Snapshot, l *decided.Layout, b batchName) (state batchState, _ error) {
	const sql = `SELECT w.turn, d.turn FROM (SELECT max(turn) AS turn FROM witnessed WHERE {group} = ?1 AND batch = ?2) w
		LEFT JOIN decisions d ON d.{group} = ?1 AND d.turn BETWEEN w.turn - ?3 AND w.turn AND d.batch = ?2`
	found, _, err := latest.Query(ctx, statement(l.SQL(sql), b.group, b.batch, int64(mostJobs)))
	for _, each := range found.Rows {
		if state.witnessed = each[0].Int(); each[1].Type() != op.TypeNull {
			state.turns = append(state.turns, each[1].Int())
		}
	}
	return state, err
}

// unseatedBy describes the seats in the latest terms that would be lost if some grants ended, and some terms were cancelled.
func unseatedBy(ctx context.Context, latest *replica.Snapshot, l *decided.Layout, ended map[op.Key][]heldGrant, cancelledTerms map[string]bool) (lost []string, _ error) {
	const latestTerms = `SELECT {group}, tag, decider, witness FROM terms t WHERE term = (SELECT max(term) FROM terms WHERE {group} = t.{group}) ORDER BY 1`
	terms, _, err := latest.Query(ctx, statement(l.SQL(latestTerms)))
	if err != nil {
		return nil, err
	}
	for _, t := range terms.Rows {
		group := t[0].Text()
		decider, _ := op.ParseKey(t[2].Text())
		witness, _ := op.ParseKey(t[3].Text())
		for _, seat := range seatsOf(decider, witness) {
			isLost := cancelledTerms[t[1].Text()]
			if !isLost && len(ended[seat.key]) > 0 {
				grants, err := grantsOf(ctx, latest, seat.key)
				if err != nil {
					return nil, err
				}
				isSeated := holdingBy(grants, latest, l, seat.key, group).isEnough()
				grants = slices.DeleteFunc(grants, func(g heldGrant) bool {
					return slices.ContainsFunc(ended[seat.key], func(each heldGrant) bool { return each.id == g.id })
				})
				isLost = isSeated && !holdingBy(grants, latest, l, seat.key, group).isEnough()
			}
			if isLost {
				lost = append(lost, fmt.Sprintf("the %s of %q", seat.title, group))
			}
		}
	}
	return lost, nil
}
