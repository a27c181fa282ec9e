package rows_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var streamSeeds = flag.Uint64("stream-seeds", long.Count[uint64](6, 2), "how many histories TestEveryWriterHearsOfEachOfItsConflicts runs")

// The stream asks the tables only about the writes that it suspects. Here devices write at random while
// they are apart, and each must have heard of every conflict of its own after each step.
func TestEveryWriterHearsOfEachOfItsConflicts(t *testing.T) {
	t.Parallel()
	const schema = `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE p (id INT PRIMARY KEY, up INT UNIQUE, n COUNTER);
		CREATE TABLE c (id INT PRIMARY KEY, up INT REFERENCES p ON DELETE CASCADE, n COUNTER);
		CREATE TABLE g (id INT PRIMARY KEY, up INT REFERENCES c ON DELETE CASCADE, n COUNTER);
		CREATE POLICY manage ON p USING (has_role('coordinator'));
		CREATE POLICY manage ON c USING (has_role('coordinator'));
		CREATE POLICY manage ON g USING (has_role('coordinator'));`
	statements := []string{
		`INSERT INTO {table} VALUES ({id}, {up}, 1)`,
		`INSERT INTO {table} VALUES ({id}, {up}, 1) ON CONFLICT (id) DO UPDATE SET n = n + 1`,
		`UPDATE {table} SET n = n + 1`,
		`UPDATE {table} SET up = {up} WHERE id = {id}`,
		`UPDATE {table} SET up = up, n = {count} WHERE id = {id}`,
		`REPLACE INTO {table} VALUES ({id}, {up}, {count})`,
		`DELETE FROM {table} WHERE id = {id}`,
	}
	for seed := range *streamSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, rng := newFloodTown(t, schema), rand.New(rand.NewPCG(seed, 0))
			devices := []*listener{listenTo(t, w.hq), listenTo(t, w.enrol("coordinator")), listenTo(t, w.enrol("coordinator"))}
			for range 80 {
				d, other := devices[rng.IntN(3)], devices[rng.IntN(3)]
				if d != other && rng.IntN(3) == 0 {
					Carry(t, other.DB, d.DB)
					d.awaitOwnConflicts(t)
					continue
				}
				table, id, count := string("pcg"[rng.IntN(3)]), fmt.Sprint(rng.IntN(2)), "1"
				if rows := must(d.Query(t.Context(), "SELECT n FROM "+table+" WHERE id = "+id)).Rows; len(rows) > 0 {
					count = rows[0][0].String()
				}
				sql := strings.NewReplacer("{table}", table, "{id}", id, "{up}", fmt.Sprint(rng.IntN(2)), "{count}", count).Replace(statements[rng.IntN(len(statements))])
				time.Sleep(time.Millisecond) // so that a seed always gives one order of writes
				result, err := d.Exec(t.Context(), sql)
				t.Log(d.Key().Short(), sql, result.Op, err) // A constraint may refuse it.
				d.awaitOwnConflicts(t)
			}
		})
	}
}

// A listener is a device with the conflicts that its stream has told of.
type listener struct {
	*tidewatch.DB
	heard sync.Map // by id and kind
}

func listenTo(t *testing.T, db *tidewatch.DB) *listener {
	l, since := &listener{DB: db}, present(t, db)
	ctx, cancel := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	t.Cleanup(func() { cancel(); reading.Wait() })
	reading.Go(func() {
		for batch := range db.ChangesFrom(ctx, since) {
			for _, c := range batch {
				l.heard.Store(c.Conflict+c.Kind, true)
			}
		}
	})
	return l
}

func (l *listener) awaitOwnConflicts(t *testing.T) {
	for _, row := range must(l.Query(t.Context(), `SELECT id || kind FROM tidewatch_conflicts WHERE author = author()`)).Rows {
		Eventually(t, l.Key().Short()+" heard of "+row[0].Text(), func() bool {
			_, hasHeard := l.heard.Load(row[0].Text())
			return hasHeard
		})
	}
}
