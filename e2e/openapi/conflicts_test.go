package openapi_test

import (
	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// tourConflicts strands an edit of b's, by a change of key that b has not heard of, and applies it.
func (c *contract) tourConflicts() {
	a := apitest.NewDevice(c.t)
	must(tidewatch.Init(a.Dir, examples.Flood))
	a.Start(tidewatch.Options{})
	a.AddShelter("gym")
	b := a.Enrol("coordinator")
	b.WantRows(`[[1]]`, "SELECT count(*) FROM tasks", a.Exec(`INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'old', 'Sandbags', 'north', 'gym')`))
	b.OK("POST /v1/network", `{"paused": true}`)
	edit := b.Exec(`UPDATE tasks SET title = 'More sandbags'`)
	a.Exec(`UPDATE tasks SET id = 'new'`)
	b.OK("POST /v1/network", `{"paused": false}`)

	const settlement = `{"conflict": "%s.0", "decision": "apply", "row": ["north", "new"], "set": {"priority": 1}, "after": %[1]q, "request_id": "settle"}`
	c.call(a, 200, "POST /v1/settlements", settlement, edit)
	a.WantRows(`[["new","More sandbags",1]]`, "SELECT id, title, priority FROM tasks")
	c.call(a, 404, "POST /v1/settlements", `{"conflict": "%s.0", "decision": "dismiss"}`, edit)
}
