package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugLateWriteFailsCheck(t *testing.T) {
	knownbug.Expect(t, "late-write-fails-check")
	founder := found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, cots INTEGER CHECK (cots >= 0))`)
	phone := volunteerOf(t, founder)
	play(t, phone, `INSERT INTO t VALUES (1, 500)`)
	if _, err := founder.Exec(t.Context(), `ALTER TABLE t ALTER CHECK (cots >= 0) TO (cots BETWEEN 0 AND 100)`); err != nil {
		return // A refusal would keep the promise too.
	}
	exchange(t, founder, phone)
	play(t, founder, `SELECT count(*) FROM t WHERE NOT cots BETWEEN 0 AND 100 => [[0]]`)
}

// The founder holds the row, but a thief has hidden it while the CHECK is tightened.
func TestBugRevealedRowFailsCheck(t *testing.T) {
	knownbug.Expect(t, "late-write-fails-check")
	founder := found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY);
		CREATE TABLE rooms (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES t ON DELETE CASCADE, cots INTEGER CHECK (cots < 100))`)
	play(t, founder, "INSERT INTO t VALUES (1)\nINSERT INTO rooms VALUES (1, 1, 50)")
	thief := volunteerOf(t, founder)
	play(t, thief, `DELETE FROM t`)
	exchange(t, founder, thief)
	if _, err := founder.Exec(t.Context(), `ALTER TABLE rooms ALTER CHECK (cots < 100) TO (cots < 10)`); err != nil {
		return // A refusal would keep the promise too.
	}
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	play(t, founder, `SELECT count(*) FROM rooms WHERE NOT cots < 10 => [[0]]`)
}
