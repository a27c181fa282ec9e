//go:build linux

package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/lab/flood"
)

// A Client calls one replica's HTTP API, across its restarts.
type Client struct {
	// Writes have connections of their own, or reads would queue here behind stalled ones.
	writes, calls, streams http.Client
	at                     atomic.Pointer[endpoint] // nil while the replica is down
}

type endpoint struct{ url, token string }

var errDown = errors.New("the replica is down")

func (c *Client) init(connections int) {
	c.writes.Transport = newPool(connections)
	c.calls.Transport = &http.Transport{MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections, DisableCompression: true}
	c.streams.Transport = &http.Transport{DisableKeepAlives: true, DisableCompression: true, ReadBufferSize: 32 << 10}
}

// Running reports whether the replica has been started, and not stopped since.
func (c *Client) Running() bool { return c.at.Load() != nil }

// A Refusal is the API's answer to a call that failed.
type Refusal struct {
	Status        int
	Code, Message string
}

func (r *Refusal) Error() string { return fmt.Sprintf("%d %s: %s", r.Status, r.Code, r.Message) }

// Passing reports whether the same call may succeed later.
func Passing(err error) bool {
	var refusal *Refusal
	return !errors.As(err, &refusal) || refusal.Status == http.StatusServiceUnavailable
}

// Sleep waits, and reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Retry repeats a call, every so often, while it fails in a Passing way.
func Retry(ctx context.Context, every time.Duration, call func() error) error {
	var last error
	for {
		err := call()
		if err == nil || !Passing(err) {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if !Sleep(ctx, every) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), last)
		}
	}
}

// open sends a request whose body is nil, an io.Reader, or a value for JSON.
func (c *Client) open(ctx context.Context, via *http.Client, method, path string, in any) (io.ReadCloser, error) {
	at := c.at.Load()
	if at == nil {
		return nil, errDown
	}
	body, raw := in.(io.Reader)
	if !raw && in != nil {
		text, err := json.Marshal(in)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(text)
	}
	request, err := http.NewRequestWithContext(ctx, method, at.url+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+at.token)
	if !raw && in != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := via.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= 300 {
		defer response.Body.Close()
		answer := struct{ Error *Refusal }{&Refusal{Status: response.StatusCode}}
		_ = json.NewDecoder(response.Body).Decode(&answer) // the status alone will do
		return nil, answer.Error
	}
	return response.Body, nil
}

// Call sends a request and decodes the answer into out, unless that is nil.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	return c.call(ctx, &c.calls, method, path, in, out)
}

func (c *Client) call(ctx context.Context, via *http.Client, method, path string, in, out any) error {
	body, err := c.open(ctx, via, method, path, in)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(text, out)
}

// Stream sends a request on a connection of its own, and returns the answer's body.
func (c *Client) Stream(ctx context.Context, method, path string, in any) (io.ReadCloser, error) {
	return c.open(ctx, &c.streams, method, path, in)
}

// A Statement is SQL and its parameters.
type Statement struct {
	SQL    string  `json:"sql"`
	Params []any   `json:"params,omitempty"`
	After  []op.ID `json:"after,omitempty"` // for a query
	Stale  bool    `json:"stale,omitempty"` // likewise
}

// Execute makes a write. The id is zero if no row was written.
func (c *Client) Execute(ctx context.Context, requestID string, write flood.Write) (id op.ID, rows int, err error) {
	in := struct {
		Statements []Statement `json:"statements"`
		RequestID  string      `json:"request_id,omitempty"`
	}{RequestID: requestID}
	for _, change := range write.Changes {
		sql, params := change.SQL()
		in.Statements = append(in.Statements, Statement{SQL: sql, Params: params})
	}
	var out struct {
		Op   op.ID
		Rows int `json:"rows_affected"`
	}
	err = c.call(ctx, &c.writes, http.MethodPost, "/v1/execute", in, &out)
	return out.Op, out.Rows, err
}

// Rows is a query's answer.
type Rows struct {
	Rows     [][]any
	Position int
}

// Query reads.
func (c *Client) Query(ctx context.Context, s Statement) (out Rows, err error) {
	err = c.Call(ctx, http.MethodPost, "/v1/query", s, &out)
	return out, err
}

// Scan reads a whole table, a page at a time. Nothing may write meanwhile.
func (c *Client) Scan(ctx context.Context, table flood.Table, visit func(row []any)) error {
	const page = 10_000
	layout := table.Layout()
	key := strings.Join(layout.Columns[:layout.KeyLen], ", ")
	s := Statement{SQL: fmt.Sprintf("SELECT %s FROM %s WHERE (%s) > (?%s) ORDER BY %s LIMIT %d",
		strings.Join(layout.Columns, ", "), layout.Name, key, strings.Repeat(", ?", layout.KeyLen-1), key, page)}
	for range layout.KeyLen {
		s.Params = append(s.Params, "")
	}
	for {
		var answer Rows
		if err := Retry(ctx, 100*time.Millisecond, func() (err error) { answer, err = c.Query(ctx, s); return err }); err != nil {
			return fmt.Errorf("read %s: %w", table, err)
		}
		for _, row := range answer.Rows {
			visit(row)
		}
		if len(answer.Rows) < page {
			return nil
		}
		s.Params = answer.Rows[page-1][:layout.KeyLen]
	}
}

// Status is the part of a replica's status that the lab reads.
type Status struct {
	Ready     bool
	Position  int
	Cancelled int
	StateHash string `json:"state_hash"`
	Peers     []Peer
}

// A Peer is one of a replica's links.
type Peer struct {
	Key      op.Key
	BytesIn  int64 `json:"bytes_in"`
	BytesOut int64 `json:"bytes_out"`
}

// Status asks for it.
func (c *Client) Status(ctx context.Context) (out Status, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/status", nil, &out)
	return out, err
}

// Metrics reads the replica's own counters and gauges, by name with labels. It leaves
// out those that are about one key, and the buckets of histograms.
func (c *Client) Metrics(ctx context.Context) (map[string]float64, error) {
	body, err := c.Stream(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		name, ours := strings.CutPrefix(name, "tidewatch_")
		value, err := strconv.ParseFloat(digits, 64)
		isAboutOneKey := strings.Contains(name, "key=") || strings.HasPrefix(name, "top_writer")
		if ours && err == nil && !isAboutOneKey && !strings.Contains(name, "_bucket") {
			metrics[name] = value
		}
	}
	return metrics, err
}

// Await polls until the status is as wanted.
func (c *Client) Await(ctx context.Context, every time.Duration, wanted func(Status) bool) error {
	return Retry(ctx, every, func() error {
		s, err := c.Status(ctx)
		if err == nil && !wanted(s) {
			err = fmt.Errorf("it is at position %d, with %d peers, ready %t", s.Position, len(s.Peers), s.Ready)
		}
		return err
	})
}

// AddPeer tells the replica to dial an address.
func (c *Client) AddPeer(ctx context.Context, addr string) error {
	return c.Call(ctx, http.MethodPost, "/v1/peers", map[string]string{"addr": addr}, nil)
}

// Import hands the replica one operation, as from a file.
func (c *Client) Import(ctx context.Context, o *op.Op) error {
	var file bytes.Buffer
	w := opfile.NewWriter(&file, o.DB)
	if err := errors.Join(w.Write(o), w.Close()); err != nil {
		return err
	}
	body, err := c.Stream(ctx, http.MethodPost, "/v1/import", &file)
	if err != nil {
		return err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; { // of progress, and then the outcome
		var line struct {
			Result json.RawMessage
			Error  *Refusal
		}
		switch err := lines.Decode(&line); {
		case line.Error != nil:
			return line.Error
		case err != nil || line.Result != nil:
			return err
		}
	}
}
