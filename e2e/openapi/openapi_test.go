package openapi_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/apitest"

	"github.com/getkin/kin-openapi/openapi3"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/api"
)

// A contract holds calls to docs/openapi.yaml.
type contract struct {
	t          *testing.T
	doc        *openapi3.T
	operations map[string]*openapi3.Operation // by the server's pattern
	router     *http.ServeMux
	// untried is the calls that have yet to succeed, and each of their parameters
	// and fields that has yet to be in a call that did.
	untried map[string]bool
}

func loadContract(t *testing.T) *contract {
	doc := must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml"))
	if err := doc.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := &contract{t, doc, map[string]*openapi3.Operation{}, http.NewServeMux(), map[string]bool{}}
	for path, item := range doc.Paths.Map() {
		for method, o := range item.Operations() {
			pattern := method + " " + path
			if path == "/" {
				pattern += "{$}"
			}
			c.operations[pattern], c.untried[pattern] = o, true
			c.router.Handle(pattern, http.NotFoundHandler())
			for _, p := range o.Parameters {
				c.untried[pattern+" "+p.Value.Name] = p.Value.In == "query"
			}
			for name := range fields(bodySchema(o)) {
				c.untried[pattern+" "+name] = true
			}
		}
	}
	return c
}

func bodySchema(o *openapi3.Operation) *openapi3.Schema {
	if o.RequestBody == nil || o.RequestBody.Value.Content["application/json"] == nil {
		return nil
	}
	return o.RequestBody.Value.Content["application/json"].Schema.Value
}

func fields(s *openapi3.Schema) openapi3.Schemas {
	all := openapi3.Schemas{}
	if s != nil {
		maps.Copy(all, s.Properties)
		for _, part := range slices.Concat(s.AllOf, s.OneOf) {
			maps.Copy(all, fields(part.Value))
		}
	}
	return all
}

// check validates some JSON. It is stricter than the file, which lets answers gain fields.
func (c *contract) check(what string, s *openapi3.Schema, text []byte) (v any) {
	c.t.Helper()
	must(0, json.Unmarshal(text, &v))
	if err := s.VisitJSON(v); err != nil {
		c.t.Errorf("%s: %.400v\nin %.400s", what, err, text)
	}
	for _, name := range undescribed(s, v) {
		c.t.Errorf("%s: the field %q is not described", what, name)
	}
	return v
}

func undescribed(s *openapi3.Schema, v any) (names []string) {
	if list, ok := v.([]any); ok && s.Items != nil {
		for _, item := range list {
			names = append(names, undescribed(s.Items.Value, item)...)
		}
	}
	object, _ := v.(map[string]any)
	isMap := s.AdditionalProperties.Schema != nil ||
		slices.ContainsFunc(s.OneOf, func(s *openapi3.SchemaRef) bool { return s.Value.AdditionalProperties.Schema != nil })
	for name, value := range object {
		if field := fields(s)[name]; field != nil {
			names = append(names, undescribed(field.Value, value)...)
		} else if !isMap {
			names = append(names, name)
		}
	}
	return names
}

// open makes a call, checks its request, and returns what its answer must be like.
func (c *contract) open(r *apitest.Replica, status int, call, body string) (io.ReadCloser, *openapi3.MediaType) {
	c.t.Helper()
	req := r.Request(call, body)
	_, pattern := c.router.Handler(req)
	o := c.operations[pattern]
	if o.Security != nil {
		req.Header.Del("Authorization")
	}
	resp := must(http.DefaultTransport.RoundTrip(req))
	c.t.Cleanup(func() { resp.Body.Close() })
	if resp.StatusCode != status {
		c.t.Fatalf("%s %.200s: %s: %s", call, body, resp.Status, must(io.ReadAll(resp.Body)))
	}
	described := o.Responses.Default()
	if status < 400 {
		described = o.Responses.Status(status)
		c.tried(pattern, req, body)
	}
	kind, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type"))
	if content := described.Value.Content; len(content) > 0 && content[kind] == nil {
		c.t.Fatalf("%s: an answer of type %q is not described", call, kind)
	}
	return resp.Body, described.Value.Content[kind]
}

func (c *contract) tried(pattern string, req *http.Request, body string) {
	c.t.Helper()
	o := c.operations[pattern]
	c.untried[pattern] = false
	for name := range req.URL.Query() {
		if o.Parameters.GetByInAndName("query", name) == nil {
			c.t.Errorf("%s: the parameter %q is not described", pattern, name)
		}
		c.untried[pattern+" "+name] = false
	}
	if s := bodySchema(o); s != nil && body != "" {
		for name := range c.check("the request of "+pattern, s, []byte(body)).(map[string]any) {
			c.untried[pattern+" "+name] = false
		}
	}
}

// call checks a whole answer, and returns it if it is JSON.
func (c *contract) call(r *apitest.Replica, status int, call, format string, args ...any) apitest.Answer {
	c.t.Helper()
	body, media := c.open(r, status, call, fmt.Sprintf(format, args...))
	text := must(io.ReadAll(body))
	if media == nil || media.Schema.Value.Type.Is("string") {
		return apitest.Answer{Value: string(text)}
	}
	c.check("the answer of "+call, media.Schema.Value, text)
	return apitest.Parse(text)
}

// stream returns a function that reads and checks a stream's next item, and
// reports whether there was one.
func (c *contract) stream(r *apitest.Replica, call, request string) func() bool {
	c.t.Helper()
	body, media := c.open(r, http.StatusOK, call, request)
	item := c.doc.Components.Schemas[path.Base(media.Extensions["x-item"].(map[string]any)["$ref"].(string))]
	lines := bufio.NewScanner(body)
	return func() bool {
		c.t.Helper()
		defer time.AfterFunc(apitest.Patience, func() { body.Close() }).Stop()
		for lines.Scan() {
			if text := bytes.TrimPrefix(lines.Bytes(), []byte("data: ")); bytes.HasPrefix(text, []byte("{")) {
				c.check("the stream of "+call, item.Value, text)
				return true
			}
		}
		must(0, lines.Err())
		return false
	}
}

func (c *contract) drain(r *apitest.Replica, call, request string) {
	c.t.Helper()
	for next := c.stream(r, call, request); next(); {
	}
}

func TestOpenAPIDescribesEveryRoute(t *testing.T) {
	r, c := apitest.Found(t), loadContract(t)
	for _, pattern := range api.Patterns() {
		o := c.operations[pattern]
		delete(c.operations, pattern)
		if o == nil {
			if pattern != "/" && !strings.HasPrefix(pattern, "/debug/pprof/") {
				t.Errorf("docs/openapi.yaml does not describe %s", pattern)
			}
			continue
		}
		req := r.Request(strings.Replace(pattern, "{$}", "", 1), "")
		req.Header.Del("Authorization")
		resp := must(http.DefaultTransport.RoundTrip(req))
		resp.Body.Close()
		if demanded := resp.Header.Get("WWW-Authenticate") != ""; demanded != (o.Security == nil) {
			t.Errorf("docs/openapi.yaml is wrong about whether %s needs the token", pattern)
		}
	}
	for pattern := range c.operations {
		t.Errorf("docs/openapi.yaml describes %s, which the server does not have", pattern)
	}
}

func TestOpenAPIFitsRealCalls(t *testing.T) {
	a, c := apitest.Found(t), loadContract(t)
	b := c.tourJoining(a)
	written := c.tourRows(a, b)
	c.tourReplica(a, b)
	c.tourAuthority(a, b.Key, written)
	c.tourHistory(a, b.Key)
	c.tourGroups()
	c.tourConflicts()
	c.tourDecisions()
	c.tourValues()
	for _, what := range slices.Sorted(maps.Keys(c.untried)) {
		if c.untried[what] {
			t.Errorf("described, and never tried by this test: %s", what)
		}
	}
}

func (c *contract) tourJoining(a *apitest.Replica) *apitest.Replica {
	s := must(a.DB.Status())
	b := apitest.NewDevice(c.t).Start(tidewatch.Options{DB: s.DB})
	c.call(b, 200, "GET /v1/status", "")
	c.call(b, 503, "GET /readyz", "")
	ticket := c.call(a, 200, "POST /v1/invites", `{"role": "coordinator", "scope": "north", "name": "Carl", "label": "hall", "uses": 1, "qr": true, "seconds": 600, "addrs": [%q]}`, s.Addrs[0]).At("ticket")
	c.call(b, 200, "POST /v1/join", `{"ticket": %q, "name": "Carl", "addrs": [%q]}`, ticket, s.Addrs[0])
	c.call(apitest.NewDevice(c.t).Start(tidewatch.Options{DB: s.DB}), 403, "POST /v1/join", `{"ticket": %q}`, ticket)
	c.call(a, 200, "DELETE /v1/invites/"+c.call(a, 200, "GET /v1/invites", "").At("invites.0.id"), "")
	must(0, b.DB.Ready(c.t.Context()))
	return b
}

// tourRows returns b's first write, of two.
func (c *contract) tourRows(a, b *apitest.Replica) string {
	live, changes := c.stream(a, "POST /v1/subscribe", `{"sql": "SELECT * FROM shelters"}`), c.stream(a, "GET /v1/changes?after=0", "")
	first := b.AddShelter("hall")
	second := c.call(b, 200, "POST /v1/execute", `{"statements": [{"sql": %q, "params": []}], "after": %q, "request_id": "1", "stale": true}`, apitest.Arrive, first).At("op")
	c.call(b, 200, "POST /v1/execute", `{"statements": [{"sql": "DELETE FROM tasks"}]}`).Want(c.t, "op", "null")
	c.call(b, 400, "POST /v1/execute", `{"statements": [{"sql": "DELET"}]}`)
	query := fmt.Sprintf(`{"sql": "SELECT 1, 1.5, 'a', NULL, :b", "params": {"b": {"blob": "AA=="}}, "stale": true, "after": [%q], "at": %[1]q, "from": %[1]q}`, second)
	c.call(a, 200, "POST /v1/query", "%s", query)
	c.call(b, 200, "POST /v1/contacts/gather", "")
	rows := c.stream(a, "GET /v1/rows?table=shelters&table=tasks&after=", "")
	c.call(a, 404, "GET /v1/rows?after=1-"+strings.Repeat("0", 40), "")
	for _, next := range []func() bool{live, live, changes, rows, rows, rows, rows, rows, c.stream(a, "POST /v1/subscribe", query)} {
		if !next() {
			c.t.Error("a stream ended")
		}
	}
	return first
}

func (c *contract) tourReplica(a, b *apitest.Replica) {
	c.call(a, 200, "GET /v1/status", "")
	c.call(b, 200, "POST /v1/peers", `{"addr": %q}`, a.Key+"@"+a.AsPeer().Peers[0])
	c.call(b, 200, "POST /v1/sync", `{"since": 0, "peers": ["127.0.0.1:9"]}`)
	c.call(b, 200, "POST /v1/accept-old-disk", "")
	c.call(b, 200, "POST /v1/give-up-lost-work", "")
	c.call(b, 200, "DELETE /v1/peers/"+a.Key, "")
	c.call(a, 200, "POST /login", `{"code": %q}`, c.call(a, 200, "POST /v1/logins", `{"read_only": true}`).At("code"))
	c.call(a, 200, "POST /v1/logins/secret", `{}`)
	c.call(a, 401, "POST /login", `{"code": "guess"}`)
	c.call(a, 200, "POST /v1/network", `{"paused": false, "metered": true, "battery_low": false}`)
	c.tourSharedStream(a)
	c.call(a, 302, "GET /", "")
	for _, path := range []string{"/readyz", "/metrics", "/console/", "/tidewatch.js", "/v1/schema", "/v1/catalog"} {
		c.call(a, 200, "GET "+path, "")
	}

	c.call(a, 200, "POST /v1/export?for="+b.Key, "%s", must(json.Marshal(c.call(b, 200, "GET /v1/holdings", "").Value)))
	file := c.call(a, 200, "POST /v1/export", "").Value.(string)
	c.drain(b, "POST /v1/import", file)
	stranger := apitest.NewDevice(c.t)
	must(tidewatch.Init(stranger.Dir, examples.Flood))
	stranger.Start(tidewatch.Options{})
	c.call(stranger, 400, "POST /v1/import", "%s", file)
	c.call(a, 200, "POST /v1/export/sqlite", "")
	c.drain(a, "POST /v1/import/csv?table=tasks&update=false&recount=false&dry_run=true", "id\n1\n")
	c.drain(a, "POST /v1/verify", "")
}

func (c *contract) tourSharedStream(a *apitest.Replica) {
	c.stream(a, "POST /v1/streams", "")()
	lines := a.Stream("POST /v1/streams", "")
	id := apitest.Parse([]byte(lines())).At("stream")
	c.call(a, 200, "POST /v1/streams/"+id, `{"close": [9], "open": [{"id": 1, "query": {"sql": "SELECT 1"}}, {"id": 2, "fates": {"after": 0}}]}`)
	for range 3 {
		c.check("a shared stream", c.doc.Components.Schemas["StreamLine"].Value, []byte(lines()))
	}
}

func (c *contract) tourAuthority(a *apitest.Replica, key, keep string) {
	lost := apitest.NewDevice(c.t).Key
	grant := fmt.Sprintf(`"key": %q, "role": "volunteer", "scope": "south"`, lost)
	schema := examples.Flood + "CREATE TABLE notes (id TEXT NOT NULL, PRIMARY KEY (id));"
	act := func(call, format string, args ...any) string {
		c.t.Helper()
		body := fmt.Sprintf(format, args...)
		c.call(a, 200, call, `{%s, "dry_run": true}`, body)
		return c.call(a, 200, call, `{%s, "after": %q, "request_id": %q}`, body, keep, call).At("op")
	}
	act("POST /v1/grants", `%s, "name": "Vera"`, grant)
	act("POST /v1/founders", `"retire": [], "add": [%q]`, apitest.NewDevice(c.t).Key)
	topUp := act("POST /v1/top-ups", `%s`, grant)
	c.call(a, 404, "POST /v1/acceptances", `{"op": %q}`, topUp)
	c.call(a, 200, "POST /v1/acceptances", `{"op": %q}`, c.call(a, 200, "POST /v1/grants", `{"key": %q, "role": "observer", "scope": "north"}`, a.Key).At("op"))
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "keep_all": true, "role": "volunteer", "scope": "south", "change_answers": true, "dry_run": true}`, lost)
	mover := apitest.NewDevice(c.t).Key
	c.call(a, 200, "POST /v1/grants", `{"key": %q, "role": "volunteer", "scope": "south"}`, mover)
	c.call(a, 200, "POST /v1/grants", `{"key": %q, "role": "volunteer", "scope": "south", "replaces": %q, "dry_run": true}`, apitest.NewDevice(c.t).Key, mover)
	c.call(a, 200, "POST /v1/invites", `{"as": %q}`, mover)
	c.call(a, 200, "GET /v1/people/"+mover, "").Want(c.t, "devices.0", mover)
	act("POST /v1/moves", `"key": %q, "from": "south", "to": "north", "role": "volunteer", "cancel_unsent": true, "change_answers": true`, mover)
	act("POST /v1/names", `"key": %q, "name": "Vera Lind"`, lost)
	c.call(a, 200, "GET /v1/names?keys="+lost+","+a.Key, "").Want(c.t, "devices.len", "1")
	c.call(a, 200, "GET /v1/names?name=vera", "").Want(c.t, "devices.0.named_by", a.Key)
	c.call(a, 200, "POST /v1/grants", `{"grants": [{%s}]}`, grant)
	act("POST /v1/schema", `"schema": %q`, schema)
	present := c.call(a, 200, "GET /v1/schema", "").At("schema")
	c.call(a, 200, "POST /v1/schema", `{"schema": %q, "based_on": %q}`, present, present)
	c.call(a, 200, "POST /v1/revocations", `{"key": %q, "since": "2020-01-01T00:00:00Z", "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/revocations", `{"key": %q, "keep_none": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/revocations", `{"key": %q, "keep_live": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/revocations", `{"key": %q, "keep_cancelled": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/revocations", `{"key": %q, "keep_all": true, "partial": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "keep_all": true, "partial": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "keep_live": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "keep_cancelled": true, "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "since": "2020-01-01T00:00:00Z", "dry_run": true}`, key)
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "keep_through": %q, "cancel_unordered": true, "cancel_bystanders": true, "bystanders": [], "abandon_values": true, "dry_run": true}`, key, keep)
	c.call(a, 200, "POST /v1/replacements", `{"key": %q, "keep_none": true, "qr": true, "seconds": 60, "addrs": ["127.0.0.1:1"], "after": %q, "request_id": "r"}`, lost, keep)
	revocation := act("POST /v1/revocations", `"key": %q, "keep_through": %q, "cancel_unordered": true, "cancel_bystanders": true, "bystanders": [], "abandon_values": true`, key, keep)

	c.call(a, 200, "POST /v1/proposals", `{"withdraw": %q}`, revocation)
	c.call(a, 200, "POST /v1/proposals", `{"founders": {"retire": [%q], "add": [%q]}}`, a.Key, apitest.NewDevice(c.t).Key)
	c.call(a, 200, "POST /v1/proposals", `{"grants": [{%s}]}`, grant)
	c.call(a, 200, "POST /v1/proposals", `{"schema": %q}`, schema+"CREATE ROLE guest GRANTED BY lead;")
	for _, call := range []string{"POST /v1/revocations", "POST /v1/replacements"} {
		c.call(a, 200, call, `{"key": %q, "tips": [%q], "move": true, "dry_run": true}`, key, keep)
	}
	c.call(a, 200, "DELETE /v1/revocations/"+revocation+"?dry_run=true&change_answers=true", "")
	c.call(a, 200, "DELETE /v1/revocations/"+revocation+"?request_id=2&after="+revocation, "")
	file := c.call(a, 200, "POST /v1/proposals", `{"revoke": {"key": %q, "keep_through": %q}}`, key, keep).At("file")
	c.call(a, 200, "POST /v1/proposals/submit", `{"file": %q, "dry_run": true}`, file)
	c.call(a, 200, "POST /v1/proposals/submit", `{"file": %q, "force": true}`, file)
	c.call(a, 200, "POST /v1/proposals/submit", `{"file": %q}`, file)
}

func (c *contract) tourHistory(a *apitest.Replica, author string) {
	const row = `table=shelters&row=["north","hall"]`
	c.call(a, 200, "GET /v1/history?"+row, "").Want(c.t, "writes.len", "2")
	c.call(a, 200, "GET /v1/log?status=cancelled&before=1000&limit=5&author="+author+"&"+row, "").Want(c.t, "ops.len", "1")
	c.call(a, 404, "GET /v1/ops/"+strings.Repeat("0", 64), "")
	for _, entry := range must(a.DB.Log(c.t.Context(), tidewatch.LogFilter{})).Ops {
		for _, rest := range []string{"", "/explain", "?stale=true", "/explain?stale=true"} {
			c.call(a, 200, "GET /v1/ops/"+entry.Op.String()+rest, "")
		}
	}
}

// tourGroups has a founder narrow what it follows, and drop the rest.
func (c *contract) tourGroups() {
	r := apitest.NewDevice(c.t)
	must(tidewatch.Init(r.Dir, examples.FloodGroups))
	r.Start(tidewatch.Options{})
	for _, group := range []string{"north", "south"} {
		r.OK("POST /v1/grants", `{"key": %q, "role": "coordinator", "scope": %q}`, apitest.NewDevice(c.t).Key, group)
	}
	r.Exec(`INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 1, 1, 9)`)
	written := r.Exec(`INSERT INTO reports (org, shelter) VALUES ('north', 'gym')`)
	volunteer := r.Enrol("volunteer")
	apitest.Eventually(c.t, "the write is acknowledged", func() bool { return r.OK("GET /v1/ops/"+written, "").At("acked_by.len") == "1" })
	c.call(r, 200, "POST /v1/export?for="+volunteer.Key, "%s", must(json.Marshal(c.call(volunteer, 200, "GET /v1/holdings", "").Value)))
	c.call(r, 200, "POST /v1/query", `{"sql": "SELECT * FROM reports"}`)
	c.call(r, 200, "GET /v1/status", "")
	apitest.Eventually(c.t, "the hub is synced", func() bool { return must(r.DB.Status()).Synced })
	c.call(r, 200, "POST /v1/top-ups", `{"group": "north"}`)
	c.call(r, 409, "DELETE /v1/groups/north", "")

	r.Stop()
	r.Start(tidewatch.Options{Follow: []string{"south"}, Offline: true})
	c.call(r, 409, "DELETE /v1/groups/north", "")

	r.Stop()
	options := volunteer.AsPeer()
	options.Follow = []string{"south"}
	must(0, r.Start(options).DB.Ready(c.t.Context()))
	c.call(r, 200, "DELETE /v1/groups/north?abandon_values=false&to="+volunteer.DB.Key().String(), "")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
