package tidewatch_test

import (
	"testing"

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
