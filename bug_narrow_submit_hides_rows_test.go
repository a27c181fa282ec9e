package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md says that only a device that follows every group may reword a CHECK of a partitioned table.
func TestBugADeviceThatLacksAGroupSubmitsACheckOverItsRows(t *testing.T) {
	knownbug.Expect(t, "narrow-submit-hides-rows")
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE t (org TEXT, id INTEGER, x INTEGER CHECK (x < 100), PRIMARY KEY (org, id)) PARTITION BY (org)`))
	var file []byte
	following := func(groups []string, use func(*tidewatch.DB)) {
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Follow: groups}))
		defer db.Close()
		use(db)
	}
	following(nil, func(db *tidewatch.DB) {
		must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "south"}))
		file = must(db.Propose(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`})).File
		play(t, db, `INSERT INTO t VALUES ('south', 1, 50)`)
	})
	following([]string{"north"}, func(db *tidewatch.DB) {
		if _, err := db.Submit(t.Context(), file); err == nil {
			t.Error("the proposal is submitted")
		}
	})
	following(nil, func(db *tidewatch.DB) { play(t, db, `SELECT x FROM t => [[50]]`) })
}
