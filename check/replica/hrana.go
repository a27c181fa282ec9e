package replica

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// A Stream is one connection of libSQL's Hrana protocol, over HTTP.
type Stream struct {
	API   *API
	baton *string
}

// A Statement is some SQL with its parameters, which are strings, integers and floats.
type Statement struct {
	SQL    string `json:"sql"`
	Params []any  `json:"params"`
}

// Execute runs statements in one request, and returns how many rows they affected in all.
// It gives the first that fails as an Error, with the status 409 for a broken constraint and 400 for anything else.
func (s *Stream) Execute(ctx context.Context, statements ...Statement) (affected int, err error) {
	type answer struct {
		Baton   *string
		Results []struct {
			Type     string
			Error    struct{ Code, Message string }
			Response struct {
				Result struct {
					Affected int `json:"affected_row_count"`
				}
			}
		}
	}
	var requests []any
	for _, statement := range statements {
		args := []any{}
		for _, param := range statement.Params {
			args = append(args, hranaValue(param))
		}
		requests = append(requests, map[string]any{"type": "execute", "stmt": map[string]any{"sql": statement.SQL, "args": args}})
	}
	got, err := Call[answer](ctx, s.API, "POST /v2/pipeline", map[string]any{"baton": s.baton, "requests": requests})
	if err != nil {
		return 0, err
	}
	s.baton = got.Baton
	if len(got.Results) != len(statements) {
		return 0, fmt.Errorf("%d statements got %d results", len(statements), len(got.Results))
	}
	for _, result := range got.Results {
		switch {
		case result.Type == "ok":
			affected += result.Response.Result.Affected
		case strings.HasPrefix(result.Error.Code, "SQLITE_CONSTRAINT"):
			return 0, &Error{Status: http.StatusConflict, Body: result.Error.Message}
		default:
			return 0, &Error{Status: http.StatusBadRequest, Body: result.Error.Message}
		}
	}
	return affected, nil
}

// Run is Execute, for statements without parameters.
func (s *Stream) Run(ctx context.Context, texts ...string) error {
	var statements []Statement
	for _, sql := range texts {
		statements = append(statements, Statement{SQL: sql})
	}
	_, err := s.Execute(ctx, statements...)
	return err
}

// Close ends the stream, which rolls back an open transaction. If it fails, the replica does that in its own time.
func (s *Stream) Close(ctx context.Context) {
	s.API.Fetch(ctx, "POST /v2/pipeline", map[string]any{"baton": s.baton, "requests": []any{map[string]any{"type": "close"}}})
}

func hranaValue(param any) map[string]any {
	switch param.(type) {
	case string:
		return map[string]any{"type": "text", "value": param}
	case float64:
		return map[string]any{"type": "float", "value": param}
	default:
		return map[string]any{"type": "integer", "value": fmt.Sprint(param)}
	}
}
