package values

import (
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// These tests try to make a device give up a value, or believe that a peer keeps it.

func TestAnAuthorThatHasLeftErasesNothingOnAPeersWord(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		h := author.addPhoto()
		author.hasLeft.Store(true)
		author.isBehind.Store(true) // So only the hub has the deletion.
		n.deleteRow(h)
		time.Sleep(5 * time.Second)
		uplink := n.connect(author, hub, nil)
		time.Sleep(3 * author.EraseAfter)
		if s := author.Status(t.Context()); s.Held != 1 || s.Unshared != 0 || uplink.bytes.Load() > 500 {
			t.Errorf("the author has %+v, and has sent %d bytes", s, uplink.bytes.Load())
		}
	})
}

func TestAValueStaysUnsharedWhileAFollowerLacksItsRow(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		hub.isBehind.Store(true)
		h := author.addPhoto()
		author.hasLeft.Store(true)
		n.connect(author, hub, nil)
		if time.Sleep(10 * time.Second); author.Status(t.Context()).Unshared != 1 {
			t.Error("the author does not count the only copy")
		}
		hub.isBehind.Store(false)
		hub.expectWithin(2*time.Minute, h, photo)
	})
}

func TestAValueThatWasMisreadStaysItsAuthorsAndUnshared(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.cacheBytes = 64 << 20
		author, copier := n.add(), n.add()
		h := copier.name(author.addPhoto(), "north")
		time.Sleep(5 * time.Second)
		file, last := must(author.disk.Open(strings.TrimPrefix(h.String(), value.Prefix))), photo[len(photo)-1:]
		defer file.Close()
		must(file.WriteAt([]byte{0}, must(file.Size())-1))
		if author.contentsOf(h) != nil {
			t.Fatal("wrong bytes are given out")
		}
		must(file.WriteAt(last, must(file.Size())-1))
		n.connect(author, copier, nil)
		must(author.Get(t.Context(), h))
		if s := author.Status(t.Context()); s.Unshared != 1 || author.Evict(h) == nil {
			t.Errorf("the author had %+v, and has %v after an eviction", s, author.vault.Entries())
		}
	})
}

func TestADamagedLabelDoesNotEraseTheLastCopyInAGroupThatIsLeft(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author := n.add()
		h := author.addPhoto()
		author.stop()
		file := must(author.disk.Open(strings.TrimPrefix(h.String(), value.Prefix)))
		defer file.Close()
		must(file.WriteAt([]byte("damage"), 0))

		author = n.start(author.self, author.disk)
		author.hasLeft.Store(true)
		time.Sleep(3 * author.EraseAfter)
		if _, problems, _ := author.Verify(t.Context()); !author.vault.Has(h) || len(problems) != 1 {
			t.Fatalf("the author has %v, and verify reports %q", author.vault.Entries(), problems)
		}
		author.hasLeft.Store(false)
		if time.Sleep(author.EraseAfter); author.Status(t.Context()).Unshared != 1 {
			t.Errorf("following the group has not mended the label: %v", author.vault.Entries())
		}
	})
}

func TestErrandsCrowdLittleOutOfACache(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.cacheBytes = 8 * int64(len(photo))
		thief, phone := n.add(), n.add()
		toThief := n.connect(phone, thief, nil)
		time.Sleep(time.Second)
		var read []value.Handle
		for range 8 {
			read = append(read, thief.addPhoto())
			must(phone.Get(t.Context(), read[len(read)-1]))
		}
		for range 8 {
			handles := []value.Handle{thief.addPhoto(), thief.addPhoto(), thief.addPhoto(), thief.addPhoto()}
			time.Sleep(2 * time.Second)
			for _, h := range handles {
				phone.Receive(toThief, message{kind: kindFetch, handle: h}.encode())
			}
			time.Sleep(time.Minute)
			for _, h := range handles {
				phone.Receive(toThief, message{kind: kindGet, handle: h, offset: h.ManifestBytes(), length: 1}.encode())
			}
		}
		if lost := slices.DeleteFunc(read, phone.vault.Has); len(lost) != 8/errandShare {
			t.Errorf("the phone has lost %d of the 8 photos that it had read", len(lost))
		}
	})
}

func TestNeitherAWrongClockNorALiarHastensAnErasure(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct{ jump, lie time.Duration }{
		"the clock jumps ahead": {jump: year}, "the clock jumps back": {jump: -year, lie: year}, "the hub lies": {lie: year},
		"the clock jumps ahead and the hub lies": {jump: year, lie: year},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				hub, phone := n.add(), n.add()
				h := must(phone.Put("north", photo))
				var claimed time.Duration
				n.connect(hub, phone, func(m *message) bool {
					if m.kind == kindTime {
						claimed += c.lie
						m.number += uint64(claimed.Milliseconds())
					}
					return true
				})
				time.Sleep(time.Minute)
				phone.mu.Lock()
				phone.countdown.Cohorts[0].Began.CalendarMs -= c.jump.Milliseconds()
				phone.mu.Unlock()
				if time.Sleep(phone.EraseAfter - time.Minute); !phone.vault.Has(h) {
					t.Error("the value is erased early")
				}
				if time.Sleep(3 * time.Minute); phone.vault.Has(h) {
					t.Error("the value is not erased")
				}
			})
		})
	}
}

func TestDamageToTheSettingsShortensNoWait(t *testing.T) {
	folder, chosen := disktest.New(), Settings{EraseAfter: 9000 * time.Hour, QuotaBytes: 1, CacheBytes: 2}
	open := func(s Settings) (*Keeper, error) {
		return Open(folder, nil, op.Key{1}, s, slog.New(slog.DiscardHandler))
	}
	must(open(chosen))
	for call := 1; call < 40; call++ {
		folder = folder.Kill()
		folder.FailAt(call, fs.ErrPermission)
		open(Settings{})
		folder = folder.Kill()
		if got := must(open(Settings{})).Settings; got != chosen {
			t.Fatalf("after call %d has failed once, the settings are %+v", call, got)
		}
	}
	folder.Flip("erasure", 40, 0)
	if got := must(open(Settings{})).Settings; got != chosen {
		t.Fatalf("with one damaged file, the settings are %+v", got)
	}
	folder.Flip("erasure", 40, 0)
	folder.Flip("erasure.copy", 40, 0)
	if got := must(open(Settings{})).EraseAfter; got < chosen.EraseAfter {
		t.Errorf("with both files damaged, the wait is %v", got)
	}
}

func TestWithNoUptimeAWrongClockAndALiarEraseNoOthersValueEarly(t *testing.T) {
	const year = 365 * 24 * time.Hour
	inNetwork(t, func(t *testing.T, n *network) {
		author, liar := n.add(), n.add()
		n.hasNoUptime, n.cacheBytes = true, 64<<20
		browser, details := n.add(), []byte("asthma")
		h := author.name(must(author.Put("north", details)), "north")
		n.connect(author, browser, nil)
		browser.expectWithin(time.Minute, h, details)
		var claimed time.Duration
		n.connect(liar, browser, func(m *message) bool {
			if m.kind == kindTime {
				claimed += year
				m.number += uint64(claimed.Milliseconds())
			}
			return true
		})
		n.deleteRow(h)
		time.Sleep(2 * sweepGap)
		browser.mu.Lock()
		browser.countdown.Cohorts[0].Began.CalendarMs -= year.Milliseconds()
		browser.mu.Unlock()
		if time.Sleep(browser.EraseAfter / 2); !browser.vault.Has(h) {
			t.Error("the value is erased early")
		}
		if time.Sleep(browser.EraseAfter); browser.vault.Has(h) {
			t.Error("the value is not erased")
		}
	})
}

func TestAPageThatIsMostlyClosedErasesOthersValuesByItsHubsAndItsSitesTime(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		hub := n.add()
		n.hasNoUptime, n.cacheBytes = true, 64<<20
		page, details := n.add(), []byte("asthma")
		h := hub.name(must(hub.Put("north", details)), "north")
		n.connect(hub, page, nil)
		page.expectWithin(time.Minute, h, details)
		page.stop()
		n.deleteRow(h)
		for wakes := range 4 {
			page.stop()
			time.Sleep(8 * time.Minute)
			page = n.restart(page, page.disk, hub)
			n.connect(hub, page, nil)
			if time.Sleep(20 * time.Second); page.vault.Has(h) != (wakes < 3) {
				t.Fatalf("after %d sleeps, whether the value is here is %v", wakes+1, page.vault.Has(h))
			}
		}
	})
}

func TestASlowFirstSweepDoesNotPutOffTheNextForLong(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		phone := n.add()
		must(0, phone.reviewing.Acquire(t.Context(), 1))
		time.Sleep(5 * time.Second)
		phone.reviewing.Release(1)
		time.Sleep(time.Second)
		h := must(phone.Put("north", photo))
		time.Sleep(20 * time.Second)
		phone.mu.Lock()
		defer phone.mu.Unlock()
		if !phone.countdown.Has(h) {
			t.Error("the value's wait has not begun")
		}
	})
}

func TestAnAuthorThatHasLeftTakesAPeersTimeOnlyOnceItIsLevel(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		hub := n.add()
		n.haveLeft = true
		author := n.add()
		h := author.addPhoto()
		n.deleteRow(h)
		n.connect(author, hub, nil)
		time.Sleep(5 * time.Minute)
		author.stop()
		time.Sleep(time.Hour)
		author = n.restart(author, author.disk.Kill(), hub)
		author.hasBacklog.Store(true)
		n.connect(author, hub, nil)
		if time.Sleep(3 * time.Minute); !author.vault.Has(h) {
			t.Fatal("the value is erased, though the backlog may name it")
		}
		author.hasBacklog.Store(false)
		if time.Sleep(3 * time.Minute); author.vault.Has(h) {
			t.Error("the value is not erased")
		}
	})
}

func TestALeaversValueIsUnsharedAgainOnceItsRowIsBack(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.cacheBytes = 64 << 20
		author, hub := n.add(), n.add()
		h := author.addPhoto()
		author.hasLeft.Store(true)
		n.deleteRow(h)
		n.connect(author, hub, nil)
		for want := range 2 {
			if time.Sleep(3 * time.Minute); author.Status(t.Context()).Unshared != want {
				t.Errorf("the author has %+v, and not %d unshared", author.Status(t.Context()), want)
			}
			author.name(h, "north")
		}
	})
}
