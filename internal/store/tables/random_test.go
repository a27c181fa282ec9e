package tables

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// Foreign keys in and out of the key, nullable, chained, two in one table, with every
// action, from a table to itself, and in a cycle of two tables.
const randomSchema = `
CREATE TABLE leaf (mid TEXT NOT NULL, n INTEGER NOT NULL, root INTEGER, stock COUNTER NOT NULL DEFAULT 0,
  PRIMARY KEY (mid, n),
  FOREIGN KEY (mid) REFERENCES mid (k) ON DELETE CASCADE,
  FOREIGN KEY (root) REFERENCES root (id));
CREATE TABLE root (id INTEGER NOT NULL, name TEXT NOT NULL DEFAULT 'a', total COUNTER NOT NULL DEFAULT 1, data BLOB, PRIMARY KEY (id));
CREATE TABLE mid (k TEXT NOT NULL, root INTEGER, x REAL NOT NULL, y REAL NOT NULL, PRIMARY KEY (k),
  CHECK (x >= 0 AND y >= 0),
  FOREIGN KEY (root) REFERENCES root (id) ON DELETE SET NULL);
CREATE TABLE bare (r REAL NOT NULL, b BLOB NOT NULL, PRIMARY KEY (r, b));
CREATE TABLE tree (id INTEGER PRIMARY KEY, up INTEGER REFERENCES tree ON DELETE CASCADE,
  side INTEGER REFERENCES tree ON DELETE SET NULL, pair TEXT REFERENCES pair ON DELETE RESTRICT);
CREATE TABLE pair (k TEXT PRIMARY KEY, tree INTEGER REFERENCES tree ON DELETE CASCADE, root INTEGER REFERENCES root ON DELETE CASCADE);`

// Made concurrently, these clash in every way.
var randomMigrations = []string{
	`ALTER TABLE root ADD COLUMN extra TEXT NOT NULL DEFAULT 'a';`,
	`ALTER TABLE root ADD COLUMN extra COUNTER NOT NULL DEFAULT 0;`,
	`ALTER TABLE root ADD COLUMN other REAL DEFAULT 0.5;`,
	`ALTER TABLE bare ADD COLUMN note TEXT;`,
	`CREATE TABLE late (id INTEGER NOT NULL, mid TEXT, PRIMARY KEY (id), FOREIGN KEY (mid) REFERENCES mid (k) ON DELETE CASCADE);`,
	`CREATE TABLE late (id TEXT NOT NULL, n COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (id));`,
	`CREATE INDEX late ON mid (root);`,
	`CREATE INDEX by_root ON leaf (root, n);`,
	`CREATE INDEX by_root ON root (name);`,
}

// A node is an operation of a random history.
type node struct {
	op.Verified
	depth   uint32
	past    map[int]bool // with itself
	version *schema.Version
	catalog *schema.Catalog // of its own past
}

type history []node

func (h history) catalog(within map[int]bool) *schema.Catalog {
	var versions []*schema.Version
	for i, n := range h {
		if within[i] && n.version != nil {
			versions = append(versions, n.version)
		}
	}
	return schema.Merge(versions)
}

// randomHistory has one author, who forks at every operation.
func randomHistory(rng *rand.Rand, size int, text string, migrations []string) history {
	g := genesisUnder(1, text)
	db := g.Op().ID
	h := history{{Verified: g, depth: 1, past: map[int]bool{0: true}, version: must(schema.CompileGenesis(db, 1, g.Op().Body.(op.Genesis)))}}
	for len(h) < size {
		n := node{depth: 2, past: map[int]bool{0: true, len(h): true}}
		d := op.Draft{DB: db, Seq: 2, Prev: db, Uses: []op.GrantRef{{Op: db}}, Time: int64(len(h)/10 + rng.IntN(5))}
		for range rng.IntN(3) {
			p := h[max(0, len(h)-1-rng.IntN(25))]
			d.Parents, n.depth = append(d.Parents, p.Op().ID), max(n.depth, p.depth+1)
			maps.Copy(n.past, p.past)
		}
		n.catalog = h.catalog(n.past)
		rows := randomRows(rng, n.catalog, d.Time)
		h.addSeen(rng, n.catalog, rows, n.depth)
		h.addAnchors(rows)
		d.Body = rows
		if rng.IntN(15) == 0 {
			d.Body = op.Schema{Text: pick(rng, migrations...)}
		}
		n.Verified = must(ledgertest.Sign(founder, d))
		var err error
		if s, ok := d.Body.(op.Schema); ok {
			n.version, err = schema.Compile(n.catalog, n.Op().ID, n.depth, s.Text)
		}
		if err == nil && !slices.ContainsFunc(h, func(m node) bool { return m.Op().ID == n.Op().ID }) {
			h = append(h, n)
		}
	}
	return h
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func randomRows(rng *rand.Rand, c *schema.Catalog, time int64) (rows op.Rows) {
	for range 1 + rng.IntN(3) {
		t := pick(rng, c.Tables...)
		change := op.Change{Table: t.Number, Verb: pick(rng, op.Insert, op.Insert, op.Update, op.Update, op.Delete), Lift: rng.Int64N(3)}
		if rng.IntN(100) == 0 {
			change.Lift = math.MaxInt64 - time
		}
		for _, k := range t.Key {
			change.Key = append(change.Key, randomValue(rng, t.Columns[k]))
		}
		cells := rng.Uint64()
		for i, column := range t.Columns {
			if column.Cell >= 0 && (change.Verb == op.Insert || change.Verb == op.Update && cells>>column.Cell&1 != 0) {
				change.Sets = append(change.Sets, op.Set{Column: i, Add: column.Counter && rng.IntN(4) > 0, Value: randomValue(rng, column)})
			}
		}
		if change.Verb == op.Update && change.Sets == nil {
			change.Verb = op.Delete
		}
		rows = append(rows, change)
	}
	return rows
}

// addAnchors has some changes follow earlier writes with the same key, whether or not those are in their past.
func (h history) addAnchors(rows op.Rows) {
	rng := rand.New(rand.NewChaCha8(h[len(h)-1].Op().ID))
	for i := range rows {
		for _, n := range h {
			others, _ := n.Op().Body.(op.Rows)
			for _, other := range others {
				if slices.Equal(other.Key, rows[i].Key) && rng.IntN(len(h)) < 2 {
					time := n.Op().Time + other.Lift
					to := max(time, int64(len(h)/10+rng.IntN(12)))
					rows[i].Anchors = append(rows[i].Anchors, op.Anchor{Time: time, Op: n.Op().ID, To: to})
				}
			}
		}
	}
}

// addSeen has changes name recent operations, whether or not those are in their past, so that references come and go.
func (h history) addSeen(rng *rand.Rand, catalog *schema.Catalog, rows op.Rows, depth uint32) {
	recent := func() node { return h[max(0, len(h)-1-rng.IntN(40))] }
	seen := func() op.Seen {
		return ledgertest.RandomSeen(rng, depth-1, func() op.Origin { return recent().origin() })
	}
	for i := range rows {
		c := &rows[i]
		ledgertest.ForgeEntry(rng, c, seen, func() op.ID { return recent().Op().ID })
		ledgertest.FitRules(catalog, c)
		if catalog.HasLives() && (c.Verb == op.Update || c.Entry == op.Replace) {
			c.Lives = h.someLives(rng, c)
		}
		for range rng.IntN(5) {
			c.References = append(c.References, pick(rng, seen(), op.MakeSeen(op.Dot{Depth: depth})))
		}
	}
}

// someLives names some of the inserts of a change's key.
func (h history) someLives(rng *rand.Rand, c *op.Change) op.Lives {
	var names []op.Life
	for _, n := range h {
		others, _ := n.Op().Body.(op.Rows)
		for place, other := range others {
			if other.Verb == op.Insert && slices.Equal(other.Key, c.Key) && rng.IntN(2) == 0 {
				names = append(names, op.LifeOf(n.Op().ID, place))
			}
		}
	}
	return op.MakeLives(names[:min(len(names), 16)]...)
}

func (n node) origin() op.Origin { return op.OriginOf(n.Op().Author, n.Op().ID, n.depth) }

func randomValue(rng *rand.Rand, c *schema.Column) op.Value {
	switch {
	case !c.NotNull && rng.IntN(4) == 0:
		return op.Value{}
	case c.Counter:
		return op.Int(pick[int64](rng, 0, 1, -7, 100, math.MaxInt64))
	case c.Type == op.TypeInt:
		return op.Int(pick[int64](rng, 0, 1, math.MinInt64))
	case c.Type == op.TypeReal:
		return op.Real(pick(rng, 0, 0.5, 1e18))
	case c.Type == op.TypeText:
		return op.Text(pick(rng, "", "a", strings.Repeat("0", 64)))
	}
	return op.Blob(pick(rng, nil, []byte{0}))
}

type naiveRow struct {
	exists bool
	shows  bool
	values map[schema.ColumnID]op.Value

	counters map[schema.ColumnID]bool // those that have been written
	named    map[[16]byte][]op.Seen   // by foreign key

	// These are known before its writes are made.
	ended  []op.Seen // by the inserts whose causes hold
	reused bool

	sources []uint64      // of the openings since the counters last became 0
	opened  bool          // since the last delete
	inserts []naiveInsert // the same
}

type naiveInsert struct {
	op.Change
	origin op.Origin
}

func (row *naiveRow) isEnded(o op.Origin) bool {
	return slices.ContainsFunc(row.ended, func(seen op.Seen) bool { return seen.Covers(o) })
}

func (row *naiveRow) admits(named []op.Seen, plain bool) bool {
	replaces := func(by naiveInsert) bool { return by.Entry == op.Replace && !plain }
	for i, insert := range row.inserts {
		isReplaced := slices.ContainsFunc(row.inserts, func(by naiveInsert) bool { return replaces(by) && by.Ends.Covers(insert.origin) })
		stands := i == len(row.inserts)-1 || !isReplaced && !row.isEnded(insert.origin)
		if stands && slices.ContainsFunc(named, func(seen op.Seen) bool { return seen.Covers(insert.origin) }) {
			return true
		}
	}
	return !row.reused && !slices.ContainsFunc(row.inserts, replaces)
}

type naiveTables map[schema.TableID]map[string]*naiveRow

// replay sorts the changes of the live operations, and makes them one by one.
func (h history) replay(live func(int) bool, isLive func(op.ID) bool) naiveTables {
	type write struct {
		*node
		op.Change
		place int
	}
	var writes []write
	for i := range h {
		if rows, ok := h[i].Op().Body.(op.Rows); ok && live(i) {
			for place, c := range rows {
				writes = append(writes, write{&h[i], c, place})
			}
		}
	}
	type name struct {
		op    op.ID
		time  int64
		table schema.TableID
		key   string
	}
	isWritten := map[name]bool{}
	for _, w := range writes {
		isWritten[name{w.Op().ID, w.Op().Time + w.Lift, w.catalog.Tables[w.Table].ID, spell(w.Key)}] = true
	}
	timeOf := func(w write) int64 {
		time := w.Op().Time + w.Lift
		for _, a := range w.Anchors {
			if isWritten[name{a.Op, a.Time, w.catalog.Tables[w.Table].ID, spell(w.Key)}] {
				time = max(time, a.To)
			}
		}
		return time
	}
	slices.SortFunc(writes, func(a, b write) int {
		return cmp.Or(cmp.Compare(timeOf(a), timeOf(b)), cmp.Compare(a.depth, b.depth),
			a.Op().ID.Compare(b.Op().ID), cmp.Compare(a.place, b.place))
	})
	tables := naiveTables{}
	isFalse := func(term op.Term) bool { return isLive(term.Op) == term.Cancelled }
	for _, w := range writes {
		row := tables.row(w.catalog.Tables[w.Table], w.Key)
		row.reused = row.reused || w.Verb == op.Delete || w.Entry == op.Again
		if slices.ContainsFunc(w.Cause, func(terms []op.Term) bool { return !slices.ContainsFunc(terms, isFalse) }) {
			row.ended = append(row.ended, w.Ends)
		}
	}
	for _, w := range writes {
		tables.write(w.catalog.Tables[w.Table], w.Change, w.origin())
	}
	return tables
}

func (n naiveTables) row(t *schema.Table, key []op.Value) *naiveRow {
	if n[t.ID] == nil {
		n[t.ID] = map[string]*naiveRow{}
	}
	if n[t.ID][spell(key)] == nil {
		n[t.ID][spell(key)] = &naiveRow{
			values: map[schema.ColumnID]op.Value{}, named: map[[16]byte][]op.Seen{}, counters: map[schema.ColumnID]bool{},
		}
	}
	return n[t.ID][spell(key)]
}

func (n naiveTables) write(t *schema.Table, c op.Change, origin op.Origin) {
	row := n.row(t, c.Key)
	row.exists = c.Verb == op.Insert || c.Verb == op.Update && row.exists
	row.shows = row.exists
	if c.Verb == op.Insert {
		maps.DeleteFunc(row.values, func(id schema.ColumnID, _ op.Value) bool { return !row.counters[id] })
	}
	for i, k := range t.Key {
		row.values[t.Columns[k].ID] = c.Key[i]
	}
	switch c.Verb {
	case op.Delete:
		row.opened, row.inserts = false, nil
	case op.Insert:
		row.inserts = append(row.inserts, naiveInsert{c, origin})
	}
	if c.Verb == op.Insert && !row.isEnded(origin) && row.reused && !row.opened {
		row.opened = true
		if c.Entry != op.Replace {
			row.sources = nil
		}
		for id := range row.counters {
			if c.Entry != op.Replace {
				row.values[id] = op.Int(0)
			}
		}
	}
	isRepeat := c.Source != 0 && slices.ContainsFunc(row.sources, func(s uint64) bool { return merge.IsSameMove(s, c.Source) })
	if !row.isEnded(origin) {
		row.sources = append(row.sources, c.Source)
	}
	for _, s := range c.Sets {
		if s.Add && isRepeat {
			s.Value = op.Int(0)
		}
		column := t.Columns[s.Column]
		if column.Counter {
			row.counters[column.ID], row.values[column.ID] = true, op.Int(row.values[column.ID].Int())
		}
		if s.Add {
			s.Value = op.Int(row.values[column.ID].Int() + s.Value.Int())
		}
		if !column.Counter || !row.isEnded(origin) {
			row.values[column.ID] = s.Value
		}
	}
	for i, fk := range t.ForeignKeys { // each has one column
		if slices.Contains(t.Key, fk.Columns[0]) && c.Verb == op.Insert {
			row.named[fk.ID] = append(row.named[fk.ID], c.Named(i))
		} else if slices.ContainsFunc(c.Sets, func(s op.Set) bool { return s.Column == fk.Columns[0] }) {
			row.named[fk.ID] = []op.Seen{c.Named(i)}
		}
	}
}

// shown is a row's values, or nil if it does not show, given which others do.
func (n naiveTables) shown(t *schema.Table, row *naiveRow) (values []op.Value) {
	if !row.shows {
		return nil
	}
	for _, column := range t.Columns {
		v, written := row.values[column.ID]
		if !written {
			v = column.Default
		}
		values = append(values, v)
	}
	for _, fk := range t.ForeignKeys {
		value := &values[fk.Columns[0]]
		parent := n[fk.Parent][spell([]op.Value{*value})]
		switch {
		case *value == op.Value{}:
		case parent != nil && parent.shows && parent.admits(row.named[fk.ID], fk.Plain()):
		case fk.Nulls():
			*value = op.Value{}
		default:
			return nil
		}
	}
	return values
}

// hide takes rows away until every one that is left may show.
func (n naiveTables) hide(c *schema.Catalog) {
	for again := true; again; {
		again = false
		for _, t := range c.Tables {
			for _, row := range n[t.ID] {
				if row.shows && n.shown(t, row) == nil {
					row.shows, again = false, true
				}
			}
		}
	}
}

func (n naiveTables) compare(t *testing.T, c *schema.Catalog, s *State) {
	t.Helper()
	n.hide(c)
	queries := []string{`SELECT name FROM sqlite_schema WHERE name NOT GLOB '_tw_*' AND name NOT GLOB 'tidewatch_*' AND name NOT GLOB 'sqlite_stat?' AND sql NOT NULL`}
	want := [][]string{{"name"}}
	for _, table := range c.Tables {
		var names []string
		for _, column := range table.Columns {
			names = append(names, column.Name)
		}
		lines := []string{strings.Join(names, " ")}
		for _, row := range n[table.ID] {
			if values := n.shown(table, row); values != nil {
				lines = append(lines, spell(values))
			}
		}
		want[0] = append(want[0], op.Text(table.Name).String())
		for _, ix := range table.Indexes {
			want[0] = append(want[0], op.Text(ix.Name).String())
		}
		queries, want = append(queries, "SELECT * FROM "+sandbox.Quote(table.Name)), append(want, lines)
	}
	for i, got := range selectRows(t, s, queries...) {
		slices.Sort(want[i][1:])
		if !slices.Equal(got, want[i]) {
			t.Fatalf("%s:\n got %q\nwant %q", queries[i], got, want[i])
		}
	}
	check(t, s.Audit(context.Background()))
}

// A run gives a history to one replica, with verdicts of its own choosing.
type run struct {
	*replica
	t         *testing.T
	rng       *rand.Rand
	history   history
	held      map[int]bool
	cancelled map[int]bool
}

func (r *run) deliver() {
	for i := r.rng.IntN(len(r.history)); !r.held[i]; {
		next := i // the earliest of its ancestors that is missing
		for p := range r.history[i].past {
			if !r.held[p] {
				next = min(next, p)
			}
		}
		r.held[next] = true
		r.admit(r.history[next].Verified)
		if r.rng.IntN(3) == 0 {
			return
		}
	}
}

func (r *run) toggle() {
	if i := r.rng.IntN(len(r.history)); r.history[i].version == nil {
		r.cancelled[i] = !r.cancelled[i]
	}
}

// view cancels what is cancelled or outside a version.
func (r *run) view(at map[int]bool) ledger.View {
	var out []Pos
	for i := range r.held {
		if r.cancelled[i] || !at[i] {
			out = append(out, r.ledger.Log().Find(r.history[i].Op().ID))
		}
	}
	slices.Sort(out)
	v := r.ledger.View()
	v.Cancelled, v.Catalog = bitmap.Set{}.With(out, nil), r.history.catalog(at)
	return v
}

// compareWithFreshFold stands in for the plain replay, which knows only rules 1. Package scenario compares a fresh fold with the slow model.
func (r *run) compareWithFreshFold(s *State, v ledger.View) {
	r.t.Helper()
	whole := func(yield func(*oplog.Reader, ledger.View) bool) { yield(r.log(), v) }
	if s.Hash() != must(Recompute(context.Background(), disktest.New(), whole, nil)) {
		r.t.Fatal("the state hash is not that of a fold from nothing")
	}
}

func (r *run) compare(s *State, at map[int]bool) {
	r.t.Helper()
	if r.history.catalog(at).HasLives() {
		r.compareWithFreshFold(s, r.view(at))
		return
	}
	live := func(i int) bool { return at[i] && !r.cancelled[i] }
	isLive := func(id op.ID) bool {
		i := slices.IndexFunc(r.history, func(n node) bool { return n.Op().ID == id })
		return live(i)
	}
	r.history.replay(live, isLive).compare(r.t, r.history.catalog(at), s)
}

func (r *run) step() {
	for range r.rng.IntN(12) {
		r.deliver()
	}
	for range pick(r.rng, 0, 0, 3, 40) {
		r.toggle()
	}
	fresh := must(r.ledger.Commit(0))
	if len(r.held) == 0 {
		return
	}
	fs := r.fs.(*disktest.FS)
	switch r.rng.IntN(8) {
	case 0:
		r.reopen(fs.Crash(r.rng))
	case 1: // a crash in the middle of a checkpoint
		fs.FailAt(fs.Calls()+r.rng.IntN(6), errInjected)
		_ = r.tables.Checkpoint()()
		r.reopen(fs.Crash(r.rng))
	case 2, 3:
		check(r.t, r.tables.Checkpoint()())
	case 4:
		fresh = ledger.Batch{}
	}
	r.advance(r.view(r.held), fresh)
	r.compare(r.state, r.held)
	if i := r.rng.IntN(len(r.history)); r.held[i] {
		r.past(pick(r.rng, r.history[i].past, r.held))
	}
}

var errInjected = errors.New("injected")

var (
	seeds       = flag.Uint64("seeds", long.Count[uint64](3, 1), "how many random histories to try")
	raisedSeeds = flag.Uint64("raised-seeds", long.Count[uint64](1, 0), "how many more to try, in which the rules are raised")
)

func (r *run) past(at map[int]bool) {
	for range 5 {
		r.toggle()
	}
	past, err := Past(context.Background(), r.flushed(), r.log(), r.view(at))
	check(r.t, err)
	defer past.Release()
	r.compare(past, at)
}

// conflicts spells the rows that do not show as they were written.
func (r *run) conflicts() string {
	var list strings.Builder
	s := r.flushed()
	for _, t := range s.Catalog.Tables {
		check(r.t, Conflicts(context.Background(), s, r.log(), []*schema.Table{t}, func(_ *schema.Table, c merge.Conflict) bool {
			fmt.Fprintf(&list, "%s %v %v %x\n", t.Name, c.Values, c.Hidden, c.Broken)
			return true
		}))
	}
	return list.String()
}

func TestAgreesWithReplay(t *testing.T) {
	t.Parallel()
	searchHistories(t, randomSchema, randomMigrations)
}

// searchHistories runs histories under rules 1, and others in which half of the migrations raise the rules.
func searchHistories(t *testing.T, text string, migrations []string) {
	plainSeeds := *seeds
	if testing.Short() {
		plainSeeds = 1
	}
	withRaises := slices.Concat(migrations, slices.Repeat([]string{schema.RaiseText(2)}, len(migrations)))
	for seed := *firstSeed; seed < *firstSeed+plainSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { searchHistory(t, seed, text, migrations) })
	}
	for seed := *firstSeed; seed < *firstSeed+*raisedSeeds; seed++ {
		t.Run(fmt.Sprint(seed, " with raises"), func(t *testing.T) { searchHistory(t, seed, text, withRaises) })
	}
}

// searchHistory compares replicas of a random history with the plain replay, and with one another.
func searchHistory(t *testing.T, seed uint64, text string, migrations []string) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(seed, 1))
	h := randomHistory(rng, 160, text, migrations)
	final := map[int]bool{}
	for i := range h {
		final[i] = h[i].version == nil && rng.IntN(4) == 0
	}
	hashes, conflicts := map[[32]byte]bool{}, map[string]bool{}
	for _, o := range []Options{
		{},
		{CacheBytes: 1, StepChanges: 3, StepBytes: 1, TailBytes: 1, BlockBytes: 1, ShardBytes: 100, ParallelRows: 2, WarmBytes: 1, AlwaysPatch: true},
		{CacheBytes: 1000, StepBytes: 2000, TailBytes: 30, BlockBytes: 200, ShardBytes: 1000, ParallelRows: 1, WarmBytes: 40 << 10, AlwaysPatch: true},
	} {
		r := &run{newReplica(t, o), t, rng, h, map[int]bool{}, map[int]bool{}}
		for len(r.held) < len(h) {
			r.step()
		}
		r.cancelled = final
		r.advance(r.view(r.held), ledger.Batch{})
		r.compare(r.state, r.held)
		hashes[r.state.Hash()], conflicts[r.conflicts()] = true, true
		whole := func(yield func(*oplog.Reader, ledger.View) bool) { yield(r.log(), r.view(r.held)) }
		hashes[must(Recompute(context.Background(), disktest.New(), whole, nil))] = true
	}
	if len(hashes) != 1 {
		t.Fatalf("%d different state hashes", len(hashes))
	}
	if len(conflicts) != 1 {
		t.Fatalf("different lists of hidden rows:\n%s", strings.Join(slices.Collect(maps.Keys(conflicts)), "\n"))
	}
}
