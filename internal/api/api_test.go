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
)

func TestAccess(t *testing.T) {
	a := found(t)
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
		{"GET /v1/status", "Origin", a.server.URL, 200},
		{"GET /metrics", "Host", "evil.example", 403},
		{"GET /v1/status", "Host", "[::1]:80", 200},
	} {
		req := a.request(test.call, "")
		if req.Header.Set(test.header, test.value); test.header == "Host" {
			req.Host = test.value
		}
		if got, body := send(req); got != test.want {
			t.Errorf("%+v: %d %.200s", test, got, body)
		}
	}
	_, metrics := send(a.request("GET /metrics", ""))
	for _, want := range []string{"\ntidewatch_position 1\n", `{reason="signature"} 0`} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %q", want)
		}
	}
}

func TestValuesKeepTheirTypes(t *testing.T) {
	a := found(t)
	const values = `9223372036854775807,1.0,"é",{"blob":"AP8="},null`
	a.ok("POST /v1/query", `{"sql": "SELECT ?, ?, ?, ?, ?", "params": [`+values+`]}`).want(t, "rows", "[["+values+"]]", "position", "1", "synced", "false")
	a.ok("POST /v1/query", `{"sql": "SELECT :a - $b AS d", "params": {"a": 3, "$b": true}}`).want(t, "rows", "[[2]]", "columns", `["d"]`)
	a.wantRows("[]", occupancy)
}

func TestARefusedWriteSavesNothing(t *testing.T) {
	a := found(t)
	a.addShelter("1")
	b := a.enrol("volunteer")
	before := b.ok("GET /v1/status", "")
	for want, sql := range map[string]string{
		"400 syntax":     `UPDATE shelters SET`,
		"403 forbidden":  `UPDATE shelters SET capacity = 1`,
		"409 constraint": `INSERT INTO supplies (org, shelter_org, shelter) VALUES ('north', 'north', '1')`,
		"413 too_large":  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 10001) INSERT INTO supplies (org, shelter_org, shelter, item) SELECT 'north', 'north', '1', i FROM n`,
	} {
		message := b.refused(want, "POST /v1/execute", `{"statements": [{"sql": %q}, {"sql": %q}]}`, arrive, sql)
		if want == "403 forbidden" && !(strings.Contains(message, "shelters") && strings.Contains(message, `"north", "1"`) && strings.Contains(message, "manage")) {
			t.Errorf("%q does not name the table, the row and the policy", message)
		}
	}
	for _, body := range []string{``, `{`, `{} {}`, `{"statements": [{"sql": "x", "params": [[]]}]}`, `{"statement": []}`, `{"statements": [{"sql": "x"}], "after": ["xyz"]}`} {
		b.refused("400 bad_request", "POST /v1/execute", "%s", body)
	}
	b.refused("413 too_large", "POST /v1/execute", `{"request_id": "%s"}`, strings.Repeat("x", 8<<20))
	b.refused("403 forbidden", "POST /v1/query", `{"sql": %q}`, arrive)
	b.refused("403 forbidden", "POST /v1/grants", `{"key": %q, "role": "lead", "scope": "north"}`, a.key)
	b.refused("403 forbidden", "POST /v1/grants", `{"key": %q, "role": "lead", "scope": "north", "dry_run": true}`, a.key)
	a.refused("400 bad_request", "POST /v1/grants", `{"key": %q, "role": "king", "scope": "north"}`, b.key)
	a.refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "dryrun": true}`, b.key)
	a.refused("400 bad_request", "POST /v1/revocations", `{"key": %q, "keep_none": true, "since": "2020-01-01T00:00:00Z"}`, b.key)
	a.refused("404 not_found", "DELETE /v1/revocations/"+before.at("db"), "")
	a.refused("404 not_found", "GET /v1/ops/"+b.key, "")
	if op := b.exec(`DELETE FROM tasks`); op != "null" {
		t.Errorf("a write of no row made %s", op)
	}
	for _, r := range []*replica{a, b} {
		r.ok("GET /v1/status", "").want(t, "position", before.at("position"), "state_hash", before.at("state_hash"))
	}
}

func TestAWriteReachesEveryReplica(t *testing.T) {
	a := found(t)
	b := a.enrol("coordinator")
	c := b.enrol("volunteer")
	op := c.exec(arrive, a.addShelter("1"))
	a.wantRows("[[1]]", occupancy, op)
	eventually(t, "b acknowledges", func() bool { return c.ok("GET /v1/ops/"+op[:10], "").at("acked_by") == `["`+b.key+`"]` })
	a.ok("GET /v1/ops/"+op, "").want(t, "op", op, "author", c.key, "seq", "1", "status", "live", "reason", "")
	status := c.ok("GET /v1/status", "").want(t, "ready", "true", "synced", "true", "heads", `["`+op+`"]`, "peers.0.key", b.key, "forked", "[]")
	a.ok("GET /v1/status", "").want(t, "state_hash", status.at("state_hash"), "position", "5")

	c.ok("DELETE /v1/peers/"+b.key[:8], "")
	c.refused("404 not_found", "DELETE /v1/peers/"+a.key, "")
	c.refused("400 bad_request", "POST /v1/peers", `{"addr": "nowhere"}`)
	op = c.ok("POST /v1/execute", `{"statements": [{"sql": %q}]}`, arrive).want(t, "rows_affected", "1").at("op")
	c.ok("GET /v1/status", "").want(t, "peers", "[]")
	c.ok("POST /v1/peers", `{"addr": %q}`, a.asPeer().Peers[0])
	b.wantRows("[[2]]", occupancy, op)
}

func TestAfterGivesUp(t *testing.T) {
	a := found(t)
	a.refused("503 timeout", "POST /v1/execute", `{"statements": [{"sql": %q}], "after": [%q]}`, arrive, a.key)
}

func TestConcurrentWritesAndRetries(t *testing.T) {
	a := found(t)
	a.addShelter("1")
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
			ops[i] = a.ok("POST /v1/execute", `{"statements": [{"sql": %q}], "request_id": "%d"}`, sql, i%40).at("op")
		})
	}
	clients.Wait()
	for i, op := range ops {
		if op != ops[i%40] {
			t.Errorf("request %d was told %s and %s", i%40, op, ops[i%40])
		}
	}
	a.wantRows("[[70]]", `SELECT capacity FROM shelters`)
}

func TestATheftAndItsUndoing(t *testing.T) {
	a := found(t)
	a.addShelter("1")
	b := a.enrol("volunteer")
	honest := b.exec(arrive)
	theft := b.exec(`UPDATE shelters SET occupancy = occupancy + 400`)
	a.wantRows("[[401]]", occupancy, theft)
	events := a.stream("POST /v1/subscribe", `{"sql": "`+occupancy+`"}`)
	wantEvent := func(name, data string) {
		t.Helper()
		if got, want := events()+" "+events(), "event: "+name+" data: "+data; got != want {
			t.Fatalf("%s, want %s", got, want)
		}
	}
	wantEvent("rows", `{"columns":["occupancy"],"rows":[[401]],"position":5,"synced":true}`)
	wantChanges := func(next func() string, lines ...string) {
		t.Helper()
		for _, want := range lines {
			line := parse([]byte(next()))
			if got := line.at("position") + " " + line.at("op") + " " + line.at("status"); got != want {
				t.Fatalf("%s, want %s", got, want)
			}
		}
	}
	changes := b.stream("GET /v1/changes", "")

	a.ok("POST /v1/revocations", `{"key": %q, "keep_through": %q, "dry_run": true}`, b.key, honest).
		want(t, "op", "null", "cancelled", "1", "cancelled_ops.0", theft, "grants.0.status", "revoked")
	a.ok("POST /v1/revocations", `{"key": %q, "since": "2001-01-01T00:00:00Z", "dry_run": true}`, b.key).want(t, "cancelled", "2")
	a.ok("POST /v1/revocations", `{"key": %q, "dry_run": true}`, b.key).want(t, "cancelled", "0")
	revocation := a.ok("POST /v1/revocations", `{"key": %q, "keep_through": [%q]}`, b.key[:12], honest[:12]).at("op")
	a.wantRows("[[1]]", occupancy)
	wantEvent("change", `{"added":[[1]],"removed":[[401]],"order":[[1,1]],"position":6}`)
	wantChanges(changes, "6 "+revocation+" live", "6 "+theft+" cancelled")
	wantChanges(a.stream("GET /v1/changes?after=5", ""), "6 "+revocation+" live", "6 "+theft+" cancelled")
	wantChanges(a.stream("GET /v1/changes?after=3", ""), "4 "+honest+" live", "5 "+theft+" cancelled", "6 "+revocation+" live")
	b.refused("403 forbidden", "POST /v1/execute", `{"statements": [{"sql": %q}]}`, arrive)

	a.ok("GET /v1/status", "").want(t, "cancelled", "1")
	a.ok("GET /v1/ops/"+theft+"/explain", "").
		want(t, "status", "cancelled", "by", revocation, "changes.0.sets", `[{"add":true,"column":"occupancy","value":400}]`, "chains.0.0.role", "volunteer", "chains.0.1.role", "founder")
	a.ok("GET /v1/log?status=cancelled", "").want(t, "ops.len", "1", "ops.0.op", theft, "next", "0")
	a.ok("GET /v1/log?limit=1&author="+b.key, "").want(t, "ops.0.op", theft, "next", "5")
	a.ok("GET /v1/log?before=5&author="+b.key, "").want(t, "ops.len", "1", "ops.0.op", honest)
	row := "table=shelters&row=" + url.QueryEscape(`["north","1"]`)
	a.ok("GET /v1/log?"+row, "").want(t, "ops.len", "3")
	a.ok("GET /v1/log?table=tasks", "").want(t, "ops", "[]")
	a.ok("GET /v1/history?"+row, "").want(t, "writes.0.op", theft, "writes.0.sets.0.won", "false", "writes.1.sets.0.won", "true", "writes.2.won", "true")

	a.ok("POST /v1/query", `{"sql": %q, "at": [%q], "from": [%[2]q]}`, occupancy, theft).want(t, "rows", "[[401]]")
	a.ok("POST /v1/query", `{"sql": %q, "at": [%q]}`, occupancy, theft).want(t, "rows", "[[1]]")
	a.refused("404 not_found", "POST /v1/query", `{"sql": %q, "at": [%q]}`, occupancy, a.key)

	withdrawal := a.ok("DELETE /v1/revocations/"+revocation, "").at("op")
	wantEvent("change", `{"added":[[401]],"removed":[[1]],"order":[[1,1]],"position":7}`)
	wantChanges(changes, "7 "+withdrawal+" live", "7 "+theft+" live")
	// A reader who resumes may have heard of the flip that has since been undone.
	wantChanges(a.stream("GET /v1/changes?after=5", ""), "6 "+revocation+" live", "6 "+theft+" live", "7 "+withdrawal+" live")
	a.wantRows("[[402]]", occupancy, b.exec(arrive))
}

func TestMigration(t *testing.T) {
	a := found(t)
	a.addShelter("1")
	events := a.stream("POST /v1/subscribe", `{"sql": "SELECT * FROM shelters"}`)
	events()
	events()
	text := a.ok("GET /v1/schema", "").at("schema")
	a.ok("POST /v1/schema", `{"schema": %q}`, text).want(t, "op", "null")
	a.refused("400 syntax", "POST /v1/schema", `{"schema": "CREATE TABEL"}`)
	text = strings.Replace(examples.Flood, "  PRIMARY KEY (org, id),", "  pets INTEGER NOT NULL DEFAULT 7,\n  PRIMARY KEY (org, id),", 1)
	a.ok("POST /v1/schema", `{"schema": %q, "dry_run": true}`, text).want(t, "steps.len", "1")
	a.refused("400 syntax", "POST /v1/query", `{"sql": "SELECT pets FROM shelters"}`)
	a.ok("POST /v1/schema", `{"schema": %q}`, text)
	a.wantRows("[[7]]", `SELECT pets FROM shelters`)
	if name, data := events(), events(); name != "event: rows" || !strings.Contains(data, `"pets"`) {
		t.Errorf("after a new column: %s %s", name, data)
	}
}

func TestTwoFoundersOfThree(t *testing.T) {
	t.Parallel()
	a, b, c := newDevice(t), newDevice(t), newDevice(t)
	must(tidewatch.InitShared(a.dir, examples.Flood, []tidewatch.Key{must(tidewatch.ParseKey(b.key)), must(tidewatch.ParseKey(c.key))}, 2))
	a.start(tidewatch.Options{})
	grant := fmt.Sprintf(`{"grants": [{"key": %q, "role": "steward", "scope": "*"}]}`, a.key)
	a.refused("403 forbidden", "POST /v1/grants", "%s", grant)
	proposal := a.ok("POST /v1/proposals", "%s", grant).want(t, "need", "2", "signers.0", a.key, "grants.0.role", "steward")
	a.refused("403 forbidden", "POST /v1/proposals/submit", `{"file": %q}`, proposal.at("file"))
	signed := must(tidewatch.Cosign(c.dir, must(base64.StdEncoding.DecodeString(proposal.at("file")))))
	a.ok("POST /v1/proposals/submit", `{"file": %q}`, base64.StdEncoding.EncodeToString(signed.File)).want(t, "op", proposal.at("op"))
	a.addShelter("1")
}

func TestFilesCarryOperations(t *testing.T) {
	a := found(t)
	a.addShelter("1")
	b := newDevice(t).start(tidewatch.Options{Offline: true})
	b.refused("503 catching_up", "POST /v1/query", `{"sql": "SELECT 1", "stale": true}`)
	carry := func() answer {
		_, holdings := send(b.request("GET /v1/holdings", ""))
		_, file := send(a.request("POST /v1/export", string(holdings)))
		b.refused("400 bad_request", "POST /v1/import", "%s", file[:20])
		return b.ok("POST /v1/import", "%s", file)
	}
	carry().want(t, "result.imported", "2")
	a.exec(arrive)
	carry().want(t, "result", `{"imported":1,"known":0,"refusals":[],"refused":0}`)
	b.wantRows("[[1]]", occupancy)
	b.ok("POST /v1/verify", "").want(t, "result.ok", "true", "result.recomputed", a.ok("GET /v1/status", "").at("state_hash"))

	other := newDevice(t)
	must(tidewatch.Init(other.dir, examples.Flood))
	_, foreign := send(other.start(tidewatch.Options{}).request("POST /v1/export", ""))
	b.refused("400 bad_request", "POST /v1/import", "%s", foreign)
}

func TestCatchingUp(t *testing.T) {
	a := found(t)
	a.addShelter("1")
	b := a.enrol("volunteer")
	b.stop()
	a.stop()

	// It was given no address, but remembers that it had a peer.
	a.start(tidewatch.Options{})
	a.refused("503 catching_up", "GET /readyz", "")
	a.refused("503 catching_up", "POST /v1/query", `{"sql": %q}`, occupancy)
	a.refused("503 catching_up", "POST /v1/execute", `{"statements": [{"sql": %q}]}`, arrive)
	a.ok("POST /v1/query", `{"sql": %q, "stale": true}`, occupancy).want(t, "rows", "[[0]]", "synced", "false")
	a.ok("GET /v1/status", "").want(t, "ready", "false")
	must(0, a.db.Ready(t.Context()))
	a.exec(arrive)
	a.ok("POST /v1/query", `{"sql": %q}`, occupancy).want(t, "rows", "[[1]]", "synced", "false")

	must(0, b.start(a.asPeer()).db.Ready(t.Context()))
	b.ok("POST /v1/query", `{"sql": %q}`, occupancy).want(t, "rows", "[[1]]", "synced", "true")
	eventually(t, "a is synced", func() bool { return a.ok("GET /v1/status", "").at("synced") == "true" })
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
	handler := api.New(db, api.Config{Token: token})
	f.Fuzz(func(t *testing.T, call int, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		req := httptest.NewRequestWithContext(ctx, "POST", "http://localhost/v1/"+calls[uint(call)%uint(len(calls))], strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+token)
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, req)
		if w.Code == http.StatusInternalServerError || w.Code != http.StatusOK && parse(w.Body.Bytes()).at("error.code") == "missing" {
			t.Fatalf("%d %s", w.Code, w.Body)
		}
	})
}
