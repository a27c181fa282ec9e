package api_test

import (
	"encoding/json"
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

// docs/api.md, under Authority: "Each of these writes also takes after, request_id and dry_run". Only /v1/invites is
// said to take none. Without one, a replacement whose answer is lost has revoked the device, its ticket is gone, and
// no retry can make another.
func TestBugReplacementHasNoRequestID(t *testing.T) {
	knownbug.Expect(t, "replacement-has-no-request-id")
	db := replaceRetryFound(t, `CREATE ROLE member GRANTED BY founder; CREATE TABLE t (id INT PRIMARY KEY)`)
	lost, err := tidewatch.DeviceKey(t.TempDir())
	if err == nil {
		_, err = db.Grant(t.Context(), tidewatch.Grant{Key: lost, Role: "member", Scope: "*"})
	}
	if err != nil {
		t.Fatal(err)
	}
	server := replaceRetryServe(t, db)
	body := fmt.Sprintf(`{"key": %q, "addrs": ["127.0.0.1:1"], "request_id": "first"}`, lost)
	var answers [2]struct{ Op, Ticket string }
	for i := range answers {
		status, answer := replaceRetryCall(t, server, "secret", "POST /v1/replacements", body)
		if json.Unmarshal([]byte(answer), &answers[i]); status != 200 || answers[i].Ticket == "" {
			t.Fatalf("try %d: %d %s", i+1, status, answer)
		}
	}
	if answers[0].Op != answers[1].Op {
		t.Fatalf("the retry made another revocation: %+v", answers)
	}
}

// replaceRetryFound founds a database that stays off the network.
func replaceRetryFound(t *testing.T, schema string) *tidewatch.DB {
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

// replaceRetryServe serves a replica's API, with the token "secret".
func replaceRetryServe(t *testing.T, db *tidewatch.DB) *httptest.Server {
	server := httptest.NewServer(api.New(db, api.Config{Token: "secret"}))
	t.Cleanup(server.Close)
	return server
}

// replaceRetryCall makes a call such as "POST /v1/query", and returns the answer's status and body.
func replaceRetryCall(t *testing.T, server *httptest.Server, token, call, body string) (int, string) {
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
