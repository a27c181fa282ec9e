package values

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// These tests run real keepers on a test's clock, disks and links.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A network has the rows, which all its devices see at once.
type network struct {
	t       *testing.T
	mu      sync.Mutex
	named   map[value.Handle]Naming
	deleted []value.Handle
	keys    byte
	revoked sync.Map // by key
	medics  sync.Map // by key
	origins sync.Map // the first Naming of each handle
	// These hold for the devices that start from now on.
	eraseAfter                       time.Duration
	cacheBytes                       int64
	hasNoUptime, haveLeft, areBehind bool
}

func inNetwork(t *testing.T, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &network{t: t, eraseAfter: 20 * time.Minute, named: map[value.Handle]Naming{}})
	})
}

type device struct {
	*Keeper
	net   *network
	disk  *disktest.FS
	peers []Peer
	stop  func()

	generation atomic.Uint64
	isThrifty  bool
	// A device that has left sees no row. One that is behind has no write either.
	hasLeft, isBehind atomic.Bool
	// hasBacklog says that a linked follower has yet to send all of the group that was left.
	hasBacklog atomic.Bool
	// isCutOff says that the device is synced with nobody.
	isCutOff atomic.Bool
	// hasDeadLinks says that the device takes itself for synced, and that no peer would answer it.
	hasDeadLinks atomic.Bool
	// knowsOfOwnRevocation says that the device alone has heard of that.
	knowsOfOwnRevocation atomic.Bool
	// posesAsMedic has the device ask for confidential values, and vouch for them, as if it had their role.
	posesAsMedic atomic.Bool
	// knowsOfLostRole says that the device alone has heard that it is no medic.
	knowsOfLostRole atomic.Bool
	// claimants say that the device lacks operations. The network's lock guards them.
	claimants []op.Key
}

func (d *device) Standing(group string) Standing {
	if d.hasLeft.Load() && group != "" {
		return Left
	} else if d.isCutOff.Load() {
		return Whole
	}
	return Synced
}

func (d *device) Revisit(_ context.Context, byGroup map[string][]value.Handle) (map[value.Handle]bool, error) {
	if d.isBehind.Load() {
		return nil, nil
	}
	d.net.mu.Lock()
	defer d.net.mu.Unlock()
	isUnnamed := map[value.Handle]bool{}
	for _, h := range byGroup["north"] {
		_, isNamed := d.net.named[h]
		isUnnamed[h] = !isNamed
	}
	return isUnnamed, nil
}

func (d *device) Rejudged(_ context.Context, since Prefix, _ map[string][]value.Handle) ([]value.Handle, Prefix, error) {
	return nil, since, nil
}

func (d *device) MayRevisit(string) bool { return !d.isBehind.Load() }

func (d *device) IsLevelIn(string) bool { return !d.hasBacklog.Load() && !d.isCutOff.Load() }

func (d *device) Consult(_ context.Context, groups []string) []string {
	if d.hasDeadLinks.Load() {
		return nil
	}
	return groups
}

func (d *device) Claimants(string) []op.Key {
	d.net.mu.Lock()
	defer d.net.mu.Unlock()
	return slices.Clone(d.claimants)
}

func (d *device) hearClaims(claimants ...op.Key) {
	d.net.mu.Lock()
	defer d.net.mu.Unlock()
	d.claimants = claimants
}

func (d *device) Changed() {}

func (d *device) Follows(group string) bool { return d.Standing(group) != Left }

func (d *device) IsRevoked(key op.Key) bool {
	_, isRevoked := d.net.revoked.Load(key)
	return isRevoked || key == d.self && d.knowsOfOwnRevocation.Load()
}

var medic = schema.RoleID{'m'}

func (d *device) Clearance(key op.Key) value.Clearance {
	_, isMedic := d.net.medics.Load(key)
	isMedic = isMedic && !d.IsRevoked(key)
	if key == d.self {
		isMedic = isMedic && !d.knowsOfLostRole.Load() || d.posesAsMedic.Load()
	}
	if isMedic {
		return value.Clearance{Held: []schema.Held{{Role: medic, Scope: "north"}}}
	}
	return value.Clearance{}
}

func (d *device) GroupOf(value.Handle) (string, bool) { return "north", true }

func (d *device) Origin(_ context.Context, h value.Handle) (Naming, error) {
	first, _ := d.net.origins.LoadOrStore(h, Naming{Group: "north"})
	return first.(Naming), nil
}

func (d *device) Peers() []Peer {
	d.net.mu.Lock()
	defer d.net.mu.Unlock()
	peers := slices.Clone(d.peers)
	for i, p := range peers {
		peers[i].Clearance = d.Clearance(p.Key)
		if d.IsRevoked(p.Key) {
			peers[i] = Peer{Link: p.Link, Key: p.Key, IsFormer: true}
		}
		peers[i].Generation = d.generation.Load()
	}
	return peers
}

func (d *device) Generation() uint64 { return d.generation.Load() }

func (d *device) IsThrifty() bool { return d.isThrifty }

func (d *device) Census(context.Context, []value.Handle, func(value.Handle) (Naming, bool)) (Census, error) {
	d.net.mu.Lock()
	defer d.net.mu.Unlock()
	all := slices.AppendSeq(slices.Clone(d.net.deleted), maps.Keys(d.net.named))
	census := Census{Covered: all, Written: map[value.Handle]bool{}, Edition: uint32(len(all) + 1)}
	if d.isBehind.Load() {
		return census, nil
	}
	for _, h := range all {
		census.Written[h] = true
	}
	if !d.hasLeft.Load() {
		census.Named = maps.Clone(d.net.named)
	}
	return census, nil
}

func (n *network) add() *device {
	n.keys++
	return n.start(op.Key{n.keys}, disktest.New())
}

func (n *network) start(key op.Key, folder *disktest.FS) *device {
	d := &device{net: n, disk: folder}
	d.hasLeft.Store(n.haveLeft)
	d.isBehind.Store(n.areBehind)
	d.Keeper = must(Open(folder, d, key, Settings{EraseAfter: n.eraseAfter, CacheBytes: n.cacheBytes}, slog.New(slog.DiscardHandler)))
	d.uptime = func() time.Duration { return time.Since(time.Unix(0, 0)) }
	if n.hasNoUptime {
		d.uptime = func() time.Duration { return 0 }
		d.siteTime = time.Now
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { d.Run(ctx) })
	running.Go(func() {
		for sleep(ctx, time.Second) {
			d.Nudge()
		}
	})
	d.stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(d.stop)
	return d
}

func (d *device) name(h value.Handle, group string) value.Handle {
	d.net.mu.Lock()
	defer d.net.mu.Unlock()
	d.net.named[h] = Naming{Group: group, Author: d.self, Sponsor: d.self, Written: uint32(len(d.net.named) + 1)}
	d.net.origins.LoadOrStore(h, d.net.named[h])
	return h
}

func (n *network) deleteRow(h value.Handle) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.named, h)
	n.deleted = append(n.deleted, h)
}

var photo = bytes.Repeat([]byte("a photo"), 150_000)

func (d *device) addPhoto() value.Handle { return d.name(must(d.Put("north", photo)), "north") }

// A link carries one direction, at a phone's speed. Alter may change each message, or return false to drop it.
type link struct {
	alter func(*message) bool
	mu    sync.Mutex
	// freeAt is when all that has been sent will have left, and waits has how long each message had to queue.
	freeAt  time.Time
	waits   []time.Duration
	bytes   atomic.Int64
	transit chan reply
}

const linkRate, linkDelay = 100_000, 60 * time.Millisecond

func (l *link) Queued() int { return 0 }
func (l *link) Earn(int)    {}

func (l *link) SendValues(encoded []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m, _ := decode(encoded)
	if l.alter != nil && !l.alter(&m) {
		return
	}
	wait := max(time.Until(l.freeAt), 0)
	l.bytes.Add(int64(len(encoded)))
	l.waits, l.freeAt = append(l.waits, wait), time.Now().Add(wait+time.Duration(len(encoded)+70)*time.Second/linkRate)
	l.transit <- reply{m, l.freeAt.Add(linkDelay)}
}

// connect links two readers of north, and returns the direction from the first to the second.
func (n *network) connect(from, to *device, alter func(*message) bool) *link {
	ends, links := []*device{from, to}, []*link{{alter: alter, transit: make(chan reply, 1<<14)}, {transit: make(chan reply, 1<<14)}}
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, l := range links {
		peer := Peer{Link: l, Key: ends[1-i].self, Reads: wire.Scope{Groups: []string{"north"}}}
		if from.hasLeft.Load() {
			peer.Reads, peer.MayRead = wire.Scope{}, wire.Everything
		}
		ends[i].peers = append(ends[i].peers, peer)
		go func() {
			for ctx := n.t.Context(); ctx.Err() == nil; {
				select {
				case r := <-l.transit:
					sleep(ctx, time.Until(r.cameAt))
					ends[1-i].Receive(links[1-i], r.encode())
				case <-ctx.Done():
				}
			}
		}()
	}
	return links[0]
}

func (d *device) contentsOf(h value.Handle) []byte {
	contents, _ := d.Contents(h)
	return contents
}

func (d *device) expectWithin(patience time.Duration, h value.Handle, contents []byte) {
	d.net.t.Helper()
	began := time.Now()
	for ; !d.vault.Has(h) && time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
	}
	if !bytes.Equal(d.contentsOf(h), contents) {
		d.net.t.Fatalf("the value has not come in %v", patience)
	}
	d.net.t.Log("it came in", time.Since(began))
}

func TestAPhotoFillsALinkAndBuildsNoQueue(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		handles, uplink := []value.Handle{author.addPhoto(), author.addPhoto(), author.addPhoto()}, n.connect(author, hub, nil)
		hub.expectWithin(time.Duration(3*len(photo))*time.Second/linkRate*3/2, handles[2], photo)
		uplink.mu.Lock()
		defer uplink.mu.Unlock()
		slices.Sort(uplink.waits)
		t.Log(uplink.waits[len(uplink.waits)/2], uplink.waits[len(uplink.waits)*9/10], uplink.waits[len(uplink.waits)*99/100], slices.Max(uplink.waits))
		if wait := uplink.waits[len(uplink.waits)*99/100]; wait > 60*time.Millisecond {
			t.Errorf("one message in a hundred queued for %v", wait)
		}
	})
}

func TestATransferResumesAfterACrashAndFromAnotherPeer(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, phone := n.add(), n.add(), n.add()
		h := author.addPhoto()
		n.connect(author, hub, nil)
		hub.expectWithin(time.Minute, h, photo)
		first := n.connect(author, phone, nil)
		for first.bytes.Load() < int64(len(photo))/2 {
			time.Sleep(10 * time.Millisecond)
		}
		remains := phone.disk.Kill()
		phone.stop()
		phone = n.start(phone.self, remains)
		second := n.connect(hub, phone, nil)
		phone.expectWithin(time.Minute, h, photo)
		if sent := second.bytes.Load(); sent > int64(len(photo))*6/10 {
			t.Errorf("the second half took %d bytes", sent)
		}
	})
}

func TestALiarOnlyDelaysAValue(t *testing.T) {
	lies := map[string]func(*link, *message) bool{
		"wrong bytes":     func(_ *link, m *message) bool { m.data[0]++; return true },
		"short answers":   func(_ *link, m *message) bool { m.data = m.data[1:]; return true },
		"wrong numbers":   func(_ *link, m *message) bool { m.number++; return true },
		"silence":         func(*link, *message) bool { return false },
		"a slow trickle":  func(l *link, _ *message) bool { l.freeAt = time.Now().Add(3 * time.Second); return true },
		"a late bad byte": func(_ *link, m *message) bool { m.data[0] += byte(m.number / 60); return true },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				liar, hub, phone := n.add(), n.add(), n.add()
				h := liar.addPhoto()
				n.connect(liar, hub, nil)
				hub.expectWithin(time.Minute, h, photo)
				var lying atomic.Pointer[link]
				lying.Store(n.connect(liar, phone, func(m *message) bool { return m.kind != kindData || lie(lying.Load(), m) }))
				time.Sleep(2 * time.Second)
				n.connect(hub, phone, nil)
				phone.expectWithin(time.Minute, h, photo)
			})
		})
	}
}

func TestHandlesThatNameNothingDoNotHoldUpOthers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		thief, author, hub := n.add(), n.add(), n.add()
		for range 3000 {
			h, _ := value.New("north", photo[:9000])
			thief.name(h, "north")
		}
		n.connect(author, hub, nil)
		time.Sleep(2 * time.Second)
		hub.expectWithin(3*time.Second, author.name(must(author.Put("north", photo[:99])), "north"), photo[:99])
		if files := must(hub.disk.List()); len(files) > 1+len(savedFiles) {
			t.Errorf("the hub has made %d files", len(files))
		}
	})
}

func TestManySmallValuesShareEachRoundTrip(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, phone := n.add(), n.add()
		var last value.Handle
		for range 2000 {
			last = author.name(must(author.Put("north", photo[:200])), "north")
		}
		n.connect(author, phone, nil)
		time.Sleep(20 * time.Second)
		if s := phone.Status(t.Context()); s.Held != 2000 || !phone.vault.Has(last) || author.Status(t.Context()).Unshared != 0 {
			t.Errorf("the phone has %+v, and the author %+v", s, author.Status(t.Context()))
		}
	})
}

func TestAPeerGetsNothingOfAnotherGroupAndFreesNothing(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		hub, liar, rng := n.add(), n.add(), rand.New(rand.NewPCG(1, 1))
		handles := []value.Handle{hub.name(must(hub.Put("south", []byte("diabetes"))), "south"), hub.addPhoto()}
		var given atomic.Int64
		n.connect(hub, liar, func(m *message) bool {
			if given.Add(int64(len(m.data))); m.kind != kindFetched && m.handle == handles[0] || bytes.Contains(m.data, handles[0].Append(nil)) || bytes.Contains(m.data, []byte("diab")) {
				t.Errorf("the hub has sent %+v", m)
			}
			return false
		})
		for range 5000 {
			m := message{kind: kind(rng.IntN(10)), number: rng.Uint64(), offset: rng.IntN(1 << rng.IntN(27)), length: rng.IntN(1 << rng.IntN(15)), handle: handles[rng.IntN(2)]}
			m.data = []byte([]string{"", "north", "south"}[rng.IntN(3)])
			encoded := m.encode()
			hub.Receive(hub.Peers()[0].Link, encoded[:max(len(encoded)-rng.IntN(60)*rng.IntN(2), 0)])
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		for _, h := range handles { // A peer's last word is the one that counts.
			hub.Receive(hub.Peers()[0].Link, message{kind: kindHave, handle: h}.encode())
		}
		time.Sleep(time.Minute)
		if s := hub.Status(t.Context()); s.Held != 2 || s.Unshared != 1 || given.Load() == 0 {
			t.Errorf("the hub has %+v, and has given %d bytes", s, given.Load())
		}
	})
}

// The keeper reviews its peers only now and then. The revocation and the value both come between two reviews.
func TestAPeerGetsNothingThatComesJustAfterItsRevocation(t *testing.T) {
	for _, staysMember := range []bool{true, false} {
		inNetwork(t, func(t *testing.T, n *network) {
			hub, revoked := n.add(), n.add()
			toRevoked := n.connect(hub, revoked, func(m *message) bool {
				if m.handle != (value.Handle{}) || m.kind == kindData && len(m.data) > 0 {
					t.Errorf("the hub has sent %+v", m)
				}
				return m.kind == kindOpen
			})
			time.Sleep(10*peersGap + time.Millisecond)

			n.mu.Lock()
			hub.peers[0].Reads, hub.peers[0].Generation = wire.Scope{}, 1
			if hub.generation.Store(1); !staysMember {
				hub.peers = nil
			}
			n.mu.Unlock()

			own := hub.name(must(hub.Put("north", []byte("diabetes"))), "north")
			(*hub.sessions.Load())[toRevoked].remind(false)
			get := message{kind: kindGet, length: own.BodyBytes(), handle: own}
			hub.Receive(toRevoked, get.encode())
			if !staysMember {
				hub.Status(t.Context())
				hub.Receive(toRevoked, question(kindOffer, firstOffer+1, "north", []value.Handle{own}).encode())
			}
			time.Sleep(2 * peersGap)
		})
	}
}

func TestOnePhoneFetchesAPhotoForAnother(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.cacheBytes = 64 << 20
		author, viewer, metered, deadEnd, silent := n.add(), n.add(), n.add(), n.add(), n.add()
		metered.isThrifty = true
		between := []*device{metered, n.add(), n.add(), n.add()}
		for _, d := range between {
			n.connect(author, d, nil)
			n.connect(d, viewer, nil)
		}
		n.connect(deadEnd, viewer, nil)
		n.connect(silent, viewer, func(m *message) bool { return m.kind != kindFetched })
		large := bytes.Repeat(photo, 3) // It takes longer than one Get waits.
		h := author.name(must(author.Put("north", large)), "north")
		for began := time.Now(); time.Since(began) < 6*time.Minute && !viewer.vault.Has(h); {
			viewer.Get(t.Context(), h)
		}
		viewer.expectWithin(0, h, large)
		carriers := slices.DeleteFunc(between, func(d *device) bool { return len(d.vault.Entries()) == 0 })
		if len(carriers) != 1 || carriers[0] == metered {
			t.Errorf("%d phones have carried the photo, and the metered one has %v", len(carriers), metered.vault.Entries())
		}
		if author.Status(t.Context()).Unshared != 1 {
			t.Error("the author takes a cache for a second copy")
		}
	})
}

func TestAFullDiskOnlyDelaysAValue(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub := n.add(), n.add()
		h := author.addPhoto()
		hub.disk.SetLimit(300_000)
		n.connect(author, hub, nil)
		time.Sleep(time.Minute)
		if _, err := hub.Put("north", photo); !errors.Is(err, disk.ErrFull) || author.Status(t.Context()).Unshared != 1 {
			t.Errorf("a value of the hub's gave %v, and the author has %+v", err, author.Status(t.Context()))
		}
		hub.disk.SetLimit(0)
		hub.expectWithin(2*time.Minute, h, photo)
	})
}

func TestARowThatLastsASecondBeginsTheWaitAfresh(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		phone := n.add()
		h := must(phone.Put("north", photo))
		time.Sleep(15*time.Minute + 30*time.Second)
		phone.name(h, "north")
		time.Sleep(1500 * time.Millisecond)
		n.deleteRow(h)
		if time.Sleep(19 * time.Minute); !phone.vault.Has(h) {
			t.Error("the value is erased early")
		}
		if time.Sleep(4 * time.Minute); phone.vault.Has(h) {
			t.Error("the value is not erased")
		}
	})
}

func TestSettingsOutlastACrashAtOnce(t *testing.T) {
	folder, chosen := disktest.New(), Settings{EraseAfter: 1440 * time.Hour, QuotaBytes: 1, CacheBytes: 2}
	must(Open(folder, nil, op.Key{1}, chosen, nil))
	if got := must(Open(folder.Crash(nil), nil, op.Key{1}, Settings{}, nil)).Settings; got != chosen {
		t.Errorf("the settings are %+v", got)
	}
}

func TestAPhoneThatSleepsErasesByItsHubsTime(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		hub, phone := n.add(), n.add()
		h := must(phone.Put("north", photo))
		for wakes := range 4 {
			phone.stop()
			time.Sleep(8 * time.Minute)
			phone = n.start(phone.self, phone.disk.Crash(nil))
			n.connect(hub, phone, nil)
			time.Sleep(10 * time.Second)
			if phone.vault.Has(h) != (wakes < 3) {
				t.Fatalf("after %d sleeps, whether the value is here is %v", wakes+1, phone.vault.Has(h))
			}
		}
	})
}
