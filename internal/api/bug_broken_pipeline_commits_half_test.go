package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/guarantees.md: "A transaction is whole." A libSQL pipeline holds a whole transaction, none of whose
// statements would fail. The client's connection breaks, or serve is stopped, while a query in it runs.
func TestBugBrokenPipelineCommitsHalf(t *testing.T) {
	knownbug.Expect(t, "broken-pipeline-commits-half")
	var requests []string
	for _, sql := range []string{
		`BEGIN`,
		`UPDATE stock SET cots = cots - 10 WHERE shelter = 'gym'`,
		`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 6000000) SELECT max(i) FROM n`,
		`UPDATE stock SET cots = cots + 10 WHERE shelter = 'hall'`,
		`COMMIT`,
	} {
		requests = append(requests, fmt.Sprintf(`{"type": "execute", "stmt": {"sql": %q}}`, sql))
	}
	body := `{"requests": [` + strings.Join(requests, ", ") + `, {"type": "close"}]}`

	for range 4 { // on a busy machine, the break may come before the first write
		db := halfPipelineFound(t, `CREATE TABLE stock (shelter TEXT PRIMARY KEY, cots COUNTER)`)
		if _, err := db.Exec(t.Context(), `INSERT INTO stock VALUES ('gym', 100), ('hall', 100)`); err != nil {
			t.Fatal(err)
		}
		server := halfPipelineServe(t, db)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		request, _ := http.NewRequestWithContext(ctx, "POST", server.URL+"/v2/pipeline", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer secret")
		if response, err := server.Client().Do(request); err == nil {
			response.Body.Close()
		}
		cancel()
		server.Close() // which waits for the call to end
		if got := halfPipelineRows(t, db, `SELECT cots FROM stock ORDER BY shelter`); got != "[[100] [100]]" && got != "[[90] [110]]" {
			t.Fatalf("half of the transaction was committed: the shelters have %s cots", got)
		}
	}
}

// halfPipelineFound founds a database that stays off the network.
func halfPipelineFound(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, schema); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func halfPipelineRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}

// halfPipelineServe serves a replica's API, with the token "secret".
func halfPipelineServe(t *testing.T, db *tidewatch.DB) *httptest.Server {
	server := httptest.NewServer(api.New(db, api.Config{Token: "secret"}))
	t.Cleanup(server.Close)
	return server
}
