package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

var treeWrites = flag.Int("tree-writes", 300, "how many writes each history of cascades has")

// A few keys are moved, removed by cascades and entered again many times, so each insert's cause rests on a long history.
// Every device has heard of every write, so the tables must be SQLite's after each. Now and then a thief deletes
// rows, which are typed in again before it is revoked. SQLite is not told of the thief.
func TestRowsThatCascadesRemovedAreEnteredAgainAsInSQLite(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newForest(t, seed)
			defer f.close()
			defer blame(t, func() string { return fmt.Sprintf("repeat with -first %d -seeds 1: %s", seed, f.doing) })
			f.plant([][]string{nil, {"0s", "0s"}, nil, {"1h", "-1h", "2h"}}[seed%4]...)
			for i := 1; i <= *treeWrites; i++ {
				for !f.write(f.anyWrite()) {
				}
				if i%50 == 0 {
					f.theft(fmt.Sprint("thief", i))
				}
			}
		})
	}
}

// Each write has anchors on the many that are ahead of its clock, so the row's history is costly to weigh.
func TestWrongClocksMakeNoRowInherit(t *testing.T) {
	t.Parallel()
	f := newForest(t, 2)
	defer f.close()
	defer blame(t, func() string { return f.doing })
	f.plant("1h", "-1h", "2h", "-2h", "3h")
	f.write("INSERT INTO a VALUES (1, NULL, 0), (2, NULL, 0)")
	for range 70 {
		parent := 1 + f.rng.IntN(2)
		f.write("INSERT INTO b VALUES (1, 1, 1)")
		f.write(fmt.Sprintf("UPDATE b SET up = %d", parent))
		f.write(fmt.Sprintf("DELETE FROM a WHERE id = %d", parent))
		f.write(fmt.Sprintf("INSERT INTO a VALUES (%d, NULL, 0)", parent))
	}
}

// A forest is devices that are always in touch, and the SQLite that they are compared with.
type forest struct {
	*world
	rng     *rand.Rand
	keys    int
	writers []string
	oracle  *sqlite3.Conn
}

func newForest(t *testing.T, seed uint64) *forest {
	rng := rand.New(rand.NewPCG(seed, 0))
	f := &forest{world: newWorld(t), rng: rng, keys: 3 + rng.IntN(4), writers: []string{"founder"}, oracle: must(sqlite3.Open(":memory:"))}
	t.Cleanup(func() { f.oracle.Close() })
	tables, _, _ := strings.Cut(schemaText("trees"), "CREATE ROLE")
	check(f.oracle.Exec("PRAGMA foreign_keys = ON;" + strings.ReplaceAll(tables, "COUNTER", "INTEGER")))
	return f
}

func (f *forest) say(format string, args ...any) []string {
	f.doing = fmt.Sprintf(format, args...)
	return f.run(f.doing)
}

// plant founds the database, and enrols a member for each error of a clock.
func (f *forest) plant(skews ...string) {
	f.say("found trees by founder")
	for i, skew := range skews {
		name := fmt.Sprint("member", i)
		f.say("founder: grant %s member *", name)
		f.say("clock %s %s", name, skew)
		f.writers = append(f.writers, name)
	}
}

// anyWrite makes up a statement, which SQLite may refuse.
func (f *forest) anyWrite() string {
	table, id, up := pick(f.rng, "a", "a", "a", "a", "b", "b", "c", "d"), 1+f.rng.IntN(f.keys), "NULL"
	if parent := f.rng.IntN(f.keys + 1); parent > 0 {
		up = fmt.Sprint(parent)
	}
	switch n := f.rng.IntN(20); {
	case n < 10:
		return fmt.Sprintf("INSERT INTO %s VALUES (%d, %s, 1)", table, id, up)
	case n < 11:
		const replace = "INSERT OR REPLACE INTO %s VALUES (%d, %s, coalesce((SELECT n FROM %[1]s WHERE id = %[2]d), %[4]d))"
		return fmt.Sprintf(replace+"; UPDATE %[1]s SET n = recount(%[4]d) WHERE id = %[2]d AND n <> %[4]d", table, id, up, 100+f.rng.IntN(900))
	case n < 17:
		return fmt.Sprintf("UPDATE %s SET up = %s WHERE id = %d", table, up, id)
	case n < 18:
		return fmt.Sprintf("UPDATE %s SET n = n + 10 WHERE id = %d", table, id)
	}
	return fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, id)
}

// write runs a statement on SQLite and, if that changes a row, on some device.
func (f *forest) write(sql string) bool {
	before := f.oracle.TotalChanges()
	if f.oracle.Exec(strings.ReplaceAll(sql, "recount(", "(")) != nil || f.oracle.TotalChanges() == before {
		return false
	}
	writer := pick(f.rng, f.writers...)
	f.say("%s: %s", writer, sql)
	f.compare(writer)
	return true
}

// theft has a thief write at random, and delete a row. Some of the rows that are then missing are typed in again, and the thief is revoked.
func (f *forest) theft(thief string) {
	f.say("founder: grant %s member *", thief)
	for range f.rng.IntN(20) {
		f.say("%s: %s", thief, f.anyWrite())
	}
	f.say("%s: DELETE FROM a WHERE id = %d", thief, 1+f.rng.IntN(f.keys))
	for range f.keys {
		sql := fmt.Sprintf("INSERT INTO %s VALUES (%d, NULL, 1)", pick(f.rng, "a", "b"), 1+f.rng.IntN(f.keys))
		if refusal := f.say("%s: %s", pick(f.rng, f.writers...), sql); refusal == nil {
			check(f.oracle.Exec(sql + " ON CONFLICT DO UPDATE SET up = NULL, n = n + 1"))
		}
	}
	f.say("founder: revoke %s keep none", thief)
	f.compare("founder")
}

func (f *forest) compare(name string) {
	const query = `SELECT coalesce(group_concat(concat_ws(' ', t, id, quote(up), n), ', ' ORDER BY t, id), '') FROM
		(SELECT 'a' t, * FROM a UNION ALL SELECT 'b', * FROM b UNION ALL SELECT 'c', * FROM c UNION ALL SELECT 'd', * FROM d)`
	want, _, err := f.oracle.Prepare(query)
	check(err)
	defer want.Close()
	want.Step()
	d := f.shown(f.person(name))
	if got := d.query(d.shown, query).Rows[0][0].Text(); got != want.ColumnText(0) {
		panic(fmt.Sprintf("after %d operations\nthe device shows %s\nand SQLite shows %s", len(f.ops), got, want.ColumnText(0)))
	}
}
