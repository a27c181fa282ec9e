package sim

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A hoard is a history that lets no peer read, so its device shows its grant and never sends it.
type hoard struct {
	*history.History
	own op.Key
}

func (h hoard) Access(peer op.Key, rules uint64, credentials []op.Verified) history.Access {
	if peer != h.own {
		return history.Access{Reason: "no"}
	}
	return h.History.Access(peer, rules, credentials)
}

// The follower lacks the phone's grant, which was made in their group. So it would lack the phone's revocation too.
func TestAGrantFromAGroupOpensNothingNewUntilItHasBeenSent(t *testing.T) {
	const phoneGrantedMs = 2000
	for name, c := range map[string]struct {
		followerGrantedMs int64 // in the group; zero for a coordinator
		isIntroduced      bool
	}{
		"a coordinator":      {0, false},
		"an older volunteer": {phoneGrantedMs - 1000, true},
		"a newer volunteer":  {phoneGrantedMs + 1000, false},
	} {
		for _, sends := range []bool{false, true} {
			w := newGroupWorld(1, simnet.FieldPath, simnet.FieldLine)
			defer w.close()
			coordinators := w.enrolIn("north", "coordinator", 2)
			enrol := func(by int, timeMs int64) (*ledgertest.Author, []op.Verified) {
				granter := *coordinators[by]
				granter.Partition, granter.Time = "north", timeMs
				volunteer, grant := granter.Enrol(ledgertest.Signer("volunteer", by), "volunteer", "north", w.base[len(w.base)-1])
				return volunteer, []op.Verified{grant}
			}
			owner, ownGrants := coordinators[0], []op.Verified(nil)
			if c.followerGrantedMs != 0 {
				owner, ownGrants = enrol(0, c.followerGrantedMs)
			}
			holder, shown := enrol(1, phoneGrantedMs)
			shelter := coordinators[0].Next(rootShelter("north", "hall"), w.base[len(w.base)-1])

			follower, phone := w.newNode(owner), w.newNode(holder)
			follower.start(slices.Concat(w.base, ownGrants, []op.Verified{shelter})...)
			phone.start(slices.Concat(w.base, shown)...)
			if !sends {
				phone.engine = engine.New(engine.Config{Key: holder.Key(), Verify: phone.verify}, hoard{phone.history, holder.Key()})
			}
			w.join(phone, follower)
			w.Run(convergeWithin)

			has := func(v op.Verified) bool { return phone.history.Find(v.Op().ID) != 0 }
			if w.err != nil || has(shelter) != sends || !sends && slices.ContainsFunc(ownGrants, has) != c.isIntroduced {
				t.Errorf("from %s, a phone that sends (%v) has %d operations, and the shelter (%v): %v", name, sends, phone.history.Len(), has(shelter), w.err)
			}
			if d := phone.engine.Disowned(); d != nil {
				t.Errorf("%s has told the phone that it is revoked: %s", name, d.Reason)
			}
		}
	}
}
