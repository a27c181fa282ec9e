package groups_test

import (
	"context"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func newClient(t *testing.T) context.Context {
	return tidewatch.WithSession(t.Context(), new(tidewatch.SessionToken))
}

func taskIn(group, id string) tidewatch.Transaction {
	const insert = `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES (?, ?, 'Sandbags', 'north', 'gym')`
	return tidewatch.Transaction{RequestID: group + id, Statements: []tidewatch.Statement{{SQL: insert, Args: []any{group, id}}}}
}

func TestASyncedHubTellsOfAWriteInAGroupThatItHasNotHeardOf(t *testing.T) {
	c, client := NewCounty(t), newClient(t)
	hub, _ := c.Enrol("coordinator", "*")
	other, _ := c.Enrol("coordinator", "*")
	Link(other, hub)
	must(0, c.Hub.Pause())
	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "east")
	must(c.Hub.Write(client, taskIn("east", "unsent")))
	Eventually(t, "the hub is synced", func() bool { return must(hub.Status()).Synced && len(must(hub.Status()).Peers) == 1 })
	WantCode(t, tidewatch.ErrLostWrite, hub.CheckSession(client))
	must(hub.Query(client, `SELECT * FROM tasks`))
}

func TestTheOwnersWordEndsAClientsWaitForALostDevice(t *testing.T) {
	c, client := NewCounty(t), newClient(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	must(phone.Write(client, taskIn("north", "unsent")))
	WantCode(t, tidewatch.ErrCatchingUp, c.Hub.CheckSession(client))
	must(0, c.Hub.GiveUpLostWork(client))
	WantCode(t, tidewatch.ErrLostWrite, c.Hub.CheckSession(client))
	must(c.Hub.Query(client, `SELECT * FROM tasks`))
}

func TestARetryInALaterGenerationLeavesTheLaterWriteInTheToken(t *testing.T) {
	c, client := NewCounty(t), newClient(t)
	behind, _ := c.Enrol("coordinator", "north")
	Spread(c, must(c.Hub.Write(t.Context(), taskIn("north", "early"))), behind)
	must(0, behind.Pause())
	must(c.Hub.Write(client, taskIn("north", "late")))
	must(0, c.Hub.Close())
	moved := c.Open(c.Dir, tidewatch.Options{Offline: true, Copied: true, AcceptOldDisk: true})
	must(0, moved.Ready(t.Context()))
	must(moved.Write(client, taskIn("north", "early")))
	WantCode(t, tidewatch.ErrCatchingUp, behind.CheckSession(client))
}

func TestAWriteSaysWhenTheTokenCannotNameAllGroups(t *testing.T) {
	c, client := NewCounty(t), newClient(t)
	for i := range 30 {
		group := "g" + strings.Repeat("x", i%5) + string(rune('a'+i/5))
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", group)
		warning := must(c.Hub.Write(client, taskIn(group, "a"))).Warning
		if isNamed := strings.Count(string(must(tidewatch.SessionOf(client).MarshalText())), "~") == i+2; isNamed != (warning == "") || i == 29 && isNamed {
			t.Fatalf("the write in group %d has the warning %q", i, warning)
		}
	}
}

func TestTheOwnersWordDoesNotCoverALaterAbsence(t *testing.T) {
	c, client := NewCounty(t), newClient(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	must(0, phone.GiveUpLostWork(t.Context()))
	must(0, phone.Resume())
	Eventually(t, "the phone is synced again", func() bool { return must(phone.Status()).Synced })
	Spread(c, must(c.Hub.Write(t.Context(), taskIn("north", "shared"))), phone)
	must(0, phone.Pause())
	must(c.Hub.Write(client, taskIn("north", "delayed")))
	WantCode(t, tidewatch.ErrCatchingUp, phone.CheckSession(client))
}

func TestAnOlderProposalLeavesAWriteInTheToken(t *testing.T) {
	c, client := NewCounty(t), newClient(t)
	behind, _ := c.Enrol("coordinator", "north")
	must(0, behind.Pause())
	grant := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "north"}
	proposal := must(c.Hub.Propose(t.Context(), tidewatch.Action{Grants: []tidewatch.Grant{grant}}))
	Carry(t, c.Hub, behind)
	must(c.Hub.Exec(client, `UPDATE shelters SET name = 'Evacuated'`))
	must(behind.Submit(t.Context(), proposal.File))
	must(c.Hub.Submit(client, proposal.File))
	WantCode(t, tidewatch.ErrCatchingUp, behind.CheckSession(client))
}
