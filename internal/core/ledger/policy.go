package ledger

import (
	"context"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A schema change that replaces or drops a policy bars the row changes that are
// concurrent with it and that it would not permit. Each such pair is settled
// once, when the later of the two is appended, and the answer goes in that one's note.
// What several bar only together is in rivals.go, and sieve.go finds the few pairs
// that are worth judging.

// barAsLate finds the policy changes that bar the row changes being appended at
// p. None of them can descend from it, so those outside its past are concurrent.
// It also reports whether they might bar it together.
func (l *Ledger) barAsLate(p Pos, v Valid, rows op.Rows) (by []*schemaOp, rival bool) {
	if l.schemas.surelyIn(v.past.Barriers) {
		return nil, false
	}
	threats := l.threats.to(v.past.Barriers, &l.schemas)
	if len(threats) == 0 {
		return nil, false
	}
	w := write{rows, v.Op().Author, authority.AppendHeld(nil, v.uses), v.past.Barriers, v.catalog}
	upsetters := w.upsetters(threats)
	if len(upsetters) == 0 {
		return nil, false
	}
	for _, s := range l.schemas.all {
		if s.in(w.past) || !s.version.IsBarrier() {
			continue
		}
		if rival = rival || s.rival; slices.ContainsFunc(upsetters, s.includes) && !s.permits(w) {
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
	s.missed = l.missed(s, parents, heads)
	for s.firstMissed = range s.missed.All() {
		break
	}
	l.resift(s)
	included := slices.DeleteFunc(slices.Clone(l.schemas.all), func(so *schemaOp) bool { return !s.includes(so) })
	for p, w := range l.upsetBy(l.upsetAmong(s.missed), &threats{among: included}) {
		if !s.permits(w) {
			s.staged = append(s.staged, p)
		}
	}
	return s.staged
}

func (l *Ledger) missed(s *schemaOp, parents, heads []Pos) bitmap.Set {
	missed, err := outside(context.Background(), &l.log.Reader, s.act.Pos-1, heads, parents)
	l.fail(s.act.Pos, err)
	return missed
}

// missedBy is the operations that are before s in the log, and not in its past.
func (l *Ledger) missedBy(s *schemaOp) bitmap.Set {
	if s.firstMissed != 0 && s.missed.Len() == 0 {
		s.missed = l.missed(s, l.read(s.act.Pos).Parents, []Pos{s.firstMissed})
	}
	return s.missed
}

// concurrent reports whether the operation at p, which had not seen the policy change s,
// is not in its past either.
func (l *Ledger) concurrent(s *schemaOp, p Pos) bool {
	return p > s.act.Pos || s.firstMissed != 0 && p >= s.firstMissed && l.missedBy(s).Has(p)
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

// writes reads the row changes among some ascending positions.
func (l *Ledger) writes(ps iter.Seq[Pos]) iter.Seq2[Pos, write] {
	return func(yield func(Pos, write) bool) {
		for run := range runs(ps, recordGap) {
			for p, r := range l.log.Scan(run[0], run[len(run)-1]) {
				if p != run[0] {
					continue
				}
				run = run[1:]
				if w, ok := l.readWrite(p, r); ok && !yield(p, w) {
					return
				}
			}
		}
	}
}

// readWrite reports false if the operation at p changes no rows.
func (l *Ledger) readWrite(p Pos, r oplog.Record) (write, bool) {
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

// barredBy is a schema change among b that bars the operation at p by itself, or nil.
func (l *Ledger) barredBy(p Pos, b authority.Barriers) *schemaOp {
	for _, s := range l.schemas.all {
		if _, staged := slices.BinarySearch(s.staged, p); (staged || s.barred.Has(p)) && s.in(b) {
			return s
		}
	}
	return nil
}
