package tables

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/long"
)

// These schemas have few rows, each inserted many times, and every arrangement of foreign keys inside primary keys.
func TestKeysInsidePrimaryKeysAgreeWithReplay(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const count = `n COUNTER NOT NULL DEFAULT 0`
	const site = `CREATE TABLE site (id INTEGER PRIMARY KEY);
		CREATE TABLE bay (id INTEGER NOT NULL, ` + count + `, PRIMARY KEY (id), CONSTRAINT up FOREIGN KEY (id) REFERENCES site ON DELETE CASCADE);`
	migrations := []string{
		`ALTER TABLE bay DROP CONSTRAINT up;`,
		`ALTER TABLE site ADD COLUMN best INTEGER REFERENCES bay ON DELETE SET NULL;`,
		`ALTER TABLE bay ADD COLUMN m COUNTER NOT NULL DEFAULT 0;`,
	}
	t.Run("a chain", func(t *testing.T) {
		t.Parallel()
		searchHistories(t, site+`CREATE TABLE bin (id INTEGER NOT NULL PRIMARY KEY REFERENCES bay, `+count+`,
			next INTEGER REFERENCES bin ON DELETE CASCADE);`, migrations)
	})
	t.Run("two parents", func(t *testing.T) {
		t.Parallel()
		searchHistories(t, site+`CREATE TABLE van (id INTEGER PRIMARY KEY, bay INTEGER REFERENCES bay ON DELETE SET NULL);
			CREATE TABLE run (id INTEGER NOT NULL, `+count+`, PRIMARY KEY (id),
			FOREIGN KEY (id) REFERENCES site, FOREIGN KEY (id) REFERENCES van ON DELETE CASCADE);`, migrations)
	})
	t.Run("a cycle through a column", func(t *testing.T) {
		t.Parallel()
		searchHistories(t, `CREATE TABLE hen (id INTEGER PRIMARY KEY, chick INTEGER REFERENCES chick ON DELETE CASCADE);
			CREATE TABLE egg (id INTEGER NOT NULL PRIMARY KEY REFERENCES hen ON DELETE CASCADE, `+count+`);
			CREATE TABLE chick (id INTEGER NOT NULL PRIMARY KEY REFERENCES egg, `+count+`);`, migrations)
	})
	t.Run("a cycle of keys", func(t *testing.T) {
		t.Parallel()
		searchHistories(t, `CREATE TABLE site (id INTEGER NOT NULL PRIMARY KEY REFERENCES bay, `+count+`);
			CREATE TABLE bay (id INTEGER NOT NULL, `+count+`, PRIMARY KEY (id), CONSTRAINT up FOREIGN KEY (id) REFERENCES site ON DELETE CASCADE);`, migrations)
	})
}
