package members_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// A succession cancels nothing, so what the retired founder alone holds in the groups must still reach its heir.
func TestARetiredFounderHandsItsGroupsToItsHeir(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	heir := c.Open(t.TempDir(), tidewatch.Options{})
	must(c.Hub.Do(ctx, replacing(c.Hub.Key(), heir.Key())))
	Link(heir, c.Hub)
	Within(t, Convergence, "the heir has both groups", func() bool {
		rows, err := heir.Read(ctx, tidewatch.Query{SQL: `SELECT * FROM tasks`, Stale: true})
		return err == nil && len(rows.Rows) == 2
	})
}

// withHeir hands a county to a new founder who has all of it. The old one is closed, and has missed nothing so far.
func withHeir(c *County) (heir *tidewatch.DB) {
	heir = c.Open(c.T.TempDir(), tidewatch.Options{})
	must(c.Hub.Do(c.T.Context(), replacing(c.Hub.Key(), heir.Key())))
	Carry(c.T, c.Hub, heir)
	must(0, c.Hub.Pause())
	must(0, heir.Ready(c.T.Context()))
	return heir
}

func TestARetiredKeyReadsNothingNewByLinkOrFileOrTicket(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	heir := withHeir(c)
	secrets := []tidewatch.Result{
		must(heir.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)),
		must(AddTask(t, heir, "north", "secret")),
	}
	var file bytes.Buffer
	if heir.Export(ctx, &file, must(c.Hub.Holdings())) == nil {
		must(c.Hub.Import(ctx, &file, 0, nil))
	}
	Link(c.Hub, heir)
	Eventually(t, "the retired key is told", func() bool {
		peers := must(c.Hub.Status()).Peers
		return len(peers) > 0 && peers[0].Refusal != ""
	})
	ticket := must(heir.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	if _, err := c.Hub.Join(ctx, ticket); err == nil {
		t.Error("the retired key has spent a ticket")
	}
	for _, secret := range secrets {
		WantCode(t, tidewatch.ErrNotFound, second(c.Hub.Op(ctx, *secret.Op)))
	}
	newcomer := c.Open(t.TempDir(), tidewatch.Options{})
	must(newcomer.Join(ctx, ticket))
	Await(t, newcomer, secrets[1])
}

// The phone knows neither of the two founders that have come since, nor the coordinator whom the second has enrolled.
func TestADeviceThatWasAwayMeetsOnlyANewFoundersGrantee(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	unsent := must(AddTask(t, phone, "north", "unsent"))
	heir, next := withHeir(c), c.Open(t.TempDir(), tidewatch.Options{})
	must(AddTask(t, heir, "north", "by the heir"))
	must(heir.Do(ctx, replacing(heir.Key(), next.Key())))
	Carry(t, heir, next)
	must(0, next.Ready(ctx))
	grantee := c.Open(t.TempDir(), tidewatch.Options{})
	must(grantee.Join(ctx, must(next.Invite(ctx, tidewatch.Invitation{Role: "coordinator", Scope: "north"}))))
	last := must(AddTask(t, next, "north", "by the next"))
	Await(t, grantee, last)
	must(0, next.Close())
	must(0, heir.Close())

	Link(phone, grantee)
	AwaitOpWithin(t, Convergence, phone, *last.Op)
	AwaitOpWithin(t, Convergence, grantee, *unsent.Op)
}

// The drafter has signed the succession, and has not heard that it was submitted.
func TestTheDrafterOfASuccessionSignsNothingThatLeavesItOut(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	thiefs := must(c.enrol("observer", "a").Propose(ctx, enrolling())).File
	drafter := c.open(c.second)
	Carry(t, c.hq, drafter)
	must(drafter.Propose(ctx, replacing(c.third.Key(), op.GenerateSigner().Key())))
	WantCode(t, tidewatch.ErrConstraint, second(drafter.Cosign(ctx, c.second, thiefs)))
}
