package api_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: TEXT is "UTF-8 without NUL", and a value of the wrong type is refused. The Go package, the CSV import
// and the TypeScript client do refuse such text. Over HTTP it is saved with U+FFFD in its place, so that two names
// become one row.
func TestBugBadTextIsChanged(t *testing.T) {
	knownbug.Expect(t, "bad-text-is-changed")
	const hrana = `{"requests": [{"type": "execute", "stmt": {"sql": "INSERT INTO people VALUES (?)", "args": [{"type": "text", "value": "%s"}]}}, {"type": "close"}]}`
	const execute = `{"statements": [{"sql": "INSERT INTO people VALUES (?)", "params": ["%s"]}]}`
	for name, test := range map[string]struct{ call, body string }{
		"a parameter in Latin-1":   {"POST /v1/execute", fmt.Sprintf(execute, "M\xfcller")},
		"half a surrogate pair":    {"POST /v1/execute", fmt.Sprintf(execute, `Ann \ud83d`)},
		"a statement in Latin-1":   {"POST /v1/execute", `{"statements": [{"sql": "INSERT INTO people VALUES ('M` + "\xfc" + `ller')"}]}`},
		"half a pair, from libSQL": {"POST /v2/pipeline", fmt.Sprintf(hrana, `Ann \ud83d`)},
	} {
		t.Run(name, func(t *testing.T) {
			db := badTextFound(t, `CREATE TABLE people (name TEXT PRIMARY KEY)`)
			status, _ := badTextCall(t, badTextServe(t, db), "secret", test.call, test.body)
			if got := badTextRows(t, db, `SELECT name FROM people`); got != "[]" {
				t.Fatalf("the answer was %d, and what was saved is not what was sent: %s", status, got)
			}
		})
	}
}

// badTextFound founds a database that stays off the network.
func badTextFound(t *testing.T, schema string) *tidewatch.DB {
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

func badTextRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}

// badTextServe serves a replica's API, with the token "secret".
func badTextServe(t *testing.T, db *tidewatch.DB) *httptest.Server {
	server := httptest.NewServer(api.New(db, api.Config{Token: "secret"}))
	t.Cleanup(server.Close)
	return server
}

// badTextCall makes a call such as "POST /v1/query", and returns the answer's status and body.
func badTextCall(t *testing.T, server *httptest.Server, token, call, body string) (int, string) {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, strings.TrimSpace(string(answer))
}
