package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/authority"
	"tidewatch.example/tidewatch/internal/oplog"
)

// A Past is view(at, from) with its verdicts settled, and the slow part to come.
type Past struct {
	judged View
	log    *oplog.Reader
	heads  []Pos
	at     []Pos
	atPast authority.Barriers
}

// PastView begins view(at, from): the operations at and their ancestors, judged
// by the barriers among from and their ancestors. An empty list stands for all
// that is saved. Nothing may be staged. The cost is that of the verdicts that
// differ from today's.
func (l *Ledger) PastView(at, from []Pos) (*Past, error) {
	if len(l.staged) > 0 {
		return nil, errors.New("a past view was asked for while operations are staged")
	}
	for _, p := range slices.Concat(at, from) {
		if p == 0 || p > l.view.Len {
			return nil, fmt.Errorf("%w: no operation is saved at position %d", ErrNotFound, p)
		}
	}
	judged := l.view
	if len(from) > 0 {
		judged = l.rejudge(l.view, l.pastOfAll(from).Barriers)
	}
	judged.Generation = ^l.view.Generation
	return &Past{judged, l.log.Snapshot(), l.log.Heads(), slices.Clone(at), l.pastOfAll(at).Barriers}, l.failure()
}

// View finishes the view, on any goroutine. It reads the log back as far as the
// earliest operation outside the version. Those operations are among Cancelled,
// and their grants and revocations are Absent. Catalog is the version's, and
// Len stays today's.
func (p *Past) View(ctx context.Context) (View, error) {
	v := p.judged
	if len(p.at) == 0 {
		return v, nil
	}
	left := newBitmap(v.Len)
	var chunk []Pos
	err := outside(interruptible{ctx, p.log}, v.Len, p.heads, p.at, func(q Pos) {
		left.set(q)
		if chunk = append(chunk, q); len(chunk) == 1<<16 {
			v.Cancelled, chunk = v.Cancelled.With(chunk, nil), chunk[:0]
		}
	})
	if err != nil {
		return View{}, fmt.Errorf("finding a past version: %w", err)
	}
	v.Cancelled = v.Cancelled.With(chunk, nil)
	v.verdicts = v.authority().Within(func(q Pos) bool { return !left.has(q) })
	v.AuthorityHash, v.Catalog = v.verdicts.Hash(), v.schemas.under(p.atPast)
	return v, nil
}

type records interface {
	Read(Pos) (oplog.Record, error)
}

type interruptible struct {
	ctx context.Context
	log records
}

func (r interruptible) Read(p Pos) (oplog.Record, error) {
	if err := r.ctx.Err(); err != nil {
		return oplog.Record{}, err
	}
	return r.log.Read(p)
}

// outside visits, from last backwards, the operations that are neither in
// version nor its ancestors. It stops when none of heads and their ancestors is
// still in doubt, so given the heads of the log it visits them all.
//
// Children come after their parents, so an operation's side is known when its
// turn comes.
func outside(log records, last Pos, heads, version []Pos, visit func(Pos)) error {
	inside, reached := newBitmap(last), newBitmap(last)
	doubts := 0
	note := func(ps []Pos, in bool) {
		for _, p := range ps {
			switch {
			case inside.has(p):
			case in:
				if inside.set(p); reached.has(p) {
					doubts--
				}
			case !reached.has(p):
				reached.set(p)
				doubts++
			}
		}
	}
	note(heads, false)
	note(version, true)
	for p := last; doubts > 0; p-- {
		r, err := log.Read(p)
		if err != nil {
			return err
		}
		if note(r.Parents, inside.has(p)); !inside.has(p) {
			if reached.has(p) {
				doubts--
			}
			visit(p)
		}
	}
	return nil
}

type bitmap []uint64

func newBitmap(last Pos) bitmap { return make(bitmap, last/64+1) }
func (b bitmap) set(p Pos)      { b[p/64] |= 1 << (p % 64) }
func (b bitmap) has(p Pos) bool { return b[p/64]&(1<<(p%64)) != 0 }
