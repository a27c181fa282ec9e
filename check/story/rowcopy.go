package story

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"tidewatch.example/tidewatch/check/replica"
)

// A rowCopy is built only from the stream of rows, as docs/warehouse.md says.
type rowCopy struct {
	tables tableSet
	// undo goes back to the last mark.
	undo   []func()
	resume string
	// Resumptions and Refusals count the streams that were opened with a bookmark.
	Resumptions, Refusals atomic.Int64
}

// A tableSet has each table's rows by their keys, both as JSON.
type tableSet map[string]map[string]string

type rowEvent struct {
	Kind  string
	Table struct {
		Name    string
		Columns []struct{ Name string }
		Key     []string
	}
	Rows, Keys [][]json.RawMessage
	Mark       struct {
		Resume   string
		Position int
	}
	Error *struct{ Code string }
}

func jsonText(value any) string {
	text, err := json.Marshal(value)
	must(err)
	return string(text)
}

// follow reads one stream until it ends, or until atMark returns false.
func (c *rowCopy) follow(ctx context.Context, api *replica.API, atMark func(position int) bool) {
	call := "GET /v1/rows"
	if c.resume != "" {
		call += "?after=" + url.QueryEscape(c.resume)
	}
	body, err := api.Open(ctx, call, nil)
	if status := replica.StatusOf(err); status == http.StatusNotFound {
		c.refuse()
		return
	} else if err != nil {
		require(mayPass(status), "the stream of rows does not open: %v", err)
		return
	}
	defer body.Close()
	for lines := bufio.NewReader(body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		var e rowEvent
		must(json.Unmarshal(line, &e))
		if e.Error != nil {
			require(slices.Contains([]string{"not_found", "catching_up"}, e.Error.Code), "the stream of rows fails: %s", line)
			if e.Error.Code == "not_found" {
				c.refuse()
			}
			return
		}
		if c.apply(e); e.Kind == "mark" && !atMark(e.Mark.Position) {
			return
		}
	}
}

func (c *rowCopy) refuse() {
	c.resume = ""
	c.Refusals.Add(1)
}

func (c *rowCopy) apply(e rowEvent) {
	name := e.Table.Name
	switch e.Kind {
	case "reset":
		c.tables, c.undo, c.resume = tableSet{}, nil, ""
	case "resumed":
		for _, undo := range slices.Backward(c.undo) {
			undo()
		}
		c.undo = nil
		c.Resumptions.Add(1)
	case "mark":
		c.undo, c.resume = nil, e.Mark.Resume
	case "create", "drop":
		require((c.tables[name] == nil) == (e.Kind == "create"), "the stream has a needless %s of %s", e.Kind, name)
		change(c, c.tables, name, map[string]string{}, e.Kind == "create")
	case "insert", "update":
		for _, row := range e.Rows {
			var key []json.RawMessage
			for _, column := range e.Table.Key {
				key = append(key, row[slices.IndexFunc(e.Table.Columns, func(c struct{ Name string }) bool { return c.Name == column })])
			}
			_, has := c.tables[name][jsonText(key)]
			require(has == (e.Kind == "update"), "the stream has an %s of %s %s, and the copy has that row: %v", e.Kind, name, jsonText(key), has)
			change(c, c.tables[name], jsonText(key), jsonText(row), true)
		}
	case "delete":
		for _, key := range e.Keys {
			require(c.tables[name][jsonText(key)] != "", "the stream deletes %s %s, which the copy lacks", name, jsonText(key))
			change(c, c.tables[name], jsonText(key), "", false)
		}
	default:
		must(fmt.Errorf("the stream has an event of the kind %q", e.Kind))
	}
}

// change sets or deletes an entry, and notes how to undo that.
func change[V any](c *rowCopy, entries map[string]V, key string, value V, exists bool) {
	set := func(value V, exists bool) {
		if delete(entries, key); exists {
			entries[key] = value
		}
	}
	old, existed := entries[key]
	c.undo = append(c.undo, func() { set(old, existed) })
	set(value, exists)
}

// summary is what summarySQL gives for the same rows.
func (c *rowCopy) summary() string {
	var rows []string
	for _, table := range []string{"sites", "beds", "stays"} {
		for _, row := range c.tables[table] {
			rows = append(rows, table+row)
		}
	}
	slices.Sort(rows)
	return fmt.Sprint(len(c.tables["bulk"]), " ", strings.Join(rows, " "))
}
