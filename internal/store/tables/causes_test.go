package tables

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// forged is a replica with a genesis, and a founder who signs whatever it likes.
func forged(t *testing.T, text string) (*replica, *ledgertest.Author) {
	r, g := newReplica(t, Options{}), genesisUnder(1, text)
	r.admit(g)
	return r, ledgertest.Founder(founder, g)
}

// retyping is an insert that ends nothing, with a cause whose terms are of so many operations that do not exist.
func retyping(item string, ids int) op.Change {
	c := stock(op.Insert, item, add(1), note(""))[0]
	c.Entry, c.Ends, c.Cause = op.Again, op.MakeSeen(op.Dot{Tag: 1, Depth: 1}), make(op.Cause, limit.CauseAlternatives)
	for i := range limit.CauseAlternatives * limit.CauseTerms {
		terms := &c.Cause[i/limit.CauseTerms]
		*terms = append(*terms, op.Term{Op: sha256.Sum256(fmt.Append(nil, i%ids))})
	}
	return c
}

// A term of one byte takes 33 in a row's history, and all that a step adds to that is one value in SQLite.
func TestLongCausesDoNotStopTheFold(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes minutes under an emulator")
	}
	r, liar := forged(t, stockSchema)
	r.commit()
	before, c := r.flushed(), retyping("water", 1)
	const ops = 20
	changes := limit.BodyTerms / c.Cause.Terms()
	for range ops {
		r.admit(liar.Next(slices.Repeat(op.Rows{c}, changes)))
	}
	must(r.ledger.Commit(0))
	// A fork has the least memory.
	later, err := Past(context.Background(), before, r.log(), r.ledger.View())
	check(t, err)
	defer later.Release()
	expect(t, later, `SELECT n FROM stock`, fmt.Sprint(ops*changes))
}

func TestACauseStoresItsRowsKeyOnce(t *testing.T) {
	r, liar := forged(t, stockSchema)
	const terms = limit.CauseAlternatives * limit.CauseTerms
	r.admit(liar.Next(op.Rows{retyping(strings.Repeat("k", limit.KeyBytes), terms)}))
	r.commit()
	const storedBytes = `SELECT page_count * page_size FROM pragma_page_count, pragma_page_size`
	var bytes int
	must(fmt.Sscan(selectRows(t, r.flushed(), storedBytes)[0][1], &bytes))
	if bytes > terms*limit.KeyBytes/4 {
		t.Errorf("%d terms take %d bytes", terms, bytes)
	}
}

// While a table is dropped, its rows are not told that their causes have changed.
func TestAPastViewOfADroppedTableCountsWhatACauseNoLongerEnds(t *testing.T) {
	r, liar := forged(t, `CREATE TABLE t (k INTEGER PRIMARY KEY, a COUNTER NOT NULL DEFAULT 0, b COUNTER NOT NULL DEFAULT 0);
		CREATE TABLE other (k INTEGER PRIMARY KEY)`)
	change := func(verb op.Verb, columns ...int) op.Rows {
		c := op.Change{Verb: verb, Key: []op.Value{op.Int(1)}}
		for _, column := range columns {
			c.Sets = append(c.Sets, op.Set{Column: column, Add: true, Value: op.Int(1)})
		}
		return op.Rows{c}
	}
	r.admit(liar.Next(change(op.Insert, 1, 2)))
	ended, cause := liar.Next(change(op.Update, 2)), liar.Next(change(op.Update, 1))
	r.admit(ended)
	causeAt := r.admit(cause)
	again := change(op.Insert, 1, 2)
	again[0].Entry, again[0].Ends, again[0].Cause = op.Again, op.MakeSeen(op.Dot{Tag: ended.Op().ID.Word()}), op.Cause{{{Op: cause.Op().ID}}}
	r.admit(liar.Next(again))
	r.commit()
	r.expect(`SELECT a, b FROM t`, `3 2`)

	v := r.ledger.View()
	r.admit(liar.Next(op.Schema{Text: `DROP TABLE t`}))
	r.commit()
	v.Cancelled = bitmap.Set{}.With([]Pos{causeAt}, nil)
	past, err := Past(context.Background(), r.flushed(), r.log(), v)
	check(t, err)
	defer past.Release()
	expect(t, past, `SELECT a, b FROM t`, `2 3`)
}

func TestAnEstimateCountsTheChildrenOfARowThatIsEnteredAgain(t *testing.T) {
	const children = 100
	r, liar := forged(t, `CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE CASCADE)`)
	parent := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}}
	first := op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: 2})
	rows := op.Rows{parent}
	for i := range int64(children) {
		sets := []op.Set{{Column: 1, Value: op.Int(1)}}
		rows = append(rows, op.Change{Table: 1, Verb: op.Insert, Key: []op.Value{op.Int(i)}, Sets: sets, References: []op.Seen{first}})
	}
	r.admit(liar.Next(rows))
	r.commit()
	var e Estimator
	defer e.Close()
	parent.Entry = op.Again
	again := liar.Next(op.Rows{parent})
	if got := e.Cascade(r.state, r.state.Catalog, again.Op(), 2*children); got < children {
		t.Errorf("an insert that ends nothing is said to visit %d rows", got)
	}

	r.admit(again)
	cause := liar.Next(op.Merge{})
	causeAt := r.admit(cause)
	parent.Ends, parent.Cause = first, op.Cause{{{Op: cause.Op().ID}}}
	r.admit(liar.Next(op.Rows{parent}))
	r.commit()
	r.expect(`SELECT count(*) FROM c`, `0`)
	if got := e.VerdictChanges(r.state, r.log(), []Pos{causeAt}, 2*children); got < children {
		t.Errorf("cancelling the operation in its cause is said to visit %d rows", got)
	}
}

// The writer has not heard of the rewording.
func TestAnEstimateCountsTheChildrenOfARowThatACheckMayHide(t *testing.T) {
	const children = 100
	r, liar := forged(t, `CREATE TABLE p (id INTEGER PRIMARY KEY, n INTEGER CHECK (n > 0));
		CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE CASCADE)`)
	parent := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Int(1)}}}
	first := op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: 2})
	rows := op.Rows{parent}
	for i := range int64(children) {
		rows = append(rows, op.Change{Table: 1, Verb: op.Insert, Key: []op.Value{op.Int(i)}, Sets: parent.Sets, References: []op.Seen{first}})
	}
	r.admit(liar.Next(rows))
	r.commit()
	old := r.state.Catalog
	r.admit(liar.Next(op.Schema{Text: `ALTER TABLE p ALTER CHECK (n > 0) TO (n = 1)`}))
	r.commit()

	var e Estimator
	defer e.Close()
	update := op.Rows{{Verb: op.Update, Key: parent.Key, Sets: []op.Set{{Column: 1, Value: op.Int(2)}}}}
	if got := e.Cascade(r.state, old, liar.Next(update).Op(), 2*children); got < children || !r.state.MayCascade(old, update) {
		t.Errorf("the update is said to visit %d rows", got)
	}
}

// Each key moves one row many times, with anchors. The work of entering that row again is measured in allocations.
func TestEnteringARowOfRules1AgainIsNotQuadraticInAnchoredWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under an emulator")
	}
	work := func(keys int) float64 {
		r, granter := forged(t, `CREATE ROLE clerk GRANTED BY founder;
			CREATE TABLE p (id INTEGER PRIMARY KEY);
			CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE CASCADE);
			CREATE POLICY anything ON c USING (has_role('clerk'))`)
		orphan := op.Change{Table: 1, Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Int(1)}}}
		for key := range keys {
			liar, grant := granter.Enrol(ledgertest.Signer("anchors", fmt.Sprint(key)), "clerk", "*")
			r.admit(grant)
			first := liar.Next(op.Rows{orphan})
			r.admit(first)
			for i := range 8 {
				moved := orphan
				moved.Anchors = []op.Anchor{{Time: first.Op().Time, Op: first.Op().ID, To: first.Op().Time + int64(1e9+100*key+i)}}
				r.admit(liar.Next(op.Rows{moved}))
			}
		}
		r.commit()
		return testing.AllocsPerRun(1, func() { r.stamp(op.Rows{orphan}, 1) })
	}
	if few, many := work(25), work(100); many > 8*few {
		t.Errorf("four times as many keys take %.0f times the work", many/few)
	}
}

// The work of folding one more REPLACE of a child is measured in allocations.
func TestReplacingARowUnderAReusedParentReadsNoHistory(t *testing.T) {
	work := func(earlier int) float64 {
		r, writer := forged(t, `CREATE TABLE p (id INTEGER PRIMARY KEY);
			CREATE TABLE c (id INTEGER PRIMARY KEY, FOREIGN KEY (id) REFERENCES p ON DELETE CASCADE)`)
		key := []op.Value{op.Int(1)}
		parent := writer.Next(op.Rows{{Key: key, Entry: op.Again}})
		r.admit(parent)
		named := []op.Seen{op.MakeSeen(op.Dot{Tag: parent.Op().ID.Word()})}
		replace := func() { r.admit(writer.Next(op.Rows{{Table: 1, Key: key, Entry: op.Replace, References: named}})) }
		for range earlier {
			replace()
		}
		r.commit()
		r.expect(`SELECT id FROM c`, "1")
		return testing.AllocsPerRun(20, func() {
			replace()
			r.commit()
		})
	}
	if few, many := work(20), work(2000); many > 2*few {
		t.Errorf("a REPLACE takes %.0f allocations after 20 others, and %.0f after 2,000", few, many)
	}
}

// Another key has loaded the tree each time. The work of entering its last row again is measured in allocations.
func TestEnteringARowAgainStaysCheapAsATreeIsReloaded(t *testing.T) {
	r := founded(t, `CREATE TABLE a (id INTEGER PRIMARY KEY);
		CREATE TABLE b (id INTEGER PRIMARY KEY, a INTEGER REFERENCES a ON DELETE CASCADE);
		CREATE TABLE c (id INTEGER PRIMARY KEY, b INTEGER REFERENCES b ON DELETE CASCADE)`)
	key, up := []op.Value{op.Int(1)}, []op.Set{{Column: 1, Value: op.Int(1)}}
	leaf := op.Rows{{Table: 2, Verb: op.Insert, Key: key, Sets: up}}
	now := int64(0)
	write := func(rows op.Rows) {
		now++
		tx := Transaction{Author: founder.Key(), Catalog: r.ledger.Catalog(), Basis: r.tables.Position(), TimeMs: now, Edits: []merge.Edit{{Change: rows[0]}}}
		must(author.New(r.ledger.Desk()).Write(founder, now, must(r.tables.Stamp(tx)).Rows))
		r.commit()
	}
	reopen := func() {
		write(op.Rows{{Verb: op.Insert, Key: key}})
		write(op.Rows{{Table: 1, Verb: op.Insert, Key: key, Sets: up}})
	}
	reopen()
	for range 12 {
		write(leaf)
		write(op.Rows{{Verb: op.Delete, Key: key}})
		reopen()
	}
	const most = 10_000
	if work := testing.AllocsPerRun(1, func() { r.stamp(leaf, now) }); work > most {
		t.Errorf("one row takes %.0f allocations", work)
	}
}

// Each key enters a parent and its child, and deletes the parent. The work of entering the child again is measured in allocations.
func TestEnteringARowOfRules1AgainIsNotQuadraticInTheLivesOfAParent(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under an emulator")
	}
	key, up := []op.Value{op.Int(1)}, []op.Set{{Column: 1, Value: op.Int(1)}}
	work := func(keys int, column string) float64 {
		r, granter := forged(t, `CREATE ROLE clerk GRANTED BY founder;
			CREATE TABLE p (id INTEGER PRIMARY KEY);
			CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER, FOREIGN KEY (`+column+`) REFERENCES p ON DELETE CASCADE);
			CREATE POLICY anything ON p USING (has_role('clerk'));
			CREATE POLICY anything ON c USING (has_role('clerk'))`)
		child := op.Change{Table: 1, Verb: op.Insert, Key: key, Sets: up}
		for i := range keys {
			clerk, grant := granter.Enrol(ledgertest.Signer("lives", fmt.Sprint(i)), "clerk", "*")
			r.admit(grant)
			parent := clerk.Next(op.Rows{{Verb: op.Insert, Key: key, Entry: op.Again}})
			p := r.admit(parent)
			named, depth := child, r.ledger.Log().Entry(p).Depth
			named.References = []op.Seen{op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: depth})}
			r.admit(clerk.Next(op.Rows{named}))
			r.admit(clerk.Next(op.Rows{{Verb: op.Delete, Key: key}}))
		}
		r.commit()
		return testing.AllocsPerRun(1, func() {
			if rows, _ := r.stamp(op.Rows{child}, 1); rows[0].Entry != op.Again {
				t.Error("the insert does not say that its key is used again")
			}
		})
	}
	for _, column := range []string{"id", "p"} {
		if few, many := work(150, column), work(450, column); many > 3*few {
			t.Errorf("with a foreign key in %s, three times as many keys take %.1f times the work", column, many/few)
		}
	}
}

// Another key has entered every row of a chain again. The work of entering the row at its end is measured in allocations.
func TestEnteringARowOfRules1AgainDoesNotClimbAWholeChainThatShows(t *testing.T) {
	work := func(length int64) float64 {
		r, granter := forged(t, `CREATE ROLE clerk GRANTED BY founder;
			CREATE TABLE c (id INTEGER PRIMARY KEY, up INTEGER REFERENCES c ON DELETE CASCADE);
			CREATE POLICY anything ON c USING (has_role('clerk'))`)
		other, grant := granter.Enrol(ledgertest.Signer("chain", "other"), "clerk", "*")
		r.admit(grant)
		insert := func(id int64, up op.Value) op.Change {
			return op.Change{Verb: op.Insert, Entry: op.Replace, Key: []op.Value{op.Int(id)}, Sets: []op.Set{{Column: 1, Value: up}}}
		}
		first := other.Next(op.Rows{insert(0, op.Value{})})
		r.admit(first)
		for id := range length {
			link := insert(id+1, op.Int(id))
			link.References = []op.Seen{op.MakeSeen(op.Dot{Tag: first.Op().ID.Word()})}
			first = other.Next(op.Rows{link})
			r.admit(first)
		}
		last := insert(length, op.Int(length-1))
		r.admit(other.Next(op.Rows{{Verb: op.Delete, Key: last.Key}}))
		r.commit()
		r.expect(`SELECT count(*) FROM c`, fmt.Sprint(length))
		last.Entry = op.First
		return testing.AllocsPerRun(1, func() { r.stamp(op.Rows{last}, 1) })
	}
	if short, long := work(100), work(1000); long > 2*short {
		t.Errorf("a chain of 100 takes %.0f allocations, and one of 1,000 takes %.0f", short, long)
	}
}

func TestAChangeThatRereadsACrowdedRowIsReported(t *testing.T) {
	r, liar := forged(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER)`)
	add := op.Change{Verb: op.Update, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Add: true, Value: op.Int(1)}}}
	var rows op.Rows
	for i := range 2 * limit.RereadSample {
		rows = append(rows, op.Change{Verb: op.Insert, Key: add.Key, Sets: add.Sets, Source: uint64(i + 1)})
	}
	crowd := r.admit(liar.Next(rows))
	r.commit()
	r.admit(liar.Next(op.Rows{add}))
	r.commit()
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("an addition has reread %v", got)
	}
	last := r.admit(liar.Next(rows[:1]))
	r.commit()
	got := r.state.Rereads
	if len(got) != 1 || !slices.Equal(got[0].By, []Pos{last}) || !slices.Contains(got[0].Samples, crowd) {
		t.Errorf("the insert at %d has reread %v, want the writes at %d", last, got, crowd)
	}
}
