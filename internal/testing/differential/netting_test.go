package differential

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// Statements must mean in one transaction what they would in several, also against concurrent writes.
// So two databases go through the same history. In one of them a device sends some statements
// together, and in the other singly. Another device writes before them, after them, or both, unseen.

var nettingSeeds = flag.Int("netting-seeds", long.Count(12, 1), "on how many schemas to compare one transaction with several")

// A netter makes up schemas and statements on few keys, so that most writes meet.
type netter struct {
	racer
	written int // makes each value distinct
	// isAlone says that nothing is concurrent. Only then can UNIQUE values be compared, since
	// a clash goes to the deeper operation, and several transactions are deeper than one.
	isAlone bool
	// isUncounted says that n is no counter. Only then may a row change its key.
	isUncounted bool

	focus                string // the table whose first row gets half of the writes
	replacedA, replacedB bool   // the transaction may have replaced a row of that table
}

func (n *netter) schema() string {
	action := func(choices ...string) string {
		return n.pick(choices...) + n.pick("", " ON UPDATE CASCADE") + n.pick("", "", " DEFERRABLE INITIALLY DEFERRED")
	}
	const cascade, null = " ON DELETE CASCADE", " ON DELETE SET NULL"
	text := fmt.Sprintf(`CREATE ROLE member GRANTED BY founder;
		CREATE TABLE a (id INTEGER NOT NULL PRIMARY KEY, v INTEGER, n COUNTER, up INTEGER REFERENCES a%s, side INTEGER);
		CREATE TABLE b (id INTEGER NOT NULL PRIMARY KEY, v INTEGER, n COUNTER, up INTEGER REFERENCES a%s, side INTEGER REFERENCES a%s);
		CREATE TABLE c (id INTEGER NOT NULL PRIMARY KEY%s, v INTEGER, n COUNTER, up INTEGER REFERENCES b%s, side INTEGER REFERENCES a%s);`,
		action(cascade, null), action(cascade, cascade, null), action(cascade, null, ""),
		n.pick("", " REFERENCES b"+action(cascade)), action(cascade, cascade, null, ""), action(cascade, null, ""))
	if n.isUncounted {
		text = strings.ReplaceAll(text, "COUNTER", "INTEGER")
	}
	for _, t := range nettedTables {
		text += fmt.Sprintf("\nCREATE POLICY p ON %s USING (has_role('member'));", t)
		if n.isAlone {
			text += fmt.Sprintf("\nCREATE UNIQUE INDEX %s_once ON %[1]s (%s);", t, n.pick("v", "v", "up", "side, v"))
		}
	}
	if n.IntN(3) == 0 {
		text += `
			CREATE TRIGGER more AFTER INSERT ON c BEGIN UPDATE b SET n = n + 1 WHERE id = new.up; END;
			CREATE TRIGGER fewer AFTER DELETE ON c BEGIN UPDATE b SET n = n - 1 WHERE id = old.up; END;`
	}
	return text
}

var nettedTables = []string{"a", "b", "c"}

func (n *netter) value() string {
	if n.isAlone {
		return n.pick("1", "2", "3", "4", "NULL")
	}
	n.written++
	return fmt.Sprint(n.written)
}

func (n *netter) key() string { return n.pick("1", "1", "2", "2", "3") }

func (n *netter) parent() string { return n.pick(n.key(), n.key(), "NULL") }

// count often repeats, so that rows are saved back. It does not where a REPLACE may have removed the
// row by a cascade, since only one transaction can save a row back with its parent.
func (n *netter) count(table string) string {
	if n.replacedA || n.replacedB && table == "c" {
		n.written++
		return fmt.Sprint(n.written * 100_000)
	}
	return n.pick("10", "10", "20")
}

func (n *netter) row(table, key string) string {
	up := n.parent()
	if table == "a" {
		up = n.pick(up, "NULL", "NULL")
	}
	value, count := n.value(), n.count(table)
	if !n.isUncounted { // A REPLACE must give a row the count that it has.
		count = fmt.Sprintf("coalesce((SELECT n FROM %s WHERE id = %s), %s)", table, key, count)
	}
	return fmt.Sprintf("%s VALUES (%s, %s, %s, %s, %s)", table, key, value, count, up, n.parent())
}

func (n *netter) recount() string {
	if n.isUncounted {
		return "n = 10"
	}
	return "n = recount(10)"
}

func (n *netter) noteReplace(table string) {
	n.replacedA = n.replacedA || table == "a"
	n.replacedB = n.replacedB || table == "b"
}

func (n *netter) statement() string {
	table, key := n.pick(nettedTables...), n.key()
	if n.IntN(2) == 0 {
		table, key = n.focus, "1"
	}
	update := func(sets string) string {
		return fmt.Sprintf("UPDATE %s SET %s WHERE id %s %s", table, sets, n.pick("=", ">="), key)
	}
	switch n.IntN(13) {
	case 0, 1:
		return fmt.Sprintf("DELETE FROM %s WHERE id %s %s", table, n.pick("=", "=", "=", ">="), key)
	case 2, 3, 4:
		return "INSERT OR IGNORE INTO " + n.row(table, key)
	case 5, 6:
		defer n.noteReplace(table)
		return "REPLACE INTO " + n.row(table, key)
	case 7:
		n.noteReplace(table)
		return fmt.Sprintf("UPDATE OR %s %s SET id = %s WHERE id = %s", n.pick("IGNORE", "REPLACE"), table, n.key(), key)
	case 8, 9:
		return update(n.pick("up", "side") + " = " + n.parent())
	case 10, 11:
		return update(n.pick("n = n + 100", "n = n + 1000", n.recount()))
	}
	return update(n.pick("v = "+n.value(), "v = "+n.value()+", side = "+n.parent()+", n = "+n.pick("10", "20")))
}

func (n *netter) statements(most int) (statements []string) {
	n.replacedA, n.replacedB = false, false
	for range n.IntN(most + 1) {
		statements = append(statements, n.statement())
	}
	return statements
}

// A pair is two devices with one database.
type pair struct{ mine, theirs *tidewatch.DB }

// A nettingRace is two databases with one history.
type nettingRace struct {
	raceTrack
	whole, single pair
	history       []string
}

func (r *nettingRace) newPair(schema string) (p pair) {
	dir := r.t.TempDir()
	id, err := tidewatch.Init(dir, schema)
	r.check(err)
	p.mine, err = tidewatch.Open(dir, tidewatch.Options{Offline: true})
	r.check(err)
	r.t.Cleanup(func() { p.mine.Close() })
	p.theirs, err = tidewatch.Open(r.t.TempDir(), tidewatch.Options{DB: id, Offline: true})
	r.check(err)
	r.t.Cleanup(func() { p.theirs.Close() })
	_, err = p.mine.Grant(r.t.Context(), tidewatch.Grant{Key: p.theirs.Key(), Role: "member", Scope: "*"})
	r.check(err)
	r.carry(p.mine, p.theirs)
	return p
}

// send reports false if a constraint refuses the transaction.
func (r *nettingRace) send(db *tidewatch.DB, statements ...string) bool {
	var tx tidewatch.Transaction
	for _, sql := range statements {
		tx.Statements = append(tx.Statements, tidewatch.Statement{SQL: sql})
	}
	_, err := db.Write(r.t.Context(), tx)
	if !errors.Is(err, tidewatch.ErrConstraint) {
		r.check(err)
	}
	return err == nil
}

// savesChildWithParent reports whether a statement is refused only since the earlier ones of its transaction have removed its row by a REPLACE.
func (r *nettingRace) savesChildWithParent(db *tidewatch.DB, earlier []string, sql string) bool {
	tx, err := db.Begin(r.t.Context())
	r.check(err)
	defer tx.Rollback()
	for _, statement := range earlier {
		if _, err := tx.Exec(r.t.Context(), statement); err != nil {
			return false
		}
	}
	_, err = tx.Exec(r.t.Context(), sql)
	return isSavedCount(err) && strings.Contains(sql, "00000") // See netter.count.
}

// write sends statements singly to one device, and those that it takes to its twin: together, or singly too.
func (r *nettingRace) write(who string, single, twin *tidewatch.DB, together bool, statements []string) {
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	var taken []string
	for _, sql := range statements {
		if !(together && r.savesChildWithParent(twin, taken, sql)) && r.send(single, sql) {
			taken = append(taken, sql)
		}
	}
	statements = taken
	if len(statements) == 0 {
		return
	}
	r.history = append(r.history, who+": "+strings.Join(statements, "; "))
	size := 1
	if together {
		size = len(statements)
	}
	for tx := range slices.Chunk(statements, size) {
		if !r.send(twin, tx...) {
			r.t.Fatalf("%s\nis refused in one database alone", strings.Join(r.history, "\n"))
		}
	}
	r.compare(single, twin)
}

// rows includes those that are hidden, which a revocation could bring back.
func (r *nettingRace) rows(db *tidewatch.DB) string {
	result, err := db.Query(r.t.Context(), `SELECT 'a', * FROM a UNION ALL SELECT 'b', * FROM b UNION ALL SELECT 'c', * FROM c
		UNION ALL SELECT 'hidden ' || table_name, row ->> 'id', row ->> 'v', row ->> 'n', row ->> 'up', row ->> 'side' FROM tidewatch_hidden
		ORDER BY 1, 2`)
	r.check(err)
	return fmt.Sprint(result.Rows)
}

func (r *nettingRace) compare(single, whole *tidewatch.DB) {
	if got, want := r.rows(whole), r.rows(single); got != want {
		r.t.Fatalf("%s\none transaction gives %v\n     and several give %v", strings.Join(r.history, "\n"), got, want)
	}
}

func (r *nettingRace) meet() {
	for _, p := range []pair{r.whole, r.single} {
		r.carry(p.mine, p.theirs)
		r.carry(p.theirs, p.mine)
	}
	r.compare(r.single.mine, r.whole.mine)
	r.compare(r.single.mine, r.whole.theirs)
	r.history = append(r.history, "they meet: "+r.rows(r.single.mine))
}

func TestStatementsMeanInOneTransactionWhatTheyDoInSeveral(t *testing.T) {
	const rounds = 12
	for seed := *firstSeed; seed < *firstSeed+uint64(*nettingSeeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := &netter{racer: racer{Rand: rand.New(rand.NewPCG(seed, 2))}, isAlone: seed%4 == 3, isUncounted: seed%3 == 2}
			schema := random.schema()
			r := &nettingRace{raceTrack: raceTrack{t: t}, history: []string{schema}}
			r.whole, r.single = r.newPair(schema), r.newPair(schema)
			for range rounds {
				random.focus = random.pick(nettedTables...)
				var refill []string
				for _, table := range nettedTables {
					refill = append(refill, "INSERT OR IGNORE INTO "+random.row(table, "1"), "INSERT OR IGNORE INTO "+random.row(table, "2"))
				}
				r.write("refill", r.single.mine, r.whole.mine, false, refill)
				r.meet()
				earlier, later := random.statements(5), random.statements(5)
				if random.isAlone {
					earlier, later = nil, nil
				}
				r.write("they, earlier", r.single.theirs, r.whole.theirs, false, earlier)
				r.write("together", r.single.mine, r.whole.mine, true, random.statements(14))
				r.write("they, later", r.single.theirs, r.whole.theirs, false, later)
				r.meet()
			}
		})
	}
}
