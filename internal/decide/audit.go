package decide

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// An audit reads the log, and keeps each group as the live operations leave it. It goes by who has signed an operation, which the
// tables do not say, and it sees a write that a later one has covered up. It keeps nothing on disk. The zero audit has read nothing.
type audit struct {
	layout *decided.Layout // of the latest catalog, or nil if that has no procedures
	groups map[string]*group

	position  replica.Pos // It has read up to here,
	cancelled bitmap.Set  // under these verdicts.
	// generation is the ledger's at that position.
	generation uint64
	// mayHaveRevoked is set when a grant may have ended or a term begun. The Service clears it.
	mayHaveRevoked bool

	touches []touch // in the order of the log
	scratch scratch
}

// A touch says that an operation, live or not, bears on a group.
type touch struct {
	pos   replica.Pos
	group *group
}

func (a *audit) group(name string) *group {
	if a.groups[name] == nil {
		a.groups[name] = newGroup(name)
	}
	return a.groups[name]
}

func (a *audit) reader(s *replica.Snapshot) reader { return reader{s, a.layout, &a.scratch} }

// precedenceIn answers from a snapshot's log.
func precedenceIn(s *replica.Snapshot) precedence {
	log, ancestry := s.Log(), new(oplog.Ancestry)
	return func(earlier, later replica.Pos) bool { return ancestry.HasSeen(log, later, earlier) }
}

// advance reads on to a snapshot. If that fails, the next call begins again. So it does once the layout has changed, since it judges by the present one.
func (a *audit) advance(ctx context.Context, s *replica.Snapshot) error {
	view := s.View()
	l := a.scratch.layouts.of(view.Catalog)
	if l == nil || l != a.layout && !reflect.DeepEqual(l, a.layout) {
		*a = audit{groups: map[string]*group{}, scratch: a.scratch}
	}
	if a.layout = l; l == nil {
		return nil
	}
	var err error
	pass := auditPass{a, s, precedenceIn(s)}
	if view.Generation != a.generation {
		err = pass.rejudge(ctx)
	}
	if err == nil {
		err = a.reader(s).readFrom(ctx, a.position+1, func(r reading) {
			a.mayHaveRevoked = a.mayHaveRevoked || r.changesGrants
			pass.add(r, nil)
		})
	}
	if err = cmp.Or(err, s.Log().Err()); err != nil {
		*a = audit{}
		return err
	}
	a.position, a.cancelled, a.generation = s.Position(), view.Cancelled, view.Generation
	return nil
}

// An auditPass is one call of advance.
type auditPass struct {
	*audit
	snapshot *replica.Snapshot
	precedes precedence
}

// rejudge reads again the operations of each group in which one has another verdict.
func (a auditPass) rejudge(ctx context.Context) error {
	stale := map[*group]bool{}
	changed := slices.Concat(bitmap.Diff(a.cancelled, a.snapshot.View().Cancelled))
	for _, p := range changed {
		i, _ := slices.BinarySearchFunc(a.touches, p, func(t touch, p replica.Pos) int { return cmp.Compare(t.pos, p) })
		for ; i < len(a.touches) && a.touches[i].pos == p; i++ {
			stale[a.touches[i].group] = true
		}
	}
	for _, g := range a.groups {
		if g.hasCancelledTerm && len(changed) > 0 { // Whether that term counts depends on the verdict on a grant.
			stale[g] = true
		}
	}
	if len(stale) == 0 {
		return nil
	}
	for g := range stale {
		*g = *newGroup(g.name)
	}
	for _, t := range a.touches {
		if !stale[t.group] {
			continue
		}
		r, err := a.reader(a.snapshot).readAt(t.pos)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		a.add(r, t.group)
	}
	return nil
}

// add adds an operation to its groups. If only is set, the operation has been added before, and now goes to that group alone.
func (a auditPass) add(r reading, only *group) {
	for name, rows := range r.groups {
		g := a.group(name)
		if only == nil {
			a.touches = append(a.touches, touch{r.pos, g})
		} else if g != only {
			continue
		}
		if a.snapshot.View().Cancelled.Has(r.pos) {
			a.addCancelled(g, r, rows)
		} else {
			a.addLive(g, r, rows)
		}
	}
}

// addCancelled looks for handovers and terms. The pair of a cancelled term may have answered callers, unless the decider's grant has been cancelled too.
func (a auditPass) addCancelled(g *group, by reading, rows []row) {
	for _, r := range rows {
		switch {
		case r.inserts(decided.Handovers):
			g.addCancelledRequest(request{by.signed, r.int("term"), r.text("tag")})
		case r.Verb == op.Delete && r.own == decided.Handovers:
			delete(g.lost.requests, r.text("tag"))
		case r.inserts(decided.Terms):
			g.hasCancelledTerm = true
			if t := r.term(by); t.number == g.number()+1 && a.wasGranted(t, g.name) {
				t.isCancelled = true
				g.addTerm(t, a.precedes)
			}
		}
	}
}

// wasGranted reports whether a term's past has a grant of the role to its decider that is not cancelled.
func (a auditPass) wasGranted(t term, group string) bool {
	for grant := range a.snapshot.View().Grants() {
		if grant.Key == t.decider && grant.Role == a.layout.Role && grant.Scope == group && a.precedes(grant.Local.Pos(), t.pos) {
			return true
		}
	}
	return false
}

// addLive takes a founder's change to decided rows for no stray, and a founder's row for no decision. Nobody could revoke a founder.
func (a auditPass) addLive(g *group, by reading, rows []row) {
	var made []row
	var late []decided.Part
	var hasEffects bool
	for _, r := range rows {
		switch {
		case r.isDecided:
			hasEffects = true
		case r.lateParts != nil:
			late = append(late, slices.DeleteFunc(r.lateParts, func(p decided.Part) bool { return slices.Contains(late, p) })...)
		case r.inserts(decided.Calls):
			g.docket.addInsert(r.call(), r.content(), by.pos)
		case r.own == decided.Decisions:
			made = append(made, r)
		case r.inserts(decided.Witnessed):
			g.addWitness(by.signed, r.text("batch"), r.int("turn"), a.precedes)
		case r.inserts(decided.Terms):
			g.addTerm(r.term(by), a.precedes)
			a.mayHaveRevoked = true
		case r.inserts(decided.Handovers):
			g.addRequest(request{by.signed, r.int("term"), r.text("tag")})
		case r.Verb == op.Delete && r.own == decided.Handovers:
			g.dropRequests(func(open request) bool { return open.tag == r.text("tag") })
		case r.inserts(decided.Stops):
			g.addStop(r.text("tag"), by.signer)
		}
	}
	if len(late) > 0 {
		g.late.addWrite(by.signed, late, a.precedes)
	}
	if len(made) == 0 && !hasEffects || !g.isDecider(by.signer) && a.snapshot.View().IsFounders(by.pos) {
		return
	}
	if b, isWellFormed := blockOf(by.signed, made); !isWellFormed {
		g.strays = append(g.strays, by.signed)
	} else {
		for _, r := range made {
			b.isOutOfOrder = !g.docket.addDecision(r.decision(), by.pos, a.layout) || b.isOutOfOrder
		}
		g.late.addBlock(b, by.layout, a.precedes)
		g.addBlock(b, a.precedes)
	}
}

// blockOf checks that an operation's changes to the table of decisions are inserts of one batch, with turns that follow each other.
func blockOf(by signed, rows []row) (b block, isWellFormed bool) {
	if len(rows) == 0 {
		return b, false
	}
	b = block{signed: by, batch: rows[0].text("batch"), first: rows[0].int("turn"), last: rows[0].int("turn") - 1}
	for _, r := range rows {
		if b.last++; r.Verb != op.Insert || r.text("batch") != b.batch || r.int("turn") != b.last {
			return b, false
		}
	}
	return b, true
}
