package tables

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A large table is closed for as long as a change of its constraints takes. So these tests count the rows that such a change visits.

const dropSiteKey = `ALTER TABLE item DROP FOREIGN KEY (site)`

// withItems is a replica whose checkpoint has 500 items, which have different codes and a site that exists.
func withItems(t *testing.T, moreSchema string) *replica {
	r := founded(t, `CREATE TABLE site (id INTEGER PRIMARY KEY);
		CREATE TABLE item (id INTEGER PRIMARY KEY, site INTEGER REFERENCES site ON DELETE SET NULL, code INTEGER);`+moreSchema)
	changes := op.Rows{{Verb: op.Insert, Key: []op.Value{op.Int(0)}}}
	for id := range int64(500) {
		sets := []op.Set{{Column: 1, Value: op.Int(0)}, {Column: 2, Value: op.Int(id)}}
		changes = append(changes, op.Change{Table: 1, Verb: op.Insert, Key: []op.Value{op.Int(id)}, Sets: sets})
	}
	r.write(founder, 1, changes)
	r.commit()
	check(t, r.tables.Checkpoint()())
	return r
}

func (r *replica) wantFewVisits(when string) {
	r.t.Helper()
	r.commit()
	if visits := r.tables.Unsaved(); visits > 10 {
		r.t.Fatalf("%s, a change that alters no row visits %d", when, visits)
	}
}

func TestBugDroppingAKeyThatAUniqueIncludesJudgesEveryRow(t *testing.T) {
	knownbug.Expect(t, "constraint-change-closes-table")
	r := withItems(t, `CREATE UNIQUE INDEX one_code ON item (site, code)`)
	r.write(founder, 2, op.Schema{Text: dropSiteKey})
	r.wantFewVisits("with a UNIQUE on the key")
}

func TestBugAUniqueThatIsLaterThanItsColumnJudgesEveryRow(t *testing.T) {
	knownbug.Expect(t, "constraint-change-closes-table")
	r := withItems(t, ``)
	r.write(founder, 2, op.Schema{Text: `CREATE UNIQUE INDEX one_code ON item (code)`})
	r.wantFewVisits("with a later UNIQUE")
}

func TestBugAChangeOfConstraintsJudgesEveryRowAfterARestart(t *testing.T) {
	knownbug.Expect(t, "constraint-change-closes-table")
	r := withItems(t, ``)
	r.write(founder, 2, op.Schema{Text: dropSiteKey})
	r.wantFewVisits("before the restart")
	r.reopen(r.fs.(*disktest.FS).Crash(nil))
	r.wantFewVisits("after the restart")
}
