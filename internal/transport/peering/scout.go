package peering

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Hubs that all withhold a group look just like a quiet group. So a device with few fellows sends a scout while its group
// is quiet: it calls one more hub, which it has not asked lately, and hangs up once level. A hub that brings something of the group
// takes a place. A busy group sends no scouts, and the gaps grow with the silence. See journal/scouting-for-an-honest-hub.md.

const (
	// quietTime is how long a group that has had writes must be silent before the first scout, and the least gap between two.
	quietTime = time.Minute
	// scoutTime is the longest that a hub has to bring something or to be level. It has no longer than the gap, or a liar could hold up the next scout.
	scoutTime = 10 * time.Second
)

// scouting is a book's part in that.
type scouting struct {
	// scout is the hub that has been called at sentAt, until it has been heard out or has failed.
	scout  op.Key
	sentAt time.Time
	// asked has the hubs that have been called so since the group's last news, which was at askedSince.
	asked      map[op.Key]bool
	askedSince time.Time
	// found is the last such hub that has brought something, at foundAt. It keeps its place for rotateTime.
	found   op.Key
	foundAt time.Time
}

// scoutGap is the time from one scout to the next, once the group has been silent for so long.
func (in Interest) scoutGap(silence time.Duration) time.Duration {
	if in.HasEmptyGroup {
		return max(trialTime, silence/4)
	}
	return max(quietTime, silence/2)
}

// noteScoutsFind comes before the places are filled.
func (c *chooser[A]) noteScoutsFind() {
	if slices.ContainsFunc(c.own, func(p Peer) bool { return p.Key == c.scout && p.HasBroughtGroup }) {
		c.found, c.foundAt = c.scout, c.now
	}
}

// recallScout hangs up on a hub that has been heard out, unless the hub has been chosen for a place.
func (c *chooser[A]) recallScout(plan *Plan[A], isChosen func(Peer) bool) {
	i := slices.IndexFunc(c.own, func(p Peer) bool { return p.Key == c.scout })
	switch _, isDialling := c.dials[c.scout]; {
	case i < 0 || isChosen(c.own[i]):
	case isDialling || !c.own[i].IsLevel && c.now.Sub(c.own[i].Since) < min(scoutTime, c.interest.scoutGap(c.now.Sub(c.interest.NewsAt))):
		return
	default:
		plan.Drop = append(plan.Drop, c.scout)
		c.own = slices.Delete(c.own, i, i+1)
	}
	c.scout = op.Key{}
}

// hasFound reports whether a hub has a place because a scout has found it to have more than the others.
func (c *chooser[A]) hasFound(hub op.Key) bool {
	return hub == c.found && c.now.Sub(c.foundAt) < rotateTime
}

// sendScout calls one of some hubs, if that is due. The device's places are all filled, and the scout takes no slot.
func (c *chooser[A]) sendScout(plan *Plan[A], options []*hubOption[A]) {
	newsAt, hasManyFellows := c.interest.NewsAt, c.wanted == 1 // Each of those has hubs of its own.
	if newsAt.IsZero() || hasManyFellows || c.scout != (op.Key{}) {
		return
	}
	gap := c.interest.scoutGap(c.now.Sub(newsAt))
	if c.now.Sub(newsAt) < gap || c.now.Sub(c.sentAt) < gap {
		return
	}
	if !newsAt.Equal(c.askedSince) {
		c.asked, c.askedSince = map[op.Key]bool{}, newsAt
	}
	// A thief can mint hubs, so the families take turns.
	turns := map[Family]int{}
	for _, h := range options {
		turns[h.family] += oneIf(h.isHeld || c.asked[h.key])
	}
	var best *hubOption[A]
	var least []int
	for _, h := range options {
		if h.entry == nil || !h.isSigned || c.asked[h.key] {
			continue
		}
		if cost := []int{turns[h.family], c.rand.Int()}; best == nil || slices.Compare(cost, least) < 0 {
			best, least = h, cost
		}
	}
	if best == nil {
		if len(c.asked) > 0 && c.now.Sub(c.sentAt) >= quietTime { // Any of them may have had news since.
			clear(c.asked)
		}
		return
	}
	c.scout, c.sentAt, c.asked[best.key] = best.key, c.now, true
	c.addDial(plan, best.entry.Candidate)
}
