package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Open resumes judging a log. It reads only the operations that are neither row
// changes nor merges, those that are cancelled, and those that rival policy changes
// had not seen and might bar. If db is zero, the database
// is the log's, or else that of the first genesis to be appended.
func Open(log *oplog.Log, db op.ID) (*Ledger, error) {
	if log.Len() > 0 && db != (op.ID{}) && log.DB() != db {
		return nil, fmt.Errorf("this folder holds database %s, not %s; use another folder", log.DB(), db)
	}
	l := &Ledger{
		log: log, wanted: db,
		tree:    authority.NewTree(chains{log}),
		schemas: schemas{cache: new(catalogs)},
		pasts:   map[Pos]authority.Barriers{},

		notedBars: limit.NotedBars,
	}
	l.view.schemas = l.schemas
	for _, p := range log.Specials() {
		if l.fail(p, l.restoreAct(p)); l.err != nil {
			return nil, l.err
		}
	}
	for _, p := range log.Marked() {
		n := l.decode(p, l.read(p), nil)
		for _, s := range n.barredBy {
			s.staged = append(s.staged, p)
		}
		if slices.ContainsFunc(l.schemas.all, func(s *schemaOp) bool { return s.rival && s.act.Pos < p && !s.in(n.past.Barriers) }) {
			l.lateForRival = append(l.lateForRival, p)
		}
	}
	next := l.rejudge(l.view, l.tree.All())
	for a := range oplog.Author(log.Authors()) {
		if log.Forked(a) {
			next.forks = append(next.forks, l.fork(a))
		}
	}
	slices.SortFunc(next.forks, compareForks)
	if err := l.failure(); err != nil {
		return nil, err
	}
	l.publish(next)
	return l, nil
}

// restoreAct rebuilds an act from its record. The note says in local numbers
// what the body says in places among the parents, whose ids would cost more to
// fetch and sort than all the rest of a restart.
func (l *Ledger) restoreAct(p Pos) error {
	r, e := l.read(p), l.log.Entry(p)
	time, body, err := op.ReadBody(r.Seq, r.Rest)
	if err != nil {
		return fmt.Errorf("%w: %w", oplog.ErrDamaged, err)
	}
	a := &authority.Act{ID: e.ID, Kind: e.Kind, Author: l.log.KeyOf(r.Author), Time: time}
	n := l.decode(p, r, a)
	if err := l.failure(); err != nil {
		return err
	}
	a.Uses = n.uses
	catalog := l.schemas.under(n.past.Barriers)
	var version *schema.Version
	switch body := body.(type) {
	case op.Genesis:
		version, err = schema.Compile(nil, e.ID, e.Depth, body.Schema)
	case op.Schema:
		version, err = schema.Compile(catalog, e.ID, e.Depth, body.Text)
	case op.Grants:
		a.Made, err = grantsMade(catalog, body)
	}
	if err != nil {
		return err
	}
	if l.record(p, a, body, version, n.past.Barriers); version == nil {
		return nil
	}
	s := l.schemas.last()
	if n.barsMore {
		l.barEarlier(s, r.Parents, n.bars[:1])
		l.sieve = sieve{} // it has not met the policy changes that are still to be restored
	} else {
		s.staged = n.bars
	}
	s.firstMissed, s.missed = n.firstMissed, bitmap.Set{} // that search did not go all the way
	return nil
}
