package openapi_test

import (
	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

func (c *contract) tourDecisions() {
	a := apitest.NewDevice(c.t)
	must(tidewatch.Init(a.Dir, examples.Decisions))
	a.Start(tidewatch.Options{})
	b := a.Enrol("volunteer")

	const claim = `{"procedure": "claim", "group": "north", "args": {"task": "roof"}, "id": %q, "wait_ms": %d, "stale": true}`
	c.call(a, 200, "POST /v1/calls", claim, "first", 0).Want(c.t, "state", "pending")
	c.call(a, 400, "POST /v1/calls", claim, "first", 60001)
	c.call(a, 200, "POST /v1/appointments", `{"group": "north", "decider": %q, "witness": %q, "force": false}`, b.Key, a.Key).Want(c.t, "term", "1")
	c.call(a, 200, "POST /v1/calls", claim, "first", 60000).Want(c.t, "state", "confirmed")
	c.call(a, 200, "POST /v1/calls", claim, "second", 60000).Want(c.t, "state", "refused", "reason", "taken")
	c.call(a, 200, "POST /v1/decisions/verify", `{"group": "north"}`)
	c.call(a, 404, "POST /v1/decisions/verify", `{"group": "south"}`)
	c.call(a, 200, "POST /v1/revocations", `{"key": %q, "role": "decider", "scope": "north", "keep_all": true, "change_answers": true}`, b.Key)
	a.WantRows(`[["volunteer"]]`, "SELECT role FROM tidewatch_grants WHERE status = 'live'")
}
