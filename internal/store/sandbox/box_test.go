package sandbox

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// bins has its key last and out of order, where SQLite stores it first.
const moreTables = `
CREATE TABLE bins (n COUNTER NOT NULL DEFAULT 0, weight REAL, data BLOB, m COUNTER NOT NULL DEFAULT 0,
	b INTEGER NOT NULL, a REAL NOT NULL, PRIMARY KEY (a, b));
CREATE TABLE notes (id INTEGER NOT NULL, body TEXT, PRIMARY KEY (id));
CREATE TABLE copies (id INTEGER NOT NULL, body TEXT, PRIMARY KEY (id));`

const rows = `
CREATE TABLE _tw_secret (id INTEGER NOT NULL, body TEXT, PRIMARY KEY (id)) WITHOUT ROWID;
CREATE TABLE tidewatch_grants (key TEXT);
INSERT INTO _tw_secret VALUES (7, 'classified');
INSERT INTO tidewatch_grants VALUES ('k');
INSERT INTO shelters (org, id, name, lat, lon, capacity, occupancy) VALUES ('o', 's', 'School', 1, 2.5, 100, 10), ('o', 't', 'Hall', 3, 4, 50, 0);
INSERT INTO supplies VALUES ('o', 'o', 's', 'water', 100, ''), ('o', 'o', 't', 'rice', 7, '');
INSERT INTO tasks VALUES ('o', 'k', 'Carry', 3, 'open', 'o', 's');
INSERT INTO assignments VALUES ('o', 'k', 'v', 'assigned', '');
INSERT INTO bins VALUES (5, 2, x'01', 6, 1, 2);
INSERT INTO notes VALUES (1, 'one');`

type fixture struct {
	testing.TB
	*Box
	fs      *disktest.FS
	store   *pages.Store
	snap    *pages.Snapshot
	catalog *schema.Catalog
	shapes  map[string]*Shape
}

// founder is a Device that may do anything.
type founder struct{ Device }

func (founder) MayDefine() error                           { return nil }
func (founder) HoldsElsewhere(func(schema.Held) bool) bool { return false }
func (founder) FollowsAll() bool                           { return true }

func (f *fixture) version() Version {
	return Version{Pages: f.snap, Catalog: f.catalog, Device: founder{}}
}

// reshape brings the real tables up to a catalog that has only added to them.
func (f *fixture) reshape(c *schema.Catalog) {
	f.catalog = c
	for _, table := range c.Tables {
		if f.shapes[table.Name] == nil {
			f.shapes[table.Name] = new(Shape)
		}
		must(f, f.shapes[table.Name].Complete(f.store.Writer().Conn, table, func() {}))
	}
	f.commit("")
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func compileCatalog(t testing.TB, text string) *schema.Catalog {
	v, err := schema.Compile(nil, op.ID{1}, 1, text)
	must(t, err)
	return schema.Merge([]*schema.Version{v})
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, shapes: map[string]*Shape{}, fs: disktest.New(), catalog: compileCatalog(t, examples.Flood+moreTables)}
	f.open()
	f.reshape(f.catalog)
	f.commit(rows)
	return f
}

func (f *fixture) open() {
	store, err := pages.Open(f.fs, "tables.db")
	must(f, err)
	f.store, f.snap, f.Box = store, store.Publish(), New(store)
	f.Cleanup(func() { f.Close(); store.Close() })
}

// commit writes to the real tables.
func (f *fixture) commit(sql string) {
	f.Helper()
	must(f, f.store.Writer().Exec(sql))
	f.snap.Release()
	f.snap = f.store.Publish()
}

func (f *fixture) ask(sql string, params ...op.Value) (string, error) {
	result, _, err := f.Query(context.Background(), f.version(), Statement{SQL: sql, Params: params})
	return fmt.Sprint(result.Rows), err
}

func (f *fixture) begin() *Scratch {
	f.Helper()
	s, err := f.Scratch(f.version())
	must(f, err)
	must(f, s.Begin())
	return s
}

func TestQueries(t *testing.T) {
	f := newFixture(t)
	for sql, want := range map[string]string{
		`SELECT count(*) FROM sqlite_master WHERE name LIKE '%secret'`: `[[0]]`,
		`SELECT * FROM pragma_table_info('_tw_' || 'secret')`:          `[]`,
		`SELECT * FROM bins`: `[[5 2 x'01' 6 1 2]]`,
		`SELECT NULL, '', x'', typeof(weight) FROM bins; -- done`:                                            `[[NULL "" x'' "real"]]`,
		`WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i+1 FROM n WHERE i < 3) SELECT i FROM n`:        `[[1] [2] [3]]`,
		`SELECT id, sum(capacity) OVER (ORDER BY id) FROM shelters`:                                          `[["s" 100] ["t" 150]]`,
		`SELECT value, '{"a":2}' ->> 'a', sqrt(9) FROM json_each('[1]')`:                                     `[[1 2 3]]`,
		`SELECT count(*) FROM json_tree('[1,[2]]'), tidewatch_grants`:                                        `[[4]]`,
		`SELECT '_tw_secret' AS _tw_x, sqlite_version() > '3' FROM notes a JOIN notes b USING (id)`:          `[["_tw_secret" 1]]`,
		`SELECT item FROM supplies INDEXED BY supplies_by_shelter WHERE shelter_org = 'o' AND shelter = 't'`: `[["rice"]]`,
	} {
		if got, err := f.ask(sql); got != want || err != nil {
			t.Errorf("%s\n got %s, %v\nwant %s", sql, got, err, want)
		}
	}
}

func TestParameters(t *testing.T) {
	f := newFixture(t)
	params := []op.Value{op.Int(-1), op.Real(0.5), op.Text("é\x00x"), op.Text(""), op.Blob(nil), {}}
	if got, err := f.ask(`SELECT ?, ?, ?, ?, ?, ?`, params...); got != fmt.Sprint([][]op.Value{params}) {
		t.Error(got, err)
	}
	result, _, err := f.Query(t.Context(), f.version(), Statement{
		SQL: `SELECT :a, ?, @b, :a AS again`, Params: params[:1], Named: map[string]op.Value{"a": op.Int(1), "b": op.Int(2)},
	})
	if got := fmt.Sprint(result.Columns, result.Rows); got != `[:a ? @b again] [[1 -1 2 1]]` {
		t.Error(got, err)
	}
	for _, n := range []int{1, 3} {
		if _, err := f.ask(`SELECT ?, ?`, params[:n]...); !errors.Is(err, ErrSyntax) {
			t.Errorf("%d values for 2 parameters: %v", n, err)
		}
	}
}

var escapes = map[string]error{
	`SELECT * FROM _tw_secret`:                                                 schema.ErrForbidden,
	`SELECT count(*) FROM main."_TW_secret"`:                                   schema.ErrForbidden,
	`SELECT 1 FROM (SELECT 7 id) JOIN _tw_secret USING (id)`:                   schema.ErrForbidden,
	`SELECT 1 FROM (SELECT 7 id) NATURAL JOIN'_tw_secret'`:                     schema.ErrForbidden,
	`SELECT id FROM (SELECT 0 id) FULL JOIN [_TW_SECRET] USING (id)`:           schema.ErrForbidden,
	`SELECT (7, 'classified') IN _tw_secret`:                                   schema.ErrForbidden,
	`WITH tidewatch_x AS (SELECT * FROM _tw_secret) SELECT * FROM tidewatch_x`: schema.ErrForbidden,
	`INSERT INTO notes SELECT * FROM _tw_secret`:                               schema.ErrForbidden,
	`UPDATE notes SET body = s.body FROM _tw_secret s`:                         schema.ErrForbidden,
	`DELETE FROM notes RETURNING (SELECT body FROM _tw_secret)`:                schema.ErrForbidden,
	`DELETE FROM _tw_secret`:                                                   schema.ErrForbidden,
	`INSERT INTO tidewatch_grants VALUES ('mine')`:                             schema.ErrForbidden,
	`UPDATE tidewatch_grants SET key = 'mine'`:                                 schema.ErrForbidden,
	`SELECT * FROM pragma_integrity_check`:                                     schema.ErrForbidden,
	`EXPLAIN SELECT * FROM _tw_secret`:                                         schema.ErrForbidden,
	`EXPLAIN PRAGMA writable_schema = ON`:                                      schema.ErrForbidden,
	`EXPLAIN VACUUM`:                                                           nil,
	`; /* */ pragma writable_schema = ON`:                                      schema.ErrForbidden,
	"\xef\xbb\xbfVACUUM":                                                       schema.ErrForbidden,
	`ATTACH 'file:x?vfs=os' AS x`:                                              schema.ErrForbidden,
	`VACUUM INTO 'file:x?vfs=os'`:                                              schema.ErrForbidden,
	`SELECT * FROM sqlite_master, notes`:                                       schema.ErrForbidden,
	`SELECT * FROM sqlite_temp_master`:                                         schema.ErrForbidden,
	`PRAGMA user_version = 1`:                                                  schema.ErrForbidden,
	`PRAGMA recursive_triggers = ON`:                                           schema.ErrForbidden,
	`ANALYZE`:                                                                  schema.ErrForbidden,
	`BEGIN`:                                                                    schema.ErrForbidden,
	`COMMIT`:                                                                   schema.ErrForbidden,
	`ROLLBACK`:                                                                 schema.ErrForbidden,
	`SELECT 1; COMMIT`:                                                         ErrSyntax,
	"SELECT 1\x00; COMMIT":                                                     ErrSyntax,
	`SELECT * FROM sqlite_dbpage`:                                              ErrSyntax,
	`SELECT * FROM dbstat`:                                                     ErrSyntax,
	`SELECT * FROM bytecode('SELECT 1')`:                                       ErrSyntax,
	`SELECT load_extension('x')`:                                               ErrSyntax,
	`SELECT readfile('key')`:                                                   ErrSyntax,
	`SELECT json('{')`:                                                         ErrSyntax,
	`SELEC 1`:                                                                  ErrSyntax,
	` -- nothing`:                                                              ErrSyntax,
}

func TestEscapes(t *testing.T) {
	f := newFixture(t)
	for sql, want := range escapes {
		if got, err := f.ask(sql); !errors.Is(err, want) {
			t.Errorf("query %s: %s, %v; want %v", sql, got, err, want)
		}
		s := f.begin()
		if _, err := s.Run(t.Context(), Statement{SQL: sql}); !errors.Is(err, want) {
			t.Errorf("exec %s: %v; want %v", sql, err, want)
		}
		must(t, s.Keep())
		s.Close()
	}
	if _, err := f.ask(`WITH x AS (SELECT 1) DELETE FROM notes`); !errors.Is(err, schema.ErrForbidden) {
		t.Errorf("a query wrote: %v", err)
	}
}

const forever = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n) `

// hog needs more than a connection's heap, in values that are each allowed.
var hog = `SELECT max(` + strings.Repeat(`zeroblob(9000000 + id) || 'x', `, 10) + `1) FROM notes`

func TestRunawaysAreErrors(t *testing.T) {
	f := newFixture(t)
	for name, sql := range map[string]string{
		"a large value":   `SELECT zeroblob(100000000)`,
		"a large result":  forever + `SELECT zeroblob(1000000) FROM n`,
		"the heap":        hog,
		"a long text":     `SELECT 1` + strings.Repeat(" ", limit.SQLBytes),
		"deep expression": `SELECT 1` + strings.Repeat("+1", 100_000),
		"deep subqueries": strings.Repeat("SELECT * FROM (", 400) + "SELECT 1" + strings.Repeat(")", 400),
		"deep JSON":       `SELECT json_patch(j, j) FROM (SELECT printf('%.*c', 999, '[') || printf('%.*c', 999, ']') j)`,
	} {
		_, err := f.ask(sql)
		if err != nil && !errors.Is(err, op.ErrTooLarge) && !errors.Is(err, ErrSyntax) || err == nil && !strings.HasPrefix(name, "deep") {
			t.Errorf("%s: %.200v", name, err)
		}
		t.Logf("%s: %.200v", name, err)
		if got, err := f.ask(`SELECT body FROM notes`); got != `[["one"]]` {
			t.Errorf("after %s: %s, %v", name, got, err)
		}
	}
}

func TestSlowQueriesAreInterruptedAndHoldUpNoWrite(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	for range limit.Queries + 2 {
		snap := f.snap.Retain()
		wg.Go(func() {
			defer snap.Release()
			if _, _, err := f.Query(ctx, Version{Pages: snap, Catalog: f.catalog, Device: founder{}}, Statement{SQL: forever + `SELECT count(*) FROM n, notes`}); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
	}
	for len(f.turns) < limit.Queries {
		time.Sleep(time.Millisecond)
	}
	f.commit(`DELETE FROM notes`)
	if got := f.write(`INSERT INTO notes VALUES (1, 'x')`); got != `insert notes [1] body="x"` {
		t.Error(got)
	}
	cancel()
	wg.Wait()
}

func TestStale(t *testing.T) {
	f := newFixture(t)
	for _, tc := range []struct {
		change string
		stale  bool
	}{
		{`UPDATE shelters SET occupancy = 11`, false},
		{`UPDATE _tw_secret SET body = 'other'`, false},
		{`INSERT INTO notes VALUES (2, 'two')`, true},
		{`INSERT INTO copies VALUES (2, 'two')`, true},
		{`ALTER TABLE notes ADD COLUMN more`, true},
	} {
		_, reads, err := f.Query(t.Context(), f.version(), Statement{SQL: `SELECT * FROM notes WHERE id NOT IN (SELECT id FROM copies)`})
		must(t, err)
		f.commit(tc.change)
		if reads.Stale(f.version()) != tc.stale {
			t.Errorf("%s: Stale = %v", tc.change, !tc.stale)
		}
	}
	if got, _ := f.ask(`SELECT * FROM notes WHERE id NOT IN (SELECT id FROM copies)`); got != `[[1 "one" NULL]]` {
		t.Errorf("a cached statement missed the new column: %s", got)
	}
}

func TestDamageSurfaces(t *testing.T) {
	f := newFixture(t)
	must(t, f.store.Checkpoint(f.snap))
	f.fs = f.fs.Crash(nil)
	f.open()
	for offset := int64(0); offset < f.fs.Used(); offset += pages.Size {
		f.fs.Flip("tables.db", offset, 0)
	}
	if _, err := f.ask(`SELECT * FROM notes`); !errors.Is(err, pages.ErrDamaged) {
		t.Error(err)
	}
}

func TestASortOnAFullDiskIsAnError(t *testing.T) {
	f := newFixture(t)
	f.fs.SetLimit(1)
	if _, err := f.ask(forever + `SELECT randomblob(5000) FROM n ORDER BY 1`); !disk.IsFull(err) {
		t.Error(err)
	}
	if got, err := f.ask(`SELECT body FROM notes`); got != `[["one"]]` {
		t.Error(got, err)
	}
}

func TestTheStatementCacheIsBounded(t *testing.T) {
	f := newFixture(t)
	c, err := f.queries.get(f.version())
	must(t, err)
	defer f.queries.put(c)
	for i := range 3 * limit.CachedStatements {
		must(t, c.runOwn(nil, fmt.Sprint("SELECT ", i, strings.Repeat(" ", i%2*limit.CachedSQLBytes))))
	}
	n := 0
	for range c.db.Stmts() {
		n++
	}
	if n != limit.CachedStatements {
		t.Errorf("%d statements are open", n)
	}
}

// A default is spelt in DDL, and must read back exactly, or replicas that add the
// column before and after a row's insert would differ.
func TestDefaultsReadBackExactly(t *testing.T) {
	f := newFixture(t)
	defaults := []op.Value{op.Int(math.MinInt64), op.Real(-3), op.Real(math.MaxFloat64), op.Real(5e-324), op.Real(1e22), op.Text(`it's "1"`), op.Text("1.0"), op.Blob([]byte{0, 255})}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		defaults = append(defaults, op.Real(math.Float64frombits(rng.Uint64N(0x7ff<<52))))
	}
	text := examples.Flood + moreTables
	for i, v := range defaults {
		text += fmt.Sprintf(`ALTER TABLE notes ADD "c""%d" %v NOT NULL DEFAULT %s;`, i, v.Type(), literal(v))
	}
	f.reshape(compileCatalog(t, text))
	f.commit(`INSERT INTO notes (id) VALUES (2)`)
	result, _, err := f.Query(t.Context(), f.version(), Statement{SQL: `SELECT * FROM notes`})
	must(t, err)
	for _, row := range result.Rows {
		for i, want := range defaults {
			if got := row[2+i]; got != want {
				t.Errorf("row %v has %v %v, want %v", row[0], got.Type(), got, want)
			}
		}
	}
}

func TestSplitAndIsWrite(t *testing.T) {
	statements, rest := Split("; SELECT ';' /* ; */ -- ;\n, [;];; WITH x AS (SELECT 1) REPLACE INTO t SELECT * FROM x; SELECT 'a;")
	if len(statements) != 2 || IsWrite(statements[0]) || !IsWrite(statements[1]) || rest != "SELECT 'a;" {
		t.Errorf("%q, %q", statements, rest)
	}
	if IsWrite(`WITH x AS (SELECT replace('update', 'a', 'b')) SELECT * FROM x`) {
		t.Error("a query counts as a write")
	}
}

func TestAPanicWhileDescribingAbortsTheTransaction(t *testing.T) {
	f := newFixture(t)
	s, err := f.Scratch(f.version())
	must(t, err)
	defer s.Close()
	must(t, s.Begin())
	s.conn.onRead = func(string, string) { panic("SQLite is unwound in the middle of compiling") }
	if _, err := s.Describe(t.Context(), `SELECT body FROM notes`); err == nil {
		t.Fatal("the statement was described")
	}
	s.conn.onRead = nil
	insert := Statement{SQL: `INSERT INTO notes VALUES (2, 'two')`}
	if _, err := s.Run(t.Context(), insert); !errors.Is(err, ErrAborted) {
		t.Errorf("the next statement: %v", err)
	}
	must(t, s.Begin())
	_, err = s.Run(t.Context(), insert)
	must(t, err)
}
