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
	if !n.exportServes(n.relayNewShelter()) {
		t.Error("the export for the phone lacks the new shelter")
	}
	shelter := must(n.coordinator.Exec(t.Context(), `UPDATE shelters SET state = 'full' WHERE id = 'hall'`))
	task := must(AddTask(t, n.coordinator, "north", "later"))
	Link(n.phone, n.coordinator)
	Spread(n.County, shelter, n.phone)
	Spread(n.County, task, n.phone)
}
