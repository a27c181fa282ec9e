package replica

import (
	"cmp"
	"context"
	"io"

	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/opfile"
	"tidewatch.example/tidewatch/internal/oplog"
)

// A Tip is the last operation on one branch of an author's chain.
type Tip struct {
	Author op.Key `json:"author"`
	Seq    uint32 `json:"seq"`
	Op     op.ID  `json:"op"`
}

// Holdings says what a replica has: these operations and their ancestors. Heads
// are short, but tell nothing to a replica that lacks them. Tips always do.
type Holdings struct {
	Heads []op.ID `json:"heads"`
	Tips  []Tip   `json:"tips"`
}

// Holdings sums up the log by its tips. Nothing may be staged.
func (r *Replica) Holdings() (Holdings, error) {
	h := Holdings{Heads: []op.ID{}, Tips: []Tip{}}
	for a := range oplog.Author(r.Log.Authors()) {
		for _, p := range r.Log.Tips(a) {
			e := r.Log.Entry(p)
			h.Tips = append(h.Tips, Tip{r.Log.KeyOf(a), e.Seq, e.ID})
		}
	}
	return h, r.Log.Err()
}

// An Export is a file that is yet to be written.
type Export struct {
	log         *oplog.Reader
	heads, tips []Pos
}

// PlanExport begins an export of the saved operations that a replica with these
// holdings lacks.
func (r *Replica) PlanExport(except Holdings) (*Export, error) {
	e := &Export{log: r.Log.Snapshot()}
	for _, id := range except.Heads {
		e.heads = append(e.heads, r.Log.Find(id))
	}
	for _, tip := range except.Tips {
		a, known := r.Log.AuthorOf(tip.Author)
		if known && !r.Log.Forked(a) && tip.Seq > r.Log.Top(a) {
			// It is ahead. Were it on a branch unknown here instead, its import would
			// report missing parents, and an export the other way round would show the fork.
			e.tips = append(e.tips, r.Log.Tips(a)...)
		} else if known {
			e.tips = append(e.tips, r.Log.Find(tip.Op))
		}
	}
	return e, r.Log.Err()
}

// Write writes the file, on any goroutine.
func (e *Export) Write(ctx context.Context, w io.Writer) error {
	held, err := e.held(ctx)
	if err != nil {
		return err
	}
	out := opfile.NewWriter(w, e.log.DB())
	first := Pos(1)
	for first <= e.log.Len() && held.has(first) {
		first++
	}
	for p, record := range e.log.Scan(first, e.log.Len()) {
		if held.has(p) {
			continue
		}
		o, err := e.log.Assemble(p, record)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := out.Write(o); err != nil {
			return err
		}
	}
	if err := e.log.Err(); err != nil {
		return err
	}
	return out.Close()
}

// held is the positions that the other replica has. Tips cover
// every author, so their chains are enough, and those are in the index.
func (e *Export) held(ctx context.Context) (bitmap, error) {
	held := make(bitmap, e.log.Len()/8+1)
	held.add(e.heads...)
	held.add(e.tips...)
	for p := e.log.Len(); p > 0 && ctx.Err() == nil; p-- {
		switch {
		case !held.has(p):
		case len(e.heads) == 0:
			held.add(e.log.Entry(p).Prev)
		default:
			record, _ := e.log.Read(p) // a failure stays in Err
			held.add(record.Parents...)
		}
	}
	return held, cmp.Or(ctx.Err(), e.log.Err())
}

type bitmap []byte

func (b bitmap) has(p Pos) bool { return b[p/8]&(1<<(p%8)) != 0 }

func (b bitmap) add(positions ...Pos) {
	for _, p := range positions {
		b[p/8] |= 1 << (p % 8)
	}
}
