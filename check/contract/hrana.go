package contract

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"tidewatch.example/tidewatch/check/replica"
)

// executeByHrana runs an interactive transaction, with a request for each statement. Closing the stream rolls back one that has failed.
func (d *device) executeByHrana(statements []string) error {
	s := replica.Stream{API: d.API}
	defer s.Close(d.ctx)
	if err := s.Run(d.ctx, "BEGIN"); err != nil {
		return err
	}
	for _, sql := range statements {
		if err := s.Run(d.ctx, sql); err != nil {
			return err
		}
	}
	return s.Run(d.ctx, "COMMIT")
}

func (f *fixture) openTransaction() error {
	d, err := f.found(notesSchema)
	if err != nil {
		return err
	}
	const ids = "SELECT id FROM notes ORDER BY id"
	s := replica.Stream{API: d.API}
	if err := s.Run(f.ctx, "BEGIN", "INSERT INTO notes VALUES (1, 'a')", "INSERT INTO notes VALUES (2, 'b')"); err != nil {
		return err
	}
	if err := d.expectRows(ids, "[]"); err != nil {
		return fmt.Errorf("before the commit: %w", err)
	}
	if err := s.Run(f.ctx, "COMMIT", "BEGIN", "INSERT INTO notes VALUES (3, 'never committed')"); err != nil {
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
		"POST /v1/revocations": map[string]any{"key": d.key.ID().String(), "keep_all": true},
		"POST /v1/schema":      map[string]any{"schema": notesSchema + "CREATE TABLE more (id INTEGER PRIMARY KEY);"},
		"POST /v1/import":      []byte{},
		"POST /v1/peers":       map[string]any{"addr": "127.0.0.1:9"},
	}
	for call, request := range calls {
		if _, err := reader.Fetch(f.ctx, call, request); replica.StatusOf(err) != http.StatusForbidden {
			return fmt.Errorf("%s did not get 403: %v", call, err)
		}
	}
	if err := (&replica.Stream{API: reader}).Run(f.ctx, insert); err == nil {
		return errors.New("it wrote through libSQL's protocol")
	}
	return d.expectRows("SELECT * FROM notes", "[]")
}
