package history

import (
	"fmt"
	"math/rand/v2"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/flood"
)

// MostMembers is how many coordinators and volunteers the whole network has.
const MostMembers = 40_000

// coordinatorEvery is the members of a group for each of its coordinators.
const coordinatorEvery = 4

// A Member is a coordinator or a volunteer, whose grant covers only its own group.
// It may have written in the history. If its Group is flood.AllGroups it is instead the
// Device that Author numbers.
type Member struct {
	Author      int
	Group       int
	Coordinator bool
}

// Holding returns p, or a crowded history if p's groups are too small for so many
// members to be spread over them by Zipf's law.
func (p Params) Holding(members int) Params {
	if fewestAuthors+members > p.Authors() {
		p.Crowded = true
	}
	return p
}

// Members draws so many, spread over the groups by Zipf's law as far as the groups'
// sizes allow. A quarter of those in a group, and the first of them, are coordinators.
func (p Params) Members(rng *rand.Rand, count int) ([]Member, error) {
	if most := p.Authors() - firstMember; count > most {
		return nil, fmt.Errorf("the history has %d members, and the run needs %d", most, count)
	}
	type group struct {
		coordinators, volunteers span // not drawn yet
		drawn                    int
	}
	var groups [flood.Groups]group
	for i := range groups {
		groups[i].coordinators, groups[i].volunteers = members(p.Authors(), i)
	}
	zipf := flood.NewGenerator(rng, nil)
	drawn := make([]Member, 0, count)
	for len(drawn) < count {
		number := zipf.Group()
		g := &groups[number]
		due := g.drawn%coordinatorEvery == 0 || g.volunteers.count == 0
		from := &g.volunteers
		if due && g.coordinators.count > 0 {
			from = &g.coordinators
		}
		if from.count == 0 {
			continue
		}
		drawn = append(drawn, Member{Author: from.first, Group: number, Coordinator: from == &g.coordinators})
		from.first++
		from.count--
		g.drawn++
	}
	return drawn, nil
}

// Signer is a member's key.
func (h *History) Signer(m Member) *op.Signer {
	if m.Group == flood.AllGroups {
		return h.Device(m.Author)
	}
	return signer(h.Seed, "author", m.Author)
}

// Volunteer is one of a group's.
func (p Params) Volunteer(group int) Member {
	_, volunteers := members(p.Authors(), group)
	return Member{Author: volunteers.first, Group: group}
}

// Keys lists every key that can have written in a group's partition, or with flood.AllGroups in the root.
func (h *History) Keys(group int) (keys []op.Key) {
	authors := []span{{0, h.Authors()}}
	if group != flood.AllGroups {
		coordinators, volunteers := members(h.Authors(), group)
		authors = []span{{firstLead + group, 1}, coordinators, volunteers}
	}
	for _, s := range authors {
		for i := range s.count {
			keys = append(keys, signer(h.Seed, "author", s.first+i).Key())
		}
	}
	for i := range Devices {
		keys = append(keys, h.Device(i).Key())
	}
	return keys
}

// Spares is how many observers, volunteers and coordinators the busiest group has
// besides its members, for a benchmark to steal. They have written nothing.
const Spares = 16

// Spare is one of those.
func (h *History) Spare(role string, i int) *op.Signer { return signer(h.Seed, role, i) }

// Lead is the key that enrolled the spares, and so may revoke them.
func (h *History) Lead() *op.Signer { return signer(h.Seed, "author", firstLead) }

// A Chain is where a member's writing stands at the history's end.
type Chain struct {
	Grant op.GrantRef
	Seq   uint32
	Tip   op.ID  // zero if it has written nothing
	Depth uint32 // the greater of the tip's and the grant's
}

// Chain finds a member's, in the root or else in its own group.
func (h *History) Chain(m Member, inRoot bool) Chain {
	a := h.End.Authors[m.Author]
	c := a.InGroup
	if inRoot {
		c = a.Root
	}
	return Chain{op.GrantRef{Op: a.Grant.ID, Index: a.GrantIndex}, c.Seq, c.Tip.ID, max(c.Tip.Depth, a.Grant.Depth)}
}
