package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

func (f *fixture) describe(rows []merge.Edit) string {
	var lines []string
	for _, c := range rows {
		t := f.catalog.Tables[c.Table]
		line := fmt.Sprint(c.Verb, " ", t.Name, " ", c.Key) + []string{"", " replaced", " displaced"}[c.Prior]
		for _, set := range c.Sets {
			line += " " + t.Columns[set.Column].Name + map[bool]string{false: "=", true: "+="}[set.Add] + set.Value.String()
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "; ")
}

func execAll(ctx context.Context, s *Scratch, script string) ([]merge.Edit, error) {
	statements, _ := Split(script + "\n;")
	for _, sql := range statements {
		if _, err := s.Run(ctx, Statement{SQL: sql}); err != nil {
			return nil, err
		}
	}
	steps, err := s.Steps()
	if len(steps) == 0 {
		return nil, err
	}
	return steps[len(steps)-1].Edits, err
}

// write describes the changes that a transaction makes, or its error.
func (f *fixture) write(script string) string {
	s := f.begin()
	defer s.Close()
	rows, err := execAll(context.Background(), s, script)
	if err != nil {
		return err.Error()
	}
	return f.describe(rows)
}

const (
	bin    = `update bins [2 1] `
	upsert = `INSERT INTO bins AS x (a, b, n) VALUES (2, 1, 3) ON CONFLICT (a, b) DO UPDATE SET `
)

var captures = [][2]string{
	// Cells.
	{`UPDATE shelters SET lat = 9 WHERE id = 's'`, `update shelters ["o" "s"] lat=9 lon=2.5`},
	{`UPDATE shelters SET note = note, capacity = '7' WHERE id = 's'`, `update shelters ["o" "s"] capacity=7 note=""`},
	{`UPDATE tasks SET shelter = 't'`, `update tasks ["o" "k"] shelter_org="o" shelter="t"`},
	{`UPDATE bins SET weight = NULL, data = x''`, bin + `weight=NULL data=x''`},
	{`UPDATE notes SET body = s.name FROM shelters s WHERE s.id = 't'`, `update notes [1] body="Hall"`},
	{`UPDATE notes SET id = 1`, ``},
	{`UPDATE notes SET body = 'x' WHERE 0`, ``},
	{`SELECT * FROM notes`, ``},

	// Inserts, deletes and keys.
	{`INSERT INTO bins (a, b, weight, m) VALUES (3, 4.0, 5, 6)`, `insert bins [3 4] n+=0 weight=5 data=NULL m+=6`},
	{`INSERT INTO copies SELECT * FROM notes`, `insert copies [1] body="one"`},
	{`INSERT OR IGNORE INTO notes VALUES (1, 'x'), (2, 2) RETURNING id`, `insert notes [2] body="2"`},
	{`REPLACE INTO bins (a, b, n, m) VALUES (2, 1, 5, 6); UPDATE bins SET n = recount(0), m = recount(0)`, `insert bins [2 1] replaced n=0 weight=NULL data=NULL m=0`},
	{`REPLACE INTO bins SELECT n, 7, data, m, b, a FROM bins; UPDATE bins SET m = recount(8)`, `insert bins [2 1] replaced n+=0 weight=7 data=x'01' m=8`},
	{`UPDATE notes SET id = 2; UPDATE notes SET id = 1`, `delete notes [1]; insert notes [1] body="one"; delete notes [2]`},
	{`DELETE FROM bins`, `delete bins [2 1]`},
	{`UPDATE bins SET b = 1, n = n+1`, bin + `n+=1`},
	{`INSERT INTO notes VALUES (2, 'two'); UPDATE OR REPLACE notes SET id = 1 WHERE id = 2`, `insert notes [1] replaced body="two"; delete notes [2]`},

	// Counters.
	{`UPDATE bins SET n = n - 2, m = recount(40)`, bin + `n+=-2 m=40`},
	{`UPDATE bins SET n = recount(m), m = recount(n)`, bin + `n=6 m=5`},
	{`UPDATE bins SET n = recount(4) WHERE n = 5 RETURNING n`, bin + `n=4`},
	{`UPDATE bins SET n = 5, weight = 3`, bin + `weight=3`},
	{`UPDATE bins SET n = 5`, bin + `n+=0`},
	{`UPDATE bins SET n = n`, bin + `n+=0`},
	{`UPDATE main.bins SET "N" == 2 * -3 + (main.bins.[n] - 1e+0), 'm' = Recount (length('m')) /* m */`, bin + `n+=-7 m=1`},
	{`UPDATE OR ABORT bins AS b SET n = coalesce(b.n, 0) + CASE WHEN m > 1 AND a THEN 2 END`, bin + `n+=2`},
	{`UPDATE bins SET n = n+1, n = recount(3)`, bin + `n=3`},
	{`UPDATE bins SET (n, m) = (recount(1), (m + 1))`, bin + `n=1 m+=1`},
	{`UPDATE bins SET n = n + (SELECT sum(n) FROM bins), m = recount((SELECT m FROM (SELECT 1 m)))`, bin + `n+=5 m=1`},
	{`WITH v(n, m) AS (VALUES (1, 2)) UPDATE bins SET n = recount(v.n), m = bins.m + v.m FROM v JOIN notes ON 1`, bin + `n=1 m+=2`},
	{`UPDATE bins SET n = recount(v.n) FROM (SELECT 40 AS n, 1 AS a) v JOIN notes ON a = id`, bin + `n=40`},
	{upsert + `n = n + excluded.n`, bin + `n+=3`},
	{upsert + `n = recount(excluded.n), m = x.m + 1 WHERE n > 0`, bin + `n=3 m+=1`},
	{upsert + `n = recount("excluded" . n + m)`, bin + `n=9`},
	{`WITH v(n) AS (VALUES (8)) REPLACE INTO bins (a, b) VALUES (2, 1) ON CONFLICT DO UPDATE SET n = recount((SELECT n FROM v))`, bin + `n=8`},
	{`UPDATE bins SET n = n - 9223372036854775807 - 5`, bin + `n+=9223372036854775804`},

	// Netting.
	{`UPDATE bins SET n = n+1; UPDATE bins SET n = n+2, weight = 1`, bin + `n+=3 weight=1`},
	{`UPDATE bins SET n = recount(40); UPDATE bins SET n = n+2`, bin + `n=42`},
	{`UPDATE bins SET n = n+2; UPDATE bins SET n = recount(40)`, bin + `n=40`},
	{`UPDATE bins SET n = n+2; UPDATE bins SET n = recount(7)`, bin + `n=7`},
	{`UPDATE bins SET n = recount(40); UPDATE bins SET n = recount(5)`, bin + `n=5`},
	{`UPDATE bins SET n = n+2; UPDATE bins SET n = 7, weight = 1`, bin + `n+=2 weight=1`},
	{`UPDATE bins SET n = recount(40); UPDATE bins SET n = 40, weight = 1; UPDATE bins SET n = recount(5)`, bin + `n=5 weight=1`},
	{`UPDATE bins SET n = 5, weight = 1; UPDATE bins SET n = n+2`, bin + `n+=2 weight=1`},
	{`UPDATE bins SET n = recount(5); UPDATE bins SET n = 5, weight = 1`, bin + `n=5 weight=1`},
	{`UPDATE bins SET n = n+1; SAVEPOINT s; UPDATE bins SET n = recount(0); DELETE FROM notes; ROLLBACK TO s`, bin + `n+=1`},
	{`INSERT INTO bins (a, b, n) VALUES (0, 0, 1); UPDATE bins SET n = n+1, m = recount(4) WHERE a = 0`, `insert bins [0 0] n+=2 weight=NULL data=NULL m=4`},
	{`DELETE FROM notes; INSERT INTO notes VALUES (1, 'new')`, `delete notes [1]; insert notes [1] body="new"`},
	{`INSERT INTO notes VALUES (2, 'x'); DELETE FROM notes WHERE id = 2`, `delete notes [2]`},
	{`REPLACE INTO notes VALUES (1, 'x'); DELETE FROM notes`, `delete notes [1]`},
	{`UPDATE notes SET body = 'x'; DELETE FROM notes`, `delete notes [1]`},

	// Foreign keys.
	{`DELETE FROM shelters WHERE id = 's'; UPDATE assignments SET note = 'x'; UPDATE supplies SET note = 'y'`,
		`delete shelters ["o" "s"]; update supplies ["o" "o" "t" "rice"] note="y"`},
	{`REPLACE INTO tasks SELECT * FROM tasks; UPDATE assignments SET note = 'x'`,
		`insert tasks ["o" "k"] replaced title="Carry" priority=3 status="open" shelter_org="o" shelter="s"`},
}

func TestChanges(t *testing.T) {
	f := newFixture(t)
	for _, tc := range captures {
		for range 2 { // compiled, then cached
			if got := f.write(tc[0]); got != tc[1] {
				t.Errorf("%s\n got %s\nwant %s", tc[0], got, tc[1])
				break
			}
		}
	}
}

func TestRefusedWrites(t *testing.T) {
	f := newFixture(t)
	for script, want := range map[string]error{
		`INSERT INTO notes VALUES (1, 'again')`:                                            schema.ErrConstraint,
		`INSERT INTO bins (a, b) VALUES (NULL, 1)`:                                         schema.ErrConstraint,
		`INSERT INTO notes VALUES ('two', 'x')`:                                            schema.ErrConstraint,
		`UPDATE bins SET n = coalesce(40, n)`:                                              ErrSyntax,
		`UPDATE bins SET n = max(0, n - 1)`:                                                ErrSyntax,
		`REPLACE INTO bins (a, b) VALUES (2, 1)`:                                           schema.ErrConstraint,
		`REPLACE INTO bins SELECT n, 7, data, 8, b, a FROM bins`:                           schema.ErrConstraint,
		`UPDATE bins SET n = 40, weight = 1`:                                               schema.ErrConstraint,
		`UPDATE bins SET n = n * 2`:                                                        ErrSyntax,
		`UPDATE bins SET n = 2 * +n`:                                                       ErrSyntax,
		`UPDATE bins SET n = 9 - n`:                                                        ErrSyntax,
		`UPDATE bins SET n = n + (40 - n)`:                                                 ErrSyntax,
		`UPDATE bins SET n = n + 1 > 0`:                                                    ErrSyntax,
		`UPDATE bins SET (n, m) = (SELECT n + 1, 2)`:                                       ErrSyntax,
		`UPDATE bins SET n = (SELECT n FROM bins) + 1`:                                     ErrSyntax,
		upsert + `n = 1 ON CONFLICT DO UPDATE SET n = n + 1`:                               schema.ErrConstraint,
		`UPDATE notes SET body = x'00'`:                                                    schema.ErrConstraint,
		`UPDATE notes SET body = CAST(x'ff' AS TEXT)`:                                      schema.ErrConstraint,
		`UPDATE bins SET n = n + 0.5`:                                                      schema.ErrConstraint,
		`UPDATE bins SET n = n + 9223372036854775807`:                                      schema.ErrConstraint,
		`UPDATE bins SET data = 'text'`:                                                    schema.ErrConstraint,
		`UPDATE bins SET weight = 1e999`:                                                   schema.ErrConstraint,
		`UPDATE shelters SET lat = 91`:                                                     schema.ErrConstraint,
		`UPDATE tasks SET shelter = 'none'`:                                                schema.ErrConstraint,
		`UPDATE assignments SET task = 'none'`:                                             schema.ErrConstraint,
		`INSERT INTO supplies VALUES ('o', 'o', 'none', 'x', 1, '')`:                       schema.ErrConstraint,
		`DELETE FROM shelters; INSERT INTO assignments VALUES ('o', 'k', 'w', 'done', '')`: schema.ErrConstraint,
		forever + `INSERT INTO copies SELECT i, '' FROM n`:                                 op.ErrTooLarge,
		forever + `INSERT INTO copies SELECT i, hex(zeroblob(99999)) FROM n`:               op.ErrTooLarge,
		`UPDATE bins SET data = zeroblob(600000)`:                                          op.ErrTooLarge,
	} {
		s := f.begin()
		if rows, err := execAll(t.Context(), s, script); !errors.Is(err, want) {
			t.Errorf("%s: %.200s, %v; want %v", script, f.describe(rows), err, want)
		}
		s.Close()
	}
}

func TestFailuresSpareWhatWasKept(t *testing.T) {
	f := newFixture(t)
	for _, tc := range []struct {
		sql    string
		want   error
		aborts bool
	}{
		{`SELEC`, ErrSyntax, false},
		{`INSERT INTO notes VALUES (1, '')`, schema.ErrConstraint, false},
		{`INSERT INTO notes SELECT 1, '' UNION ALL SELECT 9, ''`, schema.ErrConstraint, false},
		{`INSERT OR FAIL INTO notes VALUES (1, ''), (9, '')`, schema.ErrConstraint, false},
		{`INSERT INTO notes VALUES (9, ''), (1, '')`, schema.ErrConstraint, false},
		{`INSERT INTO notes VALUES (9, x'00')`, schema.ErrConstraint, true},
		{`INSERT OR ROLLBACK INTO notes VALUES (1, '')`, schema.ErrConstraint, true},
		{forever + `REPLACE INTO notes SELECT i, hex(zeroblob(400)) FROM n WHERE i < 2000`, context.DeadlineExceeded, true},
		{hog, op.ErrTooLarge, true},
	} {
		s := f.begin()
		_, err := execAll(t.Context(), s, `INSERT INTO notes VALUES (2, 'kept'); DELETE FROM tasks`)
		must(t, errors.Join(err, s.Keep(), s.Begin()))
		_, err = execAll(t.Context(), s, `INSERT INTO notes VALUES (3, 'undone')`)
		must(t, err)

		timeout := time.Hour
		if tc.want == context.DeadlineExceeded {
			timeout = 100 * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if _, err := s.Run(ctx, Statement{SQL: tc.sql}); !errors.Is(err, tc.want) {
			t.Errorf("%.60s: %v", tc.sql, err)
		}
		cancel()
		rows, err := execAll(t.Context(), s, `UPDATE notes SET body = 'x' WHERE id > 2`)
		if tc.aborts != errors.Is(err, tc.want) || !tc.aborts && f.describe(rows) != `insert notes [3] body="x"` {
			t.Errorf("after %.60s: %s, %v", tc.sql, f.describe(rows), err)
		}

		s.Undo()
		must(t, s.Begin())
		result, err := s.Run(t.Context(), Statement{SQL: `SELECT body FROM notes UNION ALL SELECT task FROM assignments`})
		if got := fmt.Sprint(result.Rows); got != `[["one"] ["kept"]]` {
			t.Errorf("after %.60s was undone: %s, %v", tc.sql, got, err)
		}
		s.Close()
	}
	if got, _ := f.ask(`SELECT count(*) FROM notes`); got != `[[1]]` {
		t.Errorf("a scratch reached the snapshot: %s", got)
	}
}

func TestRowsAffectedAndReturning(t *testing.T) {
	s := newFixture(t).begin()
	defer s.Close()
	for _, tc := range []struct {
		sql  string
		want int64
	}{{`UPDATE shelters SET note = ''`, 2}, {`SELECT 1`, 0}, {`REPLACE INTO notes VALUES (1, '')`, 1}, {`DELETE FROM copies`, 0}, {`DELETE FROM tasks`, 1}} {
		if result, err := s.Run(t.Context(), Statement{SQL: tc.sql}); result.RowsAffected != tc.want || err != nil {
			t.Errorf("%s: %d, %v", tc.sql, result.RowsAffected, err)
		}
	}
	result, err := s.Run(t.Context(), Statement{SQL: `UPDATE bins SET n = n + ? RETURNING n`, Params: []op.Value{op.Int(2)}})
	if fmt.Sprint(result.Columns, result.Rows) != `[n] [[7]]` {
		t.Error(result, err)
	}
}

func TestCachedWritesFollowTheCatalog(t *testing.T) {
	f := newFixture(t)
	const sql = `UPDATE notes SET id = id + 1`
	f.write(sql)
	f.reshape(compileCatalog(t, strings.Replace(moreTables, "body TEXT,", "body TEXT, size REAL NOT NULL DEFAULT 2,", 1)+examples.Flood))
	if got := f.write(sql); got != `delete notes [1]; insert notes [2] body="one" size=2` {
		t.Error(got)
	}
}

func TestScratchesAreBounded(t *testing.T) {
	f := newFixture(t)
	for range limit.Scratches - 1 {
		defer f.begin().Close()
	}
	last := f.begin()
	if _, err := f.Scratch(f.version()); !errors.Is(err, ErrBusy) {
		t.Fatal(err)
	}
	last.Close()
	last.Close()
	if err := last.Begin(); err == nil {
		t.Error("a closed scratch began")
	}
	f.begin().Close()
}

// FuzzStatement checks that no SQL reaches an internal table or causes an error
// of an unknown kind, and that the captured changes are all that a write did.
func FuzzStatement(fz *testing.F) {
	for sql := range escapes {
		fz.Add(sql)
	}
	for _, tc := range captures {
		fz.Add(tc[0])
	}
	f := newFixture(fz)
	fz.Fuzz(func(t *testing.T, script string) {
		f.TB = t
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		result, _, queryErr := f.Query(ctx, f.version(), Statement{SQL: script})
		if strings.Contains(fmt.Sprint(result.Rows), "classified") && !strings.Contains(script, "classified") {
			t.Fatal("read an internal table")
		}
		s := f.begin()
		defer s.Close()
		rows, writeErr := execAll(ctx, s, script)
		for _, err := range []error{queryErr, writeErr} {
			if !isExpected(err) {
				t.Fatal(err)
			}
		}
		if writeErr == nil && s.catalog == f.catalog {
			replayed := f.begin()
			defer replayed.Close()
			f.replay(replayed, rows)
			if got, want := dump(t, replayed), dump(t, s); got != want {
				t.Fatalf("the changes %s\n give %s\nbut the SQL %s", f.describe(rows), got, want)
			}
		}
	})
}

func isExpected(err error) bool {
	if err != nil && strings.Contains(err.Error(), "runtime error") {
		return false
	}
	for _, kind := range []error{nil, ErrSyntax, schema.ErrConstraint, schema.ErrForbidden, op.ErrTooLarge, context.DeadlineExceeded} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

// replay applies the changes to the tables that dump shows.
func (f *fixture) replay(s *Scratch, rows []merge.Edit) {
	exec := func(sql string, params ...op.Value) {
		_, err := s.Run(context.Background(), Statement{SQL: sql, Params: params})
		must(f, err)
	}
	for _, c := range rows {
		t := f.catalog.Tables[c.Table]
		if t.Number < f.catalog.Table("bins").Number {
			continue
		}
		if c.Prior != merge.Absent { // it adds to what the counters hold
			c.Verb = op.Update
		}
		switch c.Verb {
		case op.Delete:
			exec("DELETE FROM "+matching(t, t.Key), c.Key...)
		case op.Insert:
			exec(fmt.Sprintf("REPLACE INTO %s (%s) VALUES (?%s)", t.Name, joinColumns(t, t.Key, "", ","), strings.Repeat(",?", len(t.Key)-1)), c.Key...)
		}
		for _, set := range c.Sets {
			name, v := t.Columns[set.Column].Name, set.Value
			if set.Add {
				old, err := s.Run(context.Background(), Statement{SQL: "SELECT " + name + " FROM " + matching(t, t.Key), Params: c.Key})
				must(f, err)
				v = op.Int(old.Rows[0][0].Int() + v.Int())
			}
			update := UpdateRow(t, c.Key, map[int]op.Value{set.Column: v})
			exec(update.SQL, update.Params...)
		}
	}
}

func matching(t *schema.Table, columns []int) string {
	return Quote(t.Name) + " WHERE " + joinColumns(t, columns, " = ?", " AND ")
}

func dump(t *testing.T, s *Scratch) (all string) {
	for _, table := range []string{"bins", "notes", "copies", "tidewatch_grants"} {
		result, err := s.Run(t.Context(), Statement{SQL: "SELECT * FROM " + table})
		must(t, err)
		all += fmt.Sprint(result.Rows)
	}
	return all
}
