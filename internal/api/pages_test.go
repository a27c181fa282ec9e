package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// serveWith puts a replica behind an API with other settings.
func serveWith(r *apitest.Replica, c api.Config) {
	c.Token = apitest.Token
	r.Server.Close()
	r.Server = httptest.NewServer(api.New(r.DB, c))
}

func TestReadOnlyTokenChangesNothing(t *testing.T) {
	a := apitest.Found(t)
	readOnly := api.ReadOnlyToken(apitest.Token)
	send := func(call, body string) (int, []byte) {
		req := a.Request(call, body)
		req.Header.Set("Authorization", "Bearer "+readOnly)
		return apitest.Send(req)
	}
	for _, call := range []string{"POST /v1/execute", "POST /v1/grants", "POST /v1/invites", "POST /v1/revocations",
		"DELETE /v1/revocations/00", "POST /v1/schema", "POST /v1/import", "POST /v1/peers", "GET /debug/pprof/heap"} {
		if status, body := send(call, ""); status != http.StatusForbidden {
			t.Errorf("%s: %d %s", call, status, body)
		}
	}
	if status, body := send("POST /v1/query", `{"sql": "SELECT * FROM shelters"}`); status != http.StatusOK {
		t.Errorf("a query: %d %s", status, body)
	}
	if status, _ := send("POST /v1/query", `{"sql": "DELETE FROM shelters RETURNING id"}`); status == http.StatusOK {
		t.Error("a query may write")
	}
	_, login := send("POST /v1/logins", "")
	a.OK("POST /login", "%s", login).Want(t, "token", readOnly)
	a.OK("POST /login", `{"code": %q}`, a.OK("POST /v1/logins", `{"read_only": true}`).At("code")).Want(t, "token", readOnly)
}

func TestOnlyAllowedOriginsGetIn(t *testing.T) {
	a := apitest.Found(t)
	serveWith(a, api.Config{Origins: []string{must(api.ParseOrigin("https://App.example:443/start"))}})
	for origin, allowed := range map[string]bool{"https://app.example": true, "http://app.example": false, "https://app.example.evil": false, "null": false} {
		for _, call := range []string{"OPTIONS /v1/execute", "GET /v1/status"} {
			req := a.Request(call, "")
			req.Header.Set("Origin", origin)
			resp := must(http.DefaultClient.Do(req))
			resp.Body.Close()
			if shared := resp.Header.Get("Access-Control-Allow-Origin") == origin; shared != allowed || (resp.StatusCode < 300) != allowed {
				t.Errorf("%s from %s: %s, %v", call, origin, resp.Status, resp.Header)
			}
		}
	}
	for _, bad := range []string{"*", "null", "localhost:5173", "https://*.example"} {
		if origin, err := api.ParseOrigin(bad); err == nil {
			t.Errorf("%q was taken as %q", bad, origin)
		}
	}
}

func TestAppIsServedBesideTheAPI(t *testing.T) {
	a := apitest.Found(t)
	serveWith(a, api.Config{App: fstest.MapFS{
		"index.html": {Data: []byte("home")}, "js/app.js": {Data: []byte("script")}, ".env": {Data: []byte("hidden")},
	}})
	for path, want := range map[string]string{
		"/": "200 home", "/js/app.js": "200 script", "/tasks/7": "200 home", "/js/": "200 home",
		"/missing.js": "404", "/.env": "404", "/v1/status": "401", "/v1/nothing": "401", "/console/": "200 <!doctype",
	} {
		req := a.Request("GET "+path, "")
		req.Header.Del("Authorization")
		if status, body := apitest.Send(req); !strings.HasPrefix(fmt.Sprintf("%d %s", status, body), want) {
			t.Errorf("%s: %d %.40s, want %s", path, status, body, want)
		}
	}
}

func TestSubscriptionsShareAStream(t *testing.T) {
	a := apitest.Found(t)
	lines := a.Stream("POST /v1/streams", "")
	next := func() apitest.Answer { return apitest.Parse([]byte(lines())) }
	edit := "POST /v1/streams/" + next().At("stream")

	a.OK(edit, `{"open": [{"id": 0, "query": {"sql": "SELEC"}}]}`)
	next().Want(t, "id", "0", "event", "error", "data.error.code", "syntax")
	a.OK(edit, `{"open": [{"id": 1, "query": {"sql": "SELECT id FROM shelters"}}]}`)
	next().Want(t, "id", "1", "event", "rows")
	a.Refused("400 bad_request", edit, `{"open": [{"id": 1, "fates": {}}]}`)
	a.AddShelter("gym")
	next().Want(t, "id", "1", "event", "change", "data.added", `[["gym"]]`)

	a.OK(edit, `{"close": [1], "open": [{"id": 2, "fates": {}}]}`)
	next().Want(t, "id", "2", "data.after", "2")
	hall := a.AddShelter("hall")
	next().Want(t, "id", "2", "data.changes.0.op", hall)
	a.Refused("404 not_found", "POST /v1/streams/none", "")
}

func TestAMalformedSubscriptionEndsNoOther(t *testing.T) {
	a := apitest.Found(t)
	lines := a.Stream("POST /v1/streams", "")
	edit := "POST /v1/streams/" + apitest.Parse([]byte(lines())).At("stream")
	a.OK(edit, `{"open": [
		{"id": 0, "fates": {"resume": "12"}},
		{"id": 1, "fates": {"after": 1.5}},
		{"id": 2, "query": {"sql": 7}},
		{"id": 3, "query": {"sql": "SELECT 1", "stael": true}},
		{"id": 4, "query": {"sql": "SELECT 1"}}]}`)
	for range 5 {
		if line := apitest.Parse([]byte(lines())); line.At("id") == "4" {
			line.Want(t, "event", "rows")
		} else {
			line.Want(t, "event", "error", "data.error.code", "bad_request")
		}
	}
}
