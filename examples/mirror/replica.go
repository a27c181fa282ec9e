package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// An event is one line of GET /v1/rows. Values stay JSON until their column's type is known.
type event struct {
	Kind       string
	Table      table
	Rows, Keys [][]json.RawMessage
	Mark       mark
	Error      *refusal
}

type table struct {
	Name    string   `json:"name"`
	Columns []column `json:"columns"`
	Key     []string `json:"key"`
}

type column struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// keyColumns gives the primary key's columns, in its order.
func (t table) keyColumns() (key []column) {
	for _, name := range t.Key {
		key = append(key, t.Columns[slices.IndexFunc(t.Columns, func(c column) bool { return c.Name == name })])
	}
	return key
}

type mark struct {
	Resume   string
	Position int64
	Synced   bool
}

// A refusal is the replica's own error.
type refusal struct{ Code, Message string }

func (r *refusal) Error() string { return "the replica says: " + r.Message }

func (r *refusal) isLasting() bool {
	return slices.Contains([]string{"bad_request", "unauthorized", "forbidden", "not_found"}, r.Code)
}

// A replica is the HTTP API of one.
type replica struct {
	api   *url.URL
	token string
}

func newReplica(api, token string) (replica, error) {
	address, err := url.Parse(api)
	switch {
	case err != nil || address.Scheme != "http" && address.Scheme != "https":
		return replica{}, errors.New("--api must be a URL that begins with http:// or https://")
	case token == "":
		return replica{}, errors.New("TIDEWATCH_TOKEN is not set")
	}
	return replica{address, token}, nil
}

// silence is how long a live connection can have no bytes. A resumption may take a minute before the first heartbeat.
const silence = 2 * time.Minute

// follow passes the events to apply, as soon as the mark after them has come, and calls rest at each heartbeat. It goes on until something fails.
func (r replica) follow(ctx context.Context, tables []string, after string, apply func(event) error, rest func() error) error {
	pending, err := newSpool()
	if err != nil {
		return err
	}
	defer pending.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	address := r.api.JoinPath("v1/rows")
	address.RawQuery = url.Values{"table": tables, "after": {after}}.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set("Accept", "*/*; heartbeat=true")
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := watchedReader{response.Body, watchdog}
	if response.StatusCode != http.StatusOK {
		var e event
		if json.NewDecoder(body).Decode(&e) == nil && e.Error != nil {
			return e.Error
		}
		return fmt.Errorf("%s answers %s", r.api.Host, response.Status)
	}
	for lines := bufio.NewReader(body); err == nil; {
		var line []byte
		if line, err = lines.ReadBytes('\n'); err != nil {
			return fmt.Errorf("the stream broke off: %w", err)
		}
		if len(bytes.TrimSpace(line)) == 0 {
			err = rest()
		} else {
			err = take(line, pending, apply)
		}
	}
	return err
}

// take deals with one line of the stream.
func take(line []byte, pending *spool, apply func(event) error) error {
	var head struct {
		Kind  string
		Error *refusal
	}
	if err := json.Unmarshal(line, &head); err != nil {
		return fmt.Errorf("the stream is garbled: %w", err)
	}
	if head.Error != nil {
		return head.Error
	}
	if err := pending.add(line); err != nil || head.Kind != "mark" {
		return err
	}
	return pending.drain(apply)
}

// A watchedReader runs a timer while it waits for bytes.
type watchedReader struct {
	body     io.Reader
	watchdog *time.Timer
}

func (r watchedReader) Read(b []byte) (int, error) {
	r.watchdog.Reset(silence)
	defer r.watchdog.Stop()
	return r.body.Read(b)
}
