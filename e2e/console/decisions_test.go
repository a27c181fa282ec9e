package console_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

func TestADeciderIsAppointedAndReplaced(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Decisions)
	desk, office, van, vera := hq.enrol("decider"), hq.enrol("decider"), hq.enrol("decider"), hq.enrol("volunteer")
	claim := func(id string) {
		must(vera.CallWith(t.Context(), tidewatch.Call{Procedure: "claim", Group: "north", Args: tidewatch.Args{"task": "t17"}, ID: id, Wait: tidewatch.NoWait}))
	}
	claim("first")
	page.Open(hq.link()).Press("Decisions")
	page.See("north nobody appointed")
	page.Press("Appoint")
	page.Enter("Group", "north")
	page.Enter("Decider", desk.Key().Short())
	page.Enter("Witness", "no key")
	page.Press("Appoint")
	page.See("no key")
	page.Enter("Witness", office.Key().Short())
	page.Look("appoint")
	page.Press("Appoint")
	page.See("Term 1 has begun")
	page.Press("Close")
	page.See("north all answered " + desk.Key().Short())

	must(0, desk.Pause())
	claim("second")
	page.See("north 1 undecided")
	page.Look("decisions")
	page.Press("Hand over")
	page.Enter("Decider", van.Key().String())
	page.Press("Appoint")
	page.See("Term 2 has begun", "was taken from "+desk.Key().Short())
	page.Press("Close")
	page.See("north all answered " + van.Key().Short())

	page.Press("Replay")
	page.See("2 decisions replayed")
	page.Press("Close")
	page.Press("north")
	page.See(`claim {"task":"t17"} refused taken`, `claim {"task":"t17"} confirmed`)
	page.Look("answers")
}

func TestADatabaseWithNoProceduresHasNoDecisions(t *testing.T) {
	page := browser.New(t)
	page.Open(found(t, examples.Flood).link()).Press("Decisions")
	page.See("The schema has no procedures")
}

func TestAGroupThatGetsNoAnswersSaysSoAndAStolenWitnessStaysOut(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Decisions)
	desk, office := hq.enrol("decider"), hq.enrol("volunteer")
	must(hq.Do(t.Context(), tidewatch.Action{Rename: &tidewatch.Rename{Key: office.Key(), Name: "Office"}}))
	must(hq.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: office.Key()}))
	page.Open(hq.link()).Press("Decisions")
	page.See("north all answered")

	page.Press("Grants")
	page.Enter("Name, key, role or scope", "Office")
	page.SeeNo(desk.Key().Short())
	page.See("volunteer", "decider")
	page.Press("Revoke " + office.Key().Short())
	page.Press("It is leaving")
	page.See("this unseats the witness")
	page.Press("Revoke")
	page.See("revoked by")

	page.Open(hq.link()).Press("Decisions")
	page.See("north halted since its decider or its witness has been revoked")
	page.Press("Hand over")
	page.Press("Appoint")
	page.See("may be a thief's")
}

func TestAHandoverStopsWhenItsDialogIsDiscarded(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Decisions)
	desk, office, van := hq.enrol("decider"), hq.enrol("decider"), hq.enrol("decider")
	must(hq.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: office.Key()}))
	must(0, desk.Pause())
	must(0, office.Pause())
	has := func(want, sql string) func() bool {
		return func() bool { return fmt.Sprint(must(hq.Query(t.Context(), sql)).Rows) == want }
	}
	page.Open(hq.link()).Press("Decisions")
	page.Press("Hand over")
	page.Enter("Decider", van.Key().String())
	page.Press("Go ahead without them")
	page.Press("Appoint")
	page.Until("the handover has begun", has("[[1]]", `SELECT count(*) FROM handovers`))
	page.Press("Close")
	page.Press("Discard it")
	page.Until("the handover is withdrawn", has("[[0 1]]", `SELECT count(*), (SELECT max(term) FROM terms) FROM handovers`))
}
