package rows_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of changes of key in rows that have counters. Those are refused, since they doubled or lost counts.

const counted = `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER)`

func TestARowWithACounterCannotChangeItsKey(t *testing.T) {
	t.Parallel()
	const advice = ` => !delete the row, insert it under the new key with 0, and then SET n = recount(x)`
	db := Found(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY);
		CREATE TABLE t (shelter TEXT REFERENCES shelters ON UPDATE CASCADE, item TEXT, n COUNTER, PRIMARY KEY (shelter, item));
		CREATE TABLE tasks (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON UPDATE CASCADE, hours COUNTER);`)
	Play(t, db, `
		INSERT INTO shelters VALUES ('scool'), ('gym')
		INSERT INTO t VALUES ('scool', 'cots', 40), ('scool', 'mats', 5)
		INSERT INTO tasks VALUES ('sweep', 'gym', 3)
		UPDATE t SET item = 'beds' WHERE item = 'cots'`+advice+`
		UPDATE OR REPLACE t SET item = 'mats' WHERE item = 'cots'`+advice+`
		UPDATE OR IGNORE t SET item = 'beds' WHERE item = 'cots'`+advice+`
		INSERT INTO t VALUES ('scool', 'cots', 0) ON CONFLICT DO UPDATE SET item = 'beds'`+advice+`
		UPDATE shelters SET id = 'school' WHERE id = 'scool'`+advice+`
		BEGIN
		REPLACE INTO t VALUES ('scool', 'cots', 40)
		UPDATE t SET item = 'beds' WHERE item = 'cots'`+advice+`
		ROLLBACK
		SELECT * FROM t ORDER BY item => [["scool" "cots" 40] ["scool" "mats" 5]]
		UPDATE t SET item = item
		UPDATE shelters SET id = 'hall' WHERE id = 'gym'
		SELECT * FROM tasks => [["sweep" "hall" 3]]`)
}

// No other device can have counted in such a row.
func TestARowThatItsOwnTransactionMadeMayChangeItsKey(t *testing.T) {
	const lowering = `; CREATE TRIGGER lowering AFTER INSERT ON t BEGIN UPDATE t SET id = lower(id) WHERE id = new.id; END;`
	runRaces(t, counted+lowering, `SELECT 1`, `INSERT INTO t VALUES ('Cots', 40)`, `SELECT * FROM t`, []race{
		{`INSERT INTO t VALUES ('COTS', 5)`, `[["cots" 45]]`},
		{`INSERT INTO t VALUES ('beds', 5); UPDATE t SET id = 'mats'; UPDATE t SET id = 'cots'`, `[["cots" 45]]`},
	})
}

// renaming is what the refusal says to write instead, for each step of a route.
func renaming(route string, count int) (transactions []string) {
	for i := 1; i < len(route); i++ {
		transactions = append(transactions, fmt.Sprintf(
			`DELETE FROM t WHERE id = '%c'; INSERT INTO t VALUES ('%c', 0); UPDATE t SET n = recount(%d) WHERE id = '%[2]c'`, route[i-1], route[i], count))
	}
	return transactions
}

func TestDevicesThatRenameARowGetOneCountWhateverTheirRoutes(t *testing.T) {
	for _, routes := range [][2]string{{"kz", "kz"}, {"kyz", "kywz"}, {"kxtz", "kytz"}} {
		t.Run(fmt.Sprint(routes), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, counted, `INSERT INTO t VALUES ('k', 40)`)
			for _, db := range []*tidewatch.DB{p.founder, p.member} {
				WantCode(t, tidewatch.ErrConstraint, second(db.Exec(t.Context(), `UPDATE t SET id = 'z'`)))
			}
			p.write(p.founder, renaming(routes[0], 40)...)
			p.write(p.member, renaming(routes[1], 40)...)
			p.want(`[["z" 40]]`, `SELECT * FROM t`)
		})
	}
}

// A thief's earlier insert of a row reaches only one of two devices, which then rename it alike.
func TestAThiefsInsertMakesNoRenamedCountsAddUp(t *testing.T) {
	t.Parallel()
	p := newPair(t, counted, `SELECT 1`)
	thief := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(p.founder.Status()).DB, Offline: true}))
	defer thief.Close()
	must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
	Carry(t, p.founder, thief)
	must(0, thief.Ready(t.Context()))
	p.write(thief, `INSERT INTO t VALUES ('k', 0)`)
	p.write(p.founder, `INSERT INTO t VALUES ('k', 40)`)
	Carry(t, p.founder, p.member)
	Carry(t, thief, p.founder)
	for _, db := range []*tidewatch.DB{p.founder, p.member} {
		WantCode(t, tidewatch.ErrConstraint, second(db.Exec(t.Context(), `UPDATE t SET id = 'z'`)))
		p.write(db, renaming("kz", 40)...)
	}
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	p.want(`[[40]]`, `SELECT n FROM t`)
}

func TestAReplacementOwnsRowsWithCounters(t *testing.T) {
	t.Parallel()
	const schema = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE people (key TEXT PRIMARY KEY, shifts COUNTER);
		CREATE TABLE hours (who TEXT REFERENCES people ON UPDATE CASCADE, task TEXT, n COUNTER, PRIMARY KEY (who, task));
		CREATE POLICY own ON people USING (key = author());
		CREATE POLICY own ON hours USING (who = author());`
	ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
	c := &County{T: t, Id: must(tidewatch.Init(dir, schema))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	c.Grant(lost, "member", "*")
	must(c.Hub.Exec(ctx, `INSERT INTO people VALUES (?, 3)`, lost))
	must(c.Hub.Exec(ctx, `INSERT INTO hours VALUES (?, 'sweep', 12)`, lost))
	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(ticket, err)))
	must(0, phone.Ready(ctx))
	WantRows(t, `[[1 3 12]]`, must(phone.Query(ctx, `SELECT key = author(), shifts, n FROM people JOIN hours ON who = key`)))
}
