package peering

import (
	"iter"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

const (
	// settleTime is how long a new link has to show whether it is of use.
	settleTime = 30 * time.Second
	// trialTime is the least time between dials for a spare slot.
	trialTime = 4 * time.Second
	// rotateTime is the mean time between changes of a link that nothing is
	// wrong with. They join up parts of the network that have lost sight of each other.
	rotateTime = 15 * time.Minute
	// ownStrangers is how many keys that are not known to be members' we dial at
	// once. A new replica knows no members, and any replica may lack a recent grant.
	ownStrangers = 3
	// regainedLinks is how many spare slots lost peers may hold. They never take
	// an own slot that way, since a liar can be lost whenever it likes.
	regainedLinks = 2
)

// SearchTime is the time between requests for peers while a Plan is Searching.
const SearchTime = 4 * time.Second

// A Plan is what to do now.
type Plan[A comparable] struct {
	Dial []Candidate[A] // report each to Dialled
	Drop []op.Key
	// Wanting says that the book lacks the candidates that would fill our own
	// slots, or spread them better: ask a peer for more.
	Wanting bool
	// Searching says that the replica must hear of more hubs: ask every SearchTime,
	// however long that takes.
	Searching bool
}

func regained(p Peer) bool { return p.Source == Regained }

func chosenStranger(p Peer) bool { return !p.Member && !p.Given }

// good links are those that fill our own slots.
func good(p Peer) bool { return p.Member && !p.Useless && !regained(p) }

// Plan compares the links with what they should be. Call it when they or the
// book change, and every few seconds.
func (b *Book[A]) Plan(now time.Time, in Interest, links []Peer) (plan Plan[A]) {
	if b.unheard == nil {
		b.unheard, b.began = b.groups(), now
	}
	b.reviewMissing(now, links)
	taken := map[op.Key]bool{}
	var own []Peer
	for _, p := range links {
		taken[p.Key] = true
		if p.Outbound || p.Given {
			own = append(own, p)
			delete(b.unheard, p.Group)
		}
	}
	for k, p := range b.dials {
		if !taken[k] {
			taken[k] = true
			p.Since = now
			own = append(own, p)
		}
	}
	base := chooser[A]{Book: b, interest: in, now: now, longestWait: lastRetry, taken: taken}
	if len(links) == 0 {
		base.longestWait = aloneRetry
	}
	for _, q := range in.quotas(links, b.ranking.Secret) {
		c := base
		c.quota, c.timers = q, &b.timersByKind[q.kind]
		c.own = slices.DeleteFunc(slices.Clone(own), func(p Peer) bool { return !in.is(q.kind)(p) || !q.covers(p.Source) })
		if q.kind != hub {
			c.fill(&plan)
			continue
		}
		if in.Stranded(links) {
			c.longestWait = min(c.longestWait, lostRetry)
		}
		c.fillHubs(&plan, links)
	}
	base.own = own
	if in.joinsMesh(links) {
		base.fillMesh(&plan, links)
	}
	base.seek(&plan)
	return plan
}

func (q quota) covers(source string) bool { return q.from == nil || q.from(source) }

// seek dials the peers that are wanted for their own sake, a few at a time, and keeps their links.
func (c *chooser[A]) seek(plan *Plan[A]) {
	seeks := c.interest.seeks
	if len(c.interest.Needed)+len(c.interest.Awaited) == 0 {
		return
	}
	plan.Wanting = true
	plan.Drop = slices.DeleteFunc(plan.Drop, seeks)
	for e := range c.entries {
		if seeks(e.Key) && c.due(e) && count(c.own, func(p Peer) bool { return seeks(p.Key) }) < Own {
			c.addDial(plan, e.Candidate)
		}
	}
}

// addDial counts a dial among the replica's own links until Dialled hears of its end.
func (c *chooser[A]) addDial(plan *Plan[A], e Candidate[A]) {
	p := Peer{Key: e.Key, Outbound: true, Source: e.Source, Since: c.now}
	p.Group, p.Member = c.group(e.Key)
	c.dials[e.Key] = p
	c.taken[e.Key] = true
	c.own = append(c.own, p)
	delete(c.unheard, p.Group)
	plan.Dial = append(plan.Dial, e)
}

// fill adds to a plan what the chooser's kind of link needs.
func (c *chooser[A]) fill(plan *Plan[A]) {
	if i := c.surplus(); i >= 0 {
		plan.Drop = append(plan.Drop, c.own[i].Key)
		c.own = slices.Delete(c.own, i, i+1)
	}
	for len(c.own) < c.wanted+c.spare {
		e := c.next()
		if e == nil {
			e = c.nextMissing()
		}
		if e == nil {
			break
		}
		c.addDial(plan, *e)
	}
	_, crowd := groupSizes(c.own, good)
	badlySpread := crowd > 1 && c.kind == outsider
	plan.Wanting = plan.Wanting || count(c.own, good) < c.wanted || badlySpread
	isHub := c.kind == fellow && c.interest.All
	plan.Searching = plan.Searching || isHub
}

// groups is the set of the members' groups in the book.
func (b *Book[A]) groups() map[string]bool {
	groups := map[string]bool{}
	for e := range b.entries {
		if group, member := b.group(e.Key); member {
			groups[group] = true
		}
	}
	return groups
}

// A chooser is one run of Plan, for one kind of peer. Dials under way count among its own links.
type chooser[A comparable] struct {
	*Book[A]
	*timers
	quota
	interest Interest
	now      time.Time
	// longestWait caps every wait but shunning.
	longestWait time.Duration
	// takesLastResorts is set while the peers that were lately useless may be dialled.
	takesLastResorts bool
	own              []Peer
	taken            map[op.Key]bool
}

// surplus is the index of an own link to drop, or -1. Nothing goes until its
// replacement has settled, unless it is no good and holds the last slot.
func (c *chooser[A]) surplus() int {
	settled := func(p Peer) bool { return c.now.Sub(p.Since) >= settleTime }
	proved := func(p Peer) bool { return good(p) && settled(p) }
	have := count(c.own, proved)
	bad := oldest(c.own, func(p Peer) bool { return (!p.Member || p.Useless) && settled(p) && !p.Given })
	if bad >= 0 && (have >= c.wanted || len(c.own) >= c.wanted+c.spare && c.best(anyMember) != nil) {
		return bad
	}
	if i := c.strangerInTheWay(settled); i >= 0 {
		return i
	}
	if count(c.own, func(p Peer) bool { return regained(p) && settled(p) }) > regainedLinks {
		return oldest(c.own, regained)
	}
	if have <= c.wanted {
		return -1
	}
	droppable := func(p Peer) bool { return proved(p) && !p.Given }
	if c.meeting != "" {
		return c.furthest(droppable)
	}
	sizes, largest := groupSizes(c.own, droppable)
	return oldest(c.own, func(p Peer) bool { return droppable(p) && sizes[p.Group] == largest })
}

// strangerInTheWay is the index of a settled stranger to drop so that another can be tried, or -1.
// A replica that does not hold the database yet knows nobody but strangers.
func (c *chooser[A]) strangerInTheWay(settled func(Peer) bool) int {
	if count(c.own, good) >= c.wanted || count(c.own, chosenStranger) < ownStrangers {
		return -1
	}
	i := oldest(c.own, func(p Peer) bool { return chosenStranger(p) && settled(p) && p.Useless })
	if i < 0 {
		i = oldest(c.own, func(p Peer) bool { return chosenStranger(p) && settled(p) })
	}
	if i < 0 || c.best(anyone) == nil {
		return -1
	}
	return i
}

// furthest is the index of the own link that matches and is the worst meeting point, or -1.
func (c *chooser[A]) furthest(match func(Peer) bool) int {
	found := -1
	for i, p := range c.own {
		if match(p) && (found < 0 || distance(c.meeting, p.Key[:]) > distance(c.meeting, c.own[found].Key[:])) {
			found = i
		}
	}
	return found
}

// nearerHub is a candidate that is a better meeting point than our worst, or nil.
func (c *chooser[A]) nearerHub() *Candidate[A] {
	e, worst := c.best(anyMember), c.furthest(good)
	if e == nil || worst < 0 || distance(c.meeting, e.Key[:]) > distance(c.meeting, c.own[worst].Key[:]) {
		return nil
	}
	return e
}

// A prospect is an entry with what the links so far make of it.
type prospect struct {
	member    bool
	unheard   bool
	sameGroup int // own links that lead to its group
}

func anyone(prospect) bool          { return true }
func anyMember(p prospect) bool     { return p.member }
func unheardMember(p prospect) bool { return p.member && p.unheard }

// next is the candidate to dial next, or nil.
func (c *chooser[A]) next() *Candidate[A] {
	if count(c.own, good) < c.wanted {
		e := c.best(unheardMember)
		if e == nil {
			e = c.best(anyMember)
		}
		if e == nil && count(c.own, chosenStranger) < ownStrangers {
			e = c.best(anyone)
		}
		if e == nil {
			desperate := *c
			desperate.takesLastResorts = true
			e = desperate.best(anyMember)
		}
		return e
	}
	if c.now.Before(c.nextTrial) {
		return nil
	}
	c.nextTrial = c.now.Add(trialTime)
	if c.meeting != "" {
		if e := c.nearerHub(); e != nil {
			return e
		}
	}
	// Spreading takes turns with what follows, so that neither can starve the other.
	if _, crowd := groupSizes(c.own, good); crowd > 1 && c.rand.IntN(2) == 0 {
		if e := c.best(func(p prospect) bool { return p.member && p.sameGroup < crowd-1 }); e != nil {
			return e
		}
	}
	// Each side of a partition fills its slots with its own side. Only dialling
	// the lost peers regardless finds out that it has healed.
	if c.covers(Regained) && count(c.own, regained) <= regainedLinks {
		if e := c.bestOf(c.lost, anyMember); e != nil {
			return &Candidate[A]{e.Key, e.Addrs, Regained}
		}
	}
	// At the start nothing tells one honest group from thirty stolen ones, so each
	// gets a hearing. One slot stays free for lost peers.
	if count(c.own, good) < c.wanted+c.spare-1 {
		if e := c.best(unheardMember); e != nil {
			return e
		}
	}
	if c.now.Before(c.nextRotation) {
		return nil
	}
	first := c.nextRotation.IsZero()
	c.nextRotation = c.now.Add(rotateTime/2 + time.Duration(c.rand.Int64N(int64(rotateTime))))
	if first {
		return nil
	}
	return c.best(anyMember)
}

func (c *chooser[A]) best(wanted func(prospect) bool) *Candidate[A] {
	return c.bestOf(c.entries, wanted)
}

func (c *chooser[A]) lost(yield func(*entry[A]) bool) {
	c.entries(func(e *entry[A]) bool { return !e.isLost(c.now) || yield(e) })
}

// bestOf is the wanted entry whose group, and then whose source, we rely on
// least. Ties go to a random group, however many keys it has. A source may be
// used twice at no cost, or a lone honest one would be heard only once.
func (c *chooser[A]) bestOf(entries iter.Seq[*entry[A]], wanted func(prospect) bool) (best *Candidate[A]) {
	groups, _ := groupSizes(c.own, func(p Peer) bool { return p.Member })
	sources := map[string]int{}
	for _, p := range c.own {
		sources[p.Source]++
	}
	luck := map[string]int{}
	var least [4]int
	for e := range entries {
		if !c.due(e) || !c.covers(e.Source) {
			continue
		}
		group, member := c.group(e.Key)
		if c.interest.kindOf(group, member) != c.kind || !wanted(prospect{member, c.unheard[group], groups[group]}) {
			continue
		}
		if _, ok := luck[group]; !ok {
			luck[group] = c.rand.Int()
		}
		cost := [4]int{groups[group], sources[e.Source]/2 + min(e.failures, Own), luck[group], c.rand.Int()}
		if !member && e.Source == Signed {
			cost[1]-- // A device that holds nothing yet does best to fetch from a hub.
		}
		if c.meeting != "" {
			cost = [4]int{min(e.failures, Own), distance(c.meeting, e.Key[:])}
		}
		if best == nil || slices.Compare(cost[:], least[:]) < 0 {
			best, least = &e.Candidate, cost
		}
	}
	return best
}

func (c *chooser[A]) due(e *entry[A]) bool {
	wait := min(e.wait, c.longestWait)
	return !c.taken[e.Key] && c.now.Sub(e.tried) >= wait && !c.shuns(e.Key)
}

func (c *chooser[A]) shuns(k op.Key) bool {
	return c.wasDropped(k) && !(c.takesLastResorts && c.shunned[k].isLastResort)
}

// wasDropped reports whether the key was lately unwanted or useless.
func (c *chooser[A]) wasDropped(k op.Key) bool { return c.now.Before(c.shunned[k].until) }
