package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/testing/released"
)

// unrecorded names the fields that hold sentences, or that depend on links or on the time of day.
var unrecorded = []string{"message", "summary", "reason", "warning", "synced", "groups", "unsynced_groups", "acked_by", "expires"}

// ask records a request and its answer. If fields are named, it keeps only those of the answer.
func (d *device) ask(method, path string, body any, fields ...string) released.Call {
	answer := d.try(method, path, body)
	if len(fields) > 0 && answer["error"] == nil {
		maps.DeleteFunc(answer, func(field string, _ any) bool { return !slices.Contains(fields, field) })
	}
	prune(answer)
	call := released.Call{Method: method, Path: path, Answer: must(json.Marshal(answer))}
	if body != nil {
		call.Body = must(json.Marshal(body))
	}
	return call
}

func prune(value any) {
	switch value := value.(type) {
	case object:
		maps.DeleteFunc(value, func(field string, _ any) bool { return slices.Contains(unrecorded, field) })
		for _, each := range value {
			prune(each)
		}
	case []any:
		for _, each := range value {
			prune(each)
		}
	}
}

// everything is all that is recorded of a folder, but for the calls that it refuses while it is catching up.
func (d *device) everything() []released.Call {
	calls := slices.Concat(d.present(), d.pastViews(), d.history(), d.retries())
	calls = append(calls, d.ask("GET", "/v1/status", nil, "key", "name", "home", "position", "heads", "rules"), d.ask("GET", "/v1/invites", nil))
	return slices.DeleteFunc(calls, func(c released.Call) bool { return strings.Contains(string(c.Answer), `"catching_up"`) })
}

// present is the schema, the state hash, the grants and every table and view.
func (d *device) present() []released.Call {
	calls := []released.Call{d.ask("GET", "/v1/status", nil, "db", "state_hash", "cancelled", "forked"), d.ask("GET", "/v1/schema", nil)}
	names := []string{"tidewatch_grants", "tidewatch_revocations", "tidewatch_hidden"}
	// The tables named search_ are the insides of a full-text index, which differ between devices.
	const listing = "SELECT name FROM sqlite_master WHERE type IN ('table', 'view') AND name NOT GLOB 'search_*'"
	listed := d.call("POST", "/v1/query", object{"sql": listing, "stale": true})
	for _, row := range listed["rows"].([]any) {
		names = append(names, row.([]any)[0].(string))
	}
	for _, name := range names {
		calls = append(calls, d.dump(name, object{}))
	}
	return calls
}

// dump reads a whole table in order. It names the columns, so that a later build may add to its own tables.
func (d *device) dump(table string, query object) released.Call {
	query["sql"], query["stale"] = "SELECT * FROM "+table, true
	columns, _ := d.try("POST", "/v1/query", query)["columns"].([]any)
	var quoted []string
	for _, column := range columns {
		if column != "reason" {
			quoted = append(quoted, fmt.Sprintf("%q", column))
		}
	}
	if len(quoted) > 0 {
		query["sql"] = fmt.Sprintf("SELECT %s FROM %s ORDER BY %[1]s", strings.Join(quoted, ", "), table)
	}
	return d.ask("POST", "/v1/query", query, "columns", "rows")
}

func (d *device) pastViews() (calls []released.Call) {
	for _, op := range d.world.moments {
		if d.try("GET", "/v1/ops/"+op, nil)["error"] != nil {
			continue
		}
		calls = append(calls, d.dump("supplies", object{"at": op}), d.dump("supplies", object{"at": op, "from": op}))
	}
	return calls
}

func (d *device) history() []released.Call {
	calls := []released.Call{d.ask("GET", "/v1/log?limit=1000", nil)}
	for _, op := range d.world.moments {
		calls = append(calls, d.ask("GET", "/v1/ops/"+op+"/explain", nil))
	}
	for _, row := range d.world.rows {
		calls = append(calls, d.ask("GET", "/v1/history?"+url.Values{"table": {row[0]}, "row": {row[1]}}.Encode(), nil))
	}
	return calls
}

// furtherWrites makes the writes that a later build is to repeat, and reads what they came to.
func (d *device) furtherWrites() (calls []released.Call) {
	for _, sql := range d.world.further {
		calls = append(calls, d.ask("POST", "/v1/execute", object{"statements": []object{{"sql": sql}}}, "rows_affected"))
	}
	return append(calls, d.dump("supplies", object{}), d.dump("notes", object{}))
}

// retries repeats each request id. The id alone decides, so the statement is one that would fail if it ran.
func (d *device) retries() (calls []released.Call) {
	for _, id := range d.requestIDs {
		retry := object{"statements": []object{{"sql": "DELETE FROM forgotten_request"}}, "request_id": id}
		calls = append(calls, d.ask("POST", "/v1/execute", retry))
	}
	return append(calls, d.actions...)
}
