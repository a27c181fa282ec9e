package tables

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestAChangeOfConstraintsVisitsOnlyTheRowsThatItMayAlter(t *testing.T) {
	const rows = 500
	for change, want := range map[string][2]string{ // the numbers of items and of tags
		`ALTER TABLE item ALTER CHECK (n >= 0) TO (n >= 2)`: {"497", "1"},
		`ALTER TABLE item DROP FOREIGN KEY (site)`:          {"500", "3"},
		`DROP INDEX one_n`: {"499", "2"},
		`ALTER TABLE item ADD COLUMN code TEXT; CREATE UNIQUE INDEX one_code ON item (code)`: {"499", "2"},
	} {
		r := founded(t, `CREATE TABLE site (id INTEGER PRIMARY KEY);
			CREATE TABLE item (id INTEGER PRIMARY KEY, site INTEGER REFERENCES site ON DELETE CASCADE, n INTEGER CHECK (n >= 0));
			CREATE TABLE tag (id INTEGER PRIMARY KEY, item INTEGER REFERENCES item ON DELETE CASCADE);
			CREATE UNIQUE INDEX one_n ON item (n)`)
		key := func(id int64) []op.Value { return []op.Value{op.Int(id)} }
		changes := op.Rows{{Verb: op.Insert, Key: key(0)}, {Verb: op.Insert, Key: key(1)}}
		for id := range int64(rows) { // Only the last is at the site 1.
			sets := []op.Set{{Column: 1, Value: op.Int(id / (rows - 1))}, {Column: 2, Value: op.Int(id)}}
			changes = append(changes, op.Change{Table: 1, Verb: op.Insert, Key: key(id), Sets: sets})
		}
		for _, item := range []int64{0, 7, rows - 1} {
			changes = append(changes, op.Change{Table: 2, Verb: op.Insert, Key: key(item), Sets: []op.Set{{Column: 1, Value: op.Int(item)}}})
		}
		r.write(founder, 1, changes)
		r.write(founder, 2, op.Rows{{Verb: op.Delete, Key: key(1)}})
		r.commit()
		before := r.tables.Unsaved()
		r.write(founder, 3, op.Schema{Text: change})
		r.commit()
		r.expect(`SELECT count(*) FROM item`, want[0])
		r.expect(`SELECT count(*) FROM tag`, want[1])
		if visits := r.tables.Unsaved() - before; visits > 10 {
			t.Errorf("%s visits %d rows", change, visits)
		}
	}
}

func TestDroppingAKeyThatSetsNullVisitsOnlyTheRowsThatReadNull(t *testing.T) {
	const rows = 500
	r := founded(t, `CREATE TABLE site (id INTEGER PRIMARY KEY);
		CREATE TABLE item (id INTEGER PRIMARY KEY, site INTEGER REFERENCES site ON DELETE SET NULL, spare INTEGER REFERENCES site ON DELETE SET NULL);
		CREATE INDEX by_site ON item (site)`)
	key := func(id int64) []op.Value { return []op.Value{op.Int(id)} }
	changes := op.Rows{{Verb: op.Insert, Key: key(0)}, {Verb: op.Insert, Key: key(1)}}
	for id := range int64(rows) { // Only the last is at the site 1.
		site := op.Int(id / (rows - 1))
		changes = append(changes, op.Change{Table: 1, Verb: op.Insert, Key: key(id), Sets: []op.Set{{Column: 1, Value: site}, {Column: 2, Value: site}}})
	}
	r.write(founder, 1, changes)
	r.write(founder, 2, op.Rows{{Verb: op.Delete, Key: key(1)}})
	r.commit()
	before := r.tables.Unsaved()
	r.write(founder, 3, op.Schema{Text: `ALTER TABLE item DROP FOREIGN KEY (site)`})
	r.commit()
	r.expect(`SELECT id, spare FROM item WHERE site = 1`, `499 NULL`)
	if visits := r.tables.Unsaved() - before; visits > 10 {
		t.Errorf("the change visits %d rows", visits)
	}
	check(t, r.flushed().Audit(t.Context()))
}
