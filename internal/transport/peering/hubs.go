package peering

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A device that follows some groups has a few places for hubs. Each place has a name that follows from the
// device's secret, and goes to the available hub that is nearest to that name. So the devices spread evenly over
// the hubs, a restart comes back to the same hubs, and no liar can fit its key to a device. The places go to
// different families, and then to different networks, as far as the device knows of any.

const (
	// HubPlaces is how many hubs a leaf keeps links to. If one hub in twenty lies, one leaf in 8,000 has only liars.
	HubPlaces = 3
	// spareHubs is how many more it may have while it moves.
	spareHubs = 2
	// firstSearchTime is how long after its start a device goes on Searching if it knows where few of the hubs are.
	firstSearchTime = 2 * time.Minute
)

// A Family stands for a grant that the founders made, with every grant that descends from that grant.
// A thief can mint hubs at will, but only within the family of the key that it stole.
type Family uint64

// FamilyOf is the family that a key heads.
func FamilyOf(head op.Key) Family { return Family(binary.BigEndian.Uint64(head[:])) }

// A Ranking is what a book needs in order to choose hubs.
type Ranking[A comparable] struct {
	Secret  string // known only to the device, and the same in each run
	Family  func(hub op.Key) Family
	Network func(A) netip.Prefix
}

// distance ranks hubs or families for a name, by rendezvous hashing.
func distance(name string, of []byte) int {
	sum := sha256.Sum256(slices.Concat(of, []byte(name)))
	return int(binary.BigEndian.Uint32(sum[:]) >> 1)
}

// placeName changes for one of the places in each rotateTime, at a moment of the device's own.
func (r Ranking[A]) placeName(now time.Time, place int) string {
	const period = int64(rotateTime / time.Second)
	turn := (now.Unix() + int64(distance(r.Secret, nil))) / period
	return fmt.Sprint(r.Secret, place, (turn+int64(place))/HubPlaces)
}

// A hubOption is all that the book and the links say of one hub.
type hubOption[A comparable] struct {
	key      op.Key
	family   Family
	network  netip.Prefix // invalid if the book has no address
	isSigned bool
	isGiven  bool
	isHeld   bool      // there is a good link to the hub, or a dial is under way
	entry    *entry[A] // the best that may be dialled now, or nil
}

func (h *hubOption[A]) isAvailable() bool { return h.isHeld || h.entry != nil }

// fillHubs is fill for the hubs of a device that follows some groups. Links is all the device's links.
func (c *chooser[A]) fillHubs(plan *Plan[A], links []Peer) {
	// A hub that has called, or is sought for its own sake, takes no slot, and has a place only if it is chosen for one.
	isExtra := func(p Peer) bool { return !p.Given && (!p.Outbound || c.interest.seeks(p.Key)) }
	extras := slices.DeleteFunc(slices.Clone(links), func(p Peer) bool { return !isExtra(p) || !c.interest.is(hub)(p) })
	c.own = slices.DeleteFunc(c.own, isExtra)
	linked := count(links, Peer.IsGoodHub)
	c.takesLastResorts = linked < c.wanted
	c.noteScoutsFind()
	options := c.hubOptions(slices.Concat(c.own, extras))
	chosen := c.chooseHubs(slices.Clone(options), linked < c.wanted)
	isChosen := func(p Peer) bool {
		return slices.ContainsFunc(chosen, func(h *hubOption[A]) bool { return h.key == p.Key })
	}
	c.recallScout(plan, isChosen)
	undialled := slices.DeleteFunc(slices.Clone(chosen), func(h *hubOption[A]) bool { return h.isHeld })
	isProved := func(p Peer) bool { return good(p) && c.now.Sub(p.Since) >= settleTime }
	proved := count(c.own, isProved) + count(extras, func(p Peer) bool { return isProved(p) && isChosen(p) })

	// A link goes once enough others have proved themselves, or if its slot is needed.
	isInTheWay := len(undialled) > 0 && len(c.own) >= c.wanted+c.spare
	i := oldest(c.own, func(p Peer) bool {
		_, isDialling := c.dials[p.Key]
		isReplaced := proved > c.wanted || proved == c.wanted && !isProved(p)
		return !p.Given && !isDialling && !isChosen(p) && p.Key != c.scout && (isReplaced || isInTheWay)
	})
	if i >= 0 {
		plan.Drop = append(plan.Drop, c.own[i].Key)
		c.own = slices.Delete(c.own, i, i+1)
	}

	// A device with two hubs is in no hurry, and must not keep a network of full hubs busy turning it away.
	for _, h := range undialled {
		if len(c.own) >= c.wanted+c.spare || linked > 1 && c.now.Before(c.nextTrial) {
			break
		}
		if linked > 1 {
			c.nextTrial = c.now.Add(trialTime)
		}
		c.addDial(plan, h.entry.Candidate)
	}
	if len(undialled) == 0 {
		c.sendScout(plan, options)
	}
	plan.Wanting = true // The hubs that a device hears of first may all be one liar's choice.
	// The root shows a device that it has heard of few of the hubs. But many may have no address, so it presses only at first.
	knowsFew := 2*len(c.signed) <= c.interest.Hubs && c.now.Sub(c.began) < firstSearchTime
	plan.Searching = plan.Searching || linked == 0 || knowsFew
}

// hubOptions lists the hubs that are in the book or among some links.
func (c *chooser[A]) hubOptions(links []Peer) (options []*hubOption[A]) {
	byKey := map[op.Key]*hubOption[A]{}
	option := func(k op.Key) *hubOption[A] {
		if byKey[k] == nil {
			byKey[k] = &hubOption[A]{key: k, family: c.ranking.Family(k)}
			options = append(options, byKey[k])
		}
		return byKey[k]
	}
	for _, p := range links {
		h := option(p.Key)
		h.isHeld, h.isGiven = !p.Useless, (p.Given || c.hasFound(p.Key)) && !p.Useless
	}
	for e := range c.entries {
		if c.interest.kindOf(c.group(e.Key)) != hub {
			continue
		}
		h, isSigned := option(e.Key), e.Source == Signed
		if isSigned || !h.network.IsValid() {
			h.isSigned, h.network = isSigned, c.ranking.Network(e.Addrs[0])
		}
		// Hearsay is tried only while the hub's own word is failing.
		if c.due(e) && (h.entry == nil || isSigned || e.failures < h.entry.failures) {
			h.entry = e
		}
	}
	return options
}

// chooseHubs fills the places: first the meeting point if there is one, and then with the hubs that the user has given or a scout has found.
// A device that is short of hubs tries last those that have failed, or have been useless.
func (c *chooser[A]) chooseHubs(options []*hubOption[A], isShort bool) (chosen []*hubOption[A]) {
	// A family counts half a place while any of its hubs is failing, or a thief could keep a place busy with hubs that never answer.
	halfPlaces, networkPlaces := map[Family]int{}, map[netip.Prefix]int{}
	for _, h := range options {
		if !h.isAvailable() {
			halfPlaces[h.family] = 1
		}
	}
	lots := lotsOf(options)
	options = slices.DeleteFunc(options, func(h *hubOption[A]) bool { return !h.isAvailable() })
	isPutOff := func(h *hubOption[A]) bool {
		return isShort && !h.isHeld && (h.entry.failures > 0 || c.wasDropped(h.key))
	}
	choose := func(cost func(*hubOption[A]) []int) {
		best, least := -1, []int(nil)
		for i, h := range options {
			if own := cost(h); best < 0 || slices.Compare(own, least) < 0 {
				best, least = i, own
			}
		}
		if best < 0 {
			return
		}
		h := options[best]
		chosen, options = append(chosen, h), slices.Delete(options, best, best+1)
		halfPlaces[h.family] += 2
		networkPlaces[h.network] += oneIf(h.network.IsValid())
	}
	if c.meeting != "" {
		choose(func(h *hubOption[A]) []int { return []int{oneIf(isPutOff(h)), distance(c.meeting, h.key[:])} })
	}
	for slices.ContainsFunc(options, func(h *hubOption[A]) bool { return h.isGiven }) {
		choose(func(h *hubOption[A]) []int { return []int{oneIf(!h.isGiven)} })
	}
	for place := range c.wanted - len(chosen) {
		name, distances := c.ranking.placeName(c.now, place), map[Family]int{}
		for family, count := range lots {
			distances[family] = family.distance(name, count)
		}
		choose(func(h *hubOption[A]) []int {
			return []int{
				oneIf(isPutOff(h)), halfPlaces[h.family], oneIf(!h.isSigned), networkPlaces[h.network],
				distances[h.family], distance(name, h.key[:]),
			}
		})
	}
	return chosen
}

// lotsOf gives each family a lot in the draw for each of its signed hubs, so that a hub is as likely to be chosen whatever its family's
// size. But a thief can mint hubs, so no family has more than twice the lots of the middle one.
func lotsOf[A comparable](options []*hubOption[A]) map[Family]int {
	lots := map[Family]int{}
	for _, h := range options {
		lots[h.family] += oneIf(h.isSigned)
	}
	counts := slices.Sorted(maps.Values(lots))
	for family, count := range lots {
		lots[family] = max(min(count, 2*counts[(len(counts)-1)/2]), 1)
	}
	return lots
}

// distance is that of the nearest of so many lots.
func (f Family) distance(name string, lots int) int {
	nearest := math.MaxInt
	for lot := range lots {
		nearest = min(nearest, distance(name, binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, uint64(f)), uint64(lot))))
	}
	return nearest
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
