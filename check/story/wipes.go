package story

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// In these stories devices are wiped while they may have the last copy of something.
var wipeStories = []Story{
	{"wipe deletes nothing that only its device has", []int{17, 176, 195}, refusedWipes},
	{"a value that its keeper hands back to its author is unshared", []int{175}, handedBack},
	{"under load: devices that are wiped at once, and killed, lose no photo and no row", []int{1, 17, 169, 176, 195}, wipesUnderLoad},
}

func (d *device) isWiped() bool {
	_, err := os.Stat(d.path("key"))
	return errors.Is(err, fs.ErrNotExist)
}

// wipeTo runs the command wipe, and reports whether that has succeeded.
func (d *device) wipeTo(keeper *device) bool {
	return d.folder.Run("wipe", "--yes", "--to", keeper.key, "--wait", "5s") == nil
}

func handedBack(s *stage) {
	author := s.foundEvacuees()
	keeper := author.enrolWith("keeper", "*")
	photo := author.photograph("north", "e1", 100_000)
	keeper.holds(photo)
	author.awaitValues("unshared", "0")
	require(keeper.wipeTo(author), "the keeper is not wiped")
	author.awaitValues("unshared", "1")
	author.restart()
	author.awaitValues("unshared", "1")
	author.enrolWith("next keeper", "*").holds(photo)
	author.awaitValues("unshared", "0")
}

func refusedWipes(s *stage) {
	founder := s.foundEvacuees()
	hub, leaver := founder.enrol("hub", "member", "*"), founder.enrol("leaver", "member", "north")
	stranger := founder.enrol("stranger", "member", "north")
	meet(founder, hub)
	leaver.take(founder)
	photo := leaver.photograph("north", "kept", largeValue)
	refused := func(why string) {
		require(!leaver.wipeTo(hub) && !leaver.isWiped(), "the leaver is wiped, though %s", why)
		leaver.reads(photo)
	}
	refused("it has no link")
	leaver.link(stranger)
	stranger.holds(photo)
	refused("only a member that nobody has named has its photo")

	// No peer takes the write that the revocation cancels.
	stranger.link(hub)
	hub.holds(photo)
	leaver.restart()
	leaver.call("POST /v1/network", object{"paused": true})
	founder.take(hub)
	founder.call("POST /v1/revocations", object{"key": leaver.key, "keep_all": true})
	leaver.write("UPDATE evacuees SET note = 'unsent'")
	hub.take(founder)
	stranger.take(founder)
	leaver.call("POST /v1/network", object{"paused": false})
	leaver.link(hub)
	leaver.awaitAlert("cancelled_work")
	refused("it has a cancelled write that no peer has")

	hub.take(leaver)
	s.eventually(func() { require(leaver.wipeTo(hub), "the hub has everything, and wipe is refused") })
	require(leaver.isWiped(), "the key outlasts a wipe")
	leaver.lacks(photo)
	hub.reads(photo)
}

// An album has the photos for which both the value and the row were answered as saved.
type album struct {
	mu     sync.Mutex
	photos map[string]value // by the ids of their rows
}

// shootUntilGone takes some photos at a device, unless its replica or the round ends first.
func (a *album) shootUntilGone(d *device, ended <-chan struct{}) {
	const most = 60 // A wipe waits for as long as values are moving.
	for n := range most {
		select {
		case <-ended:
			return
		case <-d.Exited:
			return
		case <-time.After(30 * time.Millisecond):
		}
		id := fmt.Sprint(d.name, " ", n)
		attempt(func() {
			photo := d.photograph("north", id, []int{smallValue, largeValue}[n%2])
			a.mu.Lock()
			defer a.mu.Unlock()
			a.photos[id] = photo
		})
	}
}

// wipesUnderLoad has three members each name the next as its keeper, while the founder is away. In the first round only one is wiped, which must succeed.
func wipesUnderLoad(s *stage) {
	const rounds = 4
	founder, random := s.foundEvacuees(), rand.New(rand.NewPCG(s.Seed, 0))
	for round := range rounds {
		var ring []*device
		for n := range 3 {
			ring = append(ring, founder.enrol(fmt.Sprint("member ", round, ".", n), "member", "north"))
		}
		saved, ended := &album{photos: map[string]value{}}, make(chan struct{})
		var shooting, wiping sync.WaitGroup
		for n, d := range ring {
			d.take(ring[2])
			d.link(ring[(n+1)%3])
			shooting.Go(func() { saved.shootUntilGone(d, ended) })
		}
		time.Sleep(500 * time.Millisecond)
		if round == 0 {
			s.eventually(func() { require(ring[0].wipeTo(ring[1]), "a wipe under load is refused") })
		} else {
			for n, d := range ring {
				wiping.Go(func() { d.wipeTo(ring[(n+1)%3]) })
				time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			}
		}
		if round > 1 {
			ring[random.IntN(3)].kill()
		}
		wiping.Wait()
		close(ended)
		shooting.Wait()
		saved.expectAmong(ring)
	}
}

// expectAmong requires each photo, and each row, to be on one of the devices that are left.
func (a *album) expectAmong(devices []*device) {
	require(len(a.photos) > 0, "no photo was taken")
	var left []*device
	var rows string
	for _, d := range devices {
		if d.kill(); !d.isWiped() {
			d.launch()
			defer d.kill()
			d.eventually(func() { rows += d.call(query, object{"sql": "SELECT photo FROM evacuees", "stale": true}).text("rows") })
			left = append(left, d)
		}
	}
	for id, photo := range a.photos {
		require(strings.Contains(rows, photo.handle), "none of the %d devices that are left has the row %q", len(left), id)
		holder := slices.IndexFunc(left, func(d *device) bool { return d.info(photo).text("here") == "true" })
		require(holder >= 0, "none of the %d devices that are left has the photo %q", len(left), id)
		left[holder].reads(photo)
	}
}
