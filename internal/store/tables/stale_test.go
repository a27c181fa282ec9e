package tables

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

// These schemas have few rows, each inserted many times, and every arrangement of foreign keys inside primary keys.
func TestStaleInsertsAgreeWithReplay(t *testing.T) {
	const count = `n COUNTER NOT NULL DEFAULT 0`
	const site = `CREATE TABLE site (id INTEGER PRIMARY KEY);
		CREATE TABLE bay (id INTEGER NOT NULL, ` + count + `, PRIMARY KEY (id), CONSTRAINT up FOREIGN KEY (id) REFERENCES site ON DELETE CASCADE);`
	migrations := []string{
		`ALTER TABLE bay DROP CONSTRAINT up;`,
		`ALTER TABLE site ADD COLUMN best INTEGER REFERENCES bay ON DELETE SET NULL;`,
		`ALTER TABLE bay ADD COLUMN m COUNTER NOT NULL DEFAULT 0;`,
	}
	t.Run("a chain", func(t *testing.T) {
		searchHistories(t, site+`CREATE TABLE bin (id INTEGER NOT NULL PRIMARY KEY REFERENCES bay, `+count+`,
			next INTEGER REFERENCES bin ON DELETE CASCADE);`, migrations)
	})
	t.Run("two parents", func(t *testing.T) {
		searchHistories(t, site+`CREATE TABLE van (id INTEGER PRIMARY KEY, bay INTEGER REFERENCES bay ON DELETE SET NULL);
			CREATE TABLE run (id INTEGER NOT NULL, `+count+`, PRIMARY KEY (id),
			FOREIGN KEY (id) REFERENCES site, FOREIGN KEY (id) REFERENCES van ON DELETE CASCADE);`, migrations)
	})
	t.Run("a cycle through a column", func(t *testing.T) {
		searchHistories(t, `CREATE TABLE hen (id INTEGER PRIMARY KEY, chick INTEGER REFERENCES chick ON DELETE CASCADE);
			CREATE TABLE egg (id INTEGER NOT NULL PRIMARY KEY REFERENCES hen ON DELETE CASCADE, `+count+`);
			CREATE TABLE chick (id INTEGER NOT NULL PRIMARY KEY REFERENCES egg, `+count+`);`, migrations)
	})
	t.Run("a cycle of keys", func(t *testing.T) {
		searchHistories(t, `CREATE TABLE site (id INTEGER NOT NULL PRIMARY KEY REFERENCES bay, `+count+`);
			CREATE TABLE bay (id INTEGER NOT NULL, `+count+`, PRIMARY KEY (id), CONSTRAINT up FOREIGN KEY (id) REFERENCES site ON DELETE CASCADE);`, migrations)
	})
}

// A hen and an egg point at a chick's insert that a later one has ended, so all three are hidden. A delete
// of the hen that comes late makes that later insert stale, by way of the egg, and then all three show.
func TestStalenessSpreadsThroughAHiddenCycle(t *testing.T) {
	const hen, egg, chick = 0, 1, 2
	r, liar := forged(t, `CREATE TABLE hen (id INTEGER PRIMARY KEY, chick INTEGER REFERENCES chick);
		CREATE TABLE egg (id INTEGER PRIMARY KEY, chick INTEGER REFERENCES chick, FOREIGN KEY (id) REFERENCES hen);
		CREATE TABLE chick (id INTEGER PRIMARY KEY, FOREIGN KEY (id) REFERENCES egg)`)
	write := func(time int64, c op.Change) op.Seen {
		c.Key, liar.Time = []op.Value{op.Int(1)}, time
		v := liar.Next(op.Rows{c})
		r.admit(v)
		r.commit()
		return op.MakeSeen(op.Dot{Tag: v.Op().ID.Word()})
	}
	noChick, theChick := []op.Set{{Column: 1}}, []op.Set{{Column: 1, Value: op.Int(1)}}
	oldHen := write(100, op.Change{Table: hen, Sets: noChick})
	newHen := write(300, op.Change{Table: hen, Sets: noChick})
	oldEgg := write(400, op.Change{Table: egg, Sets: noChick, References: []op.Seen{"", oldHen}})
	newEgg := write(500, op.Change{Table: egg, Sets: noChick, References: []op.Seen{"", newHen}})
	ended := write(600, op.Change{Table: chick, References: []op.Seen{newEgg}})
	write(700, op.Change{Table: chick, References: []op.Seen{oldEgg}, Entry: op.Again, Ends: ended, Cause: op.Cause{nil}})
	write(800, op.Change{Table: egg, Verb: op.Update, Sets: theChick, References: []op.Seen{ended}})
	write(900, op.Change{Table: hen, Verb: op.Update, Sets: theChick, References: []op.Seen{ended}})
	const count = `SELECT count(*) FROM hen, egg, chick`
	r.expect(count, "0")
	write(200, op.Change{Table: hen, Verb: op.Delete})
	r.expect(count, "1")
}
