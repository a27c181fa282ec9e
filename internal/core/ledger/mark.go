package ledger

import (
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A mark is what the ledger needs to know of an operation without reading it:
// four flags, and a number that gives the barriers in its past, itself
// included. Nearly every operation has none of the low flags set, and then no note.
//
// Marks and notes are written in local numbers. They are part of the log's
// format, and of nothing that is sent to a peer.
type mark uint32

const (
	// markBarred: a policy change had already cancelled it when it arrived, or
	// might do so together with a rival. The log lists the operations that have this bit.
	markBarred mark = 1 << iota
	// markCites: the note lists the grants that it uses. Otherwise it uses just
	// the first grant that its author received.
	markCites
	// markGapped: its set of barriers has gaps, and is in the note of the operation
	// so many places back. Otherwise the set is the first so many barriers.
	markGapped

	markFlags = iota

	// markLocal: it was written in this log, and not received. Its author's key
	// does not tell, as a restored device receives its own old operations.
	markLocal mark = 1 << 31
	markMost       = math.MaxInt32 >> markFlags
)

func (m mark) number() int { return int(m &^ markLocal >> markFlags) }

// holder is where the set of a gapped mark is, given where the mark is.
func (m mark) holder(p Pos) Pos { return p - Pos(m.number()) }

// A past is a set of barriers, and where a note already spells it, if one does.
// Sharing notes keeps a long run of operations from each repeating one set.
type past struct {
	authority.Barriers
	holder Pos
}

// A note is a mark and a note, decoded.
type note struct {
	past     past
	uses     []*authority.Grant
	barredBy []*schemaOp    // the policy changes that cancelled it on arrival
	act      *authority.Act // for a revocation or withdrawal, its references
	bars     []Pos          // for a schema change, the earlier operations that it cancels, ascending
	barsMore bool           // bars is only the first of them
	memo     []byte         // for row changes, the writer's own bytes: all that follows the rest

	firstMissed  Pos  // for a policy change; see schemaOp
	lateForRival bool // see Ledger. Only written: Open works it out again
}

func (l *Ledger) encode(p Pos, author op.Key, n note) (m mark, b []byte) {
	if count, whole := n.past.Prefix(); whole {
		m = mark(count) << markFlags
	} else if n.past.holder != 0 && p-n.past.holder <= markMost {
		m = mark(p-n.past.holder)<<markFlags | markGapped
	} else {
		m, b = markGapped, n.past.Append(b)
	}
	if usual := len(n.uses) == 1 && n.uses[0].First; !usual && !slices.Equal(n.uses, l.firstGrant(author)) {
		m, b = m|markCites, appendList(b, n.uses, grantNumber)
	}
	if len(n.barredBy) > 0 || n.lateForRival {
		m, b = m|markBarred, appendList(b, n.barredBy, func(s *schemaOp) uint32 { return uint32(s.number) })
	}
	if n.act == nil {
		return m, append(b, n.memo...)
	}
	switch n.act.Kind {
	case op.KindRevocation:
		b = appendList(b, n.act.Revokes, grantNumber)
		b = appendList(b, n.act.Cut, func(t authority.Tip) uint32 { return uint32(t.Pos) })
	case op.KindWithdrawal:
		b = codec.AppendInt(b, n.act.Withdraws.Pos)
	case op.KindSchema:
		var last Pos
		b = codec.AppendInt(b, len(n.bars))
		b = appendList(b, n.bars[:min(len(n.bars), l.notedBars)], func(p Pos) (gap uint32) {
			gap, last = uint32(p-last), p
			return gap
		})
		if n.firstMissed != 0 {
			b = codec.AppendInt(b, n.firstMissed)
		}
	}
	return m, b
}

func grantNumber(g *authority.Grant) uint32 { return g.Number }

func appendList[T any](b []byte, list []T, number func(T) uint32) []byte {
	b = codec.AppendInt(b, len(list))
	for _, item := range list {
		b = codec.AppendInt(b, number(item))
	}
	return b
}

// readList is the inverse of appendList. Find reports whether a number names anything.
func readList[T any](r *codec.Reader, find func(uint64) (T, bool)) []T {
	list := make([]T, r.Count(math.MaxInt32, 1, "the length of a list"))
	for i := range list {
		n := r.Uvarint()
		var ok bool
		if list[i], ok = find(n); !ok {
			r.Failf("a note mentions %d, which is not in the log", n)
			return nil
		}
	}
	return list
}

// decode is the inverse of encode. It fills in act's references, unless act is nil.
func (l *Ledger) decode(p Pos, rec oplog.Record, act *authority.Act) (n note) {
	m, r := mark(rec.Mark), codec.NewReader(rec.Note)
	if m&markGapped != 0 && m.holder(p) == p {
		n.past = past{authority.ReadBarriers(&r), p}
	} else {
		n.past = l.pastOf(p, m)
	}
	if m&markCites != 0 {
		n.uses = readList(&r, l.numberedGrant)
	} else {
		n.uses = l.firstGrant(l.log.KeyOf(rec.Author))
	}
	if m&markBarred != 0 {
		n.barredBy = readList(&r, l.schemas.numbered)
	}
	if act != nil {
		l.decodeAct(&r, p, act, &n)
	} else {
		n.memo = r.Take(r.Len())
	}
	if r.Err() != nil {
		l.fail(p, fmt.Errorf("%w: %w", oplog.ErrDamaged, r.Err()))
	}
	return n
}

func (l *Ledger) decodeAct(r *codec.Reader, p Pos, a *authority.Act, n *note) {
	switch a.Kind {
	case op.KindRevocation:
		a.Revokes = readList(r, l.numberedGrant)
		a.Cut = readList(r, func(tip uint64) (authority.Tip, bool) {
			if tip == 0 || tip >= uint64(p) {
				return authority.Tip{}, false
			}
			return l.tip(Pos(tip)), true
		})
	case op.KindWithdrawal:
		if a.Withdraws = l.tree.ActAt(Pos(r.AtMost(uint64(p), "a position"))); a.Withdraws == nil {
			r.Failf("a note withdraws nothing")
		}
	case op.KindSchema:
		var last uint64
		total := r.Uvarint()
		n.bars = readList(r, func(gap uint64) (Pos, bool) {
			last += gap
			return Pos(last), last < uint64(p)
		})
		n.barsMore = len(n.bars) > 0 && uint64(len(n.bars)) < total
		if r.Len() > 0 {
			n.firstMissed = Pos(r.AtMost(uint64(p-1), "a position"))
		}
	}
}

func (l *Ledger) numberedGrant(n uint64) (*authority.Grant, bool) {
	g := l.tree.Numbered(n)
	return g, g != nil
}

func (l *Ledger) tip(p Pos) authority.Tip {
	e := l.log.Entry(p)
	return authority.Tip{Pos: p, ID: e.ID, Author: l.log.KeyOf(e.Author)}
}

// firstGrant is the uses of an operation by k that lacks markCites.
func (l *Ledger) firstGrant(k op.Key) []*authority.Grant {
	held := l.tree.GrantsOf(k)
	return held[:min(len(held), 1)]
}

// usesOf is the grants that the operation at p uses.
func (l *Ledger) usesOf(p Pos) []*authority.Grant {
	switch e := l.log.Entry(p); {
	case e.Kind == op.KindGenesis:
		return nil
	case mark(e.Mark)&markCites == 0:
		return l.firstGrant(l.log.KeyOf(e.Author))
	}
	return l.decode(p, l.read(p), nil).uses
}

// pastOf is the barriers among the operation at p, whose mark is m, and its ancestors.
func (l *Ledger) pastOf(p Pos, m mark) past {
	if m&markGapped == 0 {
		return past{Barriers: authority.First(m.number())}
	}
	holder := m.holder(p)
	b, ok := l.pasts[holder]
	if !ok {
		var err error
		b, err = heldSet(l.read(holder))
		l.fail(holder, err)
		if len(l.pasts) >= limit.CachedPasts {
			clear(l.pasts)
		}
		l.pasts[holder] = b
	}
	return past{b, holder}
}

func heldSet(holder oplog.Record) (authority.Barriers, error) {
	r := codec.NewReader(holder.Note)
	b := authority.ReadBarriers(&r)
	if r.Err() != nil {
		return b, fmt.Errorf("%w: %w", oplog.ErrDamaged, r.Err())
	}
	return b, nil
}

// pastOfAll is the barriers among some operations and their ancestors.
func (l *Ledger) pastOfAll(ops []Pos) past {
	sum, _ := l.summarize(ops)
	return sum
}

// summarize is pastOfAll, and the depth of an operation with those parents.
func (l *Ledger) summarize(ops []Pos) (_ past, depth uint32) {
	count := 0        // the greatest among the sets without gaps
	var holders []Pos // of the others
	l.marks, depth = l.log.AppendMarks(l.marks[:0], ops)
	for i, m := range l.marks {
		if m := mark(m); m&markGapped == 0 {
			count = max(count, m.number())
		} else if h := m.holder(ops[i]); len(holders) == 0 || holders[len(holders)-1] != h {
			holders = append(holders, h)
		}
	}
	sum := past{Barriers: authority.First(count)}
	slices.Sort(holders)
	for _, holder := range slices.Compact(holders) {
		sum = sum.join(l.pastOf(holder, markGapped))
	}
	return sum, depth + 1
}

// join is the union of two sets. It keeps the holder of one that is the union already.
func (p past) join(other past) past {
	switch both := p.Union(other.Barriers); {
	case both == other.Barriers && (other.holder != 0 || both != p.Barriers):
		return other
	case both == p.Barriers:
		return p
	default:
		return past{Barriers: both}
	}
}
