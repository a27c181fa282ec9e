package decide

import (
	"cmp"
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/decide/procedure"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// An audit reads the log, and keeps each group as the live operations leave it. It goes by who has signed an operation, which the
// tables do not say, and it sees a write that a later one has covered up. It keeps nothing on disk. The zero audit has read nothing.
type audit struct {
	layout *procedure.Layout // of the latest catalog, or nil if that has no procedures
	groups map[string]*group

	position  replica.Pos // It has read up to here,
	cancelled bitmap.Set  // under these verdicts.
	// generation is the ledger's at that position.
	generation uint64
	// mayHaveRevoked is set when a grant may have ended or a term begun. The Service clears it.
	mayHaveRevoked bool

	touches []touch // in the order of the log
	layouts map[*schema.Catalog]*procedure.Layout
}

// A touch says that an operation, live or not, bears on a group.
type touch struct {
	pos   replica.Pos
	group *group
}

func (a *audit) layoutOf(c *schema.Catalog) *procedure.Layout {
	l, isKnown := a.layouts[c]
	if !isKnown {
		if a.layouts == nil {
			a.layouts = map[*schema.Catalog]*procedure.Layout{}
		}
		l = procedure.LayoutOf(c)
		a.layouts[c] = l
	}
	return l
}

func (a *audit) group(name string) *group {
	if a.groups[name] == nil {
		a.groups[name] = newGroup(name)
	}
	return a.groups[name]
}

// advance reads on to a snapshot. If that fails, the next call begins again.
func (a *audit) advance(ctx context.Context, s *replica.Snapshot) error {
	view := s.View()
	l := a.layoutOf(view.Catalog)
	if l == nil || a.layout == nil || l.ID != a.layout.ID {
		*a = audit{groups: map[string]*group{}, layouts: a.layouts}
	}
	if a.layout = l; l == nil {
		return nil
	}
	var err error
	if view.Generation != a.generation {
		err = a.rejudge(ctx, s)
	}
	for p, record := range s.Log().Skim(a.position+1, s.Position()) {
		if err = cmp.Or(err, ctx.Err(), a.read(s, p, record.Record, nil)); err != nil {
			break
		}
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
		if err := cmp.Or(ctx.Err(), a.read(s, t.pos, record, t.group)); err != nil {
			return err
		}
	}
	return nil
}

// read adds an operation to its groups. If only is set, the operation has been read before, and is added to that group alone.
func (a *audit) read(s *replica.Snapshot, p replica.Pos, record oplog.Record, only *group) error {
	catalog, err := s.View().CatalogOf(s.Log(), p)
	if err != nil {
		return err
	}
	l := a.layoutOf(catalog)
	if l == nil || l.ID != a.layout.ID {
		return nil
	}
	_, body, err := op.ReadBody(record.Seq, record.Rest)
	if err != nil {
		return err
	}
	a.mayHaveRevoked = a.mayHaveRevoked || body.Kind() == op.KindRevocation || body.Kind() == op.KindWithdrawal
	for name, rows := range rowsByGroup(catalog, l, op.RowsOf(body)) {
		g := a.group(name)
		if only == nil {
			a.touches = append(a.touches, touch{p, g})
		} else if g != only {
			continue
		}
		by := signed{p, s.Log().ID(p), s.Log().KeyOf(record.Author)}
		if s.View().Cancelled.Has(p) {
			addCancelled(g, rows)
		} else {
			a.addLive(g, by, rows, func() bool { return s.View().IsFounders(p) })
		}
	}
	return nil
}

// A row is a change to one of package procedure's tables, or to a decided table.
type row struct {
	*op.Change
	table     *schema.Table
	isDecided bool
}

// value is NULL if the change neither names nor sets the column.
func (r row) value(column string) op.Value {
	number := r.table.Column(column)
	if place := slices.Index(r.table.Key, number); place >= 0 {
		return r.Key[place]
	}
	if i := slices.IndexFunc(r.Sets, func(s op.Set) bool { return s.Column == number }); i >= 0 {
		return r.Sets[i].Value
	}
	return op.Value{}
}

func (r row) text(column string) string { return r.value(column).Text() }
func (r row) int(column string) int64   { return r.value(column).Int() }
func (r row) call() call                { return call{r.text("caller"), r.text("id")} }

// key is zero, which is no device's, if a liar has written something else.
func (r row) key(column string) op.Key {
	k, _ := op.ParseKey(r.text(column))
	return k
}

func (r row) inserts(table string) bool { return r.Verb == op.Insert && r.table.Name == table }

// rowsByGroup is nil for the changes of an operation that has nothing to do with procedures.
func rowsByGroup(catalog *schema.Catalog, l *procedure.Layout, changes op.Rows) (groups map[string][]row) {
	for i := range changes {
		r := row{Change: &changes[i], table: catalog.TableByNumber(changes[i].Table)}
		var name string
		switch decided := l.Decided(r.table); {
		case r.Settles != 0: // A settlement's marker writes nothing.
			continue
		case decided != nil && !decided.IsOpen(r.Change):
			name, r.isDecided = decided.GroupOf(r.Key), true
		case procedure.IsOwnTable(r.table.Name):
			name = r.Key[0].Text()
		default:
			continue
		}
		if groups == nil {
			groups = map[string][]row{}
		}
		groups[name] = append(groups[name], r)
	}
	return groups
}

func addCancelled(g *group, rows []row) {
	for _, r := range rows {
		if r.inserts(procedure.Calls) {
			g.cancelled = append(g.cancelled, r.call())
		}
	}
}

// addLive takes the founders' changes to decided rows for no strays. They may do anything, and nobody could revoke them.
func (a *audit) addLive(g *group, by signed, rows []row, isFounders func() bool) {
	var decided *block
	var hasEffects, isMalformed bool
	for _, r := range rows {
		switch {
		case r.isDecided:
			hasEffects = true
		case r.Verb != op.Delete && r.table.Name == procedure.Calls:
			g.pending.add(r.call())
		case r.table.Name == procedure.Decisions:
			if decided == nil {
				decided = &block{signed: by, batch: r.text("batch"), first: r.int("turn"), last: r.int("turn") - 1}
			}
			decided.last++
			isMalformed = isMalformed || r.Verb != op.Insert || r.text("batch") != decided.batch || r.int("turn") != decided.last
			g.pending.remove(r.call())
		case r.inserts(procedure.Witnessed):
			g.addWitness(r.text("batch"), r.int("turn"))
		case r.inserts(procedure.Terms):
			g.addTerm(term{signed: by, number: r.int("term"), decider: r.key("decider"), witness: r.key("witness"), after: r.int("after_turn")})
			a.mayHaveRevoked = true
		case r.inserts(procedure.Handovers):
			g.addRequest(request{by, r.int("term"), r.text("tag")})
		case r.Verb == op.Delete && r.table.Name == procedure.Handovers:
			g.dropRequests(func(open request) bool { return open.tag == r.text("tag") })
		case r.inserts(procedure.Stops):
			g.addStop(r.text("tag"), by.signer)
		}
	}
	switch {
	case isMalformed || decided == nil && hasEffects && !isFounders():
		g.strays = append(g.strays, by)
	case decided != nil:
		g.addBlock(*decided)
	}
}
