package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/authority"
	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/posset"
	"tidewatch.example/tidewatch/internal/schema"
)

// A schema change that replaces or drops a policy bars the row changes that are
// concurrent with it and that it would not permit. Each such pair is settled
// once, when the later of the two is appended, and the answer goes in that one's note.
// What several bar only together is in rivals.go.

// barAsLate finds the policy changes that bar the row changes being appended at
// p. None of them can descend from it, so those outside its past are concurrent.
// It also reports whether one of those has a rival.
func (l *Ledger) barAsLate(p Pos, v Valid, rows op.Rows) (by []*schemaOp, rival bool) {
	if l.schemas.surelyIn(v.past.Barriers) {
		return nil, false
	}
	w := write{rows, v.Op().Author, authority.AppendHeld(nil, v.uses), v.past.Barriers, v.catalog}
	for _, s := range l.schemas.all {
		if s.in(w.past) || !s.version.IsBarrier() {
			continue
		}
		if rival = rival || s.rival; !s.permits(w) {
			by, s.staged = append(by, s), append(s.staged, p)
		}
	}
	if rival {
		l.lateForRival = append(l.lateForRival, p)
	}
	return by, rival
}

// barEarlier finds the operations that s, which has those parents, bars among
// those before it in the log. It looks at least as far back as heads lead.
func (l *Ledger) barEarlier(s *schemaOp, parents, heads []Pos) []Pos {
	var missed []Pos
	l.fail(s.act.Pos, outside(l.log, s.act.Pos-1, heads, parents, func(p Pos) {
		if s.firstMissed = p; s.rival {
			missed = append(missed, p)
		}
		if w, ok := l.readWrite(p); ok && !s.permits(w) {
			s.staged = append(s.staged, p)
		}
	}))
	s.missed = posset.Set{}.With(missed, nil)
	slices.Reverse(s.staged)
	return s.staged
}

// A write is an operation's row changes, with all that a policy is asked about them.
type write struct {
	rows    op.Rows
	author  op.Key
	held    []schema.Held
	past    authority.Barriers
	catalog *schema.Catalog // of that past
}

type pastCatalog struct {
	past    authority.Barriers
	catalog *schema.Catalog
}

// readWrite reports false if the operation at p changes no rows.
func (l *Ledger) readWrite(p Pos) (write, bool) {
	r := l.read(p)
	_, rows, err := op.ReadRows(r.Seq, r.Rest)
	if l.fail(p, err); len(rows) == 0 {
		return write{}, false
	}
	n := l.decode(p, r, nil)
	if l.lastRead.catalog == nil || l.lastRead.past != n.past.Barriers {
		l.lastRead = pastCatalog{n.past.Barriers, l.schemas.under(n.past.Barriers)}
	}
	return write{rows, l.log.KeyOf(r.Author), authority.AppendHeld(nil, n.uses), n.past.Barriers, l.lastRead.catalog}, l.err == nil
}

func (s *schemaOp) permits(w write) bool {
	for i := range w.rows {
		if !s.version.Permits(w.catalog, &w.rows[i], w.author, w.held) {
			return false
		}
	}
	return true
}

// barredBy is a schema change among b that bars the saved operation at p, or nil.
func (l *Ledger) barredBy(p Pos, b authority.Barriers) *schemaOp {
	for _, s := range l.schemas.all {
		if s.barred.Has(p) && s.in(b) {
			return s
		}
	}
	return nil
}
