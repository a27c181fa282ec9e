package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/authority"
	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/schema"
)

// A schema change that replaces or drops a policy bars the row changes that are
// concurrent with it and that it would not permit. Each such pair is settled
// once, when the later of the two is appended, and the answer goes in that one's note.

// barAsLate finds the policy changes that bar the row changes being appended at
// p. None of them can descend from it, so those outside its past are concurrent.
func (l *Ledger) barAsLate(p Pos, v Valid, rows op.Rows) (by []*schemaOp) {
	if l.schemas.surelyIn(v.past.Barriers) {
		return nil
	}
	for _, s := range l.schemas.all {
		if !s.in(v.past.Barriers) && s.version.IsBarrier() && !s.permits(v.catalog, rows, v.Op().Author, v.uses) {
			by, s.staged = append(by, s), append(s.staged, p)
		}
	}
	return by
}

// barEarlier finds the operations that s, which has those parents, bars among
// those before it in the log. It looks at least as far back as heads lead.
func (l *Ledger) barEarlier(s *schemaOp, parents, heads []Pos) []Pos {
	l.fail(s.act.Pos, outside(l.log, s.act.Pos-1, heads, parents, func(p Pos) {
		r := l.read(p)
		_, rows, err := op.ReadRows(r.Seq, r.Rest)
		if l.fail(p, err); len(rows) == 0 {
			return
		}
		if n := l.decode(p, r, nil); !s.permits(l.schemas.under(n.past.Barriers), rows, l.log.KeyOf(r.Author), n.uses) {
			s.staged = append(s.staged, p)
		}
	}))
	slices.Reverse(s.staged)
	return s.staged
}

func (s *schemaOp) permits(own *schema.Catalog, rows op.Rows, author op.Key, uses []*authority.Grant) bool {
	held := authority.AppendHeld(nil, uses)
	for i := range rows {
		if !s.version.Permits(own, &rows[i], author, held) {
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
