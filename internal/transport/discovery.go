package transport

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/muxed"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// Sources of addresses other than groups, which are filed as "group " and the scope.
const (
	sourceKnown    = "known"
	sourceStranger = "stranger"
)

const (
	// While it wants candidates, a replica asks one peer for more, after a wait
	// that doubles between these. Otherwise it asks once in lastAsk.
	firstAsk = 500 * time.Millisecond
	lastAsk  = 2 * time.Minute

	knownPeers = 32 // kept across a restart
	relays     = 2  // that a replica behind NAT can be reached through
	relayRetry = 20 * time.Second

	// stepGapPerLink keeps a hub's steps to about a hundredth of its time.
	stepGapPerLink = 150 * time.Microsecond
)

// discovery carries out what package peering decides. One goroutine, run, owns
// the fields below the first group; others hand it work through do.
type discovery struct {
	mesh        *Mesh
	work        chan func()
	woken       chan struct{}
	addrs       atomic.Pointer[contact] // our own, as we give them out
	wasShy      atomic.Bool             // when those were chosen
	known       atomic.Pointer[[]Addr]
	lost        atomic.Pointer[[]LostPeer]
	hubs        *directory
	contactable atomic.Pointer[contactList]
	dialling    atomic.Int32 // peers from an earlier run
	isLeaf      atomic.Bool  // as of the last step
	wasRefused  atomic.Bool  // a reservation, of which the log warns only once

	book       *peering.Book[Addr]
	askWait    time.Duration
	askedAt    time.Time
	reserved   map[*Link]*reservation
	reach      reachTest
	isStarting bool // during the first step
	// shyUntil is when a device that is no leaf stops expecting to be one: see isShy.
	shyUntil  time.Time
	summoners []op.Key  // as of the last change of the cards
	signedAt  time.Time // when a hub last reviewed its own card
}

// A reservation is our attempt to be reachable through a link's peer.
type reservation struct {
	circuit Addr // zero until it works
	failed  time.Time
	cancel  context.CancelFunc
}

func newDiscovery(m *Mesh) (*discovery, error) {
	d := &discovery{
		mesh: m, work: make(chan func()), woken: make(chan struct{}, 1),
		book:    peering.NewBook[Addr](m.key, m.group, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		askWait: firstAsk, reserved: map[*Link]*reservation{},
		hubs: newDirectory(m), reach: reachTest{mesh: m}, isStarting: true,
	}
	seed := m.config.Signer.Seed()
	secret := sha256.Sum256(slices.Concat([]byte("tidewatch hub places\x00"), seed[:]))
	d.book.SetRanking(peering.Ranking[Addr]{
		Secret: string(secret[:]), Family: m.familyOf,
		Network: func(a Addr) netip.Prefix { return peering.NetworkOf(ipOf(a.multiaddr())) },
	})
	for _, c := range byKey(m.config.Known) {
		d.learn(sourceKnown, c)
	}
	for _, p := range m.config.Lost {
		d.book.Miss(time.Now(), p)
	}
	d.known.Store(&m.config.Known)
	d.lost.Store(&m.config.Lost)
	d.addrs.Store(new(d.ownAddrs(false)))
	return d, m.host.EnableRelay()
}

func byKey(addrs []Addr) (contacts []contact) {
	for _, a := range addrs {
		i := slices.IndexFunc(contacts, func(c contact) bool { return c[0].Key == a.Key })
		if i >= 0 {
			contacts[i] = append(contacts[i], a)
		} else if a.Key != (op.Key{}) && a.at != "" {
			contacts = append(contacts, contact{a})
		}
	}
	return contacts
}

// start makes the first dials before it returns, so that Unreached counts them.
func (d *discovery) start() {
	wait := d.step()
	d.isStarting = false
	d.mesh.spawn(func() { d.run(wait) })
	d.mesh.spawn(d.watchLAN)
}

// run takes a step after each event. A step looks at every link, so a hub leaves a gap between two, and the events of that time share one.
func (d *discovery) run(wait time.Duration) {
	var restEnds time.Time
	for timer, hasNews := time.NewTimer(wait), false; ; {
		select {
		case f := <-d.work:
			f()
			hasNews = true
		case <-d.woken:
			hasNews = true
		case <-timer.C:
		case <-d.mesh.ctx.Done():
			return
		}
		if rest := time.Until(restEnds); rest > 0 {
			timer.Reset(rest)
			continue
		}
		if hasNews {
			d.publishKnown()
		}
		hasNews = false
		timer.Reset(d.step())
		restEnds = time.Now().Add(time.Duration(max(d.mesh.linkCount()-limit.StepLinks, 0)) * stepGapPerLink)
	}
}

func (d *discovery) do(f func()) {
	select {
	case d.work <- f:
	case <-d.mesh.ctx.Done():
	}
}

func (d *discovery) wake() {
	if d == nil {
		return
	}
	select {
	case d.woken <- struct{}{}:
	default:
	}
}

func (d *discovery) learn(source string, c contact) {
	if len(c) > 0 {
		d.book.Learn(peering.Candidate[Addr]{Key: c[0].Key, Addrs: c, Source: source})
	}
}

func (d *discovery) sourceOf(k op.Key) string {
	if scope, member := d.mesh.group(k); member {
		return "group " + scope
	}
	return sourceStranger
}

// step brings links and reservations closer to what they should be, and says
// how long it can wait for the next.
func (d *discovery) step() time.Duration {
	now, interest := time.Now(), d.mesh.interest()
	awaitsStranger := d.reviewStrangers(now)
	links := d.mesh.Links()
	d.reviewCards(now, interest)
	interest.Awaited = slices.Concat(interest.Awaited, d.summoners)
	if interest.HasPlacesForHubs() {
		interest.Reach = d.reviewHubLinks(now, links)
	}
	// A closed link counts until the book has heard why, or it would be redialled at once.
	peers := make([]peering.Peer, 0, len(links))
	for _, l := range d.mesh.allLinks() {
		p := d.mesh.describe(l)
		p.IsLevel, p.HasBroughtGroup = l.level.Load(), l.brought.Load()
		if l.closing.Load() {
			p = peering.Peer{Key: p.Key}
		}
		peers = append(peers, p)
	}
	plan := d.book.Plan(now, interest, peers)
	if isLeaf := interest.IsLeaf(peers); d.isLeaf.Swap(isLeaf) != isLeaf {
		d.mesh.log.Debug("whether nobody can call this device, so that it relies on its hubs", "leaf", isLeaf)
	}
	for _, c := range plan.Dial {
		d.dial(c)
	}
	for _, l := range links {
		if slices.Contains(plan.Drop, l.Peer()) || d.isLeaf.Load() && l.Relayed() && l.outbound && !d.mesh.isGiven(l.Peer()) {
			l.dismiss()
		} else if d.isLeaf.Load() && l.outbound && l.accepted.Load() && d.mesh.isHub(l.Peer()) {
			l.lead()
		}
	}
	d.keepRelays(now, interest, links)

	wait := lastAsk
	if plan.Wanting {
		wait = d.askWait
	}
	if plan.Searching {
		wait = min(wait, peering.SearchTime)
	}
	if now.Sub(d.askedAt) >= wait {
		if slices.ContainsFunc(shuffledLinks(d.mesh.Links()), d.ask) {
			d.askedAt, d.askWait = now, min(2*d.askWait, lastAsk)
		}
	}
	switch {
	case len(links) == 0:
		return lastRedial
	case awaitsStranger:
		return firstAsk / 2
	}
	return min(wait, tickTime)
}

// reviewCards keeps a hub's own card up to date, and gives the book all the cards.
func (d *discovery) reviewCards(now time.Time, interest peering.Interest) {
	if interest.All && now.Sub(d.signedAt) >= firstAsk {
		d.signedAt = now
		d.hubs.signOwn(now, interest.Needed)
	}
	cards, changed := d.hubs.takeChange()
	if !changed {
		return
	}
	signed := make([]peering.Candidate[Addr], len(cards))
	for i, c := range cards {
		signed[i] = peering.Candidate[Addr]{Key: c.key, Addrs: c.addrs}
	}
	d.book.SetSigned(signed)
	d.summoners = d.hubs.summoners(cards)
}

// reviewHubLinks tells each hub how many others the device has, and finds out whether the hubs can call the device.
func (d *discovery) reviewHubLinks(now time.Time, links []*Link) peering.Reach {
	hubs := slices.DeleteFunc(slices.Clone(links), func(l *Link) bool { return !d.mesh.isHub(l.Peer()) })
	accepted := d.mesh.acceptedPeers()
	for _, l := range hubs {
		if l.outbound && l.accepted.Load() {
			l.claimHubs(accepted)
		}
	}
	return d.reach.review(now, hubs)
}

// isShy reports whether the device should reserve no relay, and give out no address on the internet. That holds for a leaf. It holds
// for a moment too on a device that may soon be one, since peers would go on dialling any address that it had given out.
func (d *discovery) isShy(now time.Time, interest peering.Interest, links []*Link) bool {
	if d.isLeaf.Load() || len(links) == 0 {
		d.shyUntil = now.Add(callbackTime)
	}
	mayBecomeLeaf := interest.HasPlacesForHubs() && interest.Reach != peering.Callable || !d.mesh.isMember(d.mesh.key)
	return mayBecomeLeaf && now.Before(d.shyUntil)
}

// reviewStrangers welcomes each stranger that has since proved to be a member. It reports
// whether any other is likely to prove so soon.
func (d *discovery) reviewStrangers(now time.Time) (awaited bool) {
	m := d.mesh
	for _, l := range m.Links() {
		switch {
		case !l.stranger.Load():
		case m.isMember(l.Peer()):
			d.welcome(l)
		case now.Sub(l.opened) < tickTime:
			awaited = true
		}
	}
	m.reviewSlots()
	return awaited
}

// welcome does for a member that came as a stranger what its link would have had from the start.
func (d *discovery) welcome(l *Link) {
	if d == nil {
		return
	}
	l.welcomed.Do(func() {
		if !l.stranger.Swap(false) {
			return
		}
		// A caller asks as soon as it has a link, so its question may still be on the way.
		if l.unanswered.Swap(false) || !l.outbound {
			for _, note := range d.introduction(l.pipe) {
				l.sendNote(note)
			}
		}
		d.askFirst(l)
	})
}

func (d *discovery) dial(c peering.Candidate[Addr]) {
	m := d.mesh
	var awaited int32
	if c.Source == sourceKnown || c.Source == peering.Signed && d.isStarting {
		awaited = 1
	}
	addrs := c.Addrs
	if d.isLeaf.Load() {
		addrs = slices.DeleteFunc(slices.Clone(addrs), func(a Addr) bool { return isRelayed(a.multiaddr()) })
	}
	d.dialling.Add(awaited)
	m.spawn(func() {
		_, err := first(m.ctx, addrs, func(ctx context.Context, a Addr) (*Link, error) {
			return m.link(ctx, origin{dialled: a, source: c.Source}, func(op.Key) {})
		}, func(*Link) {}) // a second link has already replaced the first
		if err != nil {
			m.log.Debug("cannot reach a discovered peer", "peer", c.Key.Short(), "err", err)
		}
		d.do(func() {
			d.book.Dialled(time.Now(), c, err == nil)
			if err != nil && c.Source == sourceKnown {
				d.miss(c.Key, c.Addrs) // it was lost while we were not running
			}
			d.dialling.Add(-awaited)
		})
	})
}

// linked runs on a new link's goroutine, before anything is read.
func (d *discovery) linked(l *Link) {
	if d == nil {
		return
	}
	d.greet(l)
	d.askFirst(l)
	d.wake()
}

// askFirst asks a new link for peers, if it is one that should be asked. A device that calls
// a hub often comes from another, which is how hubs hear of each other.
func (d *discovery) askFirst(l *Link) {
	if (l.outbound || d.mesh.interest().All) && !l.asked.Load() {
		d.ask(l)
	}
}

// unlinked tells the book why a link ended.
func (d *discovery) unlinked(l *Link) {
	if d == nil || errors.Is(l.Err(), errReplaced) {
		return
	}
	why := peering.Lost
	switch err := l.Err(); {
	case errors.Is(err, errDropped):
		why = peering.Unwanted
	case errors.Is(err, errSurplus) && l.useless.Load():
		why = peering.Useless
	case errors.Is(err, errSurplus) && l.outbound && d.mesh.isHub(l.Peer()) && d.mesh.interest().HasPlacesForHubs():
		why = peering.Outranked
	case errors.Is(err, errFull), errors.Is(err, errSurplus):
		why = peering.Full
	}
	source := d.sourceOf(l.Peer())
	d.do(func() {
		if l.outbound || source != sourceStranger {
			d.learn(source, l.contact())
		}
		d.book.Ended(time.Now(), d.mesh.describe(l), why)
		if l.outbound {
			d.askWait = firstAsk
		}
		if l.outbound && why == peering.Lost {
			d.miss(l.Peer(), l.contact())
		}
	})
}

func (d *discovery) miss(k op.Key, at contact) {
	if now := time.Now(); d.mesh.isMember(k) && !d.mesh.isClosed() {
		d.book.Miss(now, LostPeer{Key: k, Addrs: at, Since: now})
	}
}

// publishKnown prefers the peers that we chose and that work, then the book's.
func (d *discovery) publishKnown() {
	if d.mesh.isClosed() {
		return // keep the links that we had
	}
	d.lost.Store(new(d.book.Missing()))
	var contacts []contact
	add := func(c contact) {
		if len(c) > 0 && len(contacts) < knownPeers && !slices.ContainsFunc(contacts, func(o contact) bool { return o[0].Key == c[0].Key }) {
			contacts = append(contacts, c)
		}
	}
	for _, outbound := range []bool{true, false} {
		for _, l := range d.mesh.Links() {
			if l.outbound == outbound && (outbound || d.mesh.isMember(l.Peer())) {
				add(l.contact())
			}
		}
	}
	for _, c := range d.book.Best(knownPeers) {
		add(c.Addrs)
	}
	// A replica that has lost its database knows no members for now.
	for _, c := range byKey(d.mesh.config.Known) {
		add(c)
	}
	d.known.Store(new([]Addr(slices.Concat(contacts...))))
}

// keepRelays reserves a way in through a few of the members that we reached
// directly, that see us behind NAT, and that would let our fellows through.
func (d *discovery) keepRelays(now time.Time, interest peering.Interest, links []*Link) {
	active, isShy := 0, d.isShy(now, interest, links)
	for l, r := range d.reserved {
		if d.isLeaf.Load() || !slices.Contains(links, l) || !r.failed.IsZero() && now.Sub(r.failed) > relayRetry {
			r.cancel()
			delete(d.reserved, l)
		} else if r.failed.IsZero() {
			active++
		}
	}
	for _, l := range links {
		isWayOut := l.outbound && l.pipe.socket != nil && l.translated.Load()
		if !isShy && active < relays && d.reserved[l] == nil && isWayOut && interest.KnowsOurFellows(d.mesh.describe(l)) {
			d.reserve(l)
			active++
		}
	}
	if addrs := d.ownAddrs(isShy); d.wasShy.Swap(isShy) != isShy || !slices.Equal(addrs, *d.addrs.Load()) {
		d.addrs.Store(&addrs)
		for _, l := range d.mesh.Links() {
			d.greet(l)
		}
	}
}

func (d *discovery) reserve(l *Link) {
	m := d.mesh
	ctx, cancel := context.WithCancel(m.ctx)
	r := &reservation{cancel: cancel}
	d.reserved[l] = r
	via := peer.AddrInfo{ID: idOf(l.Peer()), Addrs: []ma.Multiaddr{l.pipe.remote}}
	circuit := l.pipe.remote.Encapsulate(ma.StringCast("/p2p/" + via.ID.String() + "/p2p-circuit"))
	m.spawn(func() {
		err := m.host.Reserve(ctx, via, func() {
			d.do(func() { r.circuit = Addr{m.key, string(circuit.Bytes())} })
		})
		if errors.Is(err, muxed.ErrRefused) && !d.wasRefused.Swap(true) {
			m.log.Warn("peers behind other NATs may not reach this device", "relay", l.Peer().Short(), "err", err)
		}
		m.log.Debug("no longer reachable through a relay", "relay", l.Peer().Short(), "err", err)
		d.do(func() { r.circuit, r.failed = Addr{}, time.Now() })
	})
}

// ownAddrs leaves wildcards for each peer to fill in with where it sees us. A shy device names only its addresses on local networks.
func (d *discovery) ownAddrs(isShy bool) (own contact) {
	if isShy {
		own = slices.DeleteFunc(d.mesh.interfaceContact(), func(a Addr) bool { return isPublic(ipOf(a.multiaddr())) })
		return own[:min(len(own), addrsForPeer)]
	}
	var circuits contact
	for _, r := range d.reserved {
		if r.circuit != (Addr{}) {
			circuits = append(circuits, r.circuit)
		}
	}
	slices.SortFunc(circuits, func(a, b Addr) int { return strings.Compare(a.at, b.at) })
	for _, at := range d.mesh.listening {
		if len(own)+len(circuits) < addrsForPeer {
			own = append(own, Addr{d.mesh.key, string(at.Bytes())})
		}
	}
	return append(own, circuits...)
}
