package transport

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

var errNoteFlood = errors.New("the peer sends too many notes")

// exchangeState is a link's part in peer exchange.
type exchangeState struct {
	addrs      atomic.Pointer[contact] // where the peer says it can be reached
	translated atomic.Bool             // it sees us at an address that is not ours
	asked      atomic.Bool             // it owes us a list of peers
	owesCards  atomic.Bool             // it has been asked, and may send the cards that we lack
	calledAt   atomic.Pointer[Addr]    // where it says that it has called us
	calledBack atomic.Bool             // it has sent CallMe
	claimed    atomic.Int32            // see claimHubs
	stranger   atomic.Bool             // it has not been known as a member since the link opened
	unanswered atomic.Bool             // it has asked for peers as a stranger
	welcomed   sync.Once               // see discovery.welcome

	// Only the link's goroutine uses these.
	notes     *rate.Limiter
	answered  time.Time
	sentCards time.Time
}

// noted handles a note, on the link's goroutine. An error ends the link.
func (m *Mesh) noted(l *Link, note []byte) error {
	if l.notes == nil {
		l.notes = rate.NewLimiter(2, 64)
	}
	d := m.discovery
	switch {
	case len(note) > 0 && note[0] == noteValues && m.config.Values != nil: // The link's meter bounds these, as it does frames.
		l.valuesAt.Store(int64(time.Since(l.opened)))
		m.config.Values(l, note[1:])
	case !l.notes.Allow():
		return errNoteFlood
	case len(note) == 0: // a beat
	case note[0] == noteHail:
		l.noteHail(note)
	case note[0] == notePack:
		l.packer.isAsked.Store(true)
	case note[0] == noteFull:
		return errFull
	case note[0] == notePass:
		m.notePassShown(l, note)
	case note[0] == noteChallenge:
		m.answerChallenge(l, note)
	case note[0] == noteOtherHubs:
		m.noteClaim(l, note)
	case d == nil:
	case note[0] == noteCallMe:
		return m.callBack(l, note[1:])
	case note[0] == noteHubs && l.owesCards.Swap(false):
		defer d.wake()
		return d.hubs.told(note[1:], ipOf(l.pipe.remote))
	case note[0] == noteHello:
		return d.greeted(l, note[1:])
	case note[0] == noteAsk:
		d.answer(l, note[1:])
	case note[0] == notePeers && l.asked.Swap(false):
		return d.told(l, note[1:])
	}
	return nil
}

// answer answers a member's Ask. Cards go seldom, or an asker that keeps refusing some would be sent too many notes.
func (d *discovery) answer(l *Link, heldCards []byte) {
	member := d.mesh.isMember(l.Peer())
	l.unanswered.Store(!member)
	if !member || time.Since(l.answered) < firstAsk/2 {
		return
	}
	l.answered = time.Now()
	if cards := d.hubs.answer(heldCards, ipOf(l.pipe.remote)); cards != nil && time.Since(l.sentCards) >= 2*firstAsk {
		l.sentCards = l.answered
		l.sendNote(cards)
	}
	l.sendNote(d.sample(l.pipe))
}

// introduction is the answer to an Ask that has not been read.
func (d *discovery) introduction(p *pipe) (notes [][]byte) {
	if cards := d.hubs.answer(nil, ipOf(p.remote)); cards != nil {
		notes = append(notes, cards)
	}
	return append(notes, d.sample(p))
}

// greet gives a hub none of a shy device's addresses, since the hub would pass them on to the device's whole group.
func (d *discovery) greet(l *Link) {
	h := hello{l.pipe.remote, *d.addrs.Load()}
	if d.wasShy.Load() && d.mesh.isHub(l.Peer()) {
		h.addrs = nil
	}
	l.sendNote(h.encode())
}

func (d *discovery) greeted(l *Link, body []byte) error {
	h, err := decodeHello(body, l.Peer())
	if err != nil {
		return err
	}
	l.noteAccepted()
	addrs := h.addrs.seenAt(l.pipe.remote).toldBy(ipOf(l.pipe.remote))
	seen := ipOf(h.observed)
	l.translated.Store(seen.IsGlobalUnicast() && seen != ipOf(l.pipe.local))
	if !l.outbound && l.pipe.socket != nil && seen.IsValid() && tcpPattern.Matches(h.observed) {
		l.calledAt.Store(&Addr{d.mesh.key, string(h.observed.Bytes())})
	}
	l.addrs.Store(&addrs)
	d.wake()
	return nil
}

func (l *Link) hasNoContact() bool {
	said := l.addrs.Load()
	return !l.outbound && (said == nil || len(*said) == 0)
}

// contact is the best that we know of where l's peer can be reached.
func (l *Link) contact() (c contact) {
	if l.outbound && l.pipe.socket != nil {
		c = contact{{l.Peer(), string(l.pipe.remote.Bytes())}} // we have just reached it there
	}
	if said := l.addrs.Load(); said != nil {
		for _, a := range *said {
			if len(c) < addrsForPeer && !slices.Contains(c, a) {
				c = append(c, a)
			}
		}
	}
	return c
}

// shuffledLinks puts our own choices first, since an attacker can choose the
// rest. One time in four it does not, as ours may know nobody else.
func shuffledLinks(links []*Link) []*Link {
	links = shuffled(links)
	if rand.IntN(4) == 0 {
		return links
	}
	own := slices.DeleteFunc(slices.Clone(links), func(l *Link) bool { return !l.outbound })
	return append(own, slices.DeleteFunc(links, func(l *Link) bool { return l.outbound })...)
}

func shuffled[T any](items []T) []T {
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// sample is a note with some of the members that we are linked to. Hearsay is
// never passed on, so a liar's inventions travel only one hop.
func (d *discovery) sample(to *pipe) []byte {
	m := d.mesh
	var peers []peering.Peer
	contacts := map[op.Key]contact{}
	for _, l := range shuffledLinks(d.linksWithContacts()) {
		c := l.contact().toldBy(ipOf(to.remote))
		if len(c) == 0 {
			continue
		}
		if p := m.describe(l); p.Key != to.peer && p.Member && !p.Useless {
			peers = append(peers, p)
			contacts[p.Key] = c
		}
	}
	asker := peering.Peer{Key: to.peer}
	asker.Group, asker.Member = m.group(to.peer)
	var chosen []contact
	for _, p := range m.interest().Introduce(asker, peers)[:min(len(peers), peersInNote)] {
		chosen = append(chosen, contacts[p.Key])
	}
	return encodePeers(chosen)
}

// A contactList is the links whose peers could be called, at some time.
type contactList struct {
	links []*Link
	at    time.Time
}

// linksWithContacts may be a second old at a hub. Nearly all its thousands of peers have given no address, and hundreds may ask in that time.
func (d *discovery) linksWithContacts() []*Link {
	list := d.contactable.Load()
	if list == nil || time.Since(list.at) > time.Second || d.mesh.linkCount() <= limit.StepLinks {
		list = &contactList{slices.Clone(slices.DeleteFunc(d.mesh.Links(), (*Link).hasNoContact)), time.Now()}
		d.contactable.Store(list)
	}
	return slices.DeleteFunc(slices.Clone(list.links), func(l *Link) bool { return l.closing.Load() })
}

// referral is what to tell a peer that there is no room for.
func (d *discovery) referral(p *pipe) [][]byte {
	if d == nil || !d.mesh.isMember(p.peer) {
		return [][]byte{{noteFull}}
	}
	return append(d.introduction(p), []byte{noteFull})
}

// ask asks for peers, unless l's word counts for nothing. A replica that does
// not hold the database knows no members, and must believe those it has dialled.
func (d *discovery) ask(l *Link) bool {
	m := d.mesh
	if !m.isMember(l.Peer()) && !m.isGiven(l.Peer()) && (!l.outbound || m.isMember(m.key)) {
		return false
	}
	l.asked.Store(true)
	l.owesCards.Store(true)
	l.sendNote(d.hubs.appendHeld([]byte{noteAsk}))
	return true
}

func (d *discovery) told(l *Link, body []byte) error {
	peers, err := decodePeers(body)
	if err != nil {
		return err
	}
	source := d.sourceOf(l.Peer())
	d.do(func() {
		for _, c := range peers {
			d.learn(source, c.toldBy(ipOf(l.pipe.remote)))
		}
	})
	return nil
}
