package differential

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch"
)

// One device alone does not show which columns an operation writes, or whether it adds to a
// counter or recounts it. So here a second device first writes every cell, unseen. What a
// statement sets, and where, depends on none of those cells. Both devices must then show
// what SQLite does after running the two writes in that order.

// A racer makes up statements on the tables a and b, and their views.
type racer struct {
	*rand.Rand
	isInTrigger bool // which cannot recount
}

func (r racer) pick(choices ...string) string { return choices[r.IntN(len(choices))] }

// sets often gives a column the value that it has, which is 0. It never saves a row back.
func (r racer) sets() string {
	value := r.pick("0", "0", "1")
	switch r.IntN(5) {
	case 0:
		if r.isInTrigger {
			return "n = n + " + value
		}
		return "n = recount(" + value + ")"
	case 1:
		return "x = " + value + ", y = 0"
	}
	return r.pick("x", "y", "z") + " = " + value
}

func (r racer) setsOrAdds() string {
	return r.pick(r.sets(), r.sets(), "n = n + 1", "z = 0, n = n - 2")
}

func (r racer) where() string { return r.pick("", " WHERE id = 1", " WHERE id > 1", " WHERE 0") }

func (r racer) write(tables ...string) string {
	table := r.pick(tables...)
	switch r.IntN(4) {
	case 0:
		rows := r.pick("(1, 9)", "(9, 1)", "(9, 2), (3, 9)", "(2, 9), (9, 2)")
		return fmt.Sprintf("INSERT INTO %s (id, u) VALUES %s ON CONFLICT (id) DO UPDATE SET %s%s ON CONFLICT (u) DO UPDATE SET %s%s",
			table, rows, r.setsOrAdds(), r.where(), r.setsOrAdds(), r.where())
	case 1:
		return "UPDATE " + table + "_view SET " + r.pick("x = 0", "x = 1", "n = n + 3") + r.where()
	}
	return "UPDATE " + table + " SET " + r.setsOrAdds() + r.where()
}

// schema has no trigger that changes a row which is about to be updated, since SQLite leaves that undefined.
func (r racer) schema() string {
	r.isInTrigger = true
	text := "CREATE TABLE armed (id INTEGER PRIMARY KEY);\n"
	for _, t := range []string{"a", "b"} {
		text += fmt.Sprintf(`CREATE TABLE %s (id INTEGER PRIMARY KEY, u INTEGER UNIQUE, x INTEGER, y INTEGER, z INTEGER, n COUNTER);
			CREATE VIEW %[1]s_view AS SELECT id, x, n FROM %[1]s;
			CREATE TRIGGER %[1]s_x INSTEAD OF UPDATE OF x ON %[1]s_view BEGIN UPDATE %[1]s SET x = new.x WHERE id = old.id; END;
			`, t)
		total := r.pick("n + new.n - old.n", "n + new.n - old.n", "new.n")
		text += fmt.Sprintf("CREATE TRIGGER %s_n INSTEAD OF UPDATE OF n ON %[1]s_view BEGIN UPDATE %[1]s SET n = %s WHERE id = old.id; END;\n", t, total)
	}
	for i := range 1 + r.IntN(4) {
		when, table, targets := "AFTER", "a", []string{"a", "b"}
		switch r.IntN(3) {
		case 0:
			when, targets = "BEFORE", []string{"b"}
		case 1:
			table, targets = "b", []string{"b"}
		}
		body := ""
		for range 1 + r.IntN(3) {
			body += r.write(targets...) + "; " + r.pick("", "", "SELECT RAISE(IGNORE) WHERE old.id = 2; ")
		}
		text += fmt.Sprintf("CREATE TRIGGER t%d %s UPDATE OF %s ON %s WHEN EXISTS (SELECT 1 FROM armed) BEGIN %s END;\n",
			i, when, r.pick("x", "y", "z, n"), table, body)
	}
	return text
}

// A raceTrack is two devices, and the SQLite that they are compared with.
type raceTrack struct {
	t            *testing.T
	mine, theirs *tidewatch.DB
	oracle       *sqlite3.Conn
}

func (r *raceTrack) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func newRaceTrack(t *testing.T, schema string) *raceTrack {
	const members = `CREATE ROLE member GRANTED BY founder;
		CREATE POLICY p ON a USING (has_role('member')); CREATE POLICY p ON b USING (has_role('member'));`
	r, dir := &raceTrack{t: t}, t.TempDir()
	id, err := tidewatch.Init(dir, members+schema)
	r.check(err)
	r.mine, err = tidewatch.Open(dir, tidewatch.Options{Offline: true})
	r.check(err)
	t.Cleanup(func() { r.mine.Close() })
	r.theirs, err = tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true})
	r.check(err)
	t.Cleanup(func() { r.theirs.Close() })
	r.oracle, err = sqlite3.Open(":memory:")
	r.check(err)
	t.Cleanup(func() { r.oracle.Close() })
	r.check(r.oracle.Exec(strings.ReplaceAll(schema, "COUNTER", "INTEGER NOT NULL DEFAULT 0")))
	_, err = r.mine.Grant(t.Context(), tidewatch.Grant{Key: r.theirs.Key(), Role: "member", Scope: "*"})
	r.check(err)
	return r
}

// write runs a transaction on a device and on SQLite. It reports false if the device refuses it as not plain.
func (r *raceTrack) write(db *tidewatch.DB, statements ...string) bool {
	var tx tidewatch.Transaction
	for _, sql := range statements {
		tx.Statements = append(tx.Statements, tidewatch.Statement{SQL: sql})
	}
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	_, err := db.Write(r.t.Context(), tx)
	if errors.Is(err, tidewatch.ErrSyntax) && strings.Contains(err.Error(), "COUNTER") {
		return false
	}
	r.check(err)
	r.check(r.oracle.Exec(strings.ReplaceAll(strings.Join(statements, ";"), "recount(", "(")))
	return true
}

func (r *raceTrack) carry(from, to *tidewatch.DB) {
	var file bytes.Buffer
	r.check(from.Export(r.t.Context(), &file, tidewatch.Holdings{}))
	_, err := to.Import(r.t.Context(), &file, 0, nil)
	r.check(errors.Join(err, to.Ready(r.t.Context())))
}

// agree reports how a device differs from SQLite, or returns nil.
func (r *raceTrack) agree() error {
	const query = `SELECT group_concat(concat_ws(' ', t, id, x, y, z, n), ', ' ORDER BY t, id) FROM (SELECT 'a' t, * FROM a UNION ALL SELECT 'b', * FROM b)`
	want, _, err := r.oracle.Prepare(query)
	r.check(err)
	defer want.Close()
	want.Step()
	for _, db := range []*tidewatch.DB{r.mine, r.theirs} {
		got, err := db.Query(r.t.Context(), query)
		r.check(err)
		if got.Rows[0][0].Text() != want.ColumnText(0) {
			return fmt.Errorf("a device shows %s\n and SQLite shows %s", got.Rows[0][0].Text(), want.ColumnText(0))
		}
	}
	return nil
}

func TestAConcurrentWriteMergesAsItsSQLSays(t *testing.T) {
	const schemas, rounds = 12, 12
	both := func(format string) []string { return []string{fmt.Sprintf(format, "a"), fmt.Sprintf(format, "b")} }
	for seed := range uint64(schemas) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := racer{Rand: rand.New(rand.NewPCG(seed, 1))}
			schema := random.schema()
			r := newRaceTrack(t, schema)
			r.write(r.mine, both("INSERT INTO %s (id, u) VALUES (1, 1), (2, 2), (3, 3)")...)
			taken := 0
			for range rounds {
				r.write(r.mine, append(both("UPDATE %s SET x = 0, y = 0, z = 0"), both("UPDATE %s SET n = recount(0)")...)...)
				r.carry(r.mine, r.theirs)
				r.write(r.theirs, both("UPDATE %s SET x = 7, y = 7, z = 7, n = n + 1000")...)
				sql := random.write("a", "a", "b")
				if r.write(r.mine, "INSERT INTO armed VALUES (1)", sql, "DELETE FROM armed") {
					taken++
				}
				r.carry(r.theirs, r.mine)
				r.carry(r.mine, r.theirs)
				if err := r.agree(); err != nil {
					t.Fatalf("%s\nafter %s\n%v", schema, sql, err)
				}
			}
			if 3*taken < rounds {
				t.Errorf("only %d of %d statements were taken", taken, rounds)
			}
		})
	}
}
