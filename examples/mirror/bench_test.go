//go:build unix

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// BenchmarkMirror copies a large table, follows 2,000 writes a second to it, and then resumes after as long an absence. Run it with -benchtime 1x.
func BenchmarkMirror(b *testing.B) {
	const rows, batch, rate, seconds = 1_000_000, 5000, 2000, 10
	p, hub := startPostgres(b), found(b, `CREATE TABLE items (org TEXT, id INTEGER, name TEXT, stock COUNTER, PRIMARY KEY (org, id))`)
	for from := 0; from < rows; from += batch {
		must(0, hub.write(`WITH RECURSIVE n(i) AS (SELECT ?1 UNION ALL SELECT i + 1 FROM n LIMIT ?2)
			INSERT INTO items SELECT 'group ' || (i % 600), i, 'an item called ' || i, 0 FROM n`, from, batch))
	}
	conn := must(pgx.Connect(b.Context(), p.address()))
	defer conn.Close(b.Context())
	// lag is how long PostgreSQL takes to show all that the replica shows now.
	lag := func() time.Duration {
		began, position := time.Now(), hub.query(`SELECT 1`).Position
		for marked := int64(0); marked < position; time.Sleep(2 * time.Millisecond) {
			_ = conn.QueryRow(b.Context(), `SELECT position FROM tidewatch.tidewatch_mark`).Scan(&marked) // At first there is none.
		}
		return time.Since(began)
	}
	write := func() (perSecond float64) {
		var writing sync.WaitGroup
		began, keys := time.Now(), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 100, rows-1)
		for i := range rate * seconds {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / rate)))
			id := keys.Uint64() * 7919 % rows
			writing.Go(func() {
				must(0, hub.write(`UPDATE items SET stock = stock + 1 WHERE org = ? AND id = ?`, fmt.Sprint("group ", id%600), id))
			})
		}
		writing.Wait()
		return rate * seconds / time.Since(began).Seconds()
	}

	m := hub.mirrorTo(p)
	stop := launch(b, m)
	b.ReportMetric(rows/lag().Seconds(), "copied-rows/s")

	written := make(chan float64, 1)
	go func() { written <- write() }()
	var lags []time.Duration
	for len(written) == 0 {
		time.Sleep(rand.N(20 * time.Millisecond))
		lags = append(lags, lag())
	}
	slices.Sort(lags)
	b.ReportMetric(<-written, "writes/s")
	b.ReportMetric(lags[len(lags)/2].Seconds()*1000, "median-lag-ms")
	b.ReportMetric(slices.Max(lags).Seconds()*1000, "worst-lag-ms")

	stop()
	write()
	launch(b, m)
	b.ReportMetric(lag().Seconds()*1000, "resume-ms")
	var count, sum int
	must(0, conn.QueryRow(b.Context(), `SELECT count(*), sum(stock)::bigint FROM tidewatch.items`).Scan(&count, &sum))
	if count != rows || sum != 2*rate*seconds {
		b.Fatalf("PostgreSQL has %d rows, whose stock is %d", count, sum)
	}
}
