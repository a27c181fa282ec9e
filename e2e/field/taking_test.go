package field_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

func TestOfTwoVolunteersWhoTakeATaskOneGetsIt(t *testing.T) {
	const take = "Take: Set up a phone-charging table"
	b := browser.New(t)
	town := start(t, "field").URL
	sam, vera := pickUp(b, town+"sam", "light"), pickUp(b, town+"vera", "light")
	for _, control := range []string{"Up to date", "Work offline", "Tasks", take} {
		vera.Press(control)
	}
	vera.See("Highfield Leisure Waiting It is not yours yet")
	vera.Picture("field-waiting")

	sam.Front().Press("Tasks")
	sam.Press(take)
	sam.See("Highfield Leisure Yours")
	vera.Front().Press("Offline")
	vera.Press("Go back online")
	vera.See("Highfield Leisure Taken")
	vera.Picture("field-taken")

	sam.Front().Press("I can't: Set up")
	vera.Front().Press(take)
	vera.See("Highfield Leisure Yours")
	sam.Front().See("Highfield Leisure Declined")
	sam.SeeNo("I can after all")
}

func TestATaskIsNotYoursUntilItsDecisionIsWitnessed(t *testing.T) {
	schema := examples.FloodGroups + strings.Replace(examples.Taking, ") DECIDED BY", ") PARTITION BY (org) DECIDED BY", 1)
	b, w := browser.New(t), foundHamletWith(t, schema)
	desk, _ := w.enrol(w.hq, "volunteer", "north", "Desk")
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.exec(w.hq, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'roof', 'Mend the roof', 'north', 'gym')`)
	must(w.hq.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: w.hq.Key()}))
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "decider", Scope: "north"})) // A spare's role makes nobody a coordinator.
	w.carry(w.hq, vera)
	phone := w.hold(b, vera, dir)
	phone.pressEach("Tasks", "Take: Mend the roof")
	phone.See("Waiting", "Only a coordinator")

	must(desk.Import(t.Context(), bytes.NewReader(must(phone.replica.CallBytes("POST", "/v1/export", nil))), 0, nil))
	has := func(db *tidewatch.DB, table string) func() bool {
		return func() bool { return len(must(db.Query(t.Context(), "SELECT 1 FROM "+table)).Rows) > 0 }
	}
	phone.Until("the desk has decided", has(desk, "takers"))
	w.exec(w.hq, `UPDATE tasks SET title = 'Mend the roof today'`)
	phone.receive(desk)
	phone.receive(w.hq)
	phone.See("Nothing is assigned to you", "Mend the roof today Riverside Gym Waiting")

	w.carry(desk, w.hq)
	phone.Until("the decision is witnessed", has(w.hq, "witnessed"))
	phone.receive(w.hq)
	phone.See("Riverside Gym Yours")
}

func TestRevokingAThiefWhoHasTakenTasksAgainLeavesTheOwnersAssignments(t *testing.T) {
	schema := examples.FloodGroups + strings.Replace(examples.Taking, ") DECIDED BY", ") PARTITION BY (org) DECIDED BY", 1)
	b, w := browser.New(t), foundHamletWith(t, schema)
	desk, _ := w.enrol(w.hq, "volunteer", "north", "Desk")
	sam, dir := w.enrol(w.hq, "volunteer", "north", "Sam Okafor")
	w.exec(w.hq, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'roof', 'Mend the roof', 'north', 'gym'), ('north', 'yard', 'Clear the yard', 'north', 'gym')`)
	w.exec(w.hq, `INSERT INTO assignments (org, task, volunteer, status) SELECT org, id, '`+sam.Key().String()+`', iif(id = 'roof', 'accepted', 'done') FROM tasks WHERE id IN ('roof', 'yard')`)
	must(w.hq.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: desk.Key()}))
	w.carry(w.hq, sam)
	w.carry(w.hq, desk)
	phone := w.hold(b, sam, dir)
	shows := func(want, sql string) func() bool {
		return func() bool { return fmt.Sprint(must(desk.Query(t.Context(), sql)).Rows) == want }
	}
	send := func() {
		must(desk.Import(t.Context(), bytes.NewReader(must(phone.replica.CallBytes("POST", "/v1/export", nil))), 0, nil))
	}

	// The phone is stolen.
	phone.pressEach("Tasks", "Not finished: Clear the yard", "Not there yet: Clear the yard", "I can't: Clear the yard", "I can't: Mend the roof", "Take: Mend the roof")
	phone.See("Mend the roof Riverside Gym Waiting")
	phone.Press("Take: Clear the yard")
	phone.See("Clear the yard Riverside Gym Waiting")
	send()
	phone.Until("the desk has answered", shows("[[2]]", `SELECT count(*) FROM answers WHERE state = 'confirmed'`))
	phone.receive(desk)
	phone.See("Mend the roof Riverside Gym Yours", "Clear the yard Riverside Gym Yours")
	send()

	w.carry(desk, w.hq)
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: sam.Key(), KeepNone: true}))
	w.carry(w.hq, desk)
	phone.Until("both calls are undone", shows("[[2]]", `SELECT count(*) FROM decisions WHERE outcome = 'undone'`))
	phone.Until("the assignments are as they were", shows(`[["accepted"] ["done"]]`, `SELECT status FROM assignments WHERE task IN ('roof', 'yard') ORDER BY task`))
}

func TestADeclinedTaskIsHadAgainOnlyThroughTheDecider(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla, sam, vera := pickUp(b, town+"carla", "light"), pickUp(b, town+"sam", "light"), pickUp(b, town+"vera", "light")
	execute(carla, `INSERT INTO assignments (org, task, volunteer) SELECT org, id, (SELECT key FROM tidewatch_grants WHERE name = 'Vera Lind') FROM tasks WHERE title LIKE 'Set up a phone%'`)
	vera.Front().Press("Tasks")
	vera.Press("I can't: Set up")
	carla.Front().Press("Tasks")
	carla.See("Vera Lind Declined")
	for _, control := range []string{"Up to date", "Work offline", "Tasks"} {
		vera.Front().Press(control)
	}
	sam.Front().Press("Tasks")
	sam.Press("Take: Set up")
	sam.See("Highfield Leisure Yours")
	vera.Front().Press("I can after all: Set up")
	vera.See("Highfield Leisure Waiting")
	vera.Press("Offline")
	vera.Press("Go back online")
	vera.See("Highfield Leisure Taken", "Highfield Leisure Declined")
}

func TestATakenTaskComesBackWithItsVolunteerWhoIsToldOfASecondHolder(t *testing.T) {
	schema := examples.FloodGroups + strings.Replace(examples.Taking, ") DECIDED BY", ") PARTITION BY (org) DECIDED BY", 1)
	b, w := browser.New(t), foundHamletWith(t, schema)
	desk, _ := w.enrol(w.hq, "volunteer", "north", "Desk")
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.exec(w.hq, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'roof', 'Mend the roof', 'north', 'gym')`)
	must(w.hq.Appoint(t.Context(), tidewatch.Appointment{Group: "north", Decider: desk.Key(), Witness: desk.Key()}))
	w.carry(w.hq, vera)
	must(vera.CallWith(t.Context(), tidewatch.Call{Procedure: "take_task", Group: "north", Args: tidewatch.Args{"task": "roof"}, Wait: tidewatch.NoWait}))
	w.carry(vera, desk)
	phone := w.hold(b, vera, dir)
	awaitTurn := func(turn int) {
		phone.Until("the desk has answered", func() bool {
			return len(must(desk.Query(t.Context(), `SELECT 1 FROM witnessed WHERE turn = ?`, turn)).Rows) > 0
		})
		w.carry(desk, w.hq)
	}
	awaitTurn(1)
	revoked := must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepNone: true}))
	w.carry(w.hq, desk)
	awaitTurn(2)
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op}))
	w.carry(w.hq, desk)
	awaitTurn(3)
	phone.receive(w.hq)
	phone.Press("Tasks")
	phone.See("Mend the roof Riverside Gym Yours")

	w.exec(w.hq, `INSERT INTO assignments (org, task, volunteer) VALUES ('north', 'roof', '`+desk.Key().String()+`')`)
	phone.receive(w.hq)
	phone.See("Someone else has this task too")
}
