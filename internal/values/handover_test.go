package values

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
)

func trusting(keepers ...*device) (t Terms) {
	for _, d := range keepers {
		t.Keepers = append(t.Keepers, d.self)
	}
	return t
}

func (d *device) releaseTo(keepers ...*device) apitype.Released {
	return must(d.Release(d.net.t.Context(), func(string) bool { return true }, trusting(keepers...)))
}

// leaveTo counts the values that keep the device from being wiped.
func (d *device) leaveTo(keepers ...*device) int {
	left, stay, err := d.Leave(d.net.t.Context(), trusting(keepers...))
	must(0, err)
	stay()
	return left
}

func TestTwoHoldersThatLeaveTogetherCannotBothGo(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		left, _, err := author.Leave(t.Context(), trusting(hub))
		if must(left, err) != 0 {
			t.Fatal("the first may not go")
		}
		if hub.leaveTo(author) != 1 {
			t.Error("the second may go on the word of the first")
		}
		if _, err := author.Put("north", photo); !errors.Is(err, ErrLeaving) {
			t.Errorf("a new value on a device that is being wiped gives %v", err)
		}
	})
}

func TestARevokedKeeperVouchesForNothing(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		hub.knowsOfOwnRevocation.Store(true)
		if author.leaveTo(hub) != 1 {
			t.Error("the author may go on the word of a device that knows that it is revoked")
		}
	})
}

func TestAKeeperReadsItsCopyAfreshForEachHandOver(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		for range 2 {
			hub.disk.Flip(nameOf(h), 5000, 0)
			if author.leaveTo(hub) != 0 || !hub.hasSound(h) {
				t.Fatal("the hub's copy is not mended")
			}
		}
	})
}

func TestAKeeperTakesAValueThatNoRowNamesForOneWait(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		author.isCutOff.Store(true)
		deleted, unwritten := author.addPhoto(), must(author.Put("north", photo))
		n.deleteRow(deleted)
		time.Sleep(time.Minute)
		n.connect(author, hub, nil)
		if author.leaveTo(hub) != 0 {
			t.Fatal("the values hold up the wipe")
		}
		time.Sleep(hub.EraseAfter - time.Minute)
		hub.expectWithin(0, deleted, photo)
		hub.expectWithin(0, unwritten, photo)
		if time.Sleep(5 * sweepGap); len(hub.vault.Entries()) > 0 {
			t.Fatal("the hub keeps the values for good")
		}
		if author.leaveTo(hub) != 0 || len(hub.vault.Entries()) > 0 {
			t.Errorf("erased values hold up the wipe, or have come back: %v", hub.vault.Entries())
		}
		hub.isBehind.Store(true)
		if author.name(deleted, "north"); author.leaveTo(hub) != 1 {
			t.Error("the last copy of a row that is back may go, since a stale keeper has erased its own")
		}
	})
}

func TestOffersOfValuesThatNobodyHasWrittenFillOnlyAQuota(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		thief, hub := n.add(), n.add()
		hub.mu.Lock()
		hub.QuotaBytes = 3 * int64(len(photo))
		hub.mu.Unlock()
		for range 5 {
			must(thief.Put("north", photo))
		}
		n.connect(thief, hub, nil)
		if left := thief.leaveTo(hub); left != 3 || len(hub.vault.Entries()) != 2 {
			t.Errorf("the hub has taken %d values, and %d are left", len(hub.vault.Entries()), left)
		}
	})
}

func TestAValueThatIsOfferedAndNeverGivenIsNotSoughtForGood(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		thief, hub := n.add(), n.add()
		must(thief.Put("north", photo))
		n.connect(thief, hub, func(m *message) bool {
			if m.kind == kindData {
				m.data = nil
			}
			return true
		})
		if thief.leaveTo(hub) != 1 || hub.Status(t.Context()).Missing != 1 {
			t.Fatalf("the hub has %+v", hub.Status(t.Context()))
		}
		if time.Sleep(takePatience + 2*sweepGap); hub.Status(t.Context()).Missing != 0 {
			t.Error("the hub still seeks the value")
		}
	})
}

func TestAMisreadLastCopyHoldsUpAWipe(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author := n.add()
		h := author.addPhoto()
		author.disk.Flip(nameOf(h), 5000, 0)
		if author.contentsOf(h) != nil {
			t.Fatal("wrong bytes are given out")
		}
		author.disk.Flip(nameOf(h)+".part", 5000, 0)
		if author.leaveTo() != 1 {
			t.Error("a sound last copy would go as a damaged one")
		}
	})
}

func TestAHandOverWaitsForAsLongAsValuesMove(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		large := bytes.Repeat(photo, 8)
		h := author.name(must(author.Put("north", large)), "north")
		n.connect(author, hub, nil)
		n.revoked.Store(author.self, true)
		stage, left, err := hub.AskToLeave(t.Context(), author.self, []op.Key{hub.self})
		if stage != Ended || left != 0 || err != nil {
			t.Errorf("the hand-over is at stage %d, with %d left: %v", stage, left, err)
		}
		hub.expectWithin(0, h, large)
	})
}

func TestOnlyARevokedDeviceThatIsLinkedSaysThatItMayBeWiped(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		for key, want := range map[op.Key]Stage{author.self: StillMember, n.add().self: Silent} {
			if stage, _, err := hub.AskToLeave(t.Context(), key, []op.Key{hub.self}); stage != want || err != nil {
				t.Errorf("the stage is %d, and not %d: %v", stage, want, err)
			}
		}
	})
}
