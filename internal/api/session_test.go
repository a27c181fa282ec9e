package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// A sessionClient sends back the latest token that it has been given.
type sessionClient struct{ token string }

func (c *sessionClient) want(t *testing.T, r *apitest.Replica, call, body string, status int, text string) {
	t.Helper()
	req := r.Request(call, body)
	req.Header.Set(api.SessionHeader, c.token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	got, _ := io.ReadAll(resp.Body)
	if c.token = resp.Header.Get(api.SessionHeader); resp.StatusCode != status || !strings.Contains(string(got), text) || c.token == "" {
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
