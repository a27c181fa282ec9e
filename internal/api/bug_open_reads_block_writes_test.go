package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/api.md: the read-only token "gets 403 from every call that changes anything", and is for a wall display.
// docs/schema.md: an interactive transaction "makes the others wait from its first write", and not before.
// Transactions that only read, and can never write, must not keep the device from writing.
func TestBugOpenReadsBlockWrites(t *testing.T) {
	knownbug.Expect(t, "open-reads-block-writes")
	for name, open := range map[string]int{"control: a few": 8, "many": 100} {
		t.Run(name, func(t *testing.T) {
			server := openReadsServe(t, openReadsFound(t, `CREATE TABLE t (id INT PRIMARY KEY)`))
			for range open { // it is fine to refuse some of these
				openReadsCall(t, server, api.ReadOnlyToken("secret"), "POST /v2/pipeline", `{"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}]}`)
			}
			var status int
			var answer string
			// That is longer than an idle transaction may hold others up.
			for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
				if status, answer = openReadsCall(t, server, "secret", "POST /v1/execute", `{"statements": [{"sql": "INSERT INTO t VALUES (1)"}]}`); status == 200 {
					return
				}
			}
			t.Fatalf("the holder of the read-only token has stopped every write: %d %s", status, answer)
		})
	}
}

// openReadsFound founds a database that stays off the network.
func openReadsFound(t *testing.T, schema string) *tidewatch.DB {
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

// openReadsServe serves a replica's API, with the token "secret".
func openReadsServe(t *testing.T, db *tidewatch.DB) *httptest.Server {
	server := httptest.NewServer(api.New(db, api.Config{Token: "secret"}))
	t.Cleanup(server.Close)
	return server
}

// openReadsCall makes a call such as "POST /v1/query", and returns the answer's status and body.
func openReadsCall(t *testing.T, server *httptest.Server, token, call, body string) (int, string) {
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
