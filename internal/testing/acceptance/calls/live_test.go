package calls_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// Endless queries hold every turn until just before the live query's own time is up.
func TestALiveQueryOutlastsAWaitForOtherQueries(t *testing.T) {
	long.Test(t)
	const count = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT count(*) FROM n`
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE TABLE t (id INTEGER PRIMARY KEY)`))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	must(0, db.Ready(t.Context()))
	var others sync.WaitGroup
	defer others.Wait()
	for range 2 * limit.Queries {
		others.Go(func() { db.Query(t.Context(), count, -1) })
	}
	time.Sleep(10 * time.Millisecond)
	for update, err := range db.Subscribe(t.Context(), tidewatch.Query{SQL: count, Args: []any{100_000}}) {
		if err != nil {
			t.Fatal(err)
		}
		WantRows(t, "[[100000]]", update.Answer)
		break
	}
}

// There are more than twice as many as may run at once, so that some are always waiting for a turn.
func TestLiveQueriesThatAreTooSlowAllFail(t *testing.T) {
	long.Test(t)
	const endless = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n`
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	defer time.AfterFunc(10*limit.StatementTime, giveUp).Stop()
	var subscribers sync.WaitGroup
	for i := range 2*limit.Queries + 4 {
		subscribers.Go(func() {
			var last error
			for _, last = range db.Subscribe(ctx, tidewatch.Query{SQL: endless}) {
			}
			if !errors.Is(last, tidewatch.ErrTimeout) || ctx.Err() != nil {
				t.Errorf("query %d was never refused, and ended with %v", i, last)
			}
		})
		time.Sleep(200 * time.Millisecond) // so that they do not all run out of time together
	}
	subscribers.Wait()
}

func TestAReadDoesNotWaitForLiveQueries(t *testing.T) {
	const endless = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n`
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	var subscribers sync.WaitGroup
	defer subscribers.Wait()
	ctx, unsubscribe := context.WithCancel(t.Context())
	defer unsubscribe()
	for range limit.Queries {
		subscribers.Go(func() {
			for _, err := range db.Subscribe(ctx, tidewatch.Query{SQL: endless}) {
				if ctx.Err() == nil {
					t.Errorf("a live query ended before the read was answered: %v", err)
				}
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	WantRows(t, "[[0]]", must(db.Query(ctx, `SELECT count(*) FROM t`)))
}
