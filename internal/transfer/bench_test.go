package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

func BenchmarkImport(b *testing.B) {
	var file strings.Builder
	file.WriteString("id,name,quantity,weight,note\n")
	for n := range 100_000 {
		fmt.Fprintf(&file, "item-%07d,blanket %x,%d,%d.5,\"%sboxed\"\n", n, n*7919, n%1000, n%99, strings.Repeat("dry, ", n%8))
	}
	for range b.N {
		b.StopTimer()
		dir := b.TempDir()
		if _, err := tidewatch.Init(dir, `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT NOT NULL, quantity INTEGER NOT NULL, weight REAL, note TEXT)`); err != nil {
			b.Fatal(err)
		}
		db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
		if err != nil {
			b.Fatal(err)
		}
		defer db.Close()
		b.StartTimer()
		if report, err := db.ImportCSV(b.Context(), strings.NewReader(file.String()), tidewatch.CSVOptions{Table: "t"}); err != nil || report.Saved != 100_000 {
			b.Fatal(report, err)
		}
	}
}
