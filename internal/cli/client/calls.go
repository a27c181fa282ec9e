package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Statement is SQL and its parameters.
type Statement struct {
	SQL    string `json:"sql"`
	Params []any  `json:"params,omitempty"`
}

// A Query is a SELECT and the version to run it on. Operations may be named by prefixes.
type Query struct {
	Statement
	After []string `json:"after,omitempty"`
	Stale bool     `json:"stale,omitempty"`
	At    []string `json:"at,omitempty"`
	From  []string `json:"from,omitempty"`
}

// Query runs a SELECT.
func (c *Client) Query(ctx context.Context, q Query) (tidewatch.Rows, error) {
	return Post[tidewatch.Rows](ctx, c, "/v1/query", q)
}

// Execute saves statements as one transaction, once the operations in after are visible.
func (c *Client) Execute(ctx context.Context, after []string, statements ...Statement) (tidewatch.Result, error) {
	return Post[tidewatch.Result](ctx, c, "/v1/execute", Object{"statements": statements, "after": after})
}

// Status describes the replica.
func (c *Client) Status(ctx context.Context) (tidewatch.Status, error) {
	return Get[tidewatch.Status](ctx, c, "/v1/status")
}

// Schema is the schema's text, as it stands. It names no base, since people keep it in a file, and migrate shows them each difference.
func (c *Client) Schema(ctx context.Context) (string, error) {
	answer, err := Get[struct{ Schema string }](ctx, c, "/v1/schema")
	return schema.WithoutBase(answer.Schema), err
}

// Catalog outlines the schema's tables and roles.
func (c *Client) Catalog(ctx context.Context) (tidewatch.Catalog, error) {
	return Get[tidewatch.Catalog](ctx, c, "/v1/catalog")
}

// PutValue stores an erasable value, whose size may be 0 if it is unknown.
func (c *Client) PutValue(ctx context.Context, group, role string, contents io.Reader, size int64) (stored api.StoredValue, err error) {
	body, err := c.send(ctx, http.MethodPost, "/v1/values?"+url.Values{"group": {group}, "role": {role}}.Encode(), "*/*", contents, size)
	if err != nil {
		return stored, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&stored)
	return stored, err
}
