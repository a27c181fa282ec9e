package values_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestTheChildOfAHiddenRowKeepsItsValueThoughItsKeyShows(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, `
		CREATE TABLE pets (
		  org TEXT NOT NULL, id TEXT NOT NULL, owner TEXT, photo ERASABLE TEXT,
		  PRIMARY KEY (org, id), FOREIGN KEY (org, owner) REFERENCES people (org, id) ON DELETE CASCADE
		) PARTITION BY (org);
		CREATE POLICY own ON pets USING (has_role('volunteer', org));`)
	hub, away := c.hub, c.enrol("north", 0)
	must(0, away.Pause())
	hub.exec(`INSERT INTO pets VALUES ('north', 'rex', 'first', NULL)`)
	for i := range 9 { // The deeper claim keeps the bed.
		hub.exec(`UPDATE people SET bed = ? WHERE org = 'north'`, fmt.Sprint(i))
	}
	time.Sleep(2 * time.Millisecond)
	replaced, photo := away.put("north", []byte("blurred")), away.put("north", []byte("Rex"))
	away.exec(`INSERT INTO people (org, id, bed) VALUES ('north', 'ana', '8')`)
	away.exec(`INSERT INTO pets VALUES ('north', 'rex', 'ana', ?)`, replaced)
	away.exec(`UPDATE pets SET photo = ?`, photo)
	acceptance.Carry(t, hub.DB, away.DB)
	// No hidden row shows the child's writes, so they are listed. A restore brings them back even if they are dismissed.
	for _, row := range must(away.Query(t.Context(), `SELECT id FROM tidewatch_conflicts WHERE kind = 'stranded'`)).Rows {
		must(away.Settle(t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: "dismiss"}))
	}
	away.hurry()
	if away.outwait(); !away.has(photo) || away.has(replaced) {
		t.Fatalf("whether the photo is here is %v, and whether the one that it replaced is, %v", away.has(photo), away.has(replaced))
	}
	for _, row := range must(hub.conflictsAfter(away)).Rows {
		must(hub.Settle(t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: "dismiss"}))
	}
	acceptance.Carry(t, hub.DB, away.DB)
	c.eventually("the dismissed conflict's value is erased", func() bool { return !away.has(photo) })
}

func (d *device) conflictsAfter(other *device) (tidewatch.Rows, error) {
	acceptance.Carry(d.camp.T, other.DB, d.DB)
	return d.Read(d.camp.T.Context(), tidewatch.Query{SQL: `SELECT id FROM tidewatch_conflicts`})
}

func TestAValueCountsAgainstItsFirstWriterAfterAnotherHasMovedItsRow(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{QuotaBytes: 150_000})
	photo := photoOf("roof", 99_000)
	handles := []string{c.enrol("north", 0).admit("north", "ana", photo), c.enrol("north", 0).admit("north", "ben", photo)}
	for _, handle := range handles {
		c.hub.awaitValue(handle)
	}
	c.hub.exec(`UPDATE people SET id = id || ' moved' WHERE org = 'north'`)
	late := c.enrol("north", 0)
	if s := late.values(); s.OverQuota > 0 {
		t.Fatalf("a new device has %+v", s)
	}
	for _, handle := range handles {
		late.awaitValue(handle)
	}
}

func TestTheChildOfADeletedRowLosesItsValueThoughANewRowOfThatKeyIsHidden(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	hub, away := c.hub, c.enrol("north", 0)
	must(0, away.Pause())
	for i := range 9 { // The deeper claim keeps the bed.
		hub.exec(`UPDATE people SET bed = ? WHERE org = 'north'`, fmt.Sprint(i))
	}
	ofDeleted, ofHidden := away.put("north", []byte("the first Ana")), away.put("north", []byte("the second Ana"))
	away.exec(`INSERT INTO people (org, id) VALUES ('north', 'ana')`)
	away.exec(`INSERT INTO photos VALUES ('north', 'ana', ?)`, ofDeleted)
	away.exec(`DELETE FROM people WHERE id = 'ana'`)
	away.exec(`INSERT INTO people VALUES ('north', 'ana', '8', ?)`, ofHidden)
	acceptance.Carry(t, hub.DB, away.DB)
	away.hurry()
	away.outwait()
	if away.outwait(); away.has(ofDeleted) || !away.has(ofHidden) {
		t.Errorf("whether the deleted row's photo is here is %v, and the hidden row's value, %v", away.has(ofDeleted), away.has(ofHidden))
	}
}

func TestTheDescendantsOfAHiddenRowKeepTheirValuesUnderAllRules(t *testing.T) {
	t.Parallel()
	for rules := uint32(1); rules <= limit.Rules; rules++ {
		t.Run(fmt.Sprint(rules), func(t *testing.T) {
			dir := t.TempDir()
			c := openCamp(t, tidewatch.ValueOptions{}, dir, acceptance.InitUnderRules(dir, schema+`
				CREATE TABLE crops (
				  org TEXT NOT NULL, crop TEXT NOT NULL, person TEXT, views COUNTER,
				  PRIMARY KEY (org, crop), FOREIGN KEY (org, person) REFERENCES photos (org, person) ON DELETE CASCADE
				) PARTITION BY (org);
				CREATE POLICY own ON crops USING (has_role('volunteer', org));`, rules))
			away := c.enrol("north", 0)
			must(0, away.Pause())
			for i := range 9 { // The deeper claim keeps the bed.
				c.hub.exec(`UPDATE people SET bed = ? WHERE org = 'north'`, fmt.Sprint(i))
			}
			photo, crop := away.put("north", []byte("Ana")), away.put("north", []byte("her face"))
			away.exec(`INSERT INTO people (org, id) VALUES ('north', 'ana')`)
			away.exec(`DELETE FROM people WHERE id = 'ana'`)
			away.exec(`INSERT INTO people (org, id, bed) VALUES ('north', 'ana', '8')`)
			away.exec(`INSERT INTO photos VALUES ('north', 'ana', ?)`, photo)
			away.exec(`INSERT INTO crops VALUES ('north', ?, 'ana', 1)`, crop)
			acceptance.Carry(t, c.Hub, away.DB)
			if rows := must(away.Query(t.Context(), `SELECT crop FROM crops`)).Rows; len(rows) > 0 {
				t.Fatal("the row is not hidden")
			}
			away.hurry()
			away.outwait()
			if away.outwait(); !away.has(photo) || !away.has(crop) {
				t.Errorf("whether the child's value is here is %v, and the grandchild's, %v", away.has(photo), away.has(crop))
			}
		})
	}
}
