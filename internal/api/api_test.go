package api_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

func TestAccess(t *testing.T) {
	a := apitest.Found(t)
	for _, test := range []struct {
		call, header, value string
		want                int
	}{
		{"GET /v1/status", "Authorization", "", 401},
		{"GET /v1/status", "Authorization", "Bearer secre", 401},
		{"GET /v1/nothing", "Authorization", "", 401},
		{"GET /debug/pprof/heap", "Authorization", "", 401},
		{"GET /debug/pprof/heap", "Host", "localhost:1", 200},
		{"GET /readyz", "Authorization", "", 200},
		{"GET /metrics", "Authorization", "", 200},
		{"GET /v1/status", "Origin", "https://evil.example", 403},
		{"GET /v1/status", "Origin", "null", 403},
		{"GET /v1/status", "Origin", a.Server.URL, 200},
		{"GET /metrics", "Host", "evil.example", 403},
		{"GET /v1/status", "Host", "[::1]:80", 200},
	} {
		req := a.Request(test.call, "")
		req.Header.Set(test.header, test.value)
		if test.header == "Host" {
			req.Host = test.value
		}
		if got, body := apitest.Send(req); got != test.want {
			t.Errorf("%+v: %d %.200s", test, got, body)
		}
	}
	_, metrics := apitest.Send(a.Request("GET /metrics", ""))
	for _, want := range []string{"\ntidewatch_position 1\n", `{reason="signature"} 0`} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %q", want)
		}
	}
}

func TestOnlyATokenGetsTheMetricsThatNameKeys(t *testing.T) {
	a := apitest.Found(t)
	b := a.Enrol("coordinator")
	b.AddShelter("gym")
	namesKey := func(token string) bool {
		req := a.Request("GET /metrics", "")
		req.Header.Set("Authorization", "Bearer "+token)
		_, metrics := apitest.Send(req)
		return strings.Contains(string(metrics), b.Key[:12])
	}
	apitest.Eventually(t, "the metrics name the writer", func() bool { return namesKey(apitest.Token) })
	if namesKey("") || namesKey("wrong") {
		t.Error("the metrics name a key to a caller with no token")
	}
	if _, metrics := apitest.Send(a.Request("GET /metrics", "")); !strings.Contains(string(metrics), `{key="`+b.Key[:12]+`"`) {
		t.Error("the key has no label of its own")
	}
}

func TestStreamsAskAProxyNotToBuffer(t *testing.T) {
	a := apitest.Found(t)
	for call, body := range map[string]string{"POST /v1/subscribe": `{"sql": "SELECT 1"}`, "GET /v1/changes": ""} {
		answer, err := http.DefaultClient.Do(a.Request(call, body))
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		if answer.StatusCode != http.StatusOK || answer.Header.Get("X-Accel-Buffering") != "no" {
			t.Errorf("%s gave %s, with the headers %v", call, answer.Status, answer.Header)
		}
	}
}

func TestValuesKeepTheirTypes(t *testing.T) {
	a := apitest.Found(t)
	const values = `9223372036854775807,1.0,"é",{"blob":"AP8="},null`
	a.OK("POST /v1/query", `{"sql": "SELECT ?, ?, ?, ?, ?", "params": [`+values+`]}`).Want(t, "rows", "[["+values+"]]", "position", "1", "synced", "false")
	a.OK("POST /v1/query", `{"sql": "SELECT :a - $b AS d", "params": {"a": 3, "$b": true}}`).Want(t, "rows", "[[2]]", "columns", `["d"]`)
	a.WantRows("[]", apitest.Occupancy)
}

func TestARefusedWriteSavesNothing(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("1")
	b := a.Enrol("volunteer")
	before := b.OK("GET /v1/status", "")
	for want, sql := range map[string]string{
		"400 syntax":     `UPDATE shelters SET`,
		"403 forbidden":  `UPDATE shelters SET capacity = 1`,
		"409 constraint": `INSERT INTO supplies (org, shelter_org, shelter) VALUES ('north', 'north', '1')`,
		"413 too_large":  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 10001) INSERT INTO supplies (org, shelter_org, shelter, item) SELECT 'north', 'north', '1', i FROM n`,
	} {
		message := b.Refused(want, "POST /v1/execute", `{"statements": [{"sql": %q}, {"sql": %q}]}`, apitest.Arrive, sql)
		if want == "403 forbidden" && !(strings.Contains(message, "shelters") && strings.Contains(message, `"north", "1"`) && strings.Contains(message, "manage")) {
			t.Errorf("%q does not name the table, the row and the policy", message)
		}
	}
	for _, body := range []string{``, `{`, `{} {}`, `{"statements": [{"sql": "x", "params": [[]]}]}`, `{"statement": []}`, `{"statements": [{"sql": "x"}], "after": ["xyz"]}`} {
		b.Refused("400 bad_request", "POST /v1/execute", "%s", body)
	}
	b.Refused("413 too_large", "POST /v1/execute", `{"request_id": "%s"}`, strings.Repeat("x", 8<<20))
	b.Refused("403 forbidden", "POST /v1/query", `{"sql": %q}`, apitest.Arrive)
	b.Refused("403 forbidden", "POST /v1/grants", `{"key": %q, "role": "lead", "scope": "north"}`, a.Key)
	b.Refused("403 forbidden", "POST /v1/grants", `{"key": %q, "role": "lead", "scope": "north", "dry_run": true}`, a.Key)
	a.Refused("400 bad_request", "POST /v1/grants", `{"key": %q, "role": "king", "scope": "north"}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "keep_all": true, "dryrun": true}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/revocations", `{"key": %q}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "tips": null}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/proposals", `{"revoke": {"key": %q}}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "keep_none": true, "since": "2020-01-01T00:00:00Z"}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "since": null, "dry_run": true}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/replacements", `{"key": %q, "since": null, "dry_run": true}`, b.Key)
	a.Refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "keep_through": null, "dry_run": true}`, b.Key)
	a.Refused("404 not_found", "DELETE /v1/revocations/"+before.At("db"), "")
	a.Refused("404 not_found", "GET /v1/ops/"+b.Key, "")
	if op := b.Exec(`DELETE FROM tasks`); op != "null" {
		t.Errorf("a write of no row made %s", op)
	}
	for _, r := range []*apitest.Replica{a, b} {
		r.OK("GET /v1/status", "").Want(t, "position", before.At("position"), "state_hash", before.At("state_hash"))
	}
}

func TestAWriteReachesEveryReplica(t *testing.T) {
	a := apitest.Found(t)
	b := a.Enrol("coordinator")
	c := b.Enrol("volunteer")
	op := c.Exec(apitest.Arrive, a.AddShelter("1"))
	a.WantRows("[[1]]", apitest.Occupancy, op)
	apitest.Eventually(t, "b acknowledges", func() bool { return c.OK("GET /v1/ops/"+op[:10], "").At("acked_by") == `["`+b.Key+`"]` })
	a.OK("GET /v1/ops/"+op, "").Want(t, "op", op, "author", c.Key, "seq", "1", "status", "live", "reason", "")
	status := c.OK("GET /v1/status", "").Want(t, "ready", "true", "synced", "true", "heads", `["`+op+`"]`, "peers.0.key", b.Key, "forked", "[]")
	a.OK("GET /v1/status", "").Want(t, "state_hash", status.At("state_hash"), "position", "5")

	c.OK("DELETE /v1/peers/"+b.Key[:8], "")
	c.Refused("404 not_found", "DELETE /v1/peers/"+a.Key, "")
	c.Refused("400 bad_request", "POST /v1/peers", `{"addr": "nowhere"}`)
	op = c.OK("POST /v1/execute", `{"statements": [{"sql": %q}]}`, apitest.Arrive).Want(t, "rows_affected", "1").At("op")
	c.OK("GET /v1/status", "").Want(t, "peers", "[]")
	c.OK("POST /v1/peers", `{"addr": %q}`, a.AsPeer().Peers[0])
	b.WantRows("[[2]]", apitest.Occupancy, op)
}

func TestAfterGivesUp(t *testing.T) {
	a := apitest.Found(t)
	a.Refused("503 timeout", "POST /v1/execute", `{"statements": [{"sql": %q}], "after": [%q]}`, apitest.Arrive, a.Key)
}

func TestConcurrentWritesAndRetries(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("1")
	// The last is too slow for a step, and neither is a counter's addition.
	const slow = ` + 0 * (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT ` + slowRows + `) SELECT count(*) FROM n)`
	var clients sync.WaitGroup
	ops := make([]string, 120)
	for i := range ops {
		sql := `UPDATE shelters SET capacity = capacity + 1`
		if i%40 == 7 {
			sql += slow
		}
		clients.Go(func() {
			ops[i] = a.OK("POST /v1/execute", `{"statements": [{"sql": %q}], "request_id": "%d"}`, sql, i%40).At("op")
		})
	}
	clients.Wait()
	for i, op := range ops {
		if op != ops[i%40] {
			t.Errorf("request %d was told %s and %s", i%40, op, ops[i%40])
		}
	}
	a.WantRows("[[70]]", `SELECT capacity FROM shelters`)
}

func TestATheftAndItsUndoing(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("1")
	b := a.Enrol("volunteer")
	honest := b.Exec(apitest.Arrive)
	theft := b.Exec(`UPDATE shelters SET occupancy = occupancy + 400`)
	a.WantRows("[[401]]", apitest.Occupancy, theft)
	apitest.Eventually(t, "a is synced", func() bool { return a.OK("GET /v1/status", "").At("synced") == "true" })
	events := a.Stream("POST /v1/subscribe", `{"sql": "`+apitest.Occupancy+`"}`)
	wantEvent := func(name, data string) {
		t.Helper()
		got, want := events()+" "+events(), "event: "+name+" data: "+data
		for strings.Contains(got, `"added":[],"removed":[],"order":[[0,1]]`) { // The thief's link has ended or is back.
			got = events() + " " + events()
		}
		if name == "change" { // whether it is synced depends on how soon the thief's link ends
			got, _, _ = strings.Cut(got, `,"synced":`)
			got += "}"
		}
		if got != want {
			t.Fatalf("%s, want %s", got, want)
		}
	}
	wantEvent("rows", `{"columns":["occupancy"],"rows":[[401]],"position":5,"synced":true}`)
	wantChanges := func(next func() string, lines ...string) {
		t.Helper()
		for _, want := range lines {
			line := apitest.Parse([]byte(next()))
			if got := line.At("position") + " " + line.At("op") + " " + line.At("status"); got != want {
				t.Fatalf("%s, want %s", got, want)
			}
		}
	}
	changes := b.Stream("GET /v1/changes", "")

	a.OK("POST /v1/revocations", `{"key": %q, "keep_through": %q, "dry_run": true}`, b.Key, honest).
		Want(t, "op", "null", "cancelled", "1", "cancelled_ops.0", theft, "grants.0.status", "revoked")
	a.OK("POST /v1/revocations", `{"key": %q, "since": "2001-01-01T00:00:00Z", "dry_run": true}`, b.Key).Want(t, "cancelled", "2")
	a.OK("POST /v1/revocations", `{"key": %q, "keep_all": true, "dry_run": true}`, b.Key).Want(t, "cancelled", "0")
	revocation := a.OK("POST /v1/revocations", `{"key": %q, "keep_through": [%q]}`, b.Key[:12], honest[:12]).At("op")
	a.WantRows("[[1]]", apitest.Occupancy)
	wantEvent("change", `{"added":[[1]],"removed":[[401]],"order":[[1,1]],"position":6}`)
	wantChanges(changes, "6 "+revocation+" live", "6 "+theft+" cancelled")
	wantChanges(a.Stream("GET /v1/changes?after=5", ""), "6 "+revocation+" live", "6 "+theft+" cancelled")
	wantChanges(a.Stream("GET /v1/changes?after=3", ""), "4 "+honest+" live", "5 "+theft+" cancelled", "6 "+revocation+" live")
	b.Refused("403 forbidden", "POST /v1/execute", `{"statements": [{"sql": %q}]}`, apitest.Arrive)

	a.OK("GET /v1/status", "").Want(t, "cancelled", "1")
	a.OK("GET /v1/ops/"+theft+"/explain", "").
		Want(t, "status", "cancelled", "by", revocation, "changes.0.sets", `[{"add":true,"column":"occupancy","value":400}]`, "chains.0.0.role", "volunteer", "chains.0.1.role", "founder")
	a.OK("GET /v1/log?status=cancelled", "").Want(t, "ops.len", "1", "ops.0.op", theft, "next", "0")
	a.OK("GET /v1/log?limit=1&author="+b.Key, "").Want(t, "ops.0.op", theft, "next", "5")
	a.OK("GET /v1/log?before=5&author="+b.Key, "").Want(t, "ops.len", "1", "ops.0.op", honest)
	row := "table=shelters&row=" + url.QueryEscape(`["north","1"]`)
	a.OK("GET /v1/log?"+row, "").Want(t, "ops.len", "3")
	a.OK("GET /v1/log?table=tasks", "").Want(t, "ops", "[]")
	a.OK("GET /v1/history?"+row, "").Want(t, "writes.0.op", theft, "writes.0.sets.0.won", "false", "writes.1.sets.0.won", "true", "writes.2.won", "true")

	a.OK("POST /v1/query", `{"sql": %q, "at": [%q], "from": [%[2]q]}`, apitest.Occupancy, theft).Want(t, "rows", "[[401]]")
	a.OK("POST /v1/query", `{"sql": %q, "at": [%q]}`, apitest.Occupancy, theft).Want(t, "rows", "[[1]]")
	a.Refused("404 not_found", "POST /v1/query", `{"sql": %q, "at": [%q]}`, apitest.Occupancy, a.Key)

	withdrawal := a.OK("DELETE /v1/revocations/"+revocation, "").At("op")
	wantEvent("change", `{"added":[[401]],"removed":[[1]],"order":[[1,1]],"position":7}`)
	wantChanges(changes, "7 "+withdrawal+" live", "7 "+theft+" live")
	// A reader who resumes may have heard of the cancellation that has since been undone.
	wantChanges(a.Stream("GET /v1/changes?after=5", ""), "6 "+revocation+" live", "6 "+theft+" live", "7 "+withdrawal+" live")
	a.WantRows("[[402]]", apitest.Occupancy, b.Exec(apitest.Arrive))
}

func TestMigration(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("1")
	events := a.Stream("POST /v1/subscribe", `{"sql": "SELECT * FROM shelters"}`)
	events()
	events()
	text := a.OK("GET /v1/schema", "").At("schema")
	a.OK("POST /v1/schema", `{"schema": %q}`, text).Want(t, "op", "null")
	a.Refused("400 syntax", "POST /v1/schema", `{"schema": "CREATE TABEL"}`)
	text = strings.Replace(examples.Flood, "  PRIMARY KEY (org, id),", "  pets INTEGER NOT NULL DEFAULT 7,\n  PRIMARY KEY (org, id),", 1)
	a.OK("POST /v1/schema", `{"schema": %q, "dry_run": true}`, text).Want(t, "steps.len", "1")
	a.Refused("400 syntax", "POST /v1/query", `{"sql": "SELECT pets FROM shelters"}`)
	a.OK("POST /v1/schema", `{"schema": %q}`, text)
	a.WantRows("[[7]]", `SELECT pets FROM shelters`)
	if name, data := events(), events(); name != "event: rows" || !strings.Contains(data, `"pets"`) {
		t.Errorf("after a new column: %s %s", name, data)
	}
}

func TestTwoFoundersOfThree(t *testing.T) {
	t.Parallel()
	a, b, c := apitest.NewDevice(t), apitest.NewDevice(t), apitest.NewDevice(t)
	must(tidewatch.InitShared(a.Dir, examples.Flood, []tidewatch.Key{must(tidewatch.ParseKey(b.Key)), must(tidewatch.ParseKey(c.Key))}, 2))
	a.Start(tidewatch.Options{})
	grant := fmt.Sprintf(`{"grants": [{"key": %q, "role": "steward", "scope": "*"}]}`, a.Key)
	a.Refused("403 forbidden", "POST /v1/grants", "%s", grant)
	proposal := a.OK("POST /v1/proposals", "%s", grant).Want(t, "need", "2", "signers.0", a.Key, "grants.0.role", "steward")
	a.Refused("403 forbidden", "POST /v1/proposals/submit", `{"file": %q}`, proposal.At("file"))
	signed := must(tidewatch.Cosign(c.Dir, must(base64.StdEncoding.DecodeString(proposal.At("file")))))
	a.OK("POST /v1/proposals/submit", `{"file": %q}`, base64.StdEncoding.EncodeToString(signed.File)).Want(t, "op", proposal.At("op"))
	a.AddShelter("1")
}

func TestFilesCarryOperations(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("1")
	b := apitest.NewDevice(t).Start(tidewatch.Options{Offline: true})
	b.Refused("503 catching_up", "POST /v1/query", `{"sql": "SELECT 1", "stale": true}`)
	carry := func() apitest.Answer {
		_, holdings := apitest.Send(b.Request("GET /v1/holdings", ""))
		_, file := apitest.Send(a.Request("POST /v1/export?for="+b.Key, string(holdings)))
		b.Refused("400 bad_request", "POST /v1/import", "%s", file[:20])
		return b.OK("POST /v1/import", "%s", file)
	}
	carry().Want(t, "result.imported", "2")
	a.Exec(apitest.Arrive)
	carry().Want(t, "result", `{"imported":1,"known":0,"refusals":[],"refused":0}`)
	b.WantRows("[[1]]", apitest.Occupancy)
	b.OK("POST /v1/verify", "").Want(t, "result.ok", "true", "result.recomputed", a.OK("GET /v1/status", "").At("state_hash"))

	other := apitest.NewDevice(t)
	must(tidewatch.Init(other.Dir, examples.Flood))
	_, foreign := apitest.Send(other.Start(tidewatch.Options{}).Request("POST /v1/export", ""))
	b.Refused("400 bad_request", "POST /v1/import", "%s", foreign)
}

func TestCatchingUp(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("1")
	b := a.Enrol("volunteer")
	b.Stop()
	a.Stop()

	// It was given no address, but remembers that it had a peer.
	a.Start(tidewatch.Options{})
	a.Refused("503 catching_up", "GET /readyz", "")
	a.Refused("503 catching_up", "POST /v1/query", `{"sql": %q}`, apitest.Occupancy)
	a.Refused("503 catching_up", "POST /v1/execute", `{"statements": [{"sql": %q}]}`, apitest.Arrive)
	a.OK("POST /v1/query", `{"sql": %q, "stale": true}`, apitest.Occupancy).Want(t, "rows", "[[0]]", "synced", "false")
	a.OK("GET /v1/status", "").Want(t, "ready", "false")
	must(0, a.DB.Ready(t.Context()))
	a.Exec(apitest.Arrive)
	a.OK("POST /v1/query", `{"sql": %q}`, apitest.Occupancy).Want(t, "rows", "[[1]]", "synced", "false")

	must(0, b.Start(a.AsPeer()).DB.Ready(t.Context()))
	b.OK("POST /v1/query", `{"sql": %q}`, apitest.Occupancy).Want(t, "rows", "[[1]]", "synced", "true")
	apitest.Eventually(t, "a is synced", func() bool { return a.OK("GET /v1/status", "").At("synced") == "true" })
}

// FuzzCalls demands a well-formed answer, and no fault of the server's, whatever is sent.
func FuzzCalls(f *testing.F) {
	calls := []string{"execute", "query", "grants", "revocations", "schema", "proposals", "proposals/submit", "import", "export"}
	f.Add(0, `{"statements": [{"sql": "DELETE FROM tasks WHERE id = :a", "params": {"a": {"blob": ""}}}], "request_id": "r"}`)
	f.Add(1, `{"sql": "SELECT ?", "params": [1e999], "at": "0", "from": []}`)
	f.Add(2, `{"key": "0000000000000000000000000000000000000000000000000000000000000000", "role": "lead", "scope": "x"}`)
	f.Add(3, `{"key": "a", "keep_through": null, "since": "0001-01-01T00:00:01Z"}`)
	f.Add(5, `{"withdraw": "1", "schema": "CREATE ROLE a GRANTED BY founder;"}`)
	f.Add(6, `{"file": "AQ=="}`)
	f.Add(8, `{"heads": [], "tips": [{"seq": 1}]}`)
	dir := f.TempDir()
	must(tidewatch.Init(dir, examples.Flood))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	handler := api.New(db, api.Config{Token: apitest.Token})
	f.Fuzz(func(t *testing.T, call int, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		req := httptest.NewRequestWithContext(ctx, "POST", "http://localhost/v1/"+calls[uint(call)%uint(len(calls))], strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+apitest.Token)
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, req)
		if w.Code == http.StatusInternalServerError || w.Code != http.StatusOK && apitest.Parse(w.Body.Bytes()).At("error.code") == "missing" {
			t.Fatalf("%d %s", w.Code, w.Body)
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestARetriedTopUpGetsItsFirstAnswerAfterARevocation(t *testing.T) {
	a := apitest.Found(t)
	b := apitest.NewDevice(t)
	a.OK("POST /v1/grants", `{"key": %q, "role": "volunteer", "scope": "north"}`, b.Key)
	first := a.OK("POST /v1/top-ups", `{"key": %q, "request_id": "once"}`, b.Key)
	a.OK("POST /v1/revocations", `{"key": %q, "keep_all": true}`, b.Key)
	a.OK("POST /v1/top-ups", `{"key": %q, "request_id": "once"}`, b.Key).Want(t, "op", first.At("op"))
	a.Refused("404 not_found", "POST /v1/top-ups", `{"key": %q, "request_id": "another"}`, b.Key)
}

func TestAMisplacedDryRunWritesNothing(t *testing.T) {
	a := apitest.Found(t)
	thief, vera := apitest.NewDevice(t).Key, apitest.NewDevice(t).Key
	for _, key := range []string{thief, vera} {
		a.OK("POST /v1/grants", `{"key": %q, "role": "volunteer", "scope": "north"}`, key)
	}
	withdraw := "DELETE /v1/revocations/" + a.OK("POST /v1/revocations", `{"key": %q, "keep_all": true}`, thief).At("op")
	before := a.OK("GET /v1/status", "").At("position")
	a.OK(withdraw+"?dry_run=true&after="+strings.Fields(strings.ReplaceAll(withdraw, "/", " "))[3], "{}")
	for call, body := range map[string]string{
		withdraw:                                          `{"dry_run": true}`,
		withdraw + "?dryrun=true":                         ``,
		withdraw + "?dry_run=true;":                       ``,
		withdraw + "?dry_run=false&dry_run=true":          ``,
		withdraw + "?after=xyz":                           ``,
		"POST /v1/revocations?dry_run=true":               `{"key": "` + vera + `", "keep_none": true}`,
		"POST /v1/import/csv?table=shelters&dry-run=true": "org,id,name,lat,lon,capacity\nnorth,1,Gym,1,2,3\n",
		"DELETE /v1/groups/north":                         `{"dry_run": true}`,
	} {
		a.Refused("400 bad_request", call, "%s", body)
	}
	a.OK("GET /v1/status", "").Want(t, "position", before)
}

func TestTextThatWouldBeChangedIsRefused(t *testing.T) {
	a := apitest.Found(t)
	const sql = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', '1', %s, 1, 2, 3)`
	bodies := func(text string) map[string]string {
		withParam := fmt.Sprintf(sql, "?")
		return map[string]string{
			`{"statements": [{"sql": "` + withParam + `", "params": ["` + text + `"]}]}`:                                                     "POST /v1/execute",
			`{"statements": [{"sql": "` + fmt.Sprintf(sql, "'"+text+"'") + `"}]}`:                                                            "POST /v1/execute",
			`{"requests": [{"type": "execute", "stmt": {"sql": "` + withParam + `", "args": [{"type": "text", "value": "` + text + `"}]}}]}`: "POST /v2/pipeline",
		}
	}
	for _, text := range []string{"M\xfcller", `Ann \ud83d`, `\ude00\ud83d`, `\ud83d \ude00`, `\\\ud83d\u0041`} {
		for body, call := range bodies(text) {
			if status, _ := apitest.Send(a.Request(call, body)); status != http.StatusBadRequest {
				t.Errorf("%q got %d", body, status)
			}
		}
	}
	a.WantRows("[]", "SELECT name FROM shelters")
	a.OK("POST /v1/query", `{"sql": "SELECT hex(?)", "params": ["\ud83d\ude00\ufffd\\ud83d"]}`).Want(t, "rows", `[["F09F9880EFBFBD5C7564383364"]]`)
}

func TestARetriedReplacementGetsTheSameTicket(t *testing.T) {
	a := apitest.Found(t)
	lost := apitest.NewDevice(t)
	a.OK("POST /v1/grants", `{"key": %q, "role": "volunteer", "scope": "north"}`, lost.Key)
	const retried = `{"key": %q, "keep_all": true, "request_id": "first"}`
	first := a.OK("POST /v1/replacements", retried, lost.Key)
	a.OK("POST /v1/replacements", retried, lost.Key).Want(t, "op", first.At("op"), "ticket", first.At("ticket"))

	a.Stop()
	a.Start(tidewatch.Options{})
	again := a.OK("POST /v1/replacements", retried, "not a key").Want(t, "op", first.At("op"), "id", first.At("id"))
	a.OK("GET /v1/invites", "").Want(t, "invites.0.status", "open", "invites.1", "missing")
	successor := apitest.NewDevice(t).Start(tidewatch.Options{DB: a.AsPeer().DB})
	successor.OK("POST /v1/join", `{"ticket": %q}`, again.At("ticket")).Want(t, "role", "volunteer")
	a.Refused("404 not_found", "POST /v1/replacements", `{"key": %q, "keep_all": true, "request_id": "second"}`, lost.Key)
}
