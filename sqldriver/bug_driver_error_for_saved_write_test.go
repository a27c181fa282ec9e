package sqldriver_test

import (
	"context"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugScanFailsForAWriteThatIsSaved(t *testing.T) {
	knownbug.Expect(t, "driver-error-for-saved-write")
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	ctx, cancel := context.WithCancel(t.Context())
	rows := must(db.QueryContext(ctx, `INSERT INTO t VALUES ('a') RETURNING id`))
	defer rows.Close()
	cancel()
	for began := time.Now(); rows.Err() == nil && time.Since(began) < time.Minute; {
		time.Sleep(time.Millisecond) // Package database/sql closes the answer from a goroutine of its own.
	}
	if err := rows.Err(); err != nil {
		t.Log("the answer fails with", err)
		wantSaved(t, replica, `[]`)
	}
}
