package schemas_test

import (
	"bytes"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

func TestADeletedRowHasOneHistoryHoweverItsWritesArrived(t *testing.T) {
	t.Parallel()
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT)`)
	Play(t, founder, "INSERT INTO t VALUES ('bed', 'first')\nDELETE FROM t\nINSERT INTO t VALUES ('bed', 'second')\nUPDATE t SET note = 'third'")
	phone := volunteerOf(t, founder)
	Play(t, founder, "DELETE FROM t\nINSERT INTO t VALUES ('bed', 'fourth')\nUPDATE t SET note = 'fifth'\nDELETE FROM t")
	exchange(t, founder, phone)
	winners := func(db *tidewatch.DB) (values []tidewatch.Value) {
		for _, write := range must(db.History(t.Context(), "t", "bed")) {
			for _, set := range write.Sets {
				if set.Won {
					values = append(values, set.Value)
				}
			}
		}
		return values
	}
	if here, there := fmt.Sprint(winners(founder)), fmt.Sprint(winners(phone)); here != there {
		t.Errorf("the winners are %s on the founder's device, and %s on the phone", here, there)
	}
}

func TestARowHasOneRowIDInAPastView(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, body TEXT); CREATE TABLE ticks (n INTEGER); CREATE VIRTUAL TABLE search USING fts5(body, content = 't')`)
	Play(t, db, `INSERT INTO t VALUES ('gym', 'a'), ('hall', 'b'), ('school', 'c')`)
	tick := func() (last tidewatch.ID) {
		for range 1100 {
			last = *must(db.Exec(t.Context(), `INSERT INTO ticks VALUES (1)`)).Op
		}
		return last
	}
	then := []tidewatch.ID{tick()}
	tick()
	rowID := func(condition string) string {
		return fmt.Sprint(must(db.Read(t.Context(), tidewatch.Query{SQL: "SELECT rowid FROM t WHERE id " + condition, At: then, From: then})).Rows)
	}
	if alone, inWholeView := rowID("= 'school'"), rowID("IN ('school')"); alone != inWholeView {
		t.Errorf("the row's rowid is first %s, and then %s", alone, inWholeView)
	}
}

// A past view's connection has the least memory, so it takes the fewest rows to exhaust.
func TestAnIndexArrivesOverManyLongValues(t *testing.T) {
	long.Test(t)
	t.Parallel()
	founder, deputy := twoFounders(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)`)
	for range 24 {
		must(founder.Exec(t.Context(), `INSERT INTO t (body) VALUES (zeroblob(524288))`))
	}
	Play(t, deputy, `CREATE INDEX by_body ON t (hex(hex(hex(body))))`)
	must(founder.Import(t.Context(), bytes.NewReader(historyOf(t, deputy)), 0, nil))
	then := []tidewatch.ID{*must(founder.Exec(t.Context(), `INSERT INTO t (body) VALUES (NULL)`)).Op}
	Play(t, founder, `DROP INDEX by_body`)
	WantRows(t, `[[1]]`, must(founder.Read(t.Context(), tidewatch.Query{SQL: `SELECT count(*) FROM t WHERE body IS NULL`, At: then})))
}
