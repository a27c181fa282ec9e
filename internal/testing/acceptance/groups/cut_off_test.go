package groups_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// A cutOffNorth is a coordinator of the north and a volunteer's phone, both paused, and a coordinator of the south who is linked to the hub.
type cutOffNorth struct {
	*County
	coordinator, phone, outsider *tidewatch.DB
}

// cutOffBeforeEnrolment pauses the coordinator before the phone's grant is made.
func cutOffBeforeEnrolment(c *County) cutOffNorth {
	n := cutOffNorth{County: c}
	n.outsider, _ = c.Enrol("coordinator", "south")
	n.coordinator, _ = c.Enrol("coordinator", "north")
	must(0, n.coordinator.Pause())
	n.phone, _ = c.Enrol("volunteer", "north")
	must(0, n.phone.Pause())
	return n
}

// cutOffAfterEnrolment gives the coordinator the phone's grant.
func cutOffAfterEnrolment(c *County) cutOffNorth {
	n := cutOffBeforeEnrolment(c)
	Carry(c.T, c.Hub, n.coordinator)
	return n
}

func (n cutOffNorth) revokePhone() {
	must(n.Hub.Revoke(n.T.Context(), tidewatch.Revocation{Key: n.phone.Key(), KeepAll: true}))
}

// relayNewShelter has the hub write a row of the root and stop. The outsider brings the row to the coordinator.
func (n cutOffNorth) relayNewShelter() tidewatch.Result {
	shelter := must(n.Hub.Exec(n.T.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	Spread(n.County, shelter, n.outsider)
	must(0, n.Hub.Close())
	Link(n.coordinator, n.outsider)
	Spread(n.County, shelter, n.coordinator)
	return shelter
}

func (n cutOffNorth) phoneHas(written tidewatch.Result) bool {
	return second(n.phone.Op(n.T.Context(), *written.Op)) == nil
}

// linkServes links the phone to the coordinator, and reports whether the phone gets an operation or is refused.
func (n cutOffNorth) linkServes(written tidewatch.Result) bool {
	Link(n.phone, n.coordinator)
	isRefused := func(p tidewatch.Peer) bool { return p.Refusal != "" }
	Eventually(n.T, "the coordinator has served or refused the phone", func() bool {
		return n.phoneHas(written) || slices.ContainsFunc(must(n.phone.Status()).Peers, isRefused)
	})
	return n.phoneHas(written)
}

// exportServes reports whether the coordinator's export for the phone gives it an operation.
func (n cutOffNorth) exportServes(written tidewatch.Result) bool {
	var file bytes.Buffer
	if err := n.coordinator.Export(n.T.Context(), &file, must(n.phone.Holdings())); err != nil {
		WantCode(n.T, tidewatch.ErrForbidden, err)
		return false
	}
	must(n.phone.Import(n.T.Context(), &file, 0, nil))
	return n.phoneHas(written)
}

func TestACoordinatorWhoMeetsOnlyOutsidersKeepsARevokedPhoneOut(t *testing.T) {
	n := cutOffBeforeEnrolment(NewCounty(t))
	n.revokePhone()
	shelter := n.relayNewShelter()
	if n.exportServes(shelter) {
		t.Error("an export has given the phone a row that was written after its revocation")
	}
	if n.linkServes(shelter) {
		t.Error("a link has given the phone a row that was written after its revocation")
	}
}

// The coordinator holds the same operations here as it would if the phone had been revoked in the north.
// So a rule that withholds the root from that phone withholds it from this one, with each task that builds on it.
func TestUnderRules1AVolunteerSyncsWithACoordinatorWhoMeetsOnlyOutsiders(t *testing.T) {
	n := cutOffBeforeEnrolment(NewOldCounty(t))
	relayed := n.relayNewShelter()
	carryForHoldings(t, n.phone, n.coordinator)
	if !n.exportServes(relayed) {
		t.Error("the export for the phone lacks the new shelter")
	}
	shelter := must(n.coordinator.Exec(t.Context(), `UPDATE shelters SET state = 'full' WHERE id = 'hall'`))
	task := must(AddTask(t, n.coordinator, "north", "later"))
	Link(n.phone, n.coordinator)
	Spread(n.County, shelter, n.phone)
	Spread(n.County, task, n.phone)
}

func TestUnderRules1ALinkServesAVolunteerWhoseGrantItBrings(t *testing.T) {
	n := cutOffBeforeEnrolment(NewOldCounty(t))
	shelter := n.relayNewShelter()
	Link(n.phone, n.coordinator)
	Spread(n.County, shelter, n.phone)
}

func TestUnderRules1AnExportIsRefusedToAKeyWhoseGrantIsOnlyShown(t *testing.T) {
	n := cutOffBeforeEnrolment(NewOldCounty(t))
	n.revokePhone()
	if n.exportServes(n.relayNewShelter()) {
		t.Error("an export has given the phone a row that was written after its revocation")
	}
}

func TestUnderRules1TwoVolunteersWhoLackEachOthersGrantsSyncByFiles(t *testing.T) {
	c := NewOldCounty(t)
	coordinator, _ := c.Enrol("coordinator", "north")
	must(0, coordinator.Pause())
	older, _ := c.Enrol("volunteer", "north")
	atOlder := must(AddTask(t, c.Hub, "north", "older"))
	Spread(c, atOlder, older)
	must(0, older.Pause())
	must(0, c.Hub.Close())
	must(0, coordinator.Resume())
	c.Hub = coordinator
	newer, _ := c.Enrol("volunteer", "north")
	atNewer := must(AddTask(t, coordinator, "north", "newer"))
	Spread(c, atNewer, newer)
	must(0, newer.Pause())

	WantCode(t, tidewatch.ErrForbidden, newer.Export(t.Context(), new(bytes.Buffer), must(older.Holdings())))
	carryForHoldings(t, older, newer)
	WantCode(t, tidewatch.ErrNotFound, second(newer.Op(t.Context(), *atOlder.Op)))
	carryForHoldings(t, newer, older)
	carryForHoldings(t, older, newer)
	must(newer.Op(t.Context(), *atOlder.Op))
	must(older.Op(t.Context(), *atNewer.Op))
}

// carryForHoldings is Carry with a file that has only what its reader may read.
func carryForHoldings(t *testing.T, from, to *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, must(to.Holdings())))
	must(to.Import(t.Context(), &file, 0, nil))
}

// The fellow's grant is older than the phone's, and yet comes after the new shelter in the fellow's log.
func TestUnderRules1AFileThatIntroducesItsWriterHasOnlyThePastOfItsGrant(t *testing.T) {
	c := NewOldCounty(t)
	fellow, _ := c.Enrol("volunteer", "south")
	n := cutOffNorth{County: c}
	granter, _ := c.Enrol("coordinator", "north")
	must(0, granter.Pause())
	grant := c.GrantAt(granter, "volunteer", "north", fellow.Key())
	n.phone, _ = c.Enrol("volunteer", "north")
	must(0, n.phone.Pause())
	n.revokePhone()
	shelter := must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	Spread(c, shelter, fellow)
	must(0, c.Hub.Close())
	must(0, fellow.Pause())
	Carry(t, granter, fellow)

	n.coordinator = fellow
	if n.exportServes(shelter) {
		t.Error("an export has given the phone a row that was written after its revocation")
	}
	if !n.phoneHas(grant) {
		t.Error("the export lacks its writer's grant")
	}
}
