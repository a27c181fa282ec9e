package tidewatch_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
)

// BenchmarkWritesBesideValues times writes on their way between two replicas, while the writer also stores values and the reader fetches them.
// Give it -benchtime 1x, and a TMPDIR on the disk that is to be tried.
func BenchmarkWritesBesideValues(b *testing.B) {
	const length, timedInSecond = 6 * time.Second, 100
	for _, load := range []struct{ writesInSecond, valuesInSecond, valueBytes int }{
		{100, 0, 0}, {100, 1, 3_000_000}, {100, 1, tidewatch.MaxValueBytes},
		{2000, 0, 0}, {2000, 200, 300}, {2000, 4, 3_000_000},
	} {
		b.Run(fmt.Sprintf("writes=%d/values=%dx%d", load.writesInSecond, load.valuesInSecond, load.valueBytes), func(b *testing.B) {
			ctx := b.Context()
			writer, reader := openLinkedPair(b)
			contents := make([]byte, load.valueBytes)
			rand.Read(contents)
			var valueDelays []time.Duration
			var loading sync.WaitGroup
			loading.Go(func() {
				valueDelays = timeSteadily(load.valuesInSecond, length, func() {
					handle := must(writer.PutValue(ctx, "", contents))
					sendNote(ctx, writer, reader, handle)
					for !must(reader.ValueInfo(ctx, handle)).Here {
						time.Sleep(20 * time.Millisecond)
					}
				})
			})
			loading.Go(func() {
				timeSteadily(load.writesInSecond-timedInSecond, length, func() { must(writer.Exec(ctx, insertNote, rand.Text(), nil)) })
			})
			writeDelays := timeSteadily(timedInSecond, length, func() { sendNote(ctx, writer, reader, nil) })
			loading.Wait()
			reportPercentiles(b, "write", writeDelays)
			if len(valueDelays) > 0 {
				reportPercentiles(b, "value", valueDelays)
			}
		})
	}
}

// BenchmarkWipe times the wipe of a device whose values its founder has yet to fetch, since no row names them. Give it -benchtime 1x.
func BenchmarkWipe(b *testing.B) {
	for _, load := range []struct{ values, valueBytes int }{{0, 0}, {10, 300}, {10_000, 300}, {100, 3_000_000}} {
		b.Run(fmt.Sprintf("values=%dx%d", load.values, load.valueBytes), func(b *testing.B) {
			founder, leaver := openLinkedPair(b)
			contents := make([]byte, load.valueBytes)
			for range load.values {
				must(leaver.PutValue(b.Context(), "", contents))
			}
			b.ResetTimer()
			if err := leaver.Wipe(b.Context(), tidewatch.Wipe{}); err != nil {
				b.Fatal(err)
			}
			if held := must(founder.Status()).Values.Held; held != load.values {
				b.Errorf("the founder has %d values", held)
			}
		})
	}
}

func openLinkedPair(b *testing.B) (writer, reader *tidewatch.DB) {
	dir, logger := b.TempDir(), slog.New(slog.DiscardHandler)
	id := must(tidewatch.Init(dir, `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE notes (id TEXT PRIMARY KEY, photo ERASABLE TEXT);
		CREATE POLICY all_notes ON notes USING (has_role('volunteer'));`))
	writer = must(tidewatch.Open(dir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Logger: logger}))
	reader = must(tidewatch.Open(b.TempDir(), tidewatch.Options{DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Logger: logger}))
	b.Cleanup(func() {
		writer.Close()
		reader.Close()
	})
	must(writer.Grant(b.Context(), tidewatch.Grant{Key: reader.Key(), Role: "volunteer", Scope: "*"}))
	if err := reader.AddPeer(must(writer.Status()).Addrs[0]); err != nil {
		b.Fatal(err)
	}
	sendNote(b.Context(), writer, reader, nil)
	time.Sleep(time.Second) // The link carries values by then.
	return writer, reader
}

const insertNote = "INSERT INTO notes VALUES (?, ?)"

// sendNote writes a row, and waits until the reader shows it.
func sendNote(ctx context.Context, writer, reader *tidewatch.DB, photo any) {
	result := must(writer.Exec(ctx, insertNote, rand.Text(), photo))
	must(reader.Read(ctx, tidewatch.Query{SQL: "SELECT 1", After: []tidewatch.ID{*result.Op}}))
}

// timeSteadily begins calls of work at a steady rate, and times each from when it was due.
func timeSteadily(inSecond int, length time.Duration, work func()) []time.Duration {
	delays, began := make([]time.Duration, inSecond*int(length.Seconds())), time.Now()
	var working sync.WaitGroup
	for i := range delays {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(inSecond))
		time.Sleep(time.Until(due))
		working.Go(func() {
			work()
			delays[i] = time.Since(due)
		})
	}
	working.Wait()
	return delays
}

func reportPercentiles(b *testing.B, name string, delays []time.Duration) {
	slices.Sort(delays)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(1000*delays[len(delays)*percent/100].Seconds(), fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}
