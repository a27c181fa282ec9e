package hrana_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/hrana"
	"tidewatch.example/tidewatch/internal/core/budget"
)

// BenchmarkInserts saves a thousand rows in each call.
func BenchmarkInserts(b *testing.B) {
	dir := b.TempDir()
	if _, err := tidewatch.Init(dir, `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT NOT NULL, quantity INTEGER NOT NULL, weight REAL, note TEXT)`); err != nil {
		b.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	server := hrana.NewServer(db, new(budget.Budget))
	for call := range b.N {
		b.StopTimer()
		requests := []string{execute("BEGIN")}
		for n := range 1000 {
			requests = append(requests, fmt.Sprintf(`{"stmt":{"args":[{"type":"text","value":"item-%04d%03d"},{"type":"text","value":"blanket %x"},`+
				`{"type":"integer","value":"%[2]d"},{"type":"float","value":2.5},{"type":"text","value":"dry, dry, dry, boxed"}],`+
				`"sql":"INSERT INTO t VALUES (?, ?, ?, ?, ?)"},"type":"execute"}`, call, n, n*7919))
		}
		body := `{"requests":[` + strings.Join(append(requests, execute("COMMIT"), `{"type":"close"}`), ",") + `]}`
		request, answer := httptest.NewRequestWithContext(b.Context(), "POST", "/v2/pipeline", strings.NewReader(body)), httptest.NewRecorder()
		b.StartTimer()
		if server.Pipeline(answer, request, false); strings.Contains(answer.Body.String(), `"error"`) {
			b.Fatalf("%.500s", answer.Body)
		}
	}
}
