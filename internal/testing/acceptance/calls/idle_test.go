package calls_test

import (
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

func TestIdleTransactionsThatHaveOnlyReadGiveUpTheirPlaces(t *testing.T) {
	long.Test(t)
	t.Parallel()
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	var idle []*tidewatch.Tx
	for range limit.Scratches {
		tx := must(db.Begin(t.Context()))
		must(tx.Query(t.Context(), `SELECT count(*) FROM t`))
		idle = append(idle, tx)
	}
	for range limit.Scratches {
		Within(t, 3*limit.IdleTime, "another transaction begins", func() bool { return second(db.Begin(t.Context())) == nil })
	}
	WantCode(t, tidewatch.ErrTimeout, second(idle[0].Exec(t.Context(), `INSERT INTO t VALUES (1)`)))
}

func TestATransactionWaitsForAPlace(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	var last *tidewatch.Tx
	for range limit.Scratches {
		last = must(db.Begin(t.Context()))
	}
	var waiting sync.WaitGroup
	defer waiting.Wait()
	waiting.Go(func() {
		began := time.Now()
		if _, err := db.Begin(t.Context()); err != nil && time.Since(began) < limit.ContestedIdleTime {
			t.Errorf("it is refused without its wait: %v", err)
		}
	})
	time.Sleep(100 * time.Millisecond)
	last.Rollback()
}
