package decide

import (
	"cmp"
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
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

func (a *audit) reader(s *replica.Snapshot) reader { return reader{s, a.layout.ID, &a.scratch} }

// advance reads on to a snapshot. If that fails, the next call begins again.
func (a *audit) advance(ctx context.Context, s *replica.Snapshot) error {
	view := s.View()
	l := a.scratch.layouts.of(view.Catalog)
	if l == nil || a.layout == nil || l.ID != a.layout.ID {
		*a = audit{groups: map[string]*group{}, scratch: a.scratch}
	}
	if a.layout = l; l == nil {
		return nil
	}
	var err error
	if view.Generation != a.generation {
		err = a.rejudge(ctx, s)
	}
	if err == nil {
		err = a.reader(s).readFrom(ctx, a.position+1, func(r reading) {
			a.mayHaveRevoked = a.mayHaveRevoked || r.changesGrants
			a.add(s, r, nil)
		})
	}
	if err = cmp.Or(err, s.Log().Err()); err != nil {
		*a = audit{}
		return err
	}
	a.position, a.cancelled, a.generation = s.Position(), view.Cancelled, view.Generation
	return nil
}

// rejudge reads again the operations of each group in which one has another verdict.
func (a *audit) rejudge(ctx context.Context, s *replica.Snapshot) error {
	stale := map[*group]bool{}
	for _, p := range slices.Concat(bitmap.Diff(a.cancelled, s.View().Cancelled)) {
		i, _ := slices.BinarySearchFunc(a.touches, p, func(t touch, p replica.Pos) int { return cmp.Compare(t.pos, p) })
		for ; i < len(a.touches) && a.touches[i].pos == p; i++ {
			stale[a.touches[i].group] = true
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
		record, err := s.Log().Read(t.pos)
		if err != nil {
			return err
		}
		r, err := a.reader(s).read(t.pos, record)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		a.add(s, r, t.group)
	}
	return nil
}

// add adds an operation to its groups. If only is set, the operation has been added before, and now goes to that group alone.
func (a *audit) add(s *replica.Snapshot, r reading, only *group) {
	for name, rows := range r.groups {
		g := a.group(name)
		if only == nil {
			a.touches = append(a.touches, touch{r.pos, g})
		} else if g != only {
			continue
		}
		if s.View().Cancelled.Has(r.pos) {
			addCancelled(g, rows)
		} else {
			a.addLive(g, r.signed, rows, func() bool { return s.View().IsFounders(r.pos) })
		}
	}
}

func addCancelled(g *group, rows []row) {
	for _, r := range rows {
		if r.inserts(decided.Calls) {
			g.cancelled = append(g.cancelled, r.call())
		}
	}
}

// addLive takes the founders' changes to decided rows for no strays. They may do anything, and nobody could revoke them.
func (a *audit) addLive(g *group, by signed, rows []row, isFounders func() bool) {
	var made *block
	var hasEffects, isMalformed bool
	for _, r := range rows {
		switch {
		case r.isDecided:
			hasEffects = true
		case r.Verb != op.Delete && r.table.Name == decided.Calls:
			g.pending.add(r.call())
		case r.table.Name == decided.Decisions:
			if made == nil {
				made = &block{signed: by, batch: r.text("batch"), first: r.int("turn"), last: r.int("turn") - 1}
			}
			made.last++
			isMalformed = isMalformed || r.Verb != op.Insert || r.text("batch") != made.batch || r.int("turn") != made.last
			g.pending.remove(r.call())
		case r.inserts(decided.Witnessed):
			g.addWitness(r.text("batch"), r.int("turn"))
		case r.inserts(decided.Terms):
			g.addTerm(term{signed: by, number: r.int("term"), decider: r.key("decider"), witness: r.key("witness"), after: r.int("after_turn")})
			a.mayHaveRevoked = true
		case r.inserts(decided.Handovers):
			g.addRequest(request{by, r.int("term"), r.text("tag")})
		case r.Verb == op.Delete && r.table.Name == decided.Handovers:
			g.dropRequests(func(open request) bool { return open.tag == r.text("tag") })
		case r.inserts(decided.Stops):
			g.addStop(r.text("tag"), by.signer)
		}
	}
	switch {
	case isMalformed || made == nil && hasEffects && !isFounders():
		g.strays = append(g.strays, by)
	case made != nil:
		g.addBlock(*made)
	}
}
