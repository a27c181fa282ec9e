package groups_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests hold that a write to the root harms no row of a group that its writer does not follow.

// northOfShifts gives a county whose south has a paid shift, the key of whose shift it is, and a coordinator of the north.
func northOfShifts(t *testing.T, shiftsAction, payAction string) (c *County, vera tidewatch.Key, north *tidewatch.DB) {
	const text = `CREATE ROLE coordinator GRANTED BY founder; CREATE ROLE volunteer GRANTED BY coordinator;
		CREATE TABLE people (who TEXT PRIMARY KEY, phone TEXT);
		CREATE TABLE shifts (org TEXT, id INTEGER, who TEXT REFERENCES people %s, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE TABLE pay (org TEXT, shift INTEGER, PRIMARY KEY (org, shift), FOREIGN KEY (org, shift) REFERENCES shifts %s) PARTITION BY (org);
		CREATE POLICY own ON people USING (who = author() OR has_role('coordinator'));`
	fakeclock.Parallel(t)
	dir := t.TempDir()
	c = &County{T: t, Id: must(tidewatch.Init(dir, fmt.Sprintf(text, shiftsAction, payAction)))}
	c.Hub, vera = c.Open(dir, tidewatch.Options{}), must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "south")
	c.Grant(vera, "volunteer", "north")
	must(c.Hub.Exec(t.Context(), `INSERT INTO people VALUES (?, '555')`, vera))
	must(c.Hub.Exec(t.Context(), `INSERT INTO shifts VALUES ('south', 1, ?)`, vera))
	must(c.Hub.Exec(t.Context(), `INSERT INTO pay VALUES ('south', 1)`))
	north, _ = c.Enrol("coordinator", "north")
	return c, vera, north
}

func TestAWriteToTheRootIsRefusedIfItMayHarmAnotherGroup(t *testing.T) {
	const (
		cascade = "ON DELETE CASCADE"
		rename  = `UPDATE people SET who = 'vera'`
		refusal = ` => !follows only some`
	)
	for name, test := range map[string]struct{ shifts, pay, transcript string }{
		"a new key that should cascade":    {cascade + " ON UPDATE CASCADE", cascade, rename + refusal},
		"a new key that should be refused": {cascade, cascade, rename + refusal},
		"a new key that should set NULL":   {"ON DELETE SET NULL ON UPDATE SET NULL", "", rename + refusal + "\nDELETE FROM people"},
		"a delete that should be refused":  {cascade, "ON DELETE RESTRICT", `DELETE FROM people` + refusal + "\nREPLACE INTO people SELECT * FROM people" + refusal},
		"a delete that cascades":           {cascade, cascade, "UPDATE people SET phone = ''\nDELETE FROM people"},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, north := northOfShifts(t, test.shifts, test.pay)
			Play(t, north, test.transcript)
			must(north.Write(t.Context(), TransactionOf(`INSERT INTO people VALUES ('new', ''); UPDATE people SET who = 'newer' WHERE who = 'new'`)))
		})
	}
}

func TestAHandoverLeavesARowOnWhichAnotherGroupMayRest(t *testing.T) {
	for _, action := range []string{"ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL ON UPDATE SET NULL"} {
		t.Run(action, func(t *testing.T) {
			c, vera, north := northOfShifts(t, action, "ON DELETE CASCADE")
			_, ticket, err := north.Replace(t.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: vera, KeepAll: true}})
			must(c.Open(t.TempDir(), tidewatch.Options{}).Join(t.Context(), must(ticket, err)))
			Carry(t, north, c.Hub)
			WantRows(t, `[[1]]`, must(c.Hub.Query(t.Context(), `SELECT count(*) FROM shifts JOIN people USING (who)`)))
		})
	}
}

func TestANarrowedRevokerIsRefusedOnlyWhereItWouldLoseWork(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	northerner, southerner := must(tidewatch.DeviceKey(t.TempDir())), must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(northerner, "volunteer", "north")
	c.Grant(southerner, "volunteer", "south")
	lead, _ := c.Enrol("lead", "*", "north")
	if warning := must(lead.Revoke(ctx, tidewatch.Revocation{Key: northerner, KeepAll: true})).Warning; warning != "" {
		t.Errorf("the warning is %q", warning)
	}
	WantCode(t, tidewatch.ErrForbidden, second(lead.Revoke(ctx, tidewatch.Revocation{Key: southerner, Since: time.Now()})))
	Await(t, c.Hub, must(lead.Revoke(ctx, tidewatch.Revocation{Key: southerner, KeepNone: true, Partial: true})))
	WantRows(t, `[[0]]`, must(c.Hub.Query(ctx, `SELECT count(*) FROM tidewatch_grants WHERE role = 'volunteer' AND status = 'live'`)))
}
