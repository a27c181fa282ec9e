package rows_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of rows whose primary key includes their parent's. The table t has an order's line.

const ordersAndLines = `CREATE TABLE orders (id INTEGER PRIMARY KEY);
	CREATE TABLE t (id INTEGER NOT NULL PRIMARY KEY REFERENCES orders ON DELETE CASCADE, n COUNTER);
	CREATE POLICY members ON orders USING (has_role('member'));`

// A pair is a founder and a member, who are apart unless a test carries operations between them.
type pair struct {
	t               *testing.T
	founder, member *tidewatch.DB
}

func newPair(t *testing.T, schema, transcript string) pair {
	founder, member := TwoFounded(t, schema, transcript)
	return pair{t, founder, member}
}

// write makes transactions, each of which is later by the clock than all before it.
func (p pair) write(db *tidewatch.DB, transactions ...string) {
	for _, sql := range transactions {
		time.Sleep(2 * time.Millisecond)
		must(db.Write(p.t.Context(), TransactionOf(sql)))
	}
}

// want has the two meet, and checks what each then shows.
func (p pair) want(want, query string) {
	p.t.Helper()
	Carry(p.t, p.member, p.founder)
	Carry(p.t, p.founder, p.member)
	WantRows(p.t, want, must(p.founder.Query(p.t.Context(), query)))
	WantRows(p.t, want, must(p.member.Query(p.t.Context(), query)))
}

// reopenedOrder has the founder delete order 1, and enter it again with a line of 5. The member has not heard of that.
func reopenedOrder(t *testing.T, moreSchema string) pair {
	p := newPair(t, ordersAndLines+moreSchema, `INSERT INTO orders VALUES (1)`)
	p.write(p.founder, `DELETE FROM orders`, `INSERT INTO orders VALUES (1)`, `INSERT INTO t VALUES (1, 5)`)
	return p
}

func TestALineThatIsSavedBackKeepsItsCountWhoeverReplacesItsOrder(t *testing.T) {
	p := newPair(t, ordersAndLines, `INSERT INTO orders VALUES (2)`)
	p.write(p.founder, `INSERT INTO orders VALUES (1)`)
	p.write(p.member, `INSERT INTO orders VALUES (1)`, `INSERT INTO t VALUES (1, 400)`)
	Carry(t, p.member, p.founder)
	p.write(p.member, `REPLACE INTO orders VALUES (1)`)
	p.write(p.founder, `REPLACE INTO t VALUES (1, 400)`)
	p.want(`[[400]]`, `SELECT n FROM t`)
}

// Such a line is signed as adding 0, so its count rests on the writes from before the order was replaced.
func TestALineThatIsSavedBackWithItsOrderKeepsAllAdditions(t *testing.T) {
	p := newPair(t, ordersAndLines, "INSERT INTO orders VALUES (1)\nINSERT INTO t VALUES (1, 40)")
	p.write(p.member, `UPDATE t SET n = n + 4`)
	p.write(p.founder, `REPLACE INTO orders VALUES (1); REPLACE INTO t VALUES (1, 40)`)
	p.want(`[[44]]`, `SELECT n FROM t`)
}

func TestTheHistoryOfADeletedLineMarksNoCountOfAnEarlierOne(t *testing.T) {
	p := newPair(t, ordersAndLines, "INSERT INTO orders VALUES (1)\nINSERT INTO t VALUES (1, 40)")
	p.write(p.founder, `DELETE FROM orders`, `INSERT INTO orders VALUES (1)`, `INSERT INTO t VALUES (1, 5)`, `DELETE FROM t`)
	var won []tidewatch.Value
	for _, write := range must(p.founder.History(t.Context(), "t", 1)) {
		if len(write.Sets) > 0 && write.Sets[0].Won {
			won = append(won, write.Sets[0].Value)
		}
	}
	if fmt.Sprint(won) != "[5]" {
		t.Errorf("the amounts %v are marked as won", won)
	}
}

func TestAChildThatStayedOutlastsAConcurrentInsertOfItsParent(t *testing.T) {
	const parcels = `CREATE TABLE parcels (id INTEGER PRIMARY KEY, line INTEGER REFERENCES t DEFERRABLE INITIALLY DEFERRED);`
	p := newPair(t, ordersAndLines+parcels, `INSERT INTO orders VALUES (2)`)
	p.write(p.founder, `INSERT INTO orders VALUES (1); INSERT INTO t VALUES (1, 40); INSERT INTO parcels VALUES (9, 1)`)
	p.write(p.member, `INSERT INTO orders VALUES (1); INSERT INTO t VALUES (1, 0)`)
	p.write(p.founder, `REPLACE INTO orders VALUES (1); INSERT INTO t VALUES (1, 40)`)
	p.want(`[[40 9]]`, `SELECT n, parcels.id FROM t, parcels`)
}

// The test does not say what the count should be, only that the history and the change stream agree with it.
func TestAnInsertUnderAnOldParentIsReportedAsItCounts(t *testing.T) {
	for _, sql := range []string{`INSERT INTO t VALUES (1, 400)`, `INSERT INTO t VALUES (1, 0); UPDATE t SET n = recount(400)`} {
		t.Run(sql, func(t *testing.T) {
			p := reopenedOrder(t, "")
			p.write(p.member, sql)
			Carry(t, p.member, p.founder)
			var sum int64
			for _, write := range must(p.founder.History(t.Context(), "t", 1)) {
				if count := write.Sets[0]; count.Won {
					sum += count.Value.Int()
				}
			}
			p.want(fmt.Sprintf("[[%d]]", sum), `SELECT n FROM t`)
			isTold := len(overwrites(t, p.founder, 0)) > 0
			if isTold != (sum == 400) {
				t.Errorf("the count is %d, and whether the founder is told of an overwrite is %t", sum, isTold)
			}
		})
	}
}

func TestDroppingAForeignKeyChangesNoCount(t *testing.T) {
	p := reopenedOrder(t, "")
	p.write(p.member, `INSERT INTO t VALUES (1, 400)`)
	Carry(t, p.member, p.founder)
	before := must(p.founder.Query(t.Context(), `SELECT n FROM t`))
	Play(t, p.founder, `ALTER TABLE t DROP FOREIGN KEY (id) => !t [1] (first move any children away, delete it`)
	p.write(p.founder, `DELETE FROM t; INSERT INTO t VALUES (1, 5)`)
	p.want(`[[400]]`, `SELECT amounts ->> 'n' FROM tidewatch_conflicts`)
	p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (id)`)
	p.want(fmt.Sprint(before.Rows), `SELECT n FROM t`)
}

func TestANewRowUnderALineThatWasSavedBackInheritsNothing(t *testing.T) {
	p := reopenedOrder(t, `CREATE TABLE pallets (id INTEGER PRIMARY KEY, line INTEGER REFERENCES t ON DELETE CASCADE, n COUNTER);
		CREATE TABLE labels (id INTEGER PRIMARY KEY, pallet INTEGER REFERENCES pallets ON DELETE CASCADE);
		CREATE POLICY members ON pallets USING (has_role('member'));
		CREATE POLICY members ON labels USING (has_role('member'));`)
	p.write(p.founder, `REPLACE INTO t VALUES (1, 5)`)
	p.write(p.member, `INSERT INTO t VALUES (1, 400); INSERT INTO pallets VALUES (1, 1, 40); INSERT INTO labels VALUES (1, 1)`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `REPLACE INTO pallets VALUES (1, 1, coalesce((SELECT n FROM pallets), 2)); UPDATE pallets SET n = recount(2) WHERE n = 40`)
	p.want(`[[2 0]]`, `SELECT n, (SELECT count(*) FROM labels) FROM pallets`)
}
