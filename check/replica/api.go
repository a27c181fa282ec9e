package replica

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// An API calls one run of a replica, as docs/api.md describes.
type API struct {
	Addr, Token string
	Transport   http.RoundTripper
}

// An Error is an answer other than 200.
type Error struct {
	Status int
	Body   string
}

func (e *Error) Error() string { return fmt.Sprint(e.Status, " ", e.Body) }

// StatusOf is the HTTP status of a call that returned err, or 0 if no answer came.
func StatusOf(err error) int {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.Status
	} else if err != nil {
		return 0
	}
	return http.StatusOK
}

// Open makes a call such as "GET /v1/status", and returns the answer's body.
// A request that is not a []byte is sent as JSON.
func (a *API) Open(ctx context.Context, call string, request any) (io.ReadCloser, error) {
	body, raw := request.([]byte)
	if !raw && request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			return nil, err
		}
	}
	method, path, _ := strings.Cut(call, " ")
	req, err := http.NewRequestWithContext(ctx, method, "http://"+a.Addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+a.Token)
	resp, err := a.Transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 300))
		return nil, &Error{resp.StatusCode, strings.TrimSpace(string(text))}
	}
	return resp.Body, nil
}

// Fetch makes a call, and returns the whole answer.
func (a *API) Fetch(ctx context.Context, call string, request any) ([]byte, error) {
	body, err := a.Open(ctx, call, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// Call makes a call, and decodes the last line of the answer.
func Call[T any](ctx context.Context, a *API, call string, request any) (answer T, err error) {
	data, err := a.Fetch(ctx, call, request)
	if err != nil {
		return answer, err
	}
	data = bytes.TrimSpace(data)
	return answer, json.Unmarshal(data[bytes.LastIndexByte(data, '\n')+1:], &answer)
}

// Status is the answer of /v1/status.
type Status struct {
	DB, Key, Reason                       string
	Ready, Synced, Rebuilding             bool
	Position, Cancelled, Waiting, Orphans int
	Unacknowledged                        int
	UpgradeNeeded                         bool `json:"upgrade_needed"`
	Heads, Addrs, Forked                  []string
	Hash                                  string `json:"state_hash"`
	Peers                                 []Peer
	Partitions                            []Partition
}

// A Partition is one that the replica follows. The root's Group is empty.
type Partition struct {
	Group  string
	Hash   string `json:"state_hash"`
	Synced bool
}

// RootHash is the state hash of the root of a partitioned database.
func (s *Status) RootHash() string {
	for _, p := range s.Partitions {
		if p.Group == "" {
			return p.Hash
		}
	}
	return ""
}

// A Peer is one of a Status's links.
type Peer struct {
	Key, Addr string
	CaughtUp  bool  `json:"caught_up"`
	BytesIn   int64 `json:"bytes_in"`
	BytesOut  int64 `json:"bytes_out"`
}

// Status calls /v1/status.
func (a *API) Status(ctx context.Context) (Status, error) {
	return Call[Status](ctx, a, "GET /v1/status", nil)
}

// A Change is one line of /v1/changes.
type Change struct {
	Position           int
	Op, Author, Status string
	Overwritten        bool
}

// Changes passes each line of the change stream to visit, until the stream or ctx ends.
// The stream begins after the given position or, if that is negative, now.
func (a *API) Changes(ctx context.Context, after int, visit func(Change)) error {
	call := "GET /v1/changes"
	if after >= 0 {
		call += fmt.Sprint("?after=", after)
	}
	body, err := a.Open(ctx, call, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := json.NewDecoder(body)
	for {
		var change Change
		if err := lines.Decode(&change); err != nil {
			return err
		}
		if change.Op == "" {
			return errors.New("the change stream ended with an error")
		}
		visit(change)
	}
}

// Subscribe passes each event of a live query to visit, until the stream or ctx ends.
// The event is "rows" or "change".
func (a *API) Subscribe(ctx context.Context, request any, visit func(event string, result Result)) error {
	body, err := a.Open(ctx, "POST /v1/subscribe", request)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewReader(body)
	var event string
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return err
		}
		field, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		switch {
		case field == "event":
			event = value
		case field == "data" && event == "error":
			return errors.New(value)
		case field == "data":
			var result Result
			if err := json.Unmarshal([]byte(value), &result); err != nil {
				return err
			}
			visit(event, result)
		}
	}
}

// Op is the answer of a write, and of /v1/ops.
type Op struct {
	Op, Status string
	Affected   int      `json:"rows_affected"`
	AckedBy    []string `json:"acked_by"`
}

// Result is the answer of a query, or an event of a live one.
type Result struct {
	Columns              []string
	Rows, Added, Removed Rows
	Position             int
	Synced               bool
}

// Rows hold an INTEGER as an int64, and a REAL as a float64.
type Rows [][]any

func (rows *Rows) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if err := decoder.Decode((*[][]any)(rows)); err != nil {
		return err
	}
	for _, row := range *rows {
		for i, v := range row {
			number, ok := v.(json.Number)
			if !ok {
				continue
			}
			if integer, err := number.Int64(); err == nil {
				row[i] = integer
			} else {
				row[i], _ = number.Float64()
			}
		}
	}
	return nil
}

// Metric sums the series of one metric, and is 0 if there is no answer.
func (a *API) Metric(ctx context.Context, name string) (sum float64) {
	text, _ := a.Fetch(ctx, "GET /metrics", nil)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, name) {
			n, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			sum += n
		}
	}
	return sum
}
