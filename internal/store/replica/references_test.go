package replica

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests have several devices write real SQL while they are apart, over tables with
// random foreign keys. Plain SQLite is the oracle for each single transaction.

var referenceSeeds = flag.Uint64("reference-seeds", long.Count[uint64](12, 2), "random histories in each test of foreign keys")

// A family is some tables, each of which refers to the one before it and to one more.
// Each has the columns id, up, other and note.
type family struct {
	names []string
	sql   string
}

func randomFamily(random *rand.Rand) family {
	f := family{names: []string{"p", "q", "r", "s"}[:2+random.IntN(3)]}
	reference := func(parent string) string {
		onDelete := []string{"CASCADE", "CASCADE", "RESTRICT", "NO ACTION", "SET NULL", "SET NULL"}[random.IntN(6)]
		onUpdate := []string{"CASCADE", "RESTRICT", "NO ACTION", "SET NULL"}[random.IntN(4)]
		return fmt.Sprintf("REFERENCES %s (id) ON DELETE %s ON UPDATE %s", parent, onDelete, onUpdate)
	}
	for i, name := range f.names {
		up, other := "", ""
		if i > 0 {
			up = reference(f.names[i-1])
		}
		if random.IntN(2) == 0 {
			other = reference(f.names[random.IntN(i+1)]) // perhaps the table itself
		}
		f.sql += fmt.Sprintf("CREATE TABLE %s (id INTEGER NOT NULL PRIMARY KEY, up INTEGER %s, other INTEGER %s, note INTEGER);\n", name, up, other)
	}
	return f
}

// A rowName is a table and a key.
type rowName struct {
	table string
	id    int64
}

// A contents has the values of each row, as SQL.
type contents map[rowName]string

func (f family) selectFrom(table string) string {
	return "SELECT id, id || ', ' || coalesce(up, 'NULL') || ', ' || coalesce(other, 'NULL') || ', ' || coalesce(note, 'NULL') FROM " + table
}

func (f family) shownBy(d *device) contents {
	shown := contents{}
	for _, table := range f.names {
		result, _, err := d.latest.Query(d.t.Context(), sandbox.Statement{SQL: f.selectFrom(table)})
		for _, row := range must(result, err).Rows {
			shown[rowName{table, row[0].Int()}] = row[1].Text()
		}
	}
	return shown
}

// inSQLite runs a transaction on those rows. It fails the test if they break a foreign key.
func (f family) inSQLite(t *testing.T, before contents, transaction string) (after contents, committed bool) {
	t.Helper()
	db := must(sqlite3.Open(":memory:"))
	defer db.Close()
	dangles := func() bool {
		check, _, err := db.Prepare("PRAGMA foreign_key_check")
		defer must(check, err).Close()
		return check.Step()
	}
	must(0, db.Exec("PRAGMA foreign_keys = OFF;"+f.sql))
	for name, values := range before {
		must(0, db.Exec(fmt.Sprintf("INSERT INTO %s VALUES (%s)", name.table, values)))
	}
	if dangles() {
		t.Fatalf("the rows that show break a foreign key: %v", before)
	}
	if db.Exec("PRAGMA foreign_keys = ON; BEGIN;"+transaction) != nil || dangles() || db.Exec("COMMIT") != nil {
		return before, false
	}
	after = contents{}
	for _, table := range f.names {
		rows, _, err := db.Prepare(f.selectFrom(table))
		for must(rows, err).Step() {
			after[rowName{table, rows.ColumnInt64(0)}] = rows.ColumnText(1)
		}
		rows.Close()
	}
	return after, true
}

// A village is a founder, two honest clerks and a thief, who share a family of tables.
type village struct {
	family
	t       *testing.T
	random  *rand.Rand
	founder *device
	honest  []*device
	thief   *device
}

func newVillage(t *testing.T, seed uint64) *village {
	random := rand.New(rand.NewPCG(seed, 0))
	v := &village{family: randomFamily(random), t: t, random: random}
	t.Log(v.sql)
	text := "CREATE ROLE clerk GRANTED BY founder;\n" + v.sql
	for _, name := range v.names {
		text += fmt.Sprintf("CREATE POLICY all_%s ON %[1]s FOR ALL USING (has_role('clerk', 'x'));\n", name)
	}
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: text}, epoch))
	v.founder = openDevice(t, fs, founder)
	t.Cleanup(func() { v.founder.Close() })
	for i := range 3 {
		signer := ledgertest.Signer("clerk", i)
		d := openDevice(t, disktest.New(), signer)
		t.Cleanup(func() { d.Close() })
		must(v.founder.StageAction(epoch, Action{Grants: []apitype.Grant{{Key: signer.Key(), Role: "clerk", Scope: "x"}}}))
		must(0, v.founder.commit())
		v.honest = append(v.honest, d)
	}
	v.honest, v.thief = v.honest[:2], v.honest[2]
	v.meet()
	return v
}

// meet gives every device all that any has, and checks that they then show the same rows.
func (v *village) meet() contents {
	v.t.Log("all meet")
	others := append([]*device{v.thief}, v.honest...)
	for _, d := range others {
		v.founder.pull(d)
	}
	shown := v.shownBy(v.founder)
	for _, d := range others {
		d.pull(v.founder)
		if theirs := v.shownBy(d); !maps.Equal(theirs, shown) {
			v.t.Fatalf("one device shows %v, and another %v", shown, theirs)
		}
	}
	v.inSQLite(v.t, shown, "SELECT 1")
	return shown
}

// write runs a transaction on a device, and checks that it has SQLite's result there.
func (v *village) write(d *device, transaction string) {
	v.t.Helper()
	before := v.shownBy(d)
	want, commits := v.inSQLite(v.t, before, transaction)
	x := &txn{sql: transaction}
	must(0, d.group(x))
	v.t.Logf("%s: %s: %v", d.Signer.Key().Short(), transaction, x.err)
	if got := v.shownBy(d); commits != (x.err == nil) || !maps.Equal(got, want) {
		v.t.Fatalf("from %v\nSQLite (committed: %t) has %v\nand the device %v", before, commits, want, got)
	}
}

func (v *village) key() int { return 1 + v.random.IntN(3) }

func (v *village) keyOrNull() string { return []string{"1", "1", "2", "3", "NULL"}[v.random.IntN(5)] }

func (v *village) insertion(verb, table string) string {
	return fmt.Sprintf("%s INTO %s VALUES (%d, %s, %s, %d)", verb, table, v.key(), v.keyOrNull(), v.keyOrNull(), v.random.IntN(100))
}

func (v *village) statement() string {
	table := v.names[v.random.IntN(len(v.names))]
	switch v.random.IntN(10) {
	case 0:
		// SQLite does not check what a REPLACE refers to in its own table, so it is no oracle for that.
		return fmt.Sprintf("REPLACE INTO %s VALUES (%d, %s, NULL, 0)", table, v.key(), v.keyOrNull())
	case 1, 2:
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, v.key())
	case 3:
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", table, v.key(), v.key())
	case 4, 5:
		column := []string{"up", "other", "note"}[v.random.IntN(3)]
		return fmt.Sprintf("UPDATE %s SET %s = %s WHERE id = %d", table, column, v.keyOrNull(), v.key())
	}
	return v.insertion("INSERT OR IGNORE", table)
}

func (v *village) transaction() string {
	statements := make([]string, 1+v.random.IntN(5)/2)
	for i := range statements {
		statements[i] = v.statement()
	}
	return strings.Join(statements, ";")
}

// fill inserts into every table, parents first.
func (v *village) fill(d *device) {
	for _, table := range v.names {
		for range 4 {
			v.write(d, v.insertion("INSERT", table))
		}
	}
}

// liveApart has the honest devices write, and now and then hear from each other.
func (v *village) liveApart() {
	v.fill(v.honest[0])
	v.meet()
	for range 30 {
		i := v.random.IntN(2)
		if v.random.IntN(6) == 0 {
			v.t.Logf("%s hears from the other", v.honest[i].Signer.Key().Short())
			v.honest[i].pull(v.honest[1-i])
		}
		v.write(v.honest[i], v.transaction())
	}
}

func eachVillage(t *testing.T, story func(*village)) {
	for seed := range *referenceSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := newVillage(t, seed)
			v.liveApart()
			v.meet()
			story(v)
		})
	}
}

func TestRevokingAThiefRestoresRowsThatWereTypedInAgain(t *testing.T) {
	eachVillage(t, func(v *village) {
		v.fill(v.honest[0])
		before := v.meet()
		for range 3 {
			v.write(v.thief, v.transaction())
		}
		robbed := v.meet()
		byName := func(a, b rowName) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) }
		for _, name := range slices.SortedFunc(maps.Keys(before), byName) {
			if _, shows := robbed[name]; !shows && v.random.IntN(3) > 0 {
				v.write(v.honest[0], fmt.Sprintf("INSERT INTO %s VALUES (%s)", name.table, before[name]))
			}
		}
		v.meet()
		must(v.founder.StageAction(epoch, Action{Revoke: &apitype.Revocation{Key: v.thief.Signer.Key(), KeepNone: true}}))
		must(0, v.founder.commit())
		if after := v.meet(); !maps.Equal(after, before) {
			v.t.Fatalf("before the theft: %v\nafter the revocation: %v", before, after)
		}
	})
}

func TestConcurrentInsertsAllShow(t *testing.T) {
	eachVillage(t, func(v *village) {
		v.write(v.honest[0], "DELETE FROM "+v.names[0])
		either := contents{}
		v.meet()
		for _, d := range v.honest {
			v.fill(d)
			maps.Copy(either, v.shownBy(d))
		}
		after := v.meet()
		for name := range either {
			if _, shows := after[name]; !shows {
				v.t.Errorf("%v showed on one device, and does not once they have met", name)
			}
		}
	})
}

// One device removes rows by a cascade, while the other writes only to the parents.
func TestAChildDoesNotOutlastADeleteThatSawIt(t *testing.T) {
	eachVillage(t, func(v *village) {
		v.fill(v.honest[0])
		before, parents := v.meet(), v.names[0]
		v.write(v.honest[0], "DELETE FROM "+parents)
		left := v.shownBy(v.honest[0])
		for range 4 {
			v.write(v.honest[1], v.insertion("INSERT", parents))
			v.write(v.honest[1], fmt.Sprintf("UPDATE %s SET note = 7 WHERE id = %d", parents, v.key()))
			v.write(v.honest[0], v.insertion("INSERT", parents))
		}
		for name := range v.meet() {
			if before[name] != "" && left[name] == "" && name.table != parents {
				v.t.Errorf("%v is back", name)
			}
		}
	})
}
