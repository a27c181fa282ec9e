package tables

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var churnSeeds = flag.Int("churn-seeds", long.Count(4, 1), "how many tables TestIndexesFollowTheirTable draws")

// A churn writes thousands of random rows to one random table, and keeps in a map what the table should hold.
type churn struct {
	*replica
	rng     *rand.Rand
	longest int // TEXT or BLOB
	rows    map[string][]op.Value
	keys    [][]op.Value // of rows
	names   int          // how many columns and indexes have been named
}

func (c *churn) table() *schema.Table { return c.ledger.Catalog().Table("t") }

func (c *churn) newColumn() string {
	c.names++
	return fmt.Sprint("c", c.names, " ", pick(c.rng, "TEXT", "TEXT DEFAULT 'a default'", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM",
		"INTEGER", "INTEGER DEFAULT 300", "REAL", "REAL DEFAULT 2", "NUMERIC", "BLOB", "BOOLEAN", "DATETIME", ""))
}

func (c *churn) newIndex() string {
	column := func() string { return pick(c.rng, c.table().Columns...).Name }
	first := column()
	on := pick(c.rng, "("+first+")", "("+first+", "+column()+")")
	if c.rng.IntN(8) == 0 {
		on = pick(c.rng, "("+first+" DESC)", "("+first+" COLLATE NOCASE)", "("+first+" COLLATE BINARY)", "(length("+first+"))", on+" WHERE "+column()+" > 5")
	}
	c.names++
	return fmt.Sprint("CREATE INDEX i", c.names, " ON t ", on)
}

// value draws until the column can hold the value.
func (c *churn) value(column *schema.Column) op.Value {
	for {
		integer := int64(c.rng.Uint64()) >> c.rng.IntN(64)
		text := strings.Repeat(pick(c.rng, "x", "x", "X", "é"), c.rng.IntN(1+c.longest>>c.rng.IntN(8))) + fmt.Sprint(integer % 1e5)[1:] + pick(c.rng, "", "", " ")
		real := pick(c.rng, float64(integer), float64(integer)/4, 1<<47, -1<<47, 1<<63, -1<<63, math.MaxFloat64, math.SmallestNonzeroFloat64)
		v := pick(c.rng, op.Int(integer), op.Real(real), op.Text(text), op.Blob([]byte(text)), op.Value{})
		isKey := column.Cell < 0
		if isNull := v.Type() == op.TypeNull; isNull && !isKey || !isNull && column.Holds(v) {
			return v
		}
	}
}

// change draws an insert, an update or a delete. Of ten changes, so many are inserts and so many deletes.
func (c *churn) change(inserts, deletes int, written map[string]bool) (_ op.Change, ok bool) {
	t, kind := c.table(), c.rng.IntN(10)
	change, place := op.Change{Table: t.Number, Verb: op.Insert}, len(c.keys)
	if kind < inserts || place == 0 {
		for _, n := range t.Key {
			change.Key = append(change.Key, c.value(t.Columns[n]))
		}
	} else {
		place = c.rng.IntN(place)
		change.Key, change.Verb = c.keys[place], op.Update
		if kind < inserts+deletes {
			change.Verb = op.Delete
		}
	}
	for n, column := range t.Columns {
		if column.Cell >= 0 && (change.Verb == op.Insert || change.Verb == op.Update && c.rng.IntN(2) == 0) {
			change.Sets = append(change.Sets, set(n, c.value(column)))
		}
	}
	key := spell(change.Key)
	if written[key] || change.Verb == op.Insert && c.rows[key] != nil || c.ledger.Catalog().Validate(&change) != nil {
		return change, false
	}
	written[key] = true
	switch change.Verb {
	case op.Insert:
		c.rows[key], c.keys = make([]op.Value, len(t.Columns)), append(c.keys, change.Key)
		for i, n := range t.Key {
			c.rows[key][n] = change.Key[i]
		}
	case op.Delete:
		delete(c.rows, key)
		c.keys = slices.Delete(c.keys, place, place+1)
	}
	for _, s := range change.Sets {
		c.rows[key][s.Column] = s.Value
	}
	return change, true
}

func (c *churn) writeSome(inserts, deletes int) {
	var changes op.Rows
	written := map[string]bool{}
	for range 1 + c.rng.IntN(150>>c.rng.IntN(3)) {
		if change, ok := c.change(inserts, deletes, written); ok {
			changes = append(changes, change)
		}
	}
	if len(changes) > 0 {
		c.write(founder, int64(c.log().Len()), changes)
	}
}

// alter makes a schema change, if the schema allows it.
func (c *churn) alter(sql string) {
	if _, err := author.New(c.ledger.Desk()).Write(founder, 1, op.Schema{Text: sql}); err != nil {
		return
	}
	c.t.Log(sql)
	c.commit()
	for key, row := range c.rows {
		for _, column := range c.table().Columns[len(row):] {
			c.rows[key] = append(c.rows[key], column.Default)
		}
	}
}

// cancelAndRevive takes a third of the latest row changes away by way of a speculation, and brings them back.
func (c *churn) cancelAndRevive() {
	v := c.ledger.View()
	var cancelled []Pos
	for p := max(v.Len, 42) - 40; p <= v.Len; p++ {
		if c.log().Entry(p).Kind == op.KindRows && c.rng.IntN(3) == 0 {
			cancelled = append(cancelled, p)
		}
	}
	v.Cancelled = v.Cancelled.With(cancelled, nil)
	guess := must(c.tables.Speculate(v.Cancelled))
	check(c.t, errors.Join(guess.Advance(c.t.Context(), c.log(), v), guess.WriteOut(c.t.Context())))
	s := must(c.tables.AdvanceFrom(guess, c.log(), v, ledger.Batch{}))
	check(c.t, s.Audit(c.t.Context()))
	s.Release()
	c.advance(c.ledger.View(), ledger.Batch{})
}

func (c *churn) wanted() (lines []string) {
	for _, row := range c.rows {
		lines = append(lines, spell(row))
	}
	slices.Sort(lines)
	return lines
}

// The table grows, is rewritten, shrinks to nothing and grows into its free pages, while its schema changes and
// the power fails. Audit has SQLite check the trees.
func TestIndexesFollowTheirTable(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*churnSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, folder := rand.New(rand.NewPCG(seed, 46)), disktest.New()
			c := &churn{rng: rng, longest: pick(rng, 10, 100, 400, 1100, 3000), rows: map[string][]op.Value{}}
			columns := c.newColumn() + ", " + c.newColumn()
			create := "CREATE TABLE t " + fmt.Sprintf(pick(rng, "(k INTEGER PRIMARY KEY, %s)", "(%s, k INTEGER PRIMARY KEY)", "(k TEXT PRIMARY KEY, %s)",
				"(%s, k BLOB PRIMARY KEY)", "(k PRIMARY KEY, %s)", "(j INT, %s, k TEXT, PRIMARY KEY (k, j))", "(j INT, k TEXT, %s, PRIMARY KEY (j DESC, k))"), columns)
			t.Log(create)
			c.replica = founded(t, create)
			c.options = Options{WarmBytes: pick(rng, 1, 1<<16, 0), AlwaysPatch: rng.IntN(3) > 0, CacheShare: pick(rng, 1, 8), ParallelRows: pick(rng, 0, 20)}
			c.reopen(folder)
			c.commit()
			c.alter(c.newIndex())
			for _, mix := range [][2]int{{9, 0}, {3, 2}, {0, 10}, {8, 1}} {
				held, wanted := c.state.Retain(), c.wanted()
				for range 50 {
					c.writeSome(mix[0], mix[1])
					switch rng.IntN(40) {
					case 0:
						c.alter(pick(rng, c.newIndex(), "ALTER TABLE t ADD "+c.newColumn()))
					case 1, 2, 3:
						c.alter(fmt.Sprint("DROP INDEX i", 1+rng.IntN(c.names)))
					case 4:
						folder = folder.Crash(rng)
						held, wanted = nil, nil
						c.reopen(folder)
						c.commit()
					case 5:
						c.cancelAndRevive()
					case 6, 7, 8, 9, 10, 11:
						check(t, c.tables.Checkpoint()())
					}
				}
				c.expect("SELECT * FROM t", c.wanted()...)
				if held != nil {
					expect(t, held, "SELECT * FROM t", wanted...)
					held.Release()
				}
			}
		})
	}
}

func TestAuditFindsAnIndexThatDiffersFromItsTable(t *testing.T) {
	row, other := []op.Value{op.Text("k"), op.Text("a")}, []op.Value{op.Text("k"), op.Text("b")}
	for name, edit := range map[string][2][]op.Value{"lacks an entry": {row, nil}, "has one too many": {nil, other}, "has a wrong one": {row, other}} {
		r := founded(t, `CREATE TABLE t (k TEXT PRIMARY KEY, a TEXT); CREATE INDEX i ON t (a);`)
		r.write(founder, 1, op.Rows{{Verb: op.Insert, Key: row[:1], Sets: []op.Set{set(1, row[1])}}})
		f := r.tables.fold
		r.tables.transact(func() { f.db.edit(f.tables[0].trees[1:], edit[0], edit[1]) })
		r.commit()
		if err := r.state.Audit(t.Context()); !errors.Is(err, ErrDamaged) {
			t.Errorf("an index %s, and the audit says: %v", name, err)
		}
	}
}

func TestAuditFindsAFullTextIndexThatDiffersFromItsTable(t *testing.T) {
	for _, edit := range []string{"DELETE FROM search", "UPDATE search SET a = 'b'", "INSERT INTO search (rowid, a) VALUES (7, 'a')"} {
		r := founded(t, `CREATE TABLE t (k TEXT PRIMARY KEY, a TEXT); CREATE VIRTUAL TABLE search USING fts5(a, content = 't');`)
		r.write(founder, 1, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Text("k")}, Sets: []op.Set{set(1, op.Text("a"))}}})
		if err := r.state.Audit(t.Context()); err != nil {
			t.Fatal(err)
		}
		d := r.tables.fold.db
		r.tables.transact(func() { d.ok(d.conn.Exec(edit)) })
		r.commit()
		if err := r.state.Audit(t.Context()); !errors.Is(err, ErrDamaged) {
			t.Errorf("after %s, the audit says: %v", edit, err)
		}
	}
}
