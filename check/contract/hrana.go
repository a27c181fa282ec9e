package contract

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"tidewatch.example/tidewatch/check/replica"
)

// A stream is one connection of libSQL's Hrana protocol, over HTTP.
type stream struct {
	*device
	api   *replica.API
	baton *string
}

// send runs statements in one request. It gives the first one that fails as an answer with the status 400.
func (s *stream) send(statements ...string) error {
	type answer struct {
		Baton   *string
		Results []struct {
			Type  string
			Error struct{ Message string }
		}
	}
	var requests []any
	for _, sql := range statements {
		requests = append(requests, map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}})
	}
	got, err := replica.Call[answer](s.ctx, s.api, "POST /v2/pipeline", map[string]any{"baton": s.baton, "requests": requests})
	if err != nil {
		return err
	}
	s.baton = got.Baton
	if len(got.Results) != len(statements) {
		return fmt.Errorf("%d statements got %d results", len(statements), len(got.Results))
	}
	for _, result := range got.Results {
		if result.Type != "ok" {
			return &replica.Error{Status: http.StatusBadRequest, Body: result.Error.Message}
		}
	}
	return nil
}

func (s *stream) close() {
	s.api.Fetch(s.ctx, "POST /v2/pipeline", map[string]any{"baton": s.baton, "requests": []any{map[string]any{"type": "close"}}})
}

// executeByHrana runs an interactive transaction, with a request for each statement. Closing the stream rolls back one that has failed.
func (d *device) executeByHrana(statements []string) error {
	s := &stream{device: d, api: d.API}
	defer s.close()
	if err := s.send("BEGIN"); err != nil {
		return err
	}
	for _, sql := range statements {
		if err := s.send(sql); err != nil {
			return err
		}
	}
	return s.send("COMMIT")
}

func (f *fixture) openTransaction() error {
	d, err := f.found(notesSchema)
	if err != nil {
		return err
	}
	const ids = "SELECT id FROM notes ORDER BY id"
	s := &stream{device: d, api: d.API}
	if err := s.send("BEGIN", "INSERT INTO notes VALUES (1, 'a')", "INSERT INTO notes VALUES (2, 'b')"); err != nil {
		return err
	}
	if err := d.expectRows(ids, "[]"); err != nil {
		return fmt.Errorf("before the commit: %w", err)
	}
	if err := s.send("COMMIT", "BEGIN", "INSERT INTO notes VALUES (3, 'never committed')"); err != nil {
		return err
	}
	d.kill()
	if err := d.start(); err != nil {
		return err
	}
	return d.eventually(func() error { return d.expectRows(ids, "[[1] [2]]") })
}

func (f *fixture) readOnlyToken() error {
	d, err := f.found(notesSchema)
	if err != nil {
		return err
	}
	token, err := d.folder.Output("token", "--read-only")
	if err != nil {
		return err
	}
	reader := &replica.API{Addr: d.API.Addr, Token: strings.TrimSpace(string(token)), Transport: d.API.Transport}
	const insert = "INSERT INTO notes VALUES (1, 'a')"
	if _, err := reader.Fetch(f.ctx, "POST /v1/query", map[string]any{"sql": "SELECT * FROM notes"}); err != nil {
		return err
	}
	calls := map[string]any{
		"POST /v1/execute":     map[string]any{"statements": []any{map[string]any{"sql": insert}}},
		"POST /v1/query":       map[string]any{"sql": insert + " RETURNING id"},
		"POST /v1/grants":      map[string]any{"key": d.key.ID().String(), "role": "member", "scope": "all"},
		"POST /v1/invites":     map[string]any{"role": "member", "scope": "all"},
		"POST /v1/revocations": map[string]any{"key": d.key.ID().String()},
		"POST /v1/schema":      map[string]any{"schema": notesSchema + "CREATE TABLE more (id INTEGER PRIMARY KEY);"},
		"POST /v1/import":      []byte{},
		"POST /v1/peers":       map[string]any{"addr": "127.0.0.1:9"},
	}
	for call, request := range calls {
		if _, err := reader.Fetch(f.ctx, call, request); replica.StatusOf(err) != http.StatusForbidden {
			return fmt.Errorf("%s did not get 403: %v", call, err)
		}
	}
	if err := (&stream{device: d, api: reader}).send(insert); err == nil {
		return errors.New("it wrote through libSQL's protocol")
	}
	return d.expectRows("SELECT * FROM notes", "[]")
}
