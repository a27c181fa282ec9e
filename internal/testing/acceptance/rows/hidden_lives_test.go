package rows_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const (
	shelvedStock = `CREATE TABLE shelters (id TEXT PRIMARY KEY);
		CREATE TABLE t (id TEXT PRIMARY KEY, shelf TEXT UNIQUE, shelter TEXT REFERENCES shelters ON DELETE CASCADE, n COUNTER);`
	selectListedAmounts = `SELECT kind, amounts ->> 'n' FROM tidewatch_conflicts ORDER BY 2`
)

// loseShelf has the member write to the cots, and then lose their shelf to a deeper write of the founder's.
func (p pair) loseShelf(shelf string, writes ...string) {
	p.write(p.member, writes...)
	for range len(writes) + 1 {
		p.write(p.founder, `INSERT INTO shelters VALUES (hex(randomblob(8)))`)
	}
	p.write(p.founder, `INSERT INTO t VALUES ('on `+shelf+`', '`+shelf+`', 'hall', 0)`)
	p.want(`[]`, `SELECT n FROM t WHERE id = 'cots'`)
}

func hiddenCots(t *testing.T) pair {
	t.Parallel()
	p := newPair(t, shelvedStock, `INSERT INTO shelters VALUES ('gym'), ('hall')`)
	p.loseShelf("A1", `INSERT INTO t VALUES ('cots', 'A1', 'hall', 4)`, `UPDATE t SET n = n + 16`)
	p.want(`[["hidden" 4]]`, selectListedAmounts)
	return p
}

func TestAHiddenRowStaysListedWhenItsKeyIsEnteredUnderADeletedParent(t *testing.T) {
	p := hiddenCots(t)
	p.write(p.member, `INSERT INTO t VALUES ('cots', NULL, 'gym', 128)`)
	p.write(p.founder, `DELETE FROM shelters WHERE id = 'gym'`)
	p.want(`[["hidden" 4] ["stranded" 16] ["stranded" 128]]`, selectListedAmounts)
	restore := applyTo()
	restore.Set = map[string]any{"shelf": "B2"}
	must(0, settle(t, p.founder, "hidden", restore))
	p.want(`[["B2" 20]]`, `SELECT shelf, n FROM t WHERE id = 'cots'`)
	p.want(`[["stranded" 128]]`, selectListedAmounts)
}

func TestDismissingAHiddenRowLetsGoOfNoEarlierRowOfItsKey(t *testing.T) {
	p := hiddenCots(t)
	p.loseShelf("B2", `INSERT INTO t VALUES ('cots', 'B2', 'gym', 128)`)
	Play(t, p.founder, `SELECT row ->> 'n' FROM tidewatch_hidden => [[128]]`)
	p.want(`[["stranded" 4] ["stranded" 16] ["hidden" 128]]`, selectListedAmounts)
	must(0, settle(t, p.founder, "hidden", dismissal))
	p.want(`[["stranded" 4] ["stranded" 16]]`, selectListedAmounts)
}
