package values

import (
	"bytes"
	"io/fs"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// In these tests an honest peer is mistaken.

func nameOf(h value.Handle) string { return strings.TrimPrefix(h.String(), value.Prefix) }

func TestADropperKeepsAValueThatANewcomerCallsUnnamed(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, dropper, h := n.share()
		n.areBehind = true
		newcomer := n.add()
		n.haveLeft = true
		dropper = n.restart(dropper, dropper.disk, author)
		n.connect(dropper, newcomer, nil)
		if time.Sleep(3 * dropper.EraseAfter); !dropper.vault.Has(h) {
			t.Error("the value of a live row is deleted")
		}
	})
}

func TestADamagedCopyDoesNotFreeASoundOne(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, leaver, h := n.share()
		hub := n.add()
		n.connect(author, hub, nil)
		hub.expectWithin(time.Minute, h, photo)
		hub.disk.Flip(nameOf(h), 500_000, 0)
		n.restart(author, author.disk, hub, leaver)
		n.haveLeft = true
		leaver = n.restart(leaver, leaver.disk)
		n.connect(leaver, hub, nil)
		if leaver.releaseTo(hub); leaver.vault.Has(h) {
			t.Error("the leaver has kept its copy")
		}
		hub.expectWithin(0, h, photo)
	})
}

func TestAKeeperWhoseFileIsCutShortFetchesItAgain(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		file := must(hub.disk.Open(nameOf(h)))
		must(0, file.Truncate(5000))
		must(0, file.Close())
		hub = n.restart(hub, hub.disk, author)
		n.connect(author, hub, nil)
		time.Sleep(2 * time.Second)
		author.expectUnshared(1)
		hub.expectWithin(time.Minute, h, photo)
	})
}

func TestAValueThatCouldNotBeReadOnceStillTravels(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		_, relay, h := n.share()
		relay.disk.SetHook(func(disktest.Call) error { return fs.ErrPermission })
		hub := n.add()
		n.connect(relay, hub, nil)
		time.Sleep(10 * time.Second)
		relay.disk.SetHook(nil)
		hub.expectWithin(3*time.Minute, h, photo)
	})
}

func TestALabelThatNamesNoKeeperIsNotShared(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		e, _ := author.vault.Entry(h)
		e.Keeper = op.Key{}
		must(0, author.vault.Relabel(h, e.Label))
		author = n.restart(author, author.disk, hub)
		author.expectUnshared(1)
		n.connect(author, hub, nil)
		time.Sleep(2 * time.Second)
		author.expectUnshared(0)
	})
}

func TestAQueryWaitsForANewValueThatItsHubHasYetToFetch(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, phone := n.add(), n.add(), n.add()
		n.connect(hub, phone, nil)
		time.Sleep(5 * time.Second)
		h := author.name(must(author.Put("north", photo[:300])), "north")
		n.connect(author, hub, nil)
		if phone.AwaitSmall(t.Context()); phone.contentsOf(h) == nil {
			t.Error("the wait has ended without the value")
		}
	})
}

func TestAValueIsMendedOrUnsharedOnceItsKeepersCopyIsDamaged(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		hub.disk.Flip(nameOf(h), int64(len(photo)/2), 0)
		hub = n.restart(hub, hub.disk, author)
		n.connect(author, hub, nil)
		time.Sleep(2 * verifiedFor)
		isShared := author.Status(t.Context()).Unshared == 0 // This comes first, since reading the copy finds the damage.
		if isShared && !bytes.Equal(hub.contentsOf(h), photo) {
			t.Error("the value counts as shared, and its only keeper cannot read it")
		}
	})
}

func TestAKeeperReadsItsCopyOnEachLinkAndEachDay(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		for range 2 {
			hub.disk.Flip(nameOf(h), 5000, 0)
			author = n.restart(author, author.disk, hub)
			n.connect(author, hub, nil)
			time.Sleep(2 * time.Second)
			author.expectUnshared(1)
			hub.expectWithin(time.Minute, h, photo)
		}
		time.Sleep(time.Hour)
		hub.disk.Flip(nameOf(h), 5000, 0)
		time.Sleep(auditGap)
		hub.expectWithin(0, h, photo)
	})
}
