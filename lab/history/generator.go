package history

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/lab/flood"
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
	Root       chain
	InGroup    chain // in its own group, if the database is partitioned
}

// A chain is the end of one key's operations in one partition.
type chain struct {
	Tip ref
	Seq uint32
}

// An edge is a history's end, from which it can be carried on.
type edge struct {
	Seed    uint64
	DB      op.ID
	Authors []author
	Head    ref // the newest operation
	Now     time.Time
	Schema  flood.Schema
	Lengths map[string]int // of each partition, if there are several
	Births  Births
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

// A generator writes operations as authors spread over a network would: each names
// the heads of what has reached its author by then.
type generator struct {
	edge
	rng       *rand.Rand
	signers   map[int]*op.Signer
	ring      [window]recent
	floor     bitmap.Pos // has reached everyone
	scratch   big.Int
	frontiers map[string]*frontier // in place of the ring, if the database is partitioned
	out       sink
}

// newGenerator carries on from an edge whose Head descends from everything.
func newGenerator(e edge, rng *rand.Rand, out sink) *generator {
	w := &generator{edge: e, rng: rng, signers: map[int]*op.Signer{}, floor: e.Head.Pos, frontiers: map[string]*frontier{}, out: out}
	w.Lengths = map[string]int{}
	w.Authors = slices.Clone(e.Authors)
	w.Births = Births{}
	maps.Copy(w.Births, e.Births)
	if e.Head.Pos > 0 {
		w.ring[e.Head.Pos%window] = recent{ref: e.Head, at: e.Now, floor: e.Head.Pos - 1}
	}
	return w
}

// signer derives a key. These keys are no secret, and serve only in the lab.
func signer(seed uint64, kind string, n int) *op.Signer {
	return op.NewSigner(sha256.Sum256(fmt.Append(nil, "tidewatch lab ", seed, " ", kind, " ", n)))
}

func (w *generator) signer(who int) *op.Signer {
	if w.signers[who] == nil {
		w.signers[who] = signer(w.Seed, "author", who)
	}
	return w.signers[who]
}

// delay draws how long an operation takes to reach someone, in a network of
// 1,000 devices with 16 peers each and 50 ms a hop. It gives about 94 parents
// at 2,000 writes a second.
func (w *generator) delay() time.Duration {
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
func (w *generator) step(rate float64) {
	w.Now = w.Now.Add(time.Duration(w.rng.ExpFloat64() / rate * float64(time.Second)))
}

// settle lets everything reach everyone, so that the next write covers it all.
func (w *generator) settle() { w.Now = w.Now.Add(time.Second) }

// heads finds what a's next operation descends from, and fills in r.
func (w *generator) heads(a *author, r *recent) (heads []ref) {
	for w.floor < w.Head.Pos && w.Now.Sub(w.ring[(w.floor+1)%window].at) >= horizon {
		w.floor++
	}
	var covered bitmap.Pos
	r.past.SetInt64(0)
	for pos := w.Head.Pos; pos > covered; pos-- {
		p, back := &w.ring[pos%window], int(r.Pos-pos)
		if r.past.Bit(back) == 1 || pos > w.floor && pos != a.Root.Tip.Pos && w.Now.Sub(p.at) < w.delay() {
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

// frontier is a partition's.
func (w *generator) frontier(partition string) *frontier {
	if w.frontiers[partition] == nil {
		w.frontiers[partition] = new(frontier)
	}
	return w.frontiers[partition]
}

// write makes an author's next operation in the root, now.
func (w *generator) write(who int, body op.Body) oracle.Stamp {
	return w.writeIn("", who, func(uint32) op.Body { return body })
}

// writeRows makes an author's next operation from a write of the traffic's, now.
func (w *generator) writeRows(who int, write flood.Write) oracle.Stamp {
	key := w.signer(who).Key()
	stamp := w.writeIn(write.Partition(), who, func(depth uint32) op.Body { return w.Births.rows(write, dotOf(key, depth)) })
	w.Births.note(write, stamp.Op, dotOf(key, stamp.Depth))
	return stamp
}

// writeIn is write for any partition, and for a body that depends on its operation's depth.
func (w *generator) writeIn(partition string, who int, bodyAt func(depth uint32) op.Body) oracle.Stamp {
	a, pos := &w.Authors[who], w.Head.Pos+1
	r := &w.ring[pos%window]
	r.Pos, r.at, r.Depth = pos, w.Now, 1
	own := &a.Root
	var parents []ref
	switch {
	case w.Schema == flood.Plain:
		parents = w.heads(a, r)
	case partition == "":
		parents = slices.Clone(w.frontier("").heads(w.Now))
	default:
		own = &a.InGroup
		parents = slices.Concat(w.frontier("").heads(w.Now), w.frontier(partition).heads(w.Now))
	}
	for _, named := range []ref{own.Tip, a.Grant} {
		if named.Pos > 0 && !slices.Contains(parents, named) {
			parents = append(parents, named)
		}
	}
	draft := op.Draft{DB: w.DB, Partition: partition, Seq: own.Seq + 1, Prev: own.Tip.ID, Time: w.Now.UnixMilli()}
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
	draft.Depth, draft.Body = r.Depth, bodyAt(r.Depth)
	if u, err := w.signer(who).Prepare(draft); err != nil {
		w.out.fail(err)
	} else {
		r.ID = u.ID()
		w.out.add(u, positions)
	}
	*own = chain{r.ref, draft.Seq}
	if w.Schema == flood.Partitioned {
		w.frontier(partition).add(r.ref, w.Now)
		w.Lengths[partition]++
	}
	w.Head = r.ref
	return oracle.Stamp{Time: draft.Time, Depth: r.Depth, Op: r.ID}
}

// grant gives a role to the authors numbered from first, once all is quiet.
func (w *generator) grant(by, first, count int, role string, scope func(i int) string) {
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
func (w *generator) end() edge {
	w.settle()
	w.write(founder, op.Merge{})
	return w.edge
}
