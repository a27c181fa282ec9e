package peering

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// The size of a book.
const (
	buckets    = 64
	bucketSize = 32
)

const (
	lastRetry = time.Minute      // the longest wait after failures
	lostRetry = 16 * time.Second // the same for a lost peer: a healed partition is found within it
	lostTime  = time.Hour        // how long a peer counts as lost
	fullTime  = time.Minute      // the wait after a peer had no room
	shunTime  = 10 * time.Minute // the wait after it was unwanted, or useless while others can be had
	// aloneRetry caps every wait but shunning while there are no links. Then it
	// was probably our own network that failed.
	aloneRetry = 2 * time.Second
)

// A Candidate is what one source says of where a key can be reached. Sources
// do not overwrite each other, so a liar cannot hide an honest peer by giving
// wrong addresses for it.
type Candidate[A comparable] struct {
	Key    op.Key
	Addrs  []A
	Source string // the group that told of it, or a name that no group has
}

type entry[A comparable] struct {
	Candidate[A]
	failures int
	tried    time.Time
	wait     time.Duration // from tried until it may be dialled again
	lost     time.Time     // when its link failed, if it has not come back
}

func (e *entry[A]) isLost(now time.Time) bool { return !e.lost.IsZero() && now.Sub(e.lost) < lostTime }

// A Book holds candidates, with addresses of type A, and chooses among them.
// Failures delay an entry and never remove it: a device may be offline for days.
type Book[A comparable] struct {
	self    op.Key
	group   func(op.Key) (string, bool)
	rand    *rand.Rand
	ranking Ranking[A]
	signed  []*entry[A]   // see SetSigned
	buckets [][]*entry[A] // none is empty
	dials   map[op.Key]Peer
	shunned map[op.Key]shunning
	missing []*missingPeer[A] // in the order of Miss
	// unheard is the groups that were in the book at the first Plan, and have yet
	// to be dialled. Nothing that peers say later adds to it.
	unheard map[string]bool
	began   time.Time // of the first Plan

	timersByKind [kinds]timers
	scouting
}

// timers pace the dials that a replica makes although its slots are full.
type timers struct{ nextTrial, nextRotation, nextSearch time.Time }

// NewBook returns an empty book. Group gives a key's group, and whether it is a member.
// Until SetRanking, the secret is random, and each hub is a family of its own.
func NewBook[A comparable](self op.Key, group func(op.Key) (string, bool), r *rand.Rand) *Book[A] {
	return &Book[A]{
		self: self, group: group, rand: r,
		ranking: Ranking[A]{strconv.FormatUint(r.Uint64(), 16), FamilyOf, func(A) netip.Prefix { return netip.Prefix{} }},
		dials:   map[op.Key]Peer{}, shunned: map[op.Key]shunning{},
	}
}

// SetRanking must come before the first Plan.
func (b *Book[A]) SetRanking(r Ranking[A]) { b.ranking = r }

// SetSigned replaces the candidates whose addresses the hubs have signed. No hearsay displaces those.
func (b *Book[A]) SetSigned(hubs []Candidate[A]) {
	was := map[op.Key]*entry[A]{}
	for _, e := range b.signed {
		was[e.Key] = e
	}
	b.signed = nil
	for _, c := range hubs {
		e := was[c.Key]
		if e == nil {
			e = &entry[A]{Candidate: Candidate[A]{c.Key, c.Addrs, Signed}}
		}
		if e.move(c.Addrs); c.Key != b.self {
			b.signed = append(b.signed, e)
		}
	}
}

// move takes in the addresses that the entry's source now gives.
func (e *entry[A]) move(addrs []A) {
	if !slices.Equal(e.Addrs, addrs) {
		e.Addrs, e.wait = addrs, min(e.wait, aloneRetry)
	}
}

// Learn files a candidate under its source, where it can displace only others
// from the same source.
func (b *Book[A]) Learn(c Candidate[A]) {
	if c.Key == b.self || len(c.Addrs) == 0 {
		return
	}
	fresh := &entry[A]{Candidate: c}
	i := slices.IndexFunc(b.buckets, func(bucket []*entry[A]) bool { return bucket[0].Source == c.Source })
	if i < 0 {
		b.buckets = b.put(b.buckets, []*entry[A]{fresh})
		return
	}
	bucket := b.buckets[i]
	switch j := slices.IndexFunc(bucket, func(e *entry[A]) bool { return e.Key == c.Key }); {
	case j >= 0:
		bucket[j].move(c.Addrs)
	case len(bucket) < bucketSize:
		b.buckets[i] = append(bucket, fresh)
	default:
		bucket[b.expendable(bucket)] = fresh
	}
}

// put adds a bucket, if need be in place of a random one, sparing lost peers where it can.
func (b *Book[A]) put(all [][]*entry[A], bucket []*entry[A]) [][]*entry[A] {
	if len(all) < buckets {
		return append(all, bucket)
	}
	i := b.rand.IntN(buckets)
	if slices.ContainsFunc(all[i], func(e *entry[A]) bool { return !e.lost.IsZero() }) {
		i = b.rand.IntN(buckets)
	}
	all[i] = bucket
	return all
}

// expendable picks the entry that has failed most, and prefers an entry that was never a link.
func (b *Book[A]) expendable(bucket []*entry[A]) int {
	worth := func(e *entry[A]) int {
		if !e.lost.IsZero() {
			return 1
		}
		return -e.failures
	}
	return slices.MinFunc(b.rand.Perm(len(bucket)), func(i, j int) int { return cmp.Compare(worth(bucket[i]), worth(bucket[j])) })
}

func (b *Book[A]) entries(yield func(*entry[A]) bool) {
	for _, bucket := range append(slices.Clip(b.buckets), b.signed) {
		for _, e := range bucket {
			if !yield(e) {
				return
			}
		}
	}
}

// Dialled reports the end of a dial that Plan asked for.
func (b *Book[A]) Dialled(now time.Time, c Candidate[A], linked bool) {
	delete(b.dials, c.Key)
	for e := range b.entries {
		if !linked && e.Key == c.Key && (e.Source == c.Source || slices.Equal(e.Addrs, c.Addrs)) {
			e.fail(now)
		}
	}
}

func (e *entry[A]) fail(now time.Time) {
	longest := lastRetry
	if e.isLost(now) {
		longest = lostRetry
	}
	e.tried, e.wait = now, min(time.Second<<min(e.failures, 10), longest)
	e.failures++
}

// An Ending is why a link ended.
type Ending int

const (
	Lost      Ending = iota // it failed, or the peer left without a word
	Full                    // one end had no room for it
	Unwanted                // the owner wants no more of this peer for a while
	Useless                 // it brought nothing, because it lies or because it was slow at the time
	Outranked               // we have left a hub for others, and may want it again at any time
)

// A shunning keeps a key from being dialled.
type shunning struct {
	until time.Time
	// isLastResort says that a replica which is short of good links may dial the key all the same, since a slow peer may have recovered.
	isLastResort bool
}

// Ended reports the end of a link. Only one that we made can count as lost, or
// anyone could have us dial them by calling and hanging up.
func (b *Book[A]) Ended(now time.Time, p Peer, why Ending) {
	k := p.Key
	if why == Unwanted || why == Useless {
		maps.DeleteFunc(b.shunned, func(_ op.Key, s shunning) bool {
			return s.until.Before(now) || len(b.shunned) >= buckets*bucketSize
		})
		b.shunned[k] = shunning{until: now.Add(shunTime), isLastResort: why == Useless}
	}
	for e := range b.entries {
		if e.Key != k {
			continue
		}
		e.lost = time.Time{}
		switch {
		case why == Outranked:
		case why != Lost:
			e.tried, e.wait = now, fullTime
		case now.Sub(p.Since) < aloneRetry:
			e.fail(now) // it answers only to hang up
		case p.Outbound:
			e.failures, e.wait, e.lost = 0, 0, now
		}
	}
}

// Best returns up to n candidates worth keeping across a restart: members that
// have failed least, from each source in turn.
func (b *Book[A]) Best(n int) (best []Candidate[A]) {
	var all []*entry[A]
	for i := range bucketSize {
		for _, bucket := range b.buckets {
			if i < len(bucket) {
				all = append(all, bucket[i])
			}
		}
	}
	slices.SortStableFunc(all, func(x, y *entry[A]) int { return cmp.Compare(min(x.failures, 1), min(y.failures, 1)) })
	for _, e := range all {
		if len(best) == n {
			break
		}
		if _, member := b.group(e.Key); member && !slices.ContainsFunc(best, func(c Candidate[A]) bool { return c.Key == e.Key }) {
			best = append(best, e.Candidate)
		}
	}
	return best
}
