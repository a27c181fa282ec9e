package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// An earlier build's inviter was stopped after a replacement's grant, and the new key asks again.
func TestARepeatedJoinMakesNoFurtherGrantAndWritesNoRow(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "a revocation", "a void"} {
		t.Run(meanwhile, func(t *testing.T) {
			h := foundHost(t)
			must(h.Do(h.ctx(), replica.Action{Schema: testSchema + "CREATE POLICY own ON notes FOR UPDATE USING (id = author());"}))
			lost, next := op.GenerateSigner().Key(), op.GenerateSigner().Key()
			h.note(lost.String())
			date := time.Now().Add(-time.Hour).UnixMilli()
			offer := invite.Offer{Rights: []invite.Right{{Role: "clerk", Scope: "*"}}, Uses: 1}
			claim := invite.Claim{Offer: offer, Key: next, Date: date, FirstDate: date}
			first, _, err := h.Inviter.Honour(claim)
			must(0, err)

			claim.Replaces = lost
			switch meanwhile {
			case "a revocation":
				must(h.Do(h.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: next, KeepNone: true}}))
			case "a void":
				claim.Lapsed = invite.ErrVoid
			}
			if again, _, err := h.Inviter.Honour(claim); err != nil || again != first {
				t.Errorf("the grant was %s, and is now %s, %v", first.Short(), again.Short(), err)
			}
			h.wantNotes(lost.String())
		})
	}
}
