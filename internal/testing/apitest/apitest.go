// Package apitest runs replicas behind their HTTP API, and calls them in few words.
package apitest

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

// Token is every Replica's.
const Token = "secret"

// A Replica is a DB in this process, with its API and its links on loopback.
type Replica struct {
	t      *testing.T
	Dir    string
	Key    string
	DB     *tidewatch.DB
	Server *httptest.Server
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// NewDevice makes a folder with a key, and does not start it.
func NewDevice(t *testing.T) *Replica {
	r := &Replica{t: t, Dir: t.TempDir()}
	r.Key = must(tidewatch.DeviceKey(r.Dir)).String()
	t.Cleanup(r.Stop)
	return r
}

// Found starts a new database with the flood schema, and makes the test parallel.
func Found(t *testing.T) *Replica {
	t.Parallel()
	r := NewDevice(t)
	must(tidewatch.Init(r.Dir, examples.Flood))
	return r.Start(tidewatch.Options{})
}

// Start opens the folder and serves it.
func (r *Replica) Start(o tidewatch.Options) *Replica {
	o.Listen, o.NoDiscovery = []string{"127.0.0.1:0"}, true
	r.DB = must(tidewatch.Open(r.Dir, o))
	r.Server = httptest.NewServer(api.New(r.DB, api.Config{Token: Token}))
	return r
}

// Stop closes the replica, if it is running.
func (r *Replica) Stop() {
	if r.DB != nil {
		must(0, r.DB.Close())
		r.Server.Close()
		r.DB = nil
	}
}

// AsPeer is the options that fetch r's database from r.
func (r *Replica) AsPeer() tidewatch.Options {
	s := must(r.DB.Status())
	return tidewatch.Options{DB: s.DB, Peers: s.Addrs}
}

// Enrol starts a new device with a role in "north", and waits until it is ready.
func (r *Replica) Enrol(role string) *Replica {
	other := NewDevice(r.t)
	r.OK("POST /v1/grants", `{"key": %q, "role": %q, "scope": "north"}`, other.Key, role)
	must(0, other.Start(r.AsPeer()).DB.Ready(r.t.Context()))
	return other
}

// An Answer is a JSON value.
type Answer struct{ Value any }

// Parse reads JSON, and keeps the digits of its numbers.
func Parse(text []byte) (a Answer) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	if err := d.Decode(&a.Value); err != nil {
		panic(fmt.Sprintf("%v in %q", err, text))
	}
	return a
}

// At follows a path such as "ops.0.status", and spells what is there as JSON, or
// a string as it is.
func (a Answer) At(path string) string {
	v := a.Value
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

// Want takes paths and values in turn.
func (a Answer) Want(t *testing.T, pairs ...string) Answer {
	t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if got := a.At(pairs[0]); got != pairs[1] {
			t.Fatalf("%s is %s, want %s, in %s", pairs[0], got, pairs[1], must(json.Marshal(a.Value)))
		}
	}
	return a
}

// Request prepares a call such as "GET /v1/status", with the token.
func (r *Replica) Request(call, body string) *http.Request {
	method, path, _ := strings.Cut(call, " ")
	req := must(http.NewRequestWithContext(r.t.Context(), method, r.Server.URL+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+Token)
	return req
}

// Send returns the status and the body of the answer.
func Send(req *http.Request) (int, []byte) {
	resp := must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, must(io.ReadAll(resp.Body))
}

// OK makes a call, and returns the last line of its answer.
func (r *Replica) OK(call, format string, args ...any) Answer {
	r.t.Helper()
	status, body := Send(r.Request(call, fmt.Sprintf(format, args...)))
	if status != http.StatusOK {
		r.t.Fatalf("%s: %d %s", call, status, body)
	}
	return Parse(body[bytes.LastIndexByte(bytes.TrimSpace(body), '\n')+1:])
}

// Refused takes what to want as "403 forbidden", and returns the message.
func (r *Replica) Refused(want, call, format string, args ...any) string {
	r.t.Helper()
	status, body := Send(r.Request(call, fmt.Sprintf(format, args...)))
	if got := fmt.Sprint(status, " ", Parse(body).At("error.code")); got != want {
		r.t.Fatalf("%s %.200s: %s, want %s: %s", call, format, got, want, body)
	}
	return Parse(body).At("error.message")
}

// Exec runs one statement after some operations, and returns its own.
func (r *Replica) Exec(sql string, after ...string) string {
	r.t.Helper()
	return r.OK("POST /v1/execute", `{"statements": [{"sql": %q}], "after": %s}`, sql, must(json.Marshal(after))).At("op")
}

// WantRows checks the rows of a query, as JSON.
func (r *Replica) WantRows(want, sql string, after ...string) {
	r.t.Helper()
	r.OK("POST /v1/query", `{"sql": %q, "after": %s}`, sql, must(json.Marshal(after))).Want(r.t, "rows", want)
}

// AddShelter inserts a shelter in "north", and returns the operation.
func (r *Replica) AddShelter(id string) string {
	r.t.Helper()
	return r.Exec(`INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', '` + id + `', 'Hall', 1, 2, 30)`)
}

// Statements on every shelter.
const (
	Arrive    = `UPDATE shelters SET occupancy = occupancy + 1`
	Occupancy = `SELECT occupancy FROM shelters`
)

// Stream opens a stream, and returns a function that reads its next line that is
// not empty.
func (r *Replica) Stream(call, body string) func() string {
	resp := must(http.DefaultClient.Do(r.Request(call, body)))
	r.t.Cleanup(func() { resp.Body.Close() })
	lines := bufio.NewScanner(resp.Body)
	return func() string {
		r.t.Helper()
		defer time.AfterFunc(Patience, func() { resp.Body.Close() }).Stop()
		for lines.Scan() {
			if lines.Text() != "" {
				return lines.Text()
			}
		}
		r.t.Fatalf("%s ended: %v", call, lines.Err())
		return ""
	}
}

// Patience only keeps a failing test from hanging.
const Patience = 30 * time.Second

// Eventually waits until a condition holds.
func Eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never: %s", what)
		}
	}
}
