package values

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// failRead has one of the device's later reads fail, once.
func (d *device) failRead(number int64) {
	var count atomic.Int64
	d.disk.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Read && count.Add(1) == number {
			return errors.New("input/output error")
		}
		return nil
	})
}

func TestNoFailedReadLetsTheLastCopyGo(t *testing.T) {
	for number := range int64(12) {
		inNetwork(t, func(t *testing.T, n *network) {
			author, hub := n.add(), n.add()
			h := author.addPhoto()
			author.failRead(1 + number)
			n.connect(author, hub, nil)
			if left := author.leaveTo(hub); left != 0 || !hub.hasSound(h) {
				t.Errorf("if read %d fails, %d values are left, and the keeper has the photo: %t", 1+number, left, hub.hasSound(h))
			}
		})
	}
}

func TestADamagedLastCopyHoldsUpAWipeEvenAfterARestart(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		h := author.addPhoto()
		author.disk.Flip(nameOf(h), 500_000, 0)
		author.contentsOf(h)
		author = n.restart(author, author.disk.Kill())
		n.connect(author, hub, nil)
		if left, s := author.leaveTo(hub), author.Status(t.Context()); left != 1 || s.Unshared != 1 {
			t.Errorf("%d values are left, and the status is %+v", left, s)
		}
	})
}

func TestAMisreadValueReachesAReaderThoughItsAuthorIsNone(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, reader := n.add(), n.add()
		n.medics.Store(reader.self, true)
		reader.generation.Add(1)
		h := author.name(must(author.PutFor("north", medic, photo[:99])), "north")
		author.failRead(1)
		n.connect(author, reader, nil)
		reader.expectWithin(2*sweepGap, h, photo[:99])
	})
}

func TestAPartGoesWithTheRoleThatFetchedIt(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, reader := n.add(), n.add()
		n.medics.Store(reader.self, true)
		reader.generation.Add(1)
		h := author.name(must(author.PutFor("north", medic, photo)), "north")
		n.connect(author, reader, nil)
		time.Sleep(5 * time.Second)
		if e, isHeld := reader.vault.Entry(h); !isHeld || e.IsWhole {
			t.Fatal("the fetch is not under way")
		}
		n.medics.Delete(reader.self)
		reader.generation.Add(1)
		if time.Sleep(2 * sweepGap); len(reader.vault.Entries()) > 0 {
			t.Error("the part stays")
		}
	})
}

// A device that wakes from a sleep takes its links for live.
func TestAnErasureWaitsForAnAnswer(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		phone := n.add()
		h := phone.addPhoto()
		n.deleteRow(h)
		phone.hasDeadLinks.Store(true)
		if time.Sleep(2 * phone.EraseAfter); !phone.vault.Has(h) {
			t.Fatal("the photo is erased, though no peer has answered since the wait ended")
		}
		phone.hasDeadLinks.Store(false)
		if time.Sleep(2 * sweepGap); phone.vault.Has(h) {
			t.Error("the photo is not erased")
		}
	})
}

func TestAKeeperAndVerifyReadTheDiskAndNotItsCache(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		hub.disk.FlipBelowCache(nameOf(h), 5000, 0)
		if _, problems, _ := hub.Verify(t.Context()); len(problems) != 1 {
			t.Errorf("verify finds %q", problems)
		}
		hub.expectWithin(time.Minute, h, photo)
		hub.disk.FlipBelowCache(nameOf(h), 5000, 0)
		left := author.leaveTo(hub)
		if hub.vault.Uncache(h); left != 0 || !hub.hasSound(h) {
			t.Errorf("%d values are left, and the keeper's disk has the photo: %t", left, hub.hasSound(h))
		}
	})
}

// The keeper cannot know that a file which it finds in its folder has ever been fsynced.
func TestAKeeperConfirmsAnOfferOnlyAfterAnFsyncOfTheFileAndItsName(t *testing.T) {
	for _, failing := range []disktest.Kind{disktest.Sync, disktest.SyncDir} {
		inNetwork(t, func(t *testing.T, n *network) {
			author, hub, _ := n.share()
			hub.disk.SetHook(func(c disktest.Call) error {
				if c.Kind == failing {
					return errors.New("input/output error")
				}
				return nil
			})
			if left := author.leaveTo(hub); left != 1 {
				t.Errorf("while each %s fails, %d values are left", failing, left)
			}
			hub.disk.SetHook(nil)
			if left := author.leaveTo(hub); left != 0 {
				t.Errorf("once the disk works, %d values are left", left)
			}
		})
	}
}
