package history

import (
	"context"
	"math/rand/v2"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/oracle"
)

// extend copies the history to dir, and lets more be written there.
func (h *History) extend(ctx context.Context, dir string, rng *rand.Rand, write func(context.Context, *generator)) error {
	if err := h.CopyTo(dir); err != nil {
		return err
	}
	return build(ctx, dir, func(ctx context.Context, out sink) {
		w := newGenerator(h.End, rng, out)
		w.settle()
		write(ctx, w)
	})
}

// A Branch is what one side of a partition wrote.
type Branch struct {
	Changes []oracle.Stamped
	Authors int
	Levels  int
}

// Branch makes dir a replica's folder with ops more operations than the
// history. Each side, from 0 to 3, has its own quarter of the authors.
func (h *History) Branch(ctx context.Context, dir string, seed uint64, side, ops int) (Branch, error) {
	var b Branch
	rng := rand.New(rand.NewPCG(seed, uint64(10+side)))
	err := h.extend(ctx, dir, rng, func(ctx context.Context, w *generator) {
		traffic := flood.NewGenerator(rng, h.Pools.Clone())
		authors := map[int]bool{}
		for n := 0; n < ops && ctx.Err() == nil; n++ {
			w.step(quietRate)
			write := traffic.Next()
			who := writer(rng, h.Authors(), write, side, lanes)
			authors[who] = true
			b.Changes = appendStamped(b.Changes, w.writeRows(who, write), write)
			b.Levels = max(b.Levels, int(w.Head.Depth-h.End.Head.Depth))
		}
		b.Authors = len(authors)
	})
	return b, err
}

// A Theft is a stretch of history in which a lead's stolen key enrolled puppets.
type Theft struct {
	Honest, Stolen []oracle.Stamped
	Pools          *flood.Pools // the rows that exist whether or not the theft is undone
	Len            int          // of the whole log
	// Revocation cancels all that was stolen. It is old: a steward signed it
	// before the first puppet was enrolled. Withdrawal takes it back.
	Revocation, Withdrawal *op.Op
}

// Theft makes dir a replica's folder in which puppets have written stolen
// operations, among as many honest ones.
func (h *History) Theft(ctx context.Context, dir string, seed uint64, puppets, stolen int) (*Theft, error) {
	t := &Theft{Pools: h.Pools.Clone()}
	rng := rand.New(rand.NewPCG(seed, 20))
	var steward author
	err := h.extend(ctx, dir, rng, func(ctx context.Context, w *generator) {
		thief := len(w.Authors)
		w.Authors = append(w.Authors, make([]author, 1+puppets)...)
		w.grant(firstSteward, thief, 1, "lead", everywhere)
		steward = w.Authors[firstSteward]
		for i := 0; i < puppets; i += grantsPerOp {
			w.grant(thief, thief+1+i, min(grantsPerOp, puppets-i), "coordinator", everywhere)
		}
		w.settle()
		traffic := flood.NewGenerator(rng, t.Pools)
		for n := 0; n < stolen && ctx.Err() == nil; n++ {
			w.step(quietRate)
			write := traffic.Next()
			t.Honest = appendStamped(t.Honest, w.writeRows(writer(rng, h.Authors(), write, 0, 1), write), write)
			w.step(quietRate)
			write = traffic.Next()
			t.Stolen = appendStamped(t.Stolen, w.writeRows(thief+1+n%puppets, write), write)
		}
		t.Len = int(w.end().Head.Pos)
	})
	if err != nil {
		return nil, err
	}
	if t.Revocation, err = h.signNext(&steward, op.Revocation{Grants: []op.GrantRef{{Op: steward.Root.Tip.ID}}}); err != nil {
		return nil, err
	}
	t.Withdrawal, err = h.signNext(&steward, op.Withdrawal{Revocation: t.Revocation.ID})
	return t, err
}

// signNext carries on the first steward's chain, apart from any log.
func (h *History) signNext(a *author, body op.Body) (*op.Op, error) {
	v, err := signer(h.Seed, "author", firstSteward).Sign(op.Draft{DB: h.DB(), Seq: a.Root.Seq + 1, Prev: a.Root.Tip.ID,
		Depth: a.Root.Tip.Depth + 1, Catalog: schema.HashOfVersions(h.DB()),
		Time: h.End.Now.UnixMilli(), Uses: []op.GrantRef{{Op: a.Grant.ID, Index: a.GrantIndex}}, Body: body})
	if err != nil {
		return nil, err
	}
	a.Root.Seq, a.Root.Tip = a.Root.Seq+1, ref{ID: v.Op().ID, Depth: v.Op().Depth}
	return v.Op(), nil
}
