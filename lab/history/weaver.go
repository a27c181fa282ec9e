package history

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/lab/oracle"
)

const (
	// horizon is the longest that an operation takes to reach any author.
	horizon = 210 * time.Millisecond
	// window holds the operations of two horizons at the peak rate, and to spare.
	window = 2048
)

// A ref is an operation in the log that is being written.
type ref struct {
	ID    op.ID
	Pos   bitmap.Pos
	Depth uint32
}

// An author is one key's grant and chain.
type author struct {
	Grant      ref
	GrantIndex uint32
	Tip        ref
	Seq        uint32
}

// An edge is a history's end, from which it can be carried on.
type edge struct {
	Seed    uint64
	DB      op.ID
	Authors []author
	Head    ref // the newest operation
	Now     time.Time
}

// A recent is an operation that some authors may not have seen yet.
type recent struct {
	ref
	at    time.Time
	floor bitmap.Pos // everything up to here is an ancestor
	past  big.Int    // bit k: so is the operation k places before, down to the floor
}

// A sink takes the operations in order. After a failure it ignores them.
type sink interface {
	add(u op.Unsigned, parents []bitmap.Pos)
	fail(error)
}

// A weaver writes operations as authors spread over a network would: each names
// the heads of what has reached its author by then.
type weaver struct {
	edge
	rng     *rand.Rand
	signers map[int]*op.Signer
	ring    [window]recent
	floor   bitmap.Pos // has reached everyone
	scratch big.Int
	out     sink
}

// newWeaver carries on from an edge whose Head descends from everything.
func newWeaver(e edge, rng *rand.Rand, out sink) *weaver {
	w := &weaver{edge: e, rng: rng, signers: map[int]*op.Signer{}, floor: e.Head.Pos, out: out}
	w.Authors = slices.Clone(e.Authors)
	if e.Head.Pos > 0 {
		w.ring[e.Head.Pos%window] = recent{ref: e.Head, at: e.Now, floor: e.Head.Pos - 1}
	}
	return w
}

// signer derives a key. These keys are no secret, and serve only in the lab.
func signer(seed uint64, kind string, n int) *op.Signer {
	return op.NewSigner(sha256.Sum256(fmt.Append(nil, "tidewatch lab ", seed, " ", kind, " ", n)))
}

func (w *weaver) signer(who int) *op.Signer {
	if w.signers[who] == nil {
		w.signers[who] = signer(w.Seed, "author", who)
	}
	return w.signers[who]
}

// delay draws how long an operation takes to reach someone, in a network of
// 1,000 devices with 16 peers each and 50 ms a hop. It gives about 94 parents
// at 2,000 writes a second.
func (w *weaver) delay() time.Duration {
	hops := 4
	switch n := w.rng.IntN(1000); {
	case n < 16:
		hops = 1
	case n < 240:
		hops = 2
	case n < 990:
		hops = 3
	}
	return time.Duration(hops*50-15+w.rng.IntN(25)) * time.Millisecond
}

// step lets time pass until the next write, at so many a second.
func (w *weaver) step(rate float64) {
	w.Now = w.Now.Add(time.Duration(w.rng.ExpFloat64() / rate * float64(time.Second)))
}

// settle lets everything reach everyone, so that the next write covers it all.
func (w *weaver) settle() { w.Now = w.Now.Add(time.Second) }

// heads finds what a's next operation descends from, and fills in r.
func (w *weaver) heads(a *author, r *recent) (heads []ref) {
	for w.floor < w.Head.Pos && w.Now.Sub(w.ring[(w.floor+1)%window].at) >= horizon {
		w.floor++
	}
	var covered bitmap.Pos
	r.past.SetInt64(0)
	for pos := w.Head.Pos; pos > covered; pos-- {
		p, back := &w.ring[pos%window], int(r.Pos-pos)
		if r.past.Bit(back) == 1 || pos > w.floor && pos != a.Tip.Pos && w.Now.Sub(p.at) < w.delay() {
			continue
		}
		heads = append(heads, p.ref)
		covered = max(covered, p.floor)
		r.past.Or(&r.past, w.scratch.Lsh(&p.past, uint(back))).SetBit(&r.past, back, 1)
	}
	r.floor = w.floor
	mask := w.scratch.Lsh(one, uint(r.Pos-r.floor))
	r.past.And(&r.past, mask.Sub(mask, one))
	return heads
}

var one = big.NewInt(1)

// write makes an author's next operation, now.
func (w *weaver) write(who int, body op.Body) oracle.Stamp {
	a, pos := &w.Authors[who], w.Head.Pos+1
	r := &w.ring[pos%window]
	r.Pos, r.at, r.Depth = pos, w.Now, 1
	parents := w.heads(a, r)
	for _, named := range []ref{a.Tip, a.Grant} {
		if named.Pos > 0 && !slices.Contains(parents, named) {
			parents = append(parents, named)
		}
	}
	draft := op.Draft{DB: w.DB, Seq: a.Seq + 1, Prev: a.Tip.ID, Time: w.Now.UnixMilli(), Body: body}
	if pos > 1 {
		draft.Catalog = schema.HashOfVersions(w.DB)
		draft.Uses = []op.GrantRef{{Op: a.Grant.ID, Index: a.GrantIndex}}
	}
	draft.Parents = make([]op.ID, len(parents))
	positions := make([]bitmap.Pos, len(parents))
	for i, p := range parents {
		draft.Parents[i], positions[i] = p.ID, p.Pos
		r.Depth = max(r.Depth, p.Depth+1)
	}
	draft.Depth = r.Depth
	if u, err := w.signer(who).Prepare(draft); err != nil {
		w.out.fail(err)
	} else {
		r.ID = u.ID()
		w.out.add(u, positions)
	}
	a.Tip, a.Seq = r.ref, draft.Seq
	w.Head = r.ref
	return oracle.Stamp{Time: draft.Time, Depth: r.Depth, Op: r.ID}
}

// grant gives a role to the authors numbered from first, once all is quiet.
func (w *weaver) grant(by, first, count int, role string, scope func(i int) string) {
	grants := make(op.Grants, count)
	for i := range grants {
		grants[i] = op.Grant{Key: w.signer(first + i).Key(), Role: role, Scope: scope(i)}
	}
	w.settle()
	w.write(by, grants)
	for i := range grants {
		w.Authors[first+i].Grant, w.Authors[first+i].GrantIndex = w.Head, uint32(i)
	}
}

// end closes the history with a merge of every head.
func (w *weaver) end() edge {
	w.settle()
	w.write(founder, op.Merge{})
	return w.edge
}
