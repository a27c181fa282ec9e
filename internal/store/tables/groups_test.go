package tables

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A group's rows point at the root's and at one another. There are few keys, so that each is used again and again.
const groupsSchema = `
CREATE TABLE site (id INTEGER PRIMARY KEY, n COUNTER NOT NULL DEFAULT 0);
CREATE TABLE stock (org TEXT NOT NULL, site INTEGER NOT NULL REFERENCES site ON DELETE CASCADE, n COUNTER NOT NULL DEFAULT 0, v INTEGER,
  PRIMARY KEY (org, site)) PARTITION BY (org);
CREATE TABLE task (org TEXT NOT NULL, id INTEGER NOT NULL, site INTEGER REFERENCES site ON DELETE SET NULL, n COUNTER NOT NULL DEFAULT 0,
  PRIMARY KEY (org, id)) PARTITION BY (org);`

var firstSeed = flag.Uint64("first", 0, "the first seed of the random histories")

// groupsHistory has causes, anchors and dots that name operations of any partition. Its three authors fork at every operation.
func groupsHistory(rng *rand.Rand, rules uint32, size int) history {
	var signers []*op.Signer
	var keys []op.Key
	for i := range byte(3) {
		signers = append(signers, op.NewSigner([32]byte{i + 1}))
		keys = append(keys, signers[i].Key())
	}
	slices.SortFunc(keys, func(a, b op.Key) int { return slices.Compare(a[:], b[:]) })
	g := must(ledgertest.Sign(founder, op.Draft{Seq: 1, Body: op.Genesis{Rules: rules, Founders: keys, Threshold: 1, Schema: groupsSchema}}))
	db := g.Op().ID
	h := history{{Verified: g, depth: 1, past: map[int]bool{0: true}, version: must(schema.CompileGenesis(db, 1, g.Op().Body.(op.Genesis)))}}
	for len(h) < size {
		n := node{depth: 2, past: map[int]bool{0: true, len(h): true}}
		d := op.Draft{DB: db, Seq: 1, Parents: []op.ID{db}, Uses: []op.GrantRef{{Op: db}}, Time: int64(len(h)/10 + rng.IntN(5))}
		d.Partition = pick(rng, schema.Root, "north", "north", "south")
		for range rng.IntN(4) {
			p := h[max(0, len(h)-1-rng.IntN(10))]
			if in := p.Op().Partition; in == schema.Root || in == d.Partition {
				d.Parents, n.depth = append(d.Parents, p.Op().ID), max(n.depth, p.depth+1)
				maps.Copy(n.past, p.past)
			}
		}
		n.catalog = h.catalog(n.past)
		rows := rowsIn(rng, d.Partition, n.catalog, d.Time)
		h.addSeen(rng, n.catalog, rows, n.depth)
		h.lowerReferences(rows, n.past)
		h.addAnchors(rows)
		h.addStrayNames(rng, rows)
		d.Body = rows
		n.Verified = must(ledgertest.Sign(pick(rng, signers...), d))
		h = append(h, n)
	}
	return h
}

func rowsIn(rng *rand.Rand, partition string, c *schema.Catalog, time int64) (rows op.Rows) {
	for len(rows) < 2 {
		for _, change := range randomRows(rng, c, time) {
			isRare := change.Verb == op.Delete && rng.IntN(3) > 0
			if inGroups(c.TableByNumber(change.Table)) == (partition == schema.Root) || isRare || change.Key[len(change.Key)-1].Int() < 0 {
				continue
			}
			if partition != schema.Root {
				change.Key[0] = op.Text(partition)
			}
			rows = append(rows, change)
		}
	}
	return rows
}

// lowerReferences makes the dots valid that name rows of the root.
func (h history) lowerReferences(rows op.Rows, past map[int]bool) {
	var most uint32
	for i, n := range h {
		if past[i] && n.Op().Partition == schema.Root {
			most = max(most, n.depth)
		}
	}
	for _, c := range rows {
		for i, seen := range c.References {
			dots := seen.AppendDots(nil)
			for k := range dots {
				dots[k].Depth = min(dots[k].Depth, most)
			}
			c.References[i] = op.MakeSeen(dots...)
		}
	}
}

// addStrayNames adds anchors on writes to other rows, and spoils the last byte of some ids in causes and anchors.
func (h history) addStrayNames(rng *rand.Rand, rows op.Rows) {
	spoil := func(id *op.ID) {
		if rng.IntN(8) == 0 {
			id[len(id)-1]++
		}
	}
	for i := range rows {
		c, other := &rows[i], pick(rng, h...).Op()
		if changes, ok := other.Body.(op.Rows); ok && rng.IntN(3) == 0 {
			time := other.Time + changes[0].Lift
			c.Anchors = append(c.Anchors, op.Anchor{Time: time, Op: other.ID, To: max(time, rng.Int64N(20))})
		}
		for k := range c.Anchors {
			spoil(&c.Anchors[k].Op)
		}
		for _, terms := range c.Cause {
			for k := range terms {
				spoil(&terms[k].Op)
			}
		}
	}
}

// without leaves out the operations of a group. It gives each operation's new index, too.
func (h history) without(group string) (kept history, indexes map[int]int) {
	indexes = map[int]int{}
	for i, n := range h {
		if n.Op().Partition == group {
			continue
		}
		indexes[i] = len(kept)
		past := map[int]bool{}
		for p := range n.past {
			past[indexes[p]] = true
		}
		n.past = past
		kept = append(kept, n)
	}
	return kept, indexes
}

func (r *run) following(f ledger.Following) ledger.View {
	v := r.view(r.held)
	v.Following = f
	return v
}

// compareGroups replays each partition that is followed as if there were only that and the root.
func (r *run) compareGroups(s *State, f ledger.Following) {
	r.t.Helper()
	if r.history.catalog(r.held).HasLives() {
		r.compareWithFreshFold(s, r.following(f))
		return
	}
	all := naiveTables{}
	for _, partition := range []string{schema.Root, "north", "south"} {
		live := func(i int) bool { return r.held[i] && !r.cancelled[i] }
		isOwn := func(i int) bool { return live(i) && r.history[i].Op().Partition == partition && f.Has(partition) }
		isLive := func(id op.ID) bool {
			i := slices.IndexFunc(r.history, func(n node) bool { return n.Op().ID == id })
			return live(i) && (isOwn(i) || r.history[i].Op().Partition == schema.Root)
		}
		for table, rows := range r.history.replay(isOwn, isLive) {
			if all[table] == nil {
				all[table] = map[string]*naiveRow{}
			}
			maps.Copy(all[table], rows)
		}
	}
	all.compare(r.t, r.history.catalog(r.held), s)
}

// speculate folds ahead some operation that could come next, if there is one.
func (r *run) speculate(f ledger.Following) *Speculation {
	s := must(r.tables.Speculate(r.view(r.held).Cancelled))
	check(r.t, s.Advance(context.Background(), r.log(), r.following(f)))
	for _, i := range r.rng.Perm(len(r.history)) {
		n := r.history[i]
		isLacking := func(p int) bool { return p != i && !r.held[p] }
		if r.held[i] || slices.ContainsFunc(slices.Collect(maps.Keys(n.past)), isLacking) {
			continue
		}
		check(r.t, s.ApplyAhead(context.Background(), n.Op(), n.catalog))
		if r.rng.IntN(2) == 0 {
			check(r.t, s.WriteOut(context.Background()))
		}
		if r.rng.IntN(3) == 0 {
			r.deliver()
		}
		if !r.held[i] && r.rng.IntN(3) > 0 {
			r.held[i] = true
			r.admit(n.Verified)
		}
		break
	}
	return s
}

// groupsStep may adopt a speculation, discard one, or crash.
func (r *run) groupsStep(before, f ledger.Following) {
	var s *Speculation
	if r.state != nil && r.rng.IntN(3) > 0 {
		s = r.speculate(before)
		defer s.Close()
	}
	for len(r.held) == 0 || r.rng.IntN(3) == 0 {
		r.deliver()
	}
	for range pick(r.rng, 0, 1, 1, 3) {
		r.toggle()
	}
	fresh := must(r.ledger.Commit(0))
	if s != nil && r.rng.IntN(4) > 0 {
		r.state.Release()
		r.state = must(r.tables.AdvanceFrom(s, r.log(), r.following(f), fresh))
	} else {
		r.advance(r.following(f), fresh)
	}
	r.compareGroups(r.state, f)
	if s != nil {
		s.Close()
	}
	switch r.rng.IntN(10) {
	case 0:
		check(r.t, r.tables.Checkpoint()())
	case 1:
		r.reopen(r.fs.(*disktest.FS).Crash(r.rng))
	case 2:
		r.toggle()
		past := must(Past(context.Background(), r.flushed(), r.log(), r.following(f)))
		defer past.Release()
		r.compareGroups(past, f)
	}
}

// A hub holds both groups, and keeps changing which it follows. A phone never has the south's operations.
func TestAGroupShowsTheSameWhateverElseIsHeld(t *testing.T) {
	t.Parallel()
	north := ledger.Following{Limited: true, Groups: []string{"north"}}
	choices := []ledger.Following{{}, {}, north, {Limited: true}, {Limited: true, Groups: []string{"south"}}}
	for i := range 2 * *seeds {
		seed, rules := *firstSeed+i/2, uint32(1+i%2)
		t.Run(fmt.Sprint(seed, " under rules ", rules), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			play := func(h history) *run {
				small := Options{CacheBytes: 1, StepChanges: 3, StepBytes: 1, TailBytes: 1, BlockBytes: 1, ShardBytes: 100, ParallelRows: 2}
				r := &run{newReplica(t, pick(rng, Options{}, small)), t, rng, h, map[int]bool{}, map[int]bool{}}
				for f := north; len(r.held) < len(h); {
					before := f
					if rng.IntN(4) == 0 {
						f = pick(rng, choices...)
					}
					r.groupsStep(before, f)
				}
				return r
			}
			h := groupsHistory(rng, rules, 15+rng.IntN(30))
			northern, indexes := h.without("south")
			hub, phone := play(h), play(northern)
			for i, own := range indexes {
				phone.cancelled[own] = hub.cancelled[i]
			}
			hashes := map[[32]byte]bool{}
			for _, r := range []*run{hub, phone} {
				r.advance(r.following(north), ledger.Batch{})
				r.compareGroups(r.state, north)
				whole := func(yield func(*oplog.Reader, ledger.View) bool) { yield(r.log(), r.following(north)) }
				hashes[r.state.Hash()] = true
				hashes[must(Recompute(context.Background(), disktest.New(), whole, nil))] = true
			}
			if len(hashes) != 1 {
				t.Fatalf("%d different state hashes", len(hashes))
			}
		})
	}
}
