package members_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// No replica can tell a policy that a thief has held back from one that an offline founder has signed. So people decide.
func TestTheFoundersGetBackAWriteThatAHeldBackPolicyCancels(t *testing.T) {
	for _, retiresThief := range []bool{false, true} {
		t.Run(fmt.Sprint("they retire the thief: ", retiresThief), func(t *testing.T) {
			c := newCouncil(t, examples.Flood)
			volunteer, other := c.enrol("volunteer", "a"), c.enrol("volunteer", "a")
			held := must(c.third.Cosign(must(op.Verify(must(op.Parse(must(c.hq.Propose(t.Context(), smallerReports)).File))))))
			c.reportCrowd()
			c.receive(held)
			c.wantOccupancy(`[[0]]`)
			Carry(t, c.hq, volunteer)
			const listed = `SELECT kind, amounts FROM tidewatch_conflicts`
			Play(t, volunteer, listed+` => [["barred" "{\"occupancy\":400}"]]`)
			apply := tidewatch.Settlement{Conflict: must(volunteer.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows[0][0].Text(), Decision: tidewatch.Apply}
			WantCode(t, tidewatch.ErrForbidden, second(volunteer.Settle(t.Context(), apply)))

			signer := c.third
			if retiresThief {
				signer = op.GenerateSigner()
				c.do(replacing(c.third.Key(), signer.Key()))
				c.wantOccupancy(`[[0]]`)
			}
			must(c.hq.Submit(t.Context(), signedBy(signer, must(c.hq.Propose(t.Context(), tidewatch.Action{Schema: examples.Flood})).File)))
			for _, settler := range []*tidewatch.DB{volunteer, other} {
				Carry(t, c.hq, settler)
				must(settler.Settle(t.Context(), apply))
			}
			Carry(t, volunteer, c.hq)
			Carry(t, other, c.hq)
			c.wantOccupancy(`[[400]]`)
			Play(t, c.hq, listed+` => []`)
		})
	}
}
