package values

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "where the search for a lost value begins")
	seedCount = flag.Uint64("seeds", long.Count[uint64](40, 4), "how many stories it tries")
)

// A story has four devices write, delete, revive, leave, cache, evict, restore, retire and crash at random.
// No value may lose its last copy before its row has been gone for the wait, and a sync may end well only if another device keeps the author's values.
type story struct {
	*network
	rng     *rand.Rand
	devices []*device
	shots   []*shot
	wipes   int
}

// A shot is a value that the story has made.
type shot struct {
	handle value.Handle
	author *device
	// deletedAt is when its row first went, or zero.
	deletedAt time.Time
	isNamed   bool
	// mayBeGone is set once its wait may have ended, or a disk has been lost that had its only lasting copy, through no fault of the product's.
	mayBeGone bool
}

type step struct {
	name string
	take func(device int)
}

func TestNoStoryLosesALastCopy(t *testing.T) { search(t, func(s *story) { s.tell() }) }

func TestNoStoryOfLeaversAndOldBackupsLosesALastCopy(t *testing.T) {
	search(t, func(s *story) {
		leaves := step{"leaves and is replaced", s.replace}
		s.tell(leaves, leaves, leaves, step{"writes", s.write}, step{"gets or loses a cache", s.toggleCache}, step{"is restored after a raise", s.restoreOld})
	})
}

func search(t *testing.T, tell func(*story)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inNetwork(t, func(_ *testing.T, n *network) {
				tell(&story{network: n, rng: rand.New(rand.NewPCG(seed, 7)), devices: []*device{n.add(), n.add(), n.add(), n.add()}})
			})
		})
	}
}

func (s *story) tell(more ...step) {
	steps := []step{
		{"writes", s.write}, {"writes", s.write}, {"deletes or revives a row", s.toggleRow}, {"deletes or revives a row", s.toggleRow},
		{"links", s.link}, {"links", s.link}, {"reads and evicts", s.readAndEvict}, {"leaves or follows", s.toggleFollowing},
		{"gets or loses a cache", s.toggleCache}, {"crashes", s.crash}, {"is restored", s.restore}, {"syncs and loses its disk", s.retire},
		{"is revoked and let back in", s.reinstate}, {"waits", func(int) { time.Sleep(time.Duration(s.rng.IntN(25)) * time.Minute) }},
	}
	s.tellFrom(append(steps, more...))
}

func (s *story) tellFrom(steps []step) {
	s.takeSteps(steps)
	s.end()
}

func (s *story) takeSteps(steps []step) {
	for range 40 {
		step, i := steps[s.rng.IntN(len(steps))], s.rng.IntN(len(s.devices))
		s.t.Log(time.Now().Format(time.TimeOnly), "device", i, step.name)
		step.take(i)
		time.Sleep(3 * time.Second)
		s.judge()
	}
}

func (s *story) write(i int) {
	d := s.devices[i]
	if !d.hasLeft.Load() {
		size := []int{100, value.SmallBytes + 1, value.SmallBytes + 1}[s.rng.IntN(3)]
		s.shots = append(s.shots, &shot{handle: d.name(must(d.Put("north", photo[:size])), "north"), author: d, isNamed: true})
	}
}

// toggleRow stands for a delete or a revocation, and for the revocation or withdrawal that undoes it.
func (s *story) toggleRow(int) {
	if len(s.shots) == 0 {
		return
	}
	v := s.shots[s.rng.IntN(len(s.shots))]
	if v.isNamed = !v.isNamed; v.isNamed {
		v.author.name(v.handle, "north")
		return
	}
	if s.deleteRow(v.handle); v.deletedAt.IsZero() {
		v.deletedAt = time.Now()
	}
}

func (s *story) link(i int) { s.join(s.devices[i], s.devices[s.rng.IntN(len(s.devices))]) }

func (s *story) join(a, b *device) {
	if b.hasLeft.Load() {
		a, b = b, a
	}
	if a != b && !slices.ContainsFunc(a.Peers(), func(p Peer) bool { return p.Key == b.self }) {
		s.connect(a, b, nil)
	}
}

func (s *story) readAndEvict(i int) {
	for _, v := range s.shots {
		if d := s.devices[i]; s.rng.IntN(2) == 0 {
			d.Get(s.t.Context(), v.handle)
		} else {
			d.Evict(v.handle)
		}
	}
}

// reboot starts a device again, with no links.
func (s *story) reboot(i int, folder *disktest.FS, cacheBytes int64, hasLeft bool) *device {
	s.cacheBytes, s.haveLeft = cacheBytes, hasLeft
	s.devices[i] = s.restart(s.devices[i], folder, s.devices...)
	return s.devices[i]
}

func (s *story) crash(i int) {
	d := s.devices[i]
	s.reboot(i, d.disk.Crash(rand.New(rand.NewPCG(s.rng.Uint64(), 0))), d.CacheBytes, d.hasLeft.Load())
}

func (s *story) toggleFollowing(i int) {
	d := s.devices[i]
	s.reboot(i, d.disk.Kill(), d.CacheBytes, !d.hasLeft.Load())
}

func (s *story) toggleCache(i int) {
	d, cacheBytes := s.devices[i], int64(-1)
	if d.CacheBytes <= 0 {
		cacheBytes = 2 * value.SmallBytes
	}
	s.reboot(i, d.disk.Kill(), cacheBytes, d.hasLeft.Load())
}

// reinstate ends a device's sessions, while its links and its peers' sessions last.
func (s *story) reinstate(i int) { s.devices[i].beginSessionsAgain() }

func (s *story) restore(i int) {
	d := s.devices[i]
	var backup bytes.Buffer
	seal := opfile.Seal{Signer: op.NewSigner(d.self)}
	must(0, opfile.NewValuedWriter(&backup, seal.DB, seal.Signer, coverage.Statement{}).Close())
	must(0, d.Export(s.t.Context(), &backup, Export{WithoutLost: true, IsConfidential: true, Seal: seal}))
	had := d.vault.Entries()

	d = s.reboot(i, disktest.New(), d.CacheBytes, d.hasLeft.Load())
	must(0, d.ReviewAll(s.t.Context()))
	file := opfile.NewReader(&backup)
	file.Next()
	var erased []value.Handle
	must(0, file.Values(func(v opfile.Value) (err error) {
		switch {
		case v.Custody != nil:
			err = d.Restore(s.t.Context(), Backup{Custody: *v.Custody, Erased: erased, IsLatest: true})
		case v.Absence == opfile.Erased:
			erased = append(erased, v.Handle)
		case v.Absence == opfile.Present:
			_, err = d.Import(s.t.Context(), d.self, v)
		}
		return err
	}))
	for h, e := range had {
		if e.IsWhole && !d.vault.Has(h) {
			s.t.Fatal("a restore has not brought back a value")
		}
	}
}

// restoreOld stands for an owner who raised the wait after the backup, and who gives the new folder no wait for a while.
func (s *story) restoreOld(i int) {
	wait := s.eraseAfter
	s.eraseAfter = 0
	s.restore(i)
	s.eraseAfter = wait
	had := s.devices[i].vault.Entries()
	time.Sleep(wait + 3*sweepGap)
	if len(s.devices[i].vault.Entries()) < len(had) {
		s.t.Fatal("a value was erased by the wait of an old backup")
	}
	s.crash(i)
}

// replace has the device revoked and wiped, unless the wipe is refused. A new key then takes its place.
func (s *story) replace(i int) {
	d := s.devices[i]
	s.linkSome(d)
	s.setRevoked(d.self, true)
	left, stay, err := d.Leave(s.t.Context(), s.trustAll())
	if must(left, err) > 0 {
		stay()
		s.setRevoked(d.self, false)
		return
	}
	s.wipe(i)
}

func (s *story) linkSome(d *device) {
	for _, peer := range s.devices {
		if s.rng.IntN(2) == 0 {
			s.join(d, peer)
		}
	}
}

func (s *story) setRevoked(key op.Key, isRevoked bool) {
	if s.revoked.Delete(key); isRevoked {
		s.revoked.Store(key, true)
	}
	for _, d := range s.devices {
		d.generation.Add(1)
	}
}

// trustAll names every honest device as a keeper.
func (s *story) trustAll() (t Terms) {
	for _, d := range s.devices {
		t.Keepers = append(t.Keepers, d.self)
	}
	return t
}

func (s *story) wipe(i int) {
	s.wipes++
	s.reboot(i, disktest.New(), s.devices[i].CacheBytes, false).stop()
	s.devices[i] = s.add()
}

// isKeptBesides reports whether a device other than this one follows the group, and is a lasting home for a value that it has.
func (s *story) isKeptBesides(d *device, h value.Handle) bool {
	return slices.ContainsFunc(s.devices, func(other *device) bool {
		e, _ := other.vault.Entry(h)
		return other != d && e.IsWhole && !other.hasLeft.Load() && !other.isCached(h, e.Label)
	})
}

// isHandedOn reports whether the keeper of a device's value has been wiped, and a third device has a lasting copy.
// That device may have a cache, and so not say that it keeps the value. The author cannot tell a wiped keeper from one that is away.
func (s *story) isHandedOn(d *device, h value.Handle) bool {
	own, _ := d.vault.Entry(h)
	isKeeper := func(other *device) bool { return other.self == own.Keeper }
	hasCopy := func(other *device) bool { return other != d && other.hasLasting(h) }
	return own.Keeper != op.Key{} && !slices.ContainsFunc(s.devices, isKeeper) && slices.ContainsFunc(s.devices, hasCopy)
}

func (s *story) retire(i int) {
	d := s.devices[i]
	for _, peer := range s.devices {
		s.join(d, peer)
	}
	time.Sleep(2 * time.Second)
	if !d.HasHeardPeers() || d.Status(s.t.Context()).Unshared > 0 {
		return
	}
	for n, v := range s.shots {
		if !d.vault.Has(v.handle) || s.isKeptBesides(d, v.handle) || s.isHandedOn(d, v.handle) {
			continue
		}
		if v.author.self == d.self && v.isNamed && !v.mayBeGone {
			s.t.Fatalf("a sync has ended well, though no peer keeps value %d", n)
		}
		v.mayBeGone = true
	}
	s.reboot(i, disktest.New(), d.CacheBytes, d.hasLeft.Load())
}

func (s *story) judge() {
	for n, v := range s.shots {
		if !v.isNamed && time.Since(v.deletedAt) >= s.devices[0].EraseAfter {
			v.mayBeGone = true
		}
		if !v.mayBeGone && !slices.ContainsFunc(s.devices, func(d *device) bool { return d.hasSound(v.handle) }) {
			s.t.Fatalf("value %d is on no device", n)
		}
	}
}

// hasSound looks at the disk, since a read by the device would have a damaged copy mended.
func (d *device) hasSound(h value.Handle) bool {
	stored, err := disk.ReadFile(d.disk, nameOf(h))
	return err == nil && bytes.HasSuffix(stored, photo[:h.Size])
}

// end links all the devices as hubs. Each must come to have the named values, and no other.
func (s *story) end() {
	for i, d := range s.devices {
		d = s.reboot(i, d.disk.Kill(), -1, false)
		for _, earlier := range s.devices[:i] {
			s.join(d, earlier)
		}
	}
	time.Sleep(s.devices[0].EraseAfter + 5*sweepGap)
	for n, v := range s.shots {
		for i, d := range s.devices {
			if has := d.vault.Has(v.handle); has != v.isNamed && (has || !v.mayBeGone) {
				s.t.Errorf("at the end, whether device %d has value %d is %v", i, n, has)
			}
		}
	}
}
