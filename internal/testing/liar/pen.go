package liar

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Pen signs one branch of a key's chain, and checks nothing. Copy it to fork.
type Pen struct {
	*op.Signer
	DB    op.ID
	Grant op.GrantRef
	Seq   uint32 // of Prev
	Prev  op.ID
	Time  int64
}

// NewPen finds the grant of a member that has written nothing yet. A key that
// has none claims the founders'.
func NewPen(s *op.Signer, l *ledger.Ledger) (Pen, error) {
	pen := Pen{Signer: s, DB: l.DB(), Grant: op.GrantRef{Op: l.DB()}}
	for _, p := range l.Credentials(s.Key()) {
		o, err := l.Log().Op(p)
		if err != nil {
			return Pen{}, fmt.Errorf("reading a liar's grant: %w", err)
		}
		grants, _ := o.Body.(op.Grants)
		if i := slices.IndexFunc(grants, func(g op.Grant) bool { return g.Key == s.Key() }); i >= 0 {
			pen.Grant = op.GrantRef{Op: o.ID, Index: uint32(i)}
		}
	}
	return pen, nil
}

// Next signs the branch's next operation, which must be well formed.
func (p *Pen) Next(body op.Body, parents ...op.ID) *op.Op { return p.next(body, parents).Op() }

func (p *Pen) next(body op.Body, parents []op.ID) op.Verified {
	p.Time++
	v, err := p.Sign(op.Draft{DB: p.DB, Seq: p.Seq + 1, Prev: p.Prev, Parents: parents, Time: p.Time, Uses: []op.GrantRef{p.Grant}, Body: body})
	if err != nil {
		panic("liar: " + err.Error())
	}
	p.Seq, p.Prev = v.Op().Seq, v.Op().ID
	return v
}

// A Store is the operations that a liar can produce when asked for ancestors.
type Store map[op.ID]*op.Op

// Add keeps ops, and returns them.
func (s Store) Add(ops ...*op.Op) []*op.Op {
	for _, o := range ops {
		s[o.ID] = o
	}
	return ops
}
