package rows_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of schema changes that let hidden rows return, while their keys are in use again.

var dropHistories = flag.Int("drops", 12, "how many random histories end with a constraint that two founders drop")

const (
	inATown    = ` REFERENCES towns ON DELETE CASCADE`
	atAShelter = ` REFERENCES shelters ON DELETE CASCADE`
	onOneShelf = ` UNIQUE`
	depots     = `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE towns (id TEXT PRIMARY KEY);
		CREATE TABLE shelters (id TEXT PRIMARY KEY, town TEXT` + inATown + `, guests COUNTER);
		CREATE TABLE stock (id TEXT PRIMARY KEY, shelter TEXT` + atAShelter + `, shelf TEXT` + onOneShelf + `, quantity COUNTER);
		CREATE TABLE orders (id TEXT PRIMARY KEY, stock TEXT REFERENCES stock ON DELETE CASCADE, quantity COUNTER);
		CREATE POLICY manage ON towns USING (has_role('coordinator'));
		CREATE POLICY manage ON shelters USING (has_role('coordinator'));
		CREATE POLICY manage ON stock USING (has_role('coordinator'));
		CREATE POLICY manage ON orders USING (has_role('coordinator'));`
)

// A board is two founders who must both sign. The first is also a coordinator.
type board struct {
	t      *testing.T
	first  *tidewatch.DB
	second string // the other founder's folder
}

func newBoard(t *testing.T) board {
	dir, second := t.TempDir(), t.TempDir()
	must(tidewatch.InitShared(dir, depots, []tidewatch.Key{must(tidewatch.DeviceKey(second))}, 2))
	b := board{t, OpenOffline(t, dir), second}
	must(b.first.Submit(t.Context(), b.sign(tidewatch.Action{Grants: []tidewatch.Grant{{Key: b.first.Key(), Role: "coordinator", Scope: "*"}}})))
	return b
}

func (b board) sign(a tidewatch.Action) []byte {
	return must(tidewatch.ForceCosign(b.second, must(b.first.Propose(b.t.Context(), a)).File)).File
}

func (b board) signDrop(constraint string) []byte {
	return b.sign(tidewatch.Action{Schema: strings.Replace(depots, constraint, "", 1)})
}

const waterAtTheGym = `INSERT INTO towns VALUES ('east')
	INSERT INTO shelters VALUES ('gym', 'east', 0), ('hall', NULL, 0)
	INSERT INTO stock VALUES ('water', 'gym', 'top', 400), ('cots', 'gym', 'floor', 30)
	INSERT INTO orders VALUES ('monday', 'water', 70), ('tuesday', 'water', 80)
	`

func TestAConstraintThatSeveralFoundersDropBringsNoOldRowIntoANewOne(t *testing.T) {
	const enterAgain = "\nINSERT INTO stock VALUES ('water', 'hall', 'middle', 5)\nINSERT INTO orders VALUES ('monday', 'water', 1)"
	const returned = `[["cots" 30] ["water" 5]]`
	newStock, newOrders := returned, `[["monday" 1]]` // once both rows have been removed
	if isUpgradeAsked(t) {                            // No parting keeps the old row out, so the key is deleted.
		newStock, newOrders = `[["cots" 30]]`, `[]`
	}
	for name, c := range map[string]struct{ removal, dropped, stock, orders string }{
		"its own foreign key":    {`DELETE FROM shelters WHERE id = 'gym'` + enterAgain, atAShelter, returned, `[["monday" 1]]`},
		"its parent's":           {`DELETE FROM towns` + enterAgain, inATown, returned, `[["monday" 1]]`},
		"both rows were removed": {`DELETE FROM towns` + enterAgain + "\nDELETE FROM shelters", atAShelter, newStock, newOrders},
		"its grandparent's": {"DELETE FROM towns\nINSERT INTO orders VALUES ('monday', NULL, 1)", inATown,
			`[["cots" 30] ["water" 400]]`, `[["monday" 1] ["tuesday" 80]]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBoard(t)
			Play(t, b.first, waterAtTheGym+c.removal)
			b = b.upgradedIfAsked()
			must(b.first.Submit(t.Context(), b.signDrop(c.dropped)))
			other := OpenOffline(t, b.second)
			Carry(t, b.first, other)
			for _, db := range []*tidewatch.DB{b.first, other} {
				Play(t, db, "SELECT id, quantity FROM stock ORDER BY id => "+c.stock+"\nSELECT id, quantity FROM orders ORDER BY id => "+c.orders)
			}
		})
	}
}

// rival is a second coordinator, who has all that the first has.
func (b board) rival() *tidewatch.DB {
	rival := OpenOffline(b.t, b.t.TempDir())
	must(b.first.Submit(b.t.Context(), b.sign(tidewatch.Action{Grants: []tidewatch.Grant{{Key: rival.Key(), Role: "coordinator", Scope: "*"}}})))
	Carry(b.t, b.first, rival)
	return rival
}

func TestAUniqueThatSeveralFoundersDropBringsNoOldRowIntoANewOne(t *testing.T) {
	t.Parallel()
	b := newBoard(t)
	rival := b.rival()
	Play(t, b.first, waterAtTheGym)
	Play(t, rival, `INSERT INTO stock VALUES ('soap', NULL, NULL, 9)`)
	for _, shelf := range []string{"left", "right", "back", "top"} { // The deepest claim wins.
		Play(t, rival, `UPDATE stock SET shelf = '`+shelf+`'`)
	}
	Carry(t, rival, b.first)
	Play(t, b.first, `INSERT INTO stock VALUES ('water', 'hall', 'middle', 5)`)
	b = b.upgradedIfAsked()
	must(b.first.Submit(t.Context(), b.signDrop(onOneShelf)))
	Play(t, b.first, `SELECT id, quantity FROM stock ORDER BY id => [["cots" 30] ["soap" 9] ["water" 5]]
		SELECT count(*) FROM orders => [[0]]`)
}

func TestALoosenedCheckBringsNoOldRowIntoANewOne(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, size INTEGER CHECK (size < 50), hours COUNTER);`, `INSERT INTO t VALUES ('mop', 1, 1)`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 40, 400)`)
	p.write(p.founder, `ALTER TABLE t ALTER CHECK (size < 50) TO (size < 5)`)
	p.want(`[["mop"]]`, `SELECT id FROM t`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 4, 5)`)
	p = p.upgradedIfAsked()
	p.write(p.founder, `ALTER TABLE t DROP CHECK (size < 5)`)
	p.want(`[[4 5]]`, `SELECT size, hours FROM t WHERE id = 'sweep'`)
}

var mustBeEnteredAgain = regexp.MustCompile(`(\w+) \["(\w+)"\] \(first move any children away`)

var depotInsert = regexp.MustCompile(`^INSERT INTO (\w+) VALUES \('(\d)'.* (\d+)\)$`)

type enteredAmount struct {
	amount       int64
	began, ended time.Time
}

// isOfTheLatest reports whether a count is that of a key's last few inserts, and every other insert is clearly earlier.
func isOfTheLatest(count int64, inserts []enteredAmount) bool {
	const lifted = 3 * time.Millisecond // Closer inserts may have one time in the order of writes.
	for i, insert := range slices.Backward(inserts) {
		if count -= insert.amount; count == 0 {
			return i == 0 || insert.began.Sub(inserts[i-1].ended) > lifted
		}
	}
	return false
}

// The rival's 5 may be a delivery that adds to the 400, so it is for a person to say. It must not depend on who is online.
func TestARowThatReturnsIsListedWithOneWhoseDeviceLackedIt(t *testing.T) {
	for _, isOnline := range []bool{true, false} {
		t.Run(fmt.Sprint("the rival is online: ", isOnline), func(t *testing.T) {
			t.Parallel()
			b := newBoard(t)
			rival := b.rival()
			Play(t, b.first, waterAtTheGym+`DELETE FROM shelters WHERE id = 'gym'`)
			time.Sleep(5 * time.Millisecond) // so that the clocks tell the inserts apart
			Play(t, rival, `INSERT INTO stock VALUES ('water', NULL, NULL, 5)`)
			if isOnline {
				Carry(t, rival, b.first)
			}
			must(b.first.Submit(t.Context(), b.signDrop(atAShelter)))
			Carry(t, rival, b.first)
			Play(t, b.first, `SELECT quantity FROM stock WHERE id = 'water' => [[405]]`)
			must(0, settle(t, b.first, "entered_again", applyTo()))
			Play(t, b.first, `SELECT quantity FROM stock WHERE id = 'water' => [[5]]`)
		})
	}
}

// A row that changes must be listed as entered again.
// A replica that gets the drop before the submitter's other writes must show the same.
// The drop may be refused only for a row that has a hidden insert which is no older than the row.
func TestNoRowThatShowsIsSilentlyChangedByAConstraintThatSeveralFoundersDrop(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*dropHistories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			b := newBoard(t)
			devices := []*tidewatch.DB{b.first, b.rival()}
			entered := map[string][]enteredAmount{} // by table and key
			for range 120 {
				n := random.IntN(len(devices))
				sql, began := randomDepotWrite(random), time.Now()
				_, err := devices[n].Write(t.Context(), TransactionOf(sql)) // Many break a constraint.
				if insert := depotInsert.FindStringSubmatch(sql); insert != nil && err == nil {
					entered[insert[1]+insert[2]] = append(entered[insert[1]+insert[2]], enteredAmount{must(strconv.ParseInt(insert[3], 10, 64)), began, time.Now()})
				}
				if random.IntN(8) == 0 {
					Carry(t, devices[n], devices[1-n])
				}
			}
			Carry(t, devices[1], b.first)
			const everything = `SELECT 'shelter', id, town, NULL, guests FROM shelters UNION ALL SELECT 'stock', * FROM stock
				UNION ALL SELECT 'order', id, stock, NULL, quantity FROM orders`
			var before [][]tidewatch.Value
			bystander := OpenOffline(t, b.second)
			for tries := 0; ; tries++ {
				before = must(b.first.Query(t.Context(), everything)).Rows
				proposal := b.signDrop([]string{inATown, atAShelter, onOneShelf}[seed%3])
				Carry(t, b.first, bystander)
				_, err := b.first.Submit(t.Context(), proposal)
				if err == nil {
					must(bystander.ForceSubmit(t.Context(), proposal)) // which gives it the drop alone, as a link may
					break
				}
				named := mustBeEnteredAgain.FindStringSubmatch(err.Error())
				if named == nil || tries == 9 { // There are no more keys.
					t.Fatal(err)
				}
				WantRows(t, fmt.Sprint(before), must(b.first.Query(t.Context(), everything)))
				row := must(b.first.Query(t.Context(), "SELECT * FROM "+named[1]+" WHERE id = ?", named[2])).Rows[0]
				if isOfTheLatest(row[len(row)-1].Int(), entered[named[1]+named[2]]) {
					t.Fatalf("no hidden insert is later than the row, and yet: %v", err)
				}
				Play(t, b.first, fmt.Sprintf("DELETE FROM %s WHERE id = '%s'\nINSERT INTO %[1]s (id) VALUES ('%[2]s')", named[1], named[2]))
			}
			for _, row := range before {
				table, key := map[string]string{"shelter": "shelters", "stock": "stock", "order": "orders"}[row[0].Text()], row[1]
				rowOn := func(db *tidewatch.DB) string {
					return fmt.Sprint(must(db.Query(t.Context(), `WITH e (kind, id, a, b, n) AS (`+everything+`) SELECT * FROM e WHERE kind = ? AND id = ?`, row[0], key)).Rows)
				}
				const selectSums = `SELECT op FROM tidewatch_conflicts WHERE kind = 'entered_again' AND table_name = ? AND key ->> 0 = ?`
				isListed := len(must(b.first.Query(t.Context(), selectSums, table, key)).Rows) > 0
				if after := rowOn(b.first); after != rowOn(bystander) || !strings.Contains(after, fmt.Sprint(row)) && !isListed {
					t.Errorf("%v has become %s, and %s with the drop alone", row, after, rowOn(bystander))
				}
			}
		})
	}
}

func randomDepotWrite(random *rand.Rand) string {
	key := func() int { return random.IntN(3) }
	switch amount := 1 + random.IntN(1000); random.IntN(10) {
	case 0:
		return fmt.Sprintf(`DELETE FROM %s WHERE id = '%d'`, []string{"towns", "towns", "shelters"}[key()], key())
	case 1, 2:
		return fmt.Sprintf(`INSERT INTO towns VALUES ('%d')`, key())
	case 3, 4:
		return fmt.Sprintf(`INSERT INTO shelters VALUES ('%d', '%d', %d)`, key(), key(), amount)
	case 5, 6, 7:
		return fmt.Sprintf(`INSERT INTO stock VALUES ('%d', '%d', '%d', %d)`, key(), key(), key(), amount)
	default:
		return fmt.Sprintf(`INSERT INTO orders VALUES ('%d', '%d', %d)`, key(), key(), amount)
	}
}
