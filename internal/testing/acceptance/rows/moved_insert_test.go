package rows_test

import "testing"

func TestAStrandedInsertClearsNothingInTheRowThatItIsAppliedTo(t *testing.T) {
	const schema = `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE sites (id TEXT PRIMARY KEY);
		CREATE TABLE reports (site TEXT PRIMARY KEY REFERENCES sites (id) ON DELETE CASCADE, people COUNTER,
			note TEXT NOT NULL DEFAULT '', contact TEXT, door TEXT DEFAULT 'front');
		CREATE POLICY manage ON sites USING (has_role('coordinator', 'north'));
		CREATE POLICY manage ON reports USING (has_role('coordinator', 'north'));`
	for name, c := range map[string]struct{ insert, want string }{
		"nothing":            {`(site) VALUES ('gym')`, `[[20 "GAS LEAK" "Ann" "front"]]`},
		"a count":            {`(site, people) VALUES ('gym', 4)`, `[[24 "GAS LEAK" "Ann" "front"]]`},
		"a note":             {`(site, note) VALUES ('gym', 'Dry')`, `[[20 "Dry" "Ann" "front"]]`},
		"a deliberate blank": {`(site, door) VALUES ('gym', '')`, `[[20 "GAS LEAK" "Ann" ""]]`},
	} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, schema)
			w.exec(w.hq, `INSERT INTO sites VALUES ('gym'), ('hall')`)
			w.exec(w.hq, `INSERT INTO reports VALUES ('hall', 20, 'GAS LEAK', NULL, 'side')`)
			vera := w.enrol("coordinator")
			w.exec(vera, `INSERT INTO reports `+c.insert)
			w.exec(w.hq, `DELETE FROM sites WHERE id = 'gym'`)
			w.wantEverywhere(`[["stranded"]]`, `SELECT kind FROM tidewatch_conflicts`, vera)

			w.exec(w.hq, `UPDATE reports SET contact = 'Ann'`) // Vera does not see this in time.
			must(0, settle(t, vera, "stranded", applyTo("hall")))
			w.wantEverywhere(c.want, `SELECT people, note, contact, door FROM reports`, vera)
			w.wantEverywhere(noRows, selectConflicts, vera)
		})
	}
}
