package tables

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// crowdedStock has an author who signs what it likes, and a function that folds its next operation.
func crowdedStock(t *testing.T) (r *replica, send func(op.Rows) op.ID) {
	r, g := newReplica(t, Options{}), genesis(stockSchema)
	r.admit(g)
	author := ledgertest.Founder(founder, g)
	return r, func(rows op.Rows) op.ID {
		author.Time++
		v := author.Next(rows)
		r.admit(v)
		r.commit()
		return v.Op().ID
	}
}

func waterWith(entry op.Entry) op.Change {
	c := stock(op.Insert, "water", add(1), note(""))[0]
	c.Entry = entry
	return c
}

func TestUsingAKeyAgainRereadsNoEarlierLives(t *testing.T) {
	r, send := crowdedStock(t)
	reuse := op.Rows{stock(op.Delete, "water")[0], waterWith(op.Again)}
	send(slices.Repeat(reuse, limit.RereadSample))
	replace := waterWith(op.Replace)
	replace.Lives = op.MakeLives(op.LifeOf(send(reuse), 1))
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("one more use has reread %v", got)
	}
	send(slices.Repeat(op.Rows{replace}, 2*limit.RereadSample))
	send(op.Rows{replace})
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("one more REPLACE has reread %v", got)
	}
}

func TestAnInsertThatRereadsACrowdOfLivesIsReported(t *testing.T) {
	r, send := crowdedStock(t)
	addition := stock(op.Update, "water", add(1))
	addition[0].Lives = op.MakeLives(op.LifeOf(send(slices.Repeat(op.Rows{waterWith(op.First)}, 2*limit.RereadSample)), 0))
	crowd := r.log().Len()
	send(addition)
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("an addition has reread %v", got)
	}
	send(op.Rows{waterWith(op.Again)}) // the first reuse of the key
	got := r.state.Rereads
	if len(got) != 1 || !slices.Equal(got[0].By, []Pos{r.log().Len()}) || !slices.Contains(got[0].Samples, crowd) {
		t.Errorf("the last insert has reread %v, want the writes at %d", got, crowd)
	}
}

// crowdSchema has every kind of constraint, and rows that can point at themselves.
const crowdSchema = `
CREATE TABLE site (id INTEGER PRIMARY KEY, beds INTEGER, n COUNTER NOT NULL DEFAULT 0);
CREATE TABLE bay (id INTEGER NOT NULL PRIMARY KEY REFERENCES site ON DELETE CASCADE, n COUNTER NOT NULL DEFAULT 0);
CREATE TABLE van (id INTEGER PRIMARY KEY, site INTEGER REFERENCES site ON DELETE CASCADE, bay INTEGER REFERENCES bay ON DELETE SET NULL,
  n COUNTER NOT NULL DEFAULT 0);
CREATE TABLE radio (id INTEGER PRIMARY KEY, channel INTEGER UNIQUE, van INTEGER REFERENCES van, n COUNTER NOT NULL DEFAULT 0);
CREATE TABLE tree (id INTEGER PRIMARY KEY, up INTEGER REFERENCES tree ON DELETE CASCADE, site INTEGER REFERENCES site, n COUNTER NOT NULL DEFAULT 0);`

func TestOneMoreInsertRereadsNoOtherLives(t *testing.T) {
	t.Parallel()
	r, g := newReplica(t, Options{}), genesis(crowdSchema)
	r.admit(g)
	r.commit()
	author, one := ledgertest.Founder(founder, g), op.Int(1)
	var inserts op.Rows
	for _, table := range r.ledger.Catalog().Tables {
		insert := op.Change{Table: table.Number, Verb: op.Insert, Key: []op.Value{one}}
		for c := 1; c < len(table.Columns); c++ {
			insert.Sets = append(insert.Sets, op.Set{Column: c, Add: table.Columns[c].Counter, Value: one})
		}
		inserts = append(inserts, insert)
	}
	send := func(times int) {
		author.Time++
		r.admit(author.Next(slices.Repeat(inserts, times)))
		r.commit()
	}
	expectNoReread := func() {
		t.Helper()
		r.tables.fold.own.sampler = sampler{}
		send(2)
		if got := r.state.Rereads; len(got) > 0 {
			t.Errorf("two more inserts of each row have reread %v", got)
		}
	}
	for range 8 {
		send(limit.RereadSample / 4)
	}
	expectNoReread()
	for i, table := range r.ledger.Catalog().Tables {
		if table.Name == "radio" { // The children of a reused key read all its inserts, under any rules.
			inserts[i].Entry = op.Again
		}
	}
	send(1)
	expectNoReread()
	for _, table := range r.ledger.Catalog().Tables {
		r.expect("SELECT n FROM "+table.Name, fmt.Sprint(2*limit.RereadSample+5))
	}
}

// crowdHistory is a chain of operations that seldom delete a row, so that many rows have several lives which show.
func crowdHistory(rng *rand.Rand, size int) history {
	g := genesis(crowdSchema)
	h := history{{Verified: g, depth: 1, version: must(schema.CompileGenesis(g.Op().ID, 1, g.Op().Body.(op.Genesis)))}}
	author, catalog := ledgertest.Founder(founder, g), h.catalog(map[int]bool{0: true})
	rarity := pick(rng, 4, 12, 50) // of the changes that hide a life
	reuseRarity := pick(rng, 1, rarity)
	for len(h) < size {
		depth := uint32(len(h) + 1)
		author.Time = int64(size + len(h) - pick(rng, 0, 0, 0, rng.IntN(size)))
		rows := randomRows(rng, catalog, author.Time)
		h.addSeen(rng, catalog, rows, depth)
		rows = slices.DeleteFunc(rows, func(c op.Change) bool {
			return c.Verb == op.Delete && rng.IntN(rarity) > 0 || c.Entry == op.Again && rng.IntN(reuseRarity) > 0
		})
		for i := range rows {
			rows[i].Lift = 0
			if rng.IntN(rarity) > 0 {
				rows[i].Ends, rows[i].References = "", slices.Repeat([]op.Seen{op.MakeSeen(op.Dot{Depth: depth})}, 2)
			}
			if rows[i].Verb == op.Update && rng.IntN(rarity) > 0 {
				rows[i].Lives = h.recentLife(rng, &rows[i])
			}
			if len(h) < size/3 { // Its parent may be yet to come.
				rows[i].References = nil
			}
		}
		if len(rows) > 0 {
			h = append(h, node{Verified: author.Next(rows), depth: depth})
		}
	}
	return h
}

// recentLife names the life of one of the last inserts of a change's row, if there is any.
func (h history) recentLife(rng *rand.Rand, c *op.Change) (life op.Lives) {
	for _, n := range h[1:] {
		for place, other := range n.Op().Body.(op.Rows) {
			begins := other.Verb == op.Insert && !other.NamesLives() && other.Table == c.Table && slices.Equal(other.Key, c.Key)
			if begins && (life == "" || rng.IntN(2) == 0) {
				life = op.MakeLives(op.LifeOf(n.Op().ID, place))
			}
		}
	}
	return life
}

// checkKeptNames compares the lives that a change to each row would name with those that the row's history gives.
func (r *run) checkKeptNames() {
	f := r.tables.fold
	for _, t := range f.catalog.Tables {
		for _, id := range []int64{0, 1, math.MinInt64} {
			k := merge.KeyOf(t.ID, []op.Value{op.Int(id)})
			row := f.own.decode(f.stateOf(k))
			for spares := range merge.AllSpares + 1 {
				if got, want := f.livesToName(k, row, spares), must(row.LivesToName(spares, &f.own.archive, f.own)); got != want {
					r.t.Fatalf("a change to row %d of %s would name %x, want %x", id, t.Name, got, want)
				}
			}
		}
	}
}

// A fold from nothing takes one step, and so judges all the lives of each row together.
func TestLivesThatComeOneByOneAgreeWithAFreshFold(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			h := crowdHistory(rng, 120)
			r := &run{newReplica(t, Options{TailBytes: pick(rng, 0, 1)}), t, rng, h, map[int]bool{}, map[int]bool{}}
			var withheld []int // These are revived later, so that writes come before the lives that they name.
			for i, n := range h {
				r.admit(n.Verified)
				r.held[i] = true
				switch choice := rng.IntN(6); {
				case choice == 0 && i > 0:
					r.cancelled[i], withheld = true, append(withheld, i)
				case choice == 1 && len(withheld) > 3:
					r.cancelled[withheld[0]], withheld = false, withheld[1:]
				case choice == 2 && i > len(h)/2:
					r.toggle()
				case choice == 3:
					continue
				}
				fresh := must(r.ledger.Commit(0))
				r.advance(r.view(r.held), fresh)
				r.compare(r.state, r.held)
				r.checkKeptNames()
			}
		})
	}
}

// Each of these inserts is a conflict, and has clashed with all the inserts before it.
func TestTheConflictsOfACrowdedRowShareTheirEarlierCounts(t *testing.T) {
	t.Parallel()
	const crowd = 3000
	r, send := crowdedStock(t)
	send(slices.Repeat(op.Rows{waterWith(op.First)}, crowd))
	s, listed, lists := r.flushed(), 0, map[**conflict.Write]bool{}
	check(t, Unsettled(t.Context(), s, r.log(), []*schema.Table{s.Catalog.TableByNumber(waterWith(op.First).Table)}, func(c conflict.Conflict) bool {
		others := c.Others()
		if listed++; len(others) != listed {
			t.Fatalf("conflict %d has clashed with %d writes", listed, len(others))
		}
		lists[&others[0]] = true
		return true
	}))
	if listed != crowd-1 || len(lists) != 1 {
		t.Errorf("got %d conflicts with %d lists of earlier counts, want %d with one", listed, len(lists), crowd-1)
	}
}

// A life's name has 64 bits, so a liar can find two inserts with one name. The test gets those by giving the fold a false id.
func TestASecondInsertWithALifesNameHidesTheChildrenThatItEnds(t *testing.T) {
	t.Parallel()
	insert := func(table int, entry op.Entry) op.Change {
		return op.Change{Table: table, Verb: op.Insert, Entry: entry, Key: []op.Value{op.Int(1)}}
	}
	r, g := newReplica(t, Options{}), genesis(`CREATE TABLE site (id INTEGER PRIMARY KEY); CREATE TABLE van (id INTEGER PRIMARY KEY REFERENCES site);`)
	r.admit(g)
	author := ledgertest.Founder(founder, g)
	first := author.Next(op.Rows{insert(0, op.First), insert(0, op.First), insert(1, op.First)})
	r.admit(first)
	r.commit()
	r.expect("SELECT id FROM van", "1") // It names no insert, and so needs a life that is not reused.

	r.admit(author.Next(op.Rows{insert(0, op.Again), insert(0, op.Again)}))
	fresh := must(r.ledger.Commit(0))
	namesake := *fresh.Ops[0].Op
	namesake.ID, fresh.Ops[0].Op = first.Op().ID, &namesake
	r.advance(r.ledger.View(), fresh)
	r.expect("SELECT id FROM van")
}
