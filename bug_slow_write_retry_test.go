package tidewatch_test

import (
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A client has lost the answer to a transaction that changes the schema, and sends it again with the same id.
func TestBugARetriedSchemaChangeGetsItsFirstAnswer(t *testing.T) {
	knownbug.Expect(t, "retry-reruns-sql")
	db, _ := foundPantry(t)
	request := tidewatch.Transaction{RequestID: "once", Statements: []tidewatch.Statement{{SQL: `CREATE TABLE extra (id TEXT PRIMARY KEY)`}}}
	first := must(db.Write(t.Context(), request))
	if again, err := db.Write(t.Context(), request); err != nil || *again.Op != *first.Op {
		t.Errorf("the write is saved, and its retry got: %v", err)
	}
}

// The same slow transaction is sent twice at once, as when a client retries while the first is still waiting.
func TestBugARetriedSlowWriteGetsItsFirstAnswer(t *testing.T) {
	knownbug.Expect(t, "retry-reruns-sql")
	db, _ := foundPantry(t)
	request := tidewatch.Transaction{RequestID: "once", Statements: []tidewatch.Statement{{SQL: `INSERT INTO items
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500000) SELECT 'home', 'rice', max(i) FROM n`}}}
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			if _, err := db.Write(t.Context(), request); err != nil {
				t.Errorf("the write is saved, and one of its two requests got: %v", err)
			}
		})
	}
	both.Wait()
	wantRows(t, `[[1]]`, must(db.Query(t.Context(), `SELECT count(*) FROM items`)))
}
