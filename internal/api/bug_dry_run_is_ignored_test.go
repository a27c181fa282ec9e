package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/api.md: "An unknown field is an error, so that a misspelt dry_run revokes nobody", and "a dry run writes
// nothing". Some calls take dry_run in the body and others in the URL. Each ignores it in the other place, and
// ignores a misspelt one in the URL, and then does the real thing.
func TestBugDryRunIsIgnored(t *testing.T) {
	knownbug.Expect(t, "dry-run-is-ignored")
	for name, test := range map[string]struct{ call, body string }{
		"control: a withdrawal":       {"DELETE /v1/revocations/REVOCATION?dry_run=true", ``},
		"a withdrawal, in the body":   {"DELETE /v1/revocations/REVOCATION", `{"dry_run": true}`},
		"a withdrawal, misspelt":      {"DELETE /v1/revocations/REVOCATION?dryrun=true", ``},
		"a revocation, in the URL":    {"POST /v1/revocations?dry_run=true", `{"key": "VERA", "keep_none": true}`},
		"an import of rows, misspelt": {"POST /v1/import/csv?table=t&dry-run=true", "id\n1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			db := dryRunIgnoredFound(t, `CREATE ROLE member GRANTED BY founder; CREATE TABLE t (id INT PRIMARY KEY)`)
			thief, _ := tidewatch.DeviceKey(t.TempDir())
			vera, _ := tidewatch.DeviceKey(t.TempDir())
			if _, err := db.Grant(t.Context(), tidewatch.Grant{Key: thief, Role: "member", Scope: "*"}, tidewatch.Grant{Key: vera, Role: "member", Scope: "*"}); err != nil {
				t.Fatal(err)
			}
			revoked, err := db.Revoke(t.Context(), tidewatch.Revocation{Key: thief})
			if err != nil {
				t.Fatal(err)
			}
			fill := strings.NewReplacer("REVOCATION", revoked.Op.String(), "VERA", vera.String()).Replace
			before, _ := db.Status()
			status, answer := dryRunIgnoredCall(t, dryRunIgnoredServe(t, db), "secret", fill(test.call), fill(test.body))
			if after, _ := db.Status(); after.Position != before.Position {
				t.Fatalf("what was meant as a dry run has written: %d %.100s", status, answer)
			}
		})
	}
}

// dryRunIgnoredFound founds a database that stays off the network.
func dryRunIgnoredFound(t *testing.T, schema string) *tidewatch.DB {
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

// dryRunIgnoredServe serves a replica's API, with the token "secret".
func dryRunIgnoredServe(t *testing.T, db *tidewatch.DB) *httptest.Server {
	server := httptest.NewServer(api.New(db, api.Config{Token: "secret"}))
	t.Cleanup(server.Close)
	return server
}

// dryRunIgnoredCall makes a call such as "POST /v1/query", and returns the answer's status and body.
func dryRunIgnoredCall(t *testing.T, server *httptest.Server, token, call, body string) (int, string) {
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
