package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/api"
)

const token = "secret"

// A replica is a DB in this process, with its API and its links on loopback.
type replica struct {
	t      *testing.T
	dir    string
	key    string
	db     *tidewatch.DB
	server *httptest.Server
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newDevice(t *testing.T) *replica {
	r := &replica{t: t, dir: t.TempDir()}
	r.key = must(tidewatch.DeviceKey(r.dir)).String()
	t.Cleanup(r.stop)
	return r
}

func found(t *testing.T) *replica {
	t.Parallel()
	r := newDevice(t)
	must(tidewatch.Init(r.dir, examples.Flood))
	return r.start(tidewatch.Options{})
}

func (r *replica) start(o tidewatch.Options) *replica {
	o.Listen, o.NoDiscovery = []string{"127.0.0.1:0"}, true
	r.db = must(tidewatch.Open(r.dir, o))
	r.server = httptest.NewServer(api.New(r.db, api.Config{Token: token}))
	return r
}

func (r *replica) stop() {
	if r.db != nil {
		must(0, r.db.Close())
		r.server.Close()
		r.db = nil
	}
}

// asPeer is the options that fetch r's database from r.
func (r *replica) asPeer() tidewatch.Options {
	s := must(r.db.Status())
	return tidewatch.Options{DB: s.DB, Peers: s.Addrs}
}

// enrol starts a new device with a role in "north", and waits until it is ready.
func (r *replica) enrol(role string) *replica {
	other := newDevice(r.t)
	r.ok("POST /v1/grants", `{"key": %q, "role": %q, "scope": "north"}`, other.key, role)
	must(0, other.start(r.asPeer()).db.Ready(r.t.Context()))
	return other
}

// An answer is a JSON value.
type answer struct{ v any }

func parse(text []byte) (a answer) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	if err := d.Decode(&a.v); err != nil {
		panic(fmt.Sprintf("%v in %q", err, text))
	}
	return a
}

// at follows a path such as "ops.0.status", and spells what is there as JSON, or
// a string as it is.
func (a answer) at(path string) string {
	v := a.v
	for step := range strings.SplitSeq(path, ".") {
		var i int
		if list, ok := v.([]any); ok && step == "len" {
			v = len(list)
		} else if _, err := fmt.Sscan(step, &i); ok && err == nil && i < len(list) {
			v = list[i]
		} else if object, ok := v.(map[string]any); !ok {
			return "missing"
		} else if v, ok = object[step]; !ok {
			return "missing"
		}
	}
	if s, ok := v.(string); ok {
		return s
	}
	return string(must(json.Marshal(v)))
}

// want takes paths and values in turn.
func (a answer) want(t *testing.T, pairs ...string) answer {
	t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if got := a.at(pairs[0]); got != pairs[1] {
			t.Fatalf("%s is %s, want %s, in %s", pairs[0], got, pairs[1], must(json.Marshal(a.v)))
		}
	}
	return a
}

func (r *replica) request(call, body string) *http.Request {
	method, path, _ := strings.Cut(call, " ")
	req := must(http.NewRequestWithContext(r.t.Context(), method, r.server.URL+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	return req
}

func send(req *http.Request) (int, []byte) {
	resp := must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, must(io.ReadAll(resp.Body))
}

// ok makes a call, and returns the last line of its answer.
func (r *replica) ok(call, format string, args ...any) answer {
	r.t.Helper()
	status, body := send(r.request(call, fmt.Sprintf(format, args...)))
	if status != http.StatusOK {
		r.t.Fatalf("%s: %d %s", call, status, body)
	}
	return parse(body[bytes.LastIndexByte(bytes.TrimSpace(body), '\n')+1:])
}

// refused takes what to want as "403 forbidden", and returns the message.
func (r *replica) refused(want, call, format string, args ...any) string {
	r.t.Helper()
	status, body := send(r.request(call, fmt.Sprintf(format, args...)))
	if got := fmt.Sprint(status, " ", parse(body).at("error.code")); got != want {
		r.t.Fatalf("%s %.200s: %s, want %s: %s", call, format, got, want, body)
	}
	return parse(body).at("error.message")
}

// exec runs one statement after some operations, and returns its own.
func (r *replica) exec(sql string, after ...string) string {
	r.t.Helper()
	return r.ok("POST /v1/execute", `{"statements": [{"sql": %q}], "after": %s}`, sql, must(json.Marshal(after))).at("op")
}

func (r *replica) wantRows(want, sql string, after ...string) {
	r.t.Helper()
	r.ok("POST /v1/query", `{"sql": %q, "after": %s}`, sql, must(json.Marshal(after))).want(r.t, "rows", want)
}

func (r *replica) addShelter(id string) string {
	r.t.Helper()
	return r.exec(`INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', '` + id + `', 'Hall', 1, 2, 30)`)
}

const (
	arrive    = `UPDATE shelters SET occupancy = occupancy + 1`
	occupancy = `SELECT occupancy FROM shelters`
)

// stream opens a stream, and returns a function that reads its next line that is
// not empty.
func (r *replica) stream(call, body string) func() string {
	resp := must(http.DefaultClient.Do(r.request(call, body)))
	r.t.Cleanup(func() { resp.Body.Close() })
	lines := bufio.NewScanner(resp.Body)
	return func() string {
		r.t.Helper()
		defer time.AfterFunc(patience, func() { resp.Body.Close() }).Stop()
		for lines.Scan() {
			if lines.Text() != "" {
				return lines.Text()
			}
		}
		r.t.Fatalf("%s ended: %v", call, lines.Err())
		return ""
	}
}

// patience only keeps a failing test from hanging.
const patience = 30 * time.Second

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never: %s", what)
		}
	}
}
