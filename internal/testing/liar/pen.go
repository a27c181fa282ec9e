package liar

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/access"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Pen signs one branch of a key's chain, and checks nothing. Copy it to fork.
type Pen struct {
	*op.Signer
	DB        op.ID
	Partition string
	Grant     op.GrantRef
	Seq       uint32 // of Prev
	Prev      op.ID
	Time      int64

	Depth   uint32   // the greater of Prev's and that of the operation that made Grant
	Catalog [32]byte // of every operation that it signs; zero for that of the genesis alone

	// Past has the operation that made Grant, and Prev if the key had written before it
	// was stolen. A liar needs them in order to name them on a link.
	Past []*op.Op
}

// A Parent is what a pen must know of an operation in order to name it.
type Parent struct {
	ID    op.ID
	Depth uint32
}

// Parents is the operations as parents.
func Parents(ops ...*op.Op) []Parent {
	parents := make([]Parent, len(ops))
	for i, o := range ops {
		parents[i] = Parent{o.ID, o.Depth}
	}
	return parents
}

// NewPen finds the grant of a member that has written nothing yet. A key that
// has none claims the founders'.
func NewPen(s *op.Signer, l *ledger.Ledger) (Pen, error) {
	pen := Pen{Signer: s, DB: l.DB(), Grant: op.GrantRef{Op: l.DB()}, Depth: 1}
	var shown []ledger.Pos
	if credentials := access.New(l.Roster()).Credentials(s.Key()); len(credentials) > 0 {
		shown = credentials[0]
	}
	for _, p := range shown {
		o, err := l.Log().Op(p)
		if err != nil {
			return Pen{}, fmt.Errorf("reading a liar's grant: %w", err)
		}
		grants, _ := o.Body.(op.Grants)
		if i := slices.IndexFunc(grants, func(g op.Grant) bool { return g.Key == s.Key() }); i >= 0 {
			pen.Grant = op.GrantRef{Op: o.ID, Index: uint32(i)}
			pen.Depth, pen.Catalog = o.Depth, o.Catalog
			pen.Past = []*op.Op{o}
		}
	}
	return pen, nil
}

// Next signs the branch's next operation, which must be well formed.
func (p *Pen) Next(body op.Body, parents ...Parent) *op.Op { return p.next(body, parents).Op() }

func (p *Pen) next(body op.Body, parents []Parent) op.Verified {
	p.Time++
	d := op.Draft{DB: p.DB, Partition: p.Partition, Seq: p.Seq + 1, Prev: p.Prev, Depth: p.Depth + 1, Time: p.Time, Uses: []op.GrantRef{p.Grant}, Body: body}
	d.Catalog = cmp.Or(p.Catalog, schema.HashOfVersions(p.DB))
	for _, parent := range parents {
		d.Parents = append(d.Parents, parent.ID)
		d.Depth = max(d.Depth, parent.Depth+1)
	}
	v, err := p.Sign(d)
	if err != nil {
		panic("liar: " + err.Error())
	}
	p.Seq, p.Prev, p.Depth = d.Seq, v.Op().ID, d.Depth
	return v
}
