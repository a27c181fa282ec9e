package calls_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestForeignKeysAreNotTurnedOffAndForgotten(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE p (id TEXT PRIMARY KEY); CREATE TABLE c (p TEXT REFERENCES p ON DELETE CASCADE)`)
	for _, request := range []string{`PRAGMA foreign_keys = OFF`, `PRAGMA foreign_keys = OFF; PRAGMA busy_timeout = 100`} {
		_, err := db.Write(t.Context(), TransactionOf(request))
		WantCode(t, tidewatch.ErrSyntax, err)
	}
	_, err := db.Query(t.Context(), `PRAGMA foreign_keys = OFF`)
	WantCode(t, tidewatch.ErrSyntax, err)
	Play(t, db, `
		INSERT INTO p VALUES ('a')
		INSERT INTO c VALUES ('a')
		PRAGMA foreign_keys = OFF
		BEGIN
		PRAGMA foreign_keys = ON
		REPLACE INTO p VALUES ('a') => !cannot be turned off
		ROLLBACK
		PRAGMA foreign_keys = ON
		BEGIN
		PRAGMA foreign_keys = OFF
		PRAGMA foreign_keys = ON
		REPLACE INTO p VALUES ('a')
		COMMIT
		SELECT count(*) FROM c => [[0]]`)
}
