package console_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

// A lead has joined after the theft, and a program there has revoked by its time. That has cancelled the owner's shelter too.
func TestADisputedCutIsMovedFromItsAlert(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Flood)
	stolen := hq.enrol("coordinator")
	stolen.exec(addShelter, "honest", "Honest hall", "")
	theft := time.Now()
	time.Sleep(2 * time.Millisecond) // Operations are dated in milliseconds.
	last := must(stolen.Exec(t.Context(), addShelter, "loot", "Thief's den", ""))
	after := []tidewatch.ID{*last.Op}
	must(hq.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: after}))
	lead := hq.enrol("lead")
	must(lead.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: stolen.Key(), Since: theft}, After: after}))

	page.Open(lead.link()).Press("Grants")
	page.Press("Confirm or move")
	page.See("Which is the last that was really the owner's?")
	if page.Eval(`document.querySelector("dialog .primary").disabled`) != "true" {
		t.Error("the cut can be moved before the last honest change is chosen")
	}
	page.Press("Keep up to")
	page.See("1 operation would be back in effect")
	page.Press("Move")
	page.SeeNo("Confirm or move")
	page.Press("Tables")
	page.See("Honest hall")
	page.SeeNo("Thief's den")
}

func TestAGrantIsAcceptedFromItsAlert(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Flood)
	vera, lead := hq.enrol("volunteer"), hq.enrol("lead")
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "north"}))
	page.Open(vera.link()).See("until it is accepted")
	page.Press("Accept")
	page.SeeNo("until it is accepted")
	vera.exec(addShelter, "pier", "Pier", "")
}
