package openapi_test

import (
	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// tourValues stores a value, and reads it back.
func (c *contract) tourValues() {
	a := apitest.NewDevice(c.t)
	must(tidewatch.Init(a.Dir, examples.Flood+"CREATE TABLE photos (id INTEGER PRIMARY KEY, photo ERASABLE TEXT, note ERASABLE TEXT FOR founder);"))
	a.Start(tidewatch.Options{})
	c.call(a, 200, "POST /v1/values?group=", "a photo")
	c.call(a, 400, "POST /v1/values?group=north", "a photo")
	handle := must(a.DB.PutValue(c.t.Context(), "", []byte("a photo")))
	c.call(a, 200, "GET /v1/values/"+handle, "")
	c.call(a, 200, "GET /v1/values/"+handle+"/info", "")
	c.call(a, 200, "GET /v1/status", "")
	c.call(a, 409, "POST /v1/values/"+handle+"/evict", "")
	c.call(a, 200, "POST /v1/values/"+handle+"0/evict", "")
	c.call(a, 404, "GET /v1/values/"+handle+"0", "")
	c.call(a, 200, "POST /v1/export", `{"missing_values": ["0123456789abcdef"], "without_lost_values": true}`)
	c.call(a, 200, "POST /v1/values?role=founder", "a note")
	c.call(a, 403, "POST /v1/export", `{}`)
	c.call(a, 200, "POST /v1/export?confidential=true", `{}`)

	heir := apitest.NewDevice(c.t)
	keeper := must(tidewatch.DeviceKey(heir.Dir))
	c.call(a, 200, "POST /v1/values/release", `{"to": [%q], "abandon_values": false}`, keeper)
	c.call(a, 200, "POST /v1/hand-overs", `{"key": %q, "to": [%q]}`, keeper, keeper)
	c.call(a, 409, "POST /v1/wipe", `{"to": [%q]}`, keeper)
	c.call(a, 200, "POST /v1/founders", `{"add": [%q]}`, keeper)
	c.call(a, 200, "POST /v1/wipe", `{"to": [%q], "abandon_values": true, "abandon_writes": true, "abandon_key": true}`, keeper)
}
