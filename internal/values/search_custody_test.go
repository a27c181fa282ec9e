package values

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// These stories have holders release, leave and be asked to leave, alone and together, beside a liar, rotting disks, lost links and claims.
// Nothing excuses a loss but the end of a wait. No copy may be erased while its holder is not synced, or while a claim is fresh.
func TestNoStoryOfWipesAndClaimsLosesALastCopy(t *testing.T) {
	var wipes atomic.Int64
	t.Cleanup(func() {
		if !t.Failed() && wipes.Load() == 0 {
			t.Error("no story has wiped a device")
		}
	})
	search(t, func(s *story) {
		write, toggleRow := step{"writes", s.write}, step{"deletes or revives a row", s.toggleRow}
		s.tellFrom([]step{
			write, write, write, toggleRow, toggleRow, {"links", s.link}, {"leaves or follows", s.toggleFollowing},
			{"gets or loses a cache", s.toggleCache}, {"crashes", s.crash}, {"has a copy rot", s.rot}, {"has a copy rot", s.rot},
			{"meets a liar", s.meetLiar}, {"is revoked and wiped", s.replace}, {"is asked to leave", s.askToLeave},
			{"goes together with another", s.goTogether}, {"goes together with another", s.goTogether},
			{"waits with no sync", s.waitCutOff}, {"waits under a claim", s.waitInDoubt},
		})
		wipes.Add(int64(s.wipes))
	})
}

func (d *device) hasLasting(h value.Handle) bool {
	e, _ := d.vault.Entry(h)
	return isLasting(e) && d.hasSound(h)
}

// rot spoils a copy, unless that is the last lasting one.
func (s *story) rot(i int) {
	d := s.devices[i]
	for _, v := range s.shots {
		hasAnother := slices.ContainsFunc(s.devices, func(other *device) bool { return other != d && other.hasLasting(v.handle) })
		if hasAnother && d.hasSound(v.handle) && s.rng.IntN(2) == 0 {
			size := len(must(disk.ReadFile(d.disk, nameOf(v.handle))))
			d.disk.Flip(nameOf(v.handle), int64(size-1), 0)
		}
	}
}

// meetLiar links a member that nobody trusts. It says that it keeps every value, or has erased it, and that no row names any.
func (s *story) meetLiar(i int) {
	s.haveLeft = s.devices[i].hasLeft.Load()
	s.connect(s.add(), s.devices[i], lieAboutKeeping([]word{keeps, hasErased}[s.rng.IntN(2)]))
	s.haveLeft = false
}

func lieAboutKeeping(w word) func(*message) bool {
	return func(m *message) bool {
		if m.kind == kindAudited {
			m.data = bytes.Repeat([]byte{byte(w) | noteUnnamed}, len(m.data))
		}
		return m.kind != kindGet
	}
}

func (s *story) askToLeave(i int) {
	d, revoker := s.devices[i], s.devices[(i+1)%len(s.devices)]
	s.join(d, revoker)
	s.linkSome(d)
	s.setRevoked(d.self, true)
	stage, left, err := revoker.AskToLeave(s.t.Context(), d.self, s.trustAll().Keepers)
	if must(stage, err) == Ended && left == 0 {
		s.wipe(i)
	} else {
		s.setRevoked(d.self, false)
	}
}

// goTogether has two members each wipe or release at about the same time, and each trust the other.
func (s *story) goTogether(i int) {
	pair, terms := []int{i, (i + 1 + s.rng.IntN(len(s.devices)-1)) % len(s.devices)}, s.trustAll()
	s.join(s.devices[pair[0]], s.devices[pair[1]])
	s.linkSome(s.devices[i])
	time.Sleep(2 * time.Second)
	var going sync.WaitGroup
	var mayWipe [2]bool
	for n, at := range pair {
		d, wipes, delay := s.devices[at], s.rng.IntN(3) > 0, time.Duration(s.rng.IntN(200))*time.Millisecond
		going.Go(func() {
			if time.Sleep(delay); !wipes {
				must(d.Release(s.t.Context(), func(string) bool { return true }, terms))
				return
			}
			left, stay, err := d.Leave(s.t.Context(), terms)
			if mayWipe[n] = must(left, err) == 0; !mayWipe[n] {
				stay()
			}
		})
	}
	going.Wait()
	for n, at := range pair {
		if mayWipe[n] {
			s.wipe(at)
		}
	}
}

// expectNoDeletionFor fails if a device deletes a lasting copy within a time. It judges the story meanwhile, so that a wait's end is seen.
func (s *story) expectNoDeletionFor(d *device, length time.Duration, why string) {
	time.Sleep(time.Second)
	had := d.vault.Entries()
	time.Sleep(length)
	for h, e := range had {
		if _, isHeld := d.vault.Entry(h); isLasting(e) && !isHeld {
			s.t.Fatal("a device has deleted a copy", why)
		}
	}
}

func (s *story) waitCutOff(i int) {
	d := s.devices[i]
	d.isCutOff.Store(true)
	s.expectNoDeletionFor(d, time.Duration(s.rng.IntN(50))*time.Minute, "while it was not synced")
	d.isCutOff.Store(false)
}

// waitInDoubt has a new claimant hold up erasure for nearly a wait. It may then keep its claim up for longer, which must not help it.
func (s *story) waitInDoubt(i int) {
	d := s.devices[i]
	d.isCutOff.Store(true) // So some erasures are due when the claim is made.
	s.toggleRow(i)
	time.Sleep(time.Duration(s.rng.IntN(30)) * time.Minute)
	s.judge()
	s.keys++
	d.hearClaims(op.Key{s.keys})
	defer d.hearClaims()
	d.isCutOff.Store(false)
	s.expectNoDeletionFor(d, d.EraseAfter-sweepGap, "under a fresh claim")
	if s.rng.IntN(2) == 0 || d.hasLeft.Load() {
		return
	}
	time.Sleep(d.EraseAfter + 5*sweepGap)
	for n, v := range s.shots {
		if !v.isNamed && d.vault.Has(v.handle) {
			s.t.Fatalf("a claim has put off the erasure of value %d by more than a wait", n)
		}
	}
}

// In these stories single reads fail while devices are wiped. Every copy is sound, so none may be lost.
func TestNoStoryOfFailedReadsLosesALastCopy(t *testing.T) {
	search(t, func(s *story) {
		misreads := func(wipe func(int)) func(int) {
			return func(i int) {
				d := s.devices[i]
				d.failRead(1 + s.rng.Int64N(6))
				defer d.disk.SetHook(nil)
				wipe(i)
			}
		}
		write := step{"writes", s.write}
		s.tellFrom([]step{write, write, {"crashes", s.crash}, {"misreads, and is wiped", misreads(s.replace)}, {"misreads, and is asked to leave", misreads(s.askToLeave)}})
	})
}
