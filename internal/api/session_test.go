package api_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// A sessionClient sends back the latest token that it has been given. It keeps the last answer too.
type sessionClient struct{ token, last string }

func (c *sessionClient) want(t *testing.T, r *apitest.Replica, call, body string, status int, text string) {
	t.Helper()
	req := r.Request(call, body)
	req.Header.Set(api.SessionHeader, c.token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != status { // The answer may be a stream, which has no end.
		t.Fatalf("%s gives %d, want %d with %q", call, resp.StatusCode, status, text)
	}
	got, _ := io.ReadAll(resp.Body)
	c.last = string(got)
	if c.token = resp.Header.Get(api.SessionHeader); !strings.Contains(string(got), text) || c.token == "" {
		t.Fatalf("%s gives %d %s with the token %q, want %d with %q", call, resp.StatusCode, got, c.token, status, text)
	}
}

func TestATokenOutlastsARollbackOverHTTPAndHrana(t *testing.T) {
	const write = `"UPDATE shelters SET capacity = 7"`
	inHrana := func(sql string) string { return `{"type": "execute", "stmt": {"sql": ` + sql + `}}` }
	for call, body := range map[string]string{
		"POST /v1/execute":  `{"statements": [{"sql": ` + write + `}]}`,
		"POST /v2/pipeline": `{"requests": [` + inHrana(`"BEGIN"`) + `,` + inHrana(write) + `,` + inHrana(`"COMMIT"`) + `]}`,
	} {
		t.Run(call[len("POST /"):], func(t *testing.T) {
			a, snapshot, client := apitest.Found(t), t.TempDir(), new(sessionClient)
			a.AddShelter("gym")
			a.Stop()
			if err := acceptance.CopyUnnoticed(snapshot, a.Dir); err != nil {
				t.Fatal(err)
			}
			a.Start(tidewatch.Options{Offline: true})
			client.want(t, a, call, body, 200, "")
			a.Stop()
			a.Dir = snapshot
			a.Start(tidewatch.Options{Offline: true})

			const query = `{"sql": "SELECT capacity FROM shelters"}`
			client.want(t, a, "GET /v1/status", "", 200, `"ready":true`)
			client.want(t, a, "POST /v1/query", query, 503, "catching_up")
			client.want(t, a, "POST /v1/accept-old-disk", "", 200, "")
			client.want(t, a, "POST /v1/subscribe", query, 409, "lost_write")
			client.want(t, a, "POST /v1/query", query, 200, "rows")
		})
	}
}

func TestABadTokenIsRefusedOnceAndStopsNobody(t *testing.T) {
	a, client := apitest.Found(t), new(sessionClient)
	client.want(t, a, "POST /v1/query", `{"sql": "SELECT 1"}`, 200, "")
	for _, bad := range []string{"nonsense", strings.Replace(client.token, ".0.", ".9.", 1), strings.Repeat("x", 100_000)} {
		client.token = bad
		client.want(t, a, "POST /v1/query", `{"sql": "SELECT 1"}`, 400, "session token is not valid")
		client.want(t, a, "POST /v1/query", `{"sql": "SELECT 1"}`, 200, "")
	}
}

// withLostWrite returns a replica that has saved the request "first", and the token of a later write that its owner has given up.
func withLostWrite(t *testing.T) (a *apitest.Replica, token string) {
	a, snapshot, client := apitest.Found(t), t.TempDir(), new(sessionClient)
	a.AddShelter("gym")
	a.OK("POST /v1/execute", "%s", firstRequest)
	a.Stop()
	must(0, acceptance.CopyUnnoticed(snapshot, a.Dir))
	a.Start(tidewatch.Options{Offline: true})
	client.want(t, a, "POST /v1/execute", `{"statements": [{"sql": "UPDATE shelters SET capacity = 7"}]}`, 200, "")
	a.Stop()
	a.Dir = snapshot
	a.Start(tidewatch.Options{Offline: true, Copied: true, AcceptOldDisk: true})
	must(0, a.DB.Ready(t.Context()))
	return a, client.token
}

const firstRequest = `{"request_id": "first", "statements": [{"sql": "` + apitest.Arrive + `"}]}`

func TestEveryRouteTellsOfALostWriteOnceOrIsAnException(t *testing.T) {
	// These must work for a client whose write is missing. A subscription on a shared stream has the next test.
	exceptions := []string{
		"GET /v1/status", "GET /v1/holdings", "POST /v1/verify", "POST /v1/import", "POST /v1/join", "POST /v1/accept-old-disk", "POST /v1/give-up-lost-work",
		"POST /v1/network", "POST /v1/sync", "POST /v1/peers", "DELETE /v1/peers/{key}", "POST /v1/logins", "POST /v1/logins/secret",
		"POST /v1/streams", "POST /v1/streams/{stream}", "GET /v2", "GET /v3",
	}
	const query = `{"sql": "SELECT 1", "after": "abcdef"}` // No operation has that prefix.
	const pipeline = `{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}]}`
	bodies := map[string]string{
		"POST /v1/query": query, "POST /v1/subscribe": query,
		"POST /v2/pipeline": pipeline, "POST /v3/pipeline": pipeline, "POST /v3/cursor": `{"batch": {"steps": [{"stmt": {"sql": "SELECT 1"}}]}}`,
	}
	a, token := withLostWrite(t)
	for _, route := range api.Routes() {
		if strings.Contains(route, "/debug/") {
			continue
		}
		client, call := sessionClient{token: token}, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(route, "abcdef")
		switch {
		case slices.Contains(exceptions, route):
			request := a.Request(call, "")
			request.Header.Set(api.SessionHeader, token)
			answer := must(http.DefaultClient.Do(request))
			answer.Body.Close()
			client.token = answer.Header.Get(api.SessionHeader)
			client.want(t, a, "GET /v1/schema", "", 409, "lost_write") // The exception has left the receipt alone.
		case strings.Contains(route, " /v1/"):
			client.want(t, a, call, bodies[route], 409, "lost_write")
		default:
			client.want(t, a, call, bodies[route], 200, "SQLITE_ABORT")
		}
		client.want(t, a, "GET /v1/schema", "", 200, "")
	}
}

func TestOnlyASubscriptionsErrorTakesALostWriteOutOfTheToken(t *testing.T) {
	a, token := withLostWrite(t)
	next := a.Stream("POST /v1/streams", "")
	edit := "POST /v1/streams/" + apitest.Parse([]byte(next())).At("stream")
	for _, subscription := range []string{`"query": {"sql": "SELECT 1"}`, `"fates": {}`} {
		client := sessionClient{token: token}
		client.want(t, a, edit, `{"open": [{"id": 1, `+subscription+`}]}`, 200, "")
		told := apitest.Parse([]byte(next())).Want(t, "data.error.code", "lost_write")
		client.want(t, a, "GET /v1/schema", "", 409, "lost_write")
		client.token = told.At("session")
		client.want(t, a, "GET /v1/schema", "", 200, "")
	}
}

func TestARetryDoesNotUseUpTheWordOfALostWrite(t *testing.T) {
	a, token := withLostWrite(t)
	for _, call := range []string{"POST /v1/execute", "POST /v1/names", "POST /v1/replacements"} {
		client, body := sessionClient{token: token}, `{"request_id": "first"}`
		client.want(t, a, call, body, 200, `"op"`)
		client.want(t, a, "GET /v1/schema", "", 409, "lost_write")
	}
	inGo := new(tidewatch.SessionToken)
	must(0, inGo.UnmarshalText([]byte(token)))
	ctx := tidewatch.WithSession(t.Context(), inGo)
	must(a.DB.Write(ctx, tidewatch.Transaction{RequestID: "first", Statements: []tidewatch.Statement{{SQL: apitest.Arrive}}}))
	must(a.DB.Do(ctx, tidewatch.Action{RequestID: "first", Move: &tidewatch.Move{Key: a.DB.Key(), From: "north", To: "south"}}))
	_, _, err := a.DB.Replace(ctx, tidewatch.Replacement{RequestID: "first"})
	must(0, err)
	acceptance.WantCode(t, tidewatch.ErrLostWrite, a.DB.Export(ctx, io.Discard, tidewatch.Holdings{}))
	must(a.DB.Schema(ctx))
}

func TestAPipelineSavesNothingAfterItsTokenIsRefused(t *testing.T) {
	a, lost := withLostWrite(t)
	other, foreign := apitest.NewDevice(t), new(sessionClient)
	must(tidewatch.Init(other.Dir, "CREATE TABLE t (id)"))
	foreign.want(t, other.Start(tidewatch.Options{Offline: true}), "GET /v1/schema", "", 200, "")
	for _, token := range []string{lost, foreign.token} {
		client := sessionClient{token: token}
		client.want(t, a, "POST /v2/pipeline", pipelineOf("", "BEGIN", apitest.Arrive, "COMMIT"), 200, "did not run")
		client.want(t, a, "POST /v1/query", `{"sql": "`+apitest.Occupancy+`"}`, 200, "[[1]]")
	}
}

func pipelineOf(baton string, statements ...string) string {
	requests := make([]string, len(statements))
	for i, sql := range statements {
		requests[i] = fmt.Sprintf(`{"type": "execute", "stmt": {"sql": %q}}`, sql)
	}
	if baton != "" {
		baton = fmt.Sprintf(`"baton": %q, `, baton)
	}
	return `{` + baton + `"requests": [` + strings.Join(requests, ",") + `]}`
}

func TestALongImportLeavesItsRowsInTheToken(t *testing.T) {
	t.Parallel()
	a := apitest.NewDevice(t)
	must(tidewatch.Init(a.Dir, "CREATE TABLE t (id INTEGER PRIMARY KEY, pad BLOB DEFAULT (zeroblob(10)))"))
	a.Start(tidewatch.Options{Offline: true})
	for i, accept := range []string{"*/*", api.HeartbeatAccept} {
		file := []byte("id\n")
		for row := range 50_000 {
			file = fmt.Appendln(file, i*50_000+row)
		}
		request := a.Request("POST /v1/import/csv?table=t", string(file))
		request.Header.Set("Accept", accept)
		answer := must(http.DefaultClient.Do(request))
		lines := strings.Split(strings.TrimSpace(string(must(io.ReadAll(answer.Body)))), "\n")
		answer.Body.Close()
		token, end := apitest.Parse([]byte(lines[len(lines)-1])).At("session"), "."+a.OK("GET /v1/status", "").At("position")+"."
		if strings.Count(token, end) != 2 || i == 0 && answer.Header.Get(api.SessionHeader) != token {
			t.Errorf("with Accept: %s, the last line has the token %q, and the header %q", accept, token, answer.Header.Get(api.SessionHeader))
		}
	}
}

func TestACommitInALaterCallEntersTheToken(t *testing.T) {
	a, client := apitest.Found(t), new(sessionClient)
	a.AddShelter("gym")
	client.want(t, a, "POST /v2/pipeline", pipelineOf("", apitest.Arrive, "BEGIN", apitest.Arrive), 200, "")
	client.want(t, a, "POST /v2/pipeline", pipelineOf(apitest.Parse([]byte(client.last)).At("baton"), "COMMIT"), 200, "")
	if end := "." + a.OK("GET /v1/status", "").At("position") + "."; strings.Count(client.token, end) != 2 {
		t.Errorf("the token %s does not name the write and the log at the position %s", client.token, end)
	}
}
