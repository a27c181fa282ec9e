package rows_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A shelter with 400 bottles is closed, and opened again with 5. Two founders then drop the foreign key that had removed the 400.
func TestBugAConstraintThatSeveralFoundersDropBringsAnOldCountBack(t *testing.T) {
	knownbug.Expect(t, "founders-drop-rejoins-old-life")
	const reference = ` REFERENCES shelters ON DELETE CASCADE`
	const schema = `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE shelters (id TEXT PRIMARY KEY);
		CREATE TABLE stock (id TEXT PRIMARY KEY, shelter TEXT` + reference + `, quantity COUNTER);
		CREATE POLICY manage ON shelters USING (has_role('coordinator'));
		CREATE POLICY manage ON stock USING (has_role('coordinator'));`
	first, second := t.TempDir(), t.TempDir()
	must(tidewatch.InitShared(first, schema, []tidewatch.Key{must(tidewatch.DeviceKey(second))}, 2))
	hq := OpenOffline(t, first)
	bothSign := func(a tidewatch.Action) {
		file := must(hq.Propose(t.Context(), a)).File
		must(hq.Submit(t.Context(), must(tidewatch.ForceCosign(second, file)).File))
	}
	bothSign(tidewatch.Action{Grants: []tidewatch.Grant{{Key: hq.Key(), Role: "coordinator", Scope: "*"}}})
	Play(t, hq, `INSERT INTO shelters VALUES ('gym')
		INSERT INTO stock VALUES ('water', 'gym', 400)
		DELETE FROM shelters
		INSERT INTO shelters VALUES ('gym')
		INSERT INTO stock VALUES ('water', 'gym', 5)`)
	bothSign(tidewatch.Action{Schema: strings.Replace(schema, reference, "", 1)})
	t.Log("the conflicts are", must(hq.Query(t.Context(), selectConflicts)).Rows)
	WantRows(t, `[[5]]`, must(hq.Query(t.Context(), `SELECT quantity FROM stock`)))
}
