package values

import (
	"bytes"
	"testing"
	"time"
)

func (d *device) unshared() int { return d.Status(d.net.t.Context()).Unshared }

func TestTheWordOfAKeeperWithoutTheRoleCountsForNothing(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, impostor := n.add(), n.add()
		author.name(must(author.PutFor("north", medic, photo[:100])), "north")
		n.connect(impostor, author, func(m *message) bool {
			if m.kind == kindAudited {
				m.data = bytes.Repeat([]byte{byte(keeps)}, len(m.data))
			}
			return true
		})
		time.Sleep(time.Minute)
		if author.unshared() != 1 || author.releaseTo(impostor).Kept != 1 {
			t.Error("the author counts on a device that may not have the value")
		}
	})
}

func TestAValueIsUnsharedOnceItsAbsentKeeperLosesTheRole(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, keeper := n.add(), n.add()
		n.medics.Store(keeper.self, true)
		keeper.generation.Add(1)
		h := author.name(must(author.PutFor("north", medic, photo[:100])), "north")
		n.connect(author, keeper, nil)
		keeper.expectWithin(time.Minute, h, photo[:100])
		time.Sleep(time.Second)
		if n.restart(keeper, keeper.disk.Kill(), author); author.unshared() != 0 {
			t.Fatal("the value is not shared")
		}
		n.medics.Delete(keeper.self)
		if author.generation.Add(1); author.unshared() != 1 {
			t.Error("the value is still shared")
		}
	})
}

// The keeper may be about to release its own copy, and the author has yet to hear that the role has ended.
func TestAKeeperThatHasLostTheRoleVouchesForNothing(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, keeper := n.add(), n.add()
		n.medics.Store(keeper.self, true)
		keeper.generation.Add(1)
		h := author.name(must(author.PutFor("north", medic, photo[:100])), "north")
		n.connect(author, keeper, nil)
		keeper.expectWithin(time.Minute, h, photo[:100])
		keeper.knowsOfLostRole.Store(true)
		if keeper.generation.Add(1); author.releaseTo(keeper).Kept != 1 {
			t.Error("the author has released its copy")
		}
	})
}
