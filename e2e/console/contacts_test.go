package console_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestWhoIsOutOfTouchAmongFortyThousand(t *testing.T) {
	page := browser.New(t)
	hub := found(t, examples.FloodGroups)
	for group := range 400 {
		grants := make([]tidewatch.Grant, 100)
		for i := range grants {
			grants[i] = tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "volunteer", Scope: fmt.Sprint("group-", group)}
		}
		must(hub.Grant(t.Context(), grants...))
	}
	absent := op.GenerateSigner().Key()
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: absent, Role: "volunteer", Scope: "north", Name: "Abe"}))
	phone := hub.enrol("volunteer")
	dir, status := t.TempDir(), must(hub.Status())
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "steward", Scope: "*"}))
	hq := start(t, dir, tidewatch.Options{DB: status.DB, Peers: status.Addrs})
	must(0, phone.Close())

	page.Open(hq.link()).Press("Contacts")
	page.See("This includes the word of 1 other hub", "group-0 100 100 100 0 0", "group-99 100 100 100 0 0 north 2 1 1 0")
	page.Look("contacts")
	page.Press("north")
	page.See("Abe never never "+phone.Key().Short(), hub.Key().Short())
	page.SeeNo("out of touch")
	page.Look("contacts-group")

	must(0, hub.Close())
	page.Press("Contacts")
	page.See("1 of 1 other hub did not answer", "north 2 1 1 0")
}
