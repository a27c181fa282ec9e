package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A replacement's join was cut after its grant, and the new key asks again.
func TestARepeatedJoinHandsOverRowsOnlyWhileItsGrantAndItsTicketStand(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "a revocation", "a void"} {
		t.Run(meanwhile, func(t *testing.T) {
			h := foundHost(t)
			must(h.Do(h.ctx(), replica.Action{Schema: testSchema + "CREATE POLICY own ON notes FOR UPDATE USING (id = author());"}))
			lost, next := op.GenerateSigner().Key(), op.GenerateSigner().Key()
			h.note(lost.String())
			date := time.Now().Add(-time.Hour).UnixMilli()
			offer := invite.Offer{Rights: []invite.Right{{Role: "clerk", Scope: "*"}}, Uses: 1}
			claim := invite.Claim{Offer: offer, Key: next, Date: date, FirstDate: date}
			_, _, err := h.Inviter.Honour(claim)
			must(0, err)

			claim.Replaces = lost
			want := lost
			switch meanwhile {
			case "a revocation":
				must(h.Do(h.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: next, KeepNone: true}}))
			case "a void":
				claim.Lapsed = invite.ErrVoid
			default:
				want = next
			}
			_, _, err = h.Inviter.Honour(claim)
			must(0, err)
			h.wantNotes(want.String())
		})
	}
}
