package peering

import (
	"math/bits"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Each side of a long partition fills its slots, and in time its book, with its own side. So
// lost peers are also kept where no hearsay displaces them, and are dialled slowly in turn.
const (
	missingPeers = 32
	missingGap   = 20 * time.Second    // between two such dials
	missingRetry = 2 * time.Minute     // between two to one peer
	missingTime  = 30 * 24 * time.Hour // after which a peer is given up
)

// A LostPeer is a member that could once be reached, and has not been since.
type LostPeer[A comparable] struct {
	Key   op.Key    `json:"key"`
	Addrs []A       `json:"addrs"`
	Since time.Time `json:"since"`
}

type missingPeer[A comparable] struct {
	LostPeer[A]
	tried time.Time
}

// Miss has the book look for a peer until a link to it has lasted.
func (b *Book[A]) Miss(now time.Time, p LostPeer[A]) {
	if len(p.Addrs) == 0 {
		return
	}
	if i := slices.IndexFunc(b.missing, func(m *missingPeer[A]) bool { return m.Key == p.Key }); i >= 0 {
		b.missing[i].Addrs = p.Addrs
		return
	}
	b.missing = append(b.missing, &missingPeer[A]{LostPeer: p})
	if len(b.missing) > missingPeers {
		i := b.leastMissed(now)
		b.missing = slices.Delete(b.missing, i, i+1)
	}
}

// leastMissed is the index of the peer to give up. Ages are told apart by powers of two hours, and the most
// crowded gives up the latest of its largest group. So later losses, by chance or staged, do not flush earlier ones.
func (b *Book[A]) leastMissed(now time.Time) (worst int) {
	type class struct {
		age   int
		group string
	}
	classes := make([]class, len(b.missing))
	ofAge, ofClass := map[int]int{}, map[class]int{}
	for i, m := range b.missing {
		classes[i].age = bits.Len64(uint64(max(now.Sub(m.Since), 0) / time.Hour))
		classes[i].group, _ = b.group(m.Key)
		ofAge[classes[i].age]++
		ofClass[classes[i]]++
	}
	crowding := func(i int) []int { return []int{ofAge[classes[i].age], ofClass[classes[i]]} }
	for i := range b.missing {
		if slices.Compare(crowding(i), crowding(worst)) >= 0 {
			worst = i
		}
	}
	return worst
}

// Missing returns what to pass to Miss after a restart.
func (b *Book[A]) Missing() (lost []LostPeer[A]) {
	for _, m := range b.missing {
		lost = append(lost, m.LostPeer)
	}
	return lost
}

// reviewMissing forgets the peers that are back, and those that are too long gone.
func (b *Book[A]) reviewMissing(now time.Time, links []Peer) {
	b.missing = slices.DeleteFunc(b.missing, func(m *missingPeer[A]) bool {
		isBack := slices.ContainsFunc(links, func(p Peer) bool { return p.Key == m.Key && p.Member && now.Sub(p.Since) >= settleTime })
		return isBack || now.Sub(m.Since) > missingTime
	})
}

// nextMissing is the missing peer whose turn it is, or nil. One that was lost lately is dialled as any other is.
func (c *chooser[A]) nextMissing() *Candidate[A] {
	if c.now.Before(c.nextSearch) || !c.covers(Regained) || count(c.own, regained) > regainedLinks {
		return nil
	}
	var next *missingPeer[A]
	for _, m := range c.missing {
		group, member := c.group(m.Key)
		isWanted := member && c.interest.kindOf(group, member) == c.kind && !c.taken[m.Key] && !c.shuns(m.Key)
		isDue := c.now.Sub(m.Since) >= missingRetry && c.now.Sub(m.tried) >= missingRetry
		if isWanted && isDue && (next == nil || m.tried.Before(next.tried)) {
			next = m
		}
	}
	if next == nil {
		return nil
	}
	next.tried, c.nextSearch = c.now, c.now.Add(missingGap)
	return &Candidate[A]{next.Key, next.Addrs, Regained}
}
