package calls_test

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// subscribe returns the function that takes a live query's next update.
func subscribe(t *testing.T, db *tidewatch.DB, sql string) func() (tidewatch.Update, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	next, stop := iter.Pull2(db.Subscribe(ctx, tidewatch.Query{SQL: sql}))
	t.Cleanup(stop)
	t.Cleanup(cancel)
	return func() (tidewatch.Update, error) {
		update, err, _ := next()
		return update, err
	}
}

func TestALiveQuerySaysWhenItCeasesAndBeginsToBeSynced(t *testing.T) {
	phone, _ := NewCounty(t).Enrol("volunteer", "north")
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	next := subscribe(t, phone, `SELECT 7`)
	for _, step := range []struct {
		take   func() error
		synced bool
	}{{phone.Resume, true}, {phone.Pause, false}, {phone.Resume, true}} {
		must(0, step.take())
		update := must(next())
		for update.Answer.Synced != step.synced {
			update = must(next())
		}
		WantRows(t, `[[7]]`, update.Answer)
		if slices.Contains(update.Answer.UnsyncedGroups, "north") == step.synced {
			t.Errorf("the answer is %+v", update.Answer)
		}
	}
}

func TestASubscriberMayChangeItsAnswer(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	next := subscribe(t, db, `SELECT id FROM t`)
	must(next())
	for id := range 3 {
		must(db.Exec(t.Context(), `INSERT INTO t VALUES (?)`, id))
		update := must(next())
		if len(update.Added) != 1 || len(update.Removed) != 0 {
			t.Fatalf("one insert gives %+v", update)
		}
		clear(update.Added[0])
		slices.Reverse(update.Answer.Rows)
	}
}

func TestAStreamKeepsItsPlaceFromItsStartToItsEnd(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	for range limit.Streams {
		must(subscribe(t, db, `SELECT 1`)())
	}
	WantCode(t, tidewatch.ErrOverloaded, second(subscribe(t, db, `SELECT 1`)()))
}
