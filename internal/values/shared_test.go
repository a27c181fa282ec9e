package values

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// restart ends a device's links, and starts it on a disk.
func (n *network) restart(d *device, folder *disktest.FS, peers ...*device) *device {
	d.stop()
	n.mu.Lock()
	for _, peer := range peers {
		peer.peers = slices.DeleteFunc(peer.peers, func(p Peer) bool { return p.Key == d.self })
	}
	n.mu.Unlock()
	return n.start(d.self, folder)
}

func (d *device) beginSessionsAgain() {
	for _, peers := range [][]Peer{nil, d.Peers()} {
		d.net.mu.Lock()
		d.peers = peers
		d.net.mu.Unlock()
		time.Sleep(2 * time.Second)
	}
}

// share has a hub take a new photo of an author's.
func (n *network) share() (author, hub *device, h value.Handle) {
	author, hub = n.add(), n.add()
	h = author.addPhoto()
	n.connect(author, hub, nil)
	time.Sleep(time.Minute)
	author.expectUnshared(0)
	return author, hub, h
}

func (d *device) expectUnshared(want int) {
	d.net.t.Helper()
	if s := d.Status(d.net.t.Context()); s.Unshared != want {
		d.net.t.Errorf("the status is %+v, where %d values are unshared", s, want)
	}
}

func TestAValueIsUnsharedOnceItsKeeperHasLostItsDisk(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		hub = n.restart(hub, disktest.New(), author)
		hub.isBehind.Store(true)
		n.connect(author, hub, nil)
		time.Sleep(2 * time.Second)
		author.expectUnshared(1)
		hub.isBehind.Store(false)
		hub.expectWithin(time.Minute, h, photo)
		time.Sleep(time.Second)
		author.expectUnshared(0)
	})
}

func TestAValueIsUnsharedWhileANewHubAwaitsIt(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		n.restart(hub, disktest.New(), author)
		n.connect(author, n.add(), nil)
		time.Sleep(2 * time.Second)
		author.expectUnshared(1)
		time.Sleep(time.Minute)
		author.expectUnshared(0)
	})
}

func TestAValueIsSharedAgainOnceASecondKeeperIsAskedAfterTheFirstHasLostIt(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, first, h := n.share()
		second := n.add()
		n.connect(author, second, nil)
		second.expectWithin(time.Minute, h, photo)
		time.Sleep(time.Second)
		third := n.add()
		third.isBehind.Store(true) // So it awaits the value for long.
		n.restart(first, disktest.New(), author).stop()
		n.connect(author, third, nil)
		time.Sleep(2 * sweepGap)
		author.expectUnshared(0)
	})
}

func TestAValueIsUnsharedOnceItsKeeperIsRevoked(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		n.restart(hub, hub.disk, author)
		n.revoked.Store(hub.self, true)
		author.generation.Add(1)
		author.expectUnshared(1)
	})
}

func TestAHubThatGetsACacheKeepsWhatItHadTakenAndSaysThatItMayNot(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		n.cacheBytes = 1
		hub = n.restart(hub, hub.disk, author)
		n.connect(author, hub, nil)
		time.Sleep(2 * time.Second)
		author.expectUnshared(1)
		if must(hub.Get(t.Context(), author.addPhoto())); !hub.vault.Has(h) {
			t.Error("the hub has evicted what it had said that it keeps")
		}
		if time.Sleep(2 * hub.EraseAfter); !hub.vault.Has(h) {
			t.Error("the hub has deleted a lasting copy by itself")
		}
		if hub.releaseTo(author); hub.vault.Has(h) {
			t.Error("the hub never gets its room back")
		}
	})
}

func TestOneMembersWordDoesNotDeleteALeaversCopy(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, leaver, h := n.share()
		n.restart(author, disktest.New(), leaver).stop()
		leaver = n.restart(leaver, leaver.disk)
		leaver.hasLeft.Store(true)
		liar, hub := n.add(), n.add()
		liar.hasLeft.Store(true)
		n.connect(liar, leaver, lieAboutKeeping(keeps))
		time.Sleep(3 * leaver.EraseAfter)
		if done := leaver.releaseTo(hub); done.Kept != 1 || !leaver.vault.Has(h) {
			t.Fatalf("the last copy has gone on a liar's word: %+v", done)
		}
		n.connect(leaver, hub, nil)
		if done := leaver.releaseTo(hub); done.Released != 1 || leaver.vault.Has(h) {
			t.Errorf("the leaver keeps its copy for good: %+v", done)
		}
		hub.expectWithin(0, h, photo)
	})
}

func TestAPeerThatBeginsANewSessionOnItsLinkGetsValues(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		hub.beginSessionsAgain()
		hub.expectWithin(time.Minute, author.addPhoto(), photo)
	})
}

func TestWithNoUptimeAWrongClockAndALiarEraseNoOwnValueEarly(t *testing.T) {
	const year = 365 * 24 * time.Hour
	inNetwork(t, func(t *testing.T, n *network) {
		n.hasNoUptime, n.cacheBytes = true, 64<<20
		browser := n.add()
		h := must(browser.Put("north", photo))
		time.Sleep(time.Minute)
		browser.mu.Lock()
		browser.countdown.Cohorts[0].Began.CalendarMs -= year.Milliseconds()
		browser.countdown.Hear(op.Key{9}, 0)
		browser.countdown.Hear(op.Key{9}, year)
		browser.mu.Unlock()
		if time.Sleep(browser.EraseAfter / 2); !browser.vault.Has(h) {
			t.Error("the value is erased early")
		}
		if time.Sleep(browser.EraseAfter); browser.vault.Has(h) {
			t.Error("the value is not erased")
		}
	})
}

func TestALeaverDoesNotGoByAnOldWordThatAValueIsUnnamed(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, leaver, h := n.share()
		n.cacheBytes = 1
		phone := n.add()
		n.haveLeft = true
		leaver = n.restart(leaver, leaver.disk, author)
		n.deleteRow(h)
		n.connect(leaver, phone, nil)
		time.Sleep(leaver.EraseAfter / 2)
		author.name(h, "north")
		if time.Sleep(leaver.EraseAfter); !leaver.vault.Has(h) {
			t.Fatal("the leaver has deleted the value of a row that came back in time")
		}
		n.deleteRow(h)
		if time.Sleep(2 * leaver.EraseAfter); leaver.vault.Has(h) {
			t.Error("the leaver keeps the value of a deleted row")
		}
	})
}

// goAway has a device hand its values to a keeper, and be wiped.
func (n *network) goAway(d, keeper *device, otherPeers ...*device) {
	n.t.Helper()
	if left, _, err := d.Leave(n.t.Context(), trusting(keeper)); must(left, err) != 0 {
		n.t.Fatal("the device may not go")
	}
	n.restart(d, disktest.New(), append(otherPeers, keeper)...).stop()
}

func TestAValueIsUnsharedOnceItsKeeperHasHandedItBack(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		must(0, must(author.disk.Open(nameOf(h))).Sync()) // So the label that names the keeper would outlast a power cut.
		n.goAway(hub, author)
		author.expectUnshared(1)

		time.Sleep(time.Second)
		author = n.restart(author, author.disk.Crash(nil))
		author.expectUnshared(1)
		n.connect(author, n.add(), nil)
		time.Sleep(time.Minute)
		author.expectUnshared(0)
	})
}

func TestAValueIsUnsharedOnceItHasComeBackByWayOfAThirdDevice(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		inNetwork(t, func(t *testing.T, n *network) {
			author, hub, _ := n.share()
			third := n.add()
			n.connect(hub, third, nil)
			n.goAway(hub, third, author)
			if isRevoked {
				n.revoked.Store(third.self, true)
			}
			n.connect(third, author, nil)
			n.goAway(third, author)
			author.expectUnshared(1)
		})
	}
}

func TestAValueThatIsHandedBackStaysSharedThroughAnotherKeeper(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		n.connect(author, n.add(), nil)
		time.Sleep(time.Minute)
		n.goAway(hub, author)
		time.Sleep(2 * time.Second)
		author.expectUnshared(0)
	})
}

func TestAValueIsSharedAgainOnceItsKeeperStays(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, _ := n.share()
		_, stay, err := hub.Leave(t.Context(), trusting(author))
		must(0, err)
		time.Sleep(2 * time.Second)
		author.expectUnshared(1)
		stay()
		time.Sleep(2 * time.Second)
		author.expectUnshared(0)
	})
}

// The keeper has made up its word before it began to leave, and sends that only after its offer.
func TestAWordThatAnOfferHasOvertakenDoesNotCount(t *testing.T) {
	for _, late := range []kind{kindHave, kindAudited} {
		inNetwork(t, func(t *testing.T, n *network) {
			author, hub := n.add(), n.add()
			author.addPhoto()
			var held atomic.Pointer[message]
			uplink := n.connect(hub, author, func(m *message) bool {
				saysKeeps := m.kind == kindHave && m.number != mayEvict || m.kind == kindAudited && word(m.data[0]&wordBits) == keeps
				if saysKeeps && m.kind == late {
					held.Store(new(*m))
				}
				return !saysKeeps && (m.kind != kindAudited || held.Load() == nil)
			})
			for held.Load() == nil {
				time.Sleep(time.Second)
			}
			if left, _, err := hub.Leave(t.Context(), trusting(author)); must(left, err) != 0 {
				t.Fatal("the hub may not go")
			}
			uplink.transit <- reply{*held.Load(), time.Now()}
			time.Sleep(time.Second)
			author.expectUnshared(1)
		})
	}
}

// loseKeeper has a shared photo's keeper go for good, and starts the author again after some time.
func (n *network) loseKeeper(after time.Duration) (author *device) {
	author, hub, _ := n.share()
	time.Sleep(2 * sweepGap)
	hub.stop()
	author.stop()
	time.Sleep(after)
	author = n.start(author.self, author.disk.Kill())
	time.Sleep(2 * time.Second)
	return author
}

func TestAKeepersWordLapsesUnlessItIsRenewed(t *testing.T) {
	for after, want := range map[time.Duration]int{wordLife - time.Hour: 0, wordLife + time.Hour: 1} {
		inNetwork(t, func(t *testing.T, n *network) {
			if s := n.loseKeeper(after).Status(t.Context()); s.Unshared != want {
				t.Errorf("after %v the author has %+v", after, s)
			}
		})
	}
}

func TestAValueIsUnconfirmedWhileNoLinkedPeerKeepsIt(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, _, _ := n.share()
		time.Sleep(2 * sweepGap)
		if s := author.Status(t.Context()); s.Unconfirmed != 0 {
			t.Errorf("with its keeper linked, the author has %+v", s)
		}
	})
	inNetwork(t, func(t *testing.T, n *network) {
		if s := n.loseKeeper(time.Hour).Status(t.Context()); s.Unconfirmed != 1 {
			t.Errorf("with its keeper gone, the author has %+v", s)
		}
	})
}

func TestBugAValueIsUnsharedOnceItsKeeperHasLostItsDisk(t *testing.T) {
	knownbug.Expect(t, "gone-keeper-counts")
	inNetwork(t, func(t *testing.T, n *network) {
		if s := n.loseKeeper(time.Hour).Status(t.Context()); s.Unshared != 1 {
			t.Errorf("the author has the only copy, and %+v", s)
		}
	})
}
