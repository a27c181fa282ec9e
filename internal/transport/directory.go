package transport

import (
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

const (
	// cardsInNote bounds the signatures that one answer makes a device check.
	cardsInNote = 64
	saltBytes   = 8
)

// A fingerprint stands for a card in an Ask. It is salted, so that no liar's card can hide another.
type fingerprint [4]byte

func (c card) fingerprint(salt []byte) fingerprint {
	sum := sha256.Sum256(slices.Concat(salt, c.encoded))
	return fingerprint(sum[:])
}

// A directory has the latest card of each hub that a device has heard of. The grants in the root say who is a hub, and
// every member passes on every card. So one honest peer, once, is enough to learn of all the hubs. It is safe on any goroutine.
type directory struct {
	mesh *Mesh

	mu      sync.Mutex
	cards   map[op.Key]card // at most limit.HubCards
	changed bool            // since takeChange
}

func newDirectory(m *Mesh) *directory {
	d := &directory{mesh: m, cards: map[op.Key]card{}}
	for _, encoded := range m.config.Hubs {
		if c, ok := decodeCard(encoded); ok {
			d.add(c)
		}
	}
	return d
}

func (m *Mesh) isHub(k op.Key) bool {
	scope, member := m.group(k)
	return member && scope == schema.EveryScope
}

func (m *Mesh) familyOf(hub op.Key) peering.Family {
	if m.config.Family == nil {
		return peering.FamilyOf(hub)
	}
	return m.config.Family(hub)
}

// mayBeHub is true of any key while the device has yet to fetch its own grant.
func (d *directory) mayBeHub(k op.Key) bool { return d.mesh.isHub(k) || !d.mesh.isMember(d.mesh.key) }

func (d *directory) all() []card {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.SortedFunc(maps.Values(d.cards), func(a, b card) int { return a.key.Compare(b.key) })
}

func (d *directory) cardOf(k op.Key) card {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.cards[k]
}

// add takes in a card if it is news, and is well signed. In a full directory the largest family makes room.
func (d *directory) add(c card) {
	if c.serial <= d.cardOf(c.key).serial || !d.mayBeHub(c.key) || !c.isSignedFor(d.mesh.config.DB) {
		return
	}
	d.mu.Lock()
	if c.serial > d.cards[c.key].serial {
		d.cards[c.key], d.changed = c, true
	}
	isOverfull := len(d.cards) > limit.HubCards
	d.mu.Unlock()
	if isOverfull {
		turns := d.inTurns(d.all())
		d.remove(turns[len(turns)-1].key)
	}
}

func (d *directory) remove(k op.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.cards, k)
	d.changed = true
}

// inTurns orders cards so that each family has its first before any has its second.
func (d *directory) inTurns(cards []card) []card {
	taken, turn := map[peering.Family]int{}, map[op.Key]int{}
	for _, c := range cards {
		family := d.mesh.familyOf(c.key)
		turn[c.key] = taken[family]
		taken[family]++
	}
	slices.SortStableFunc(cards, func(a, b card) int { return turn[a.key] - turn[b.key] })
	return cards
}

// takeChange forgets the keys that have proved to be no hubs. It returns all the cards, if any has come or gone since the last call.
func (d *directory) takeChange() (cards []card, changed bool) {
	for _, c := range d.all() {
		if !d.mayBeHub(c.key) {
			d.remove(c.key)
		}
	}
	d.mu.Lock()
	changed, d.changed = d.changed, false
	d.mu.Unlock()
	return d.all(), changed
}

// signOwn renews this hub's card, if its addresses have changed or it needs other members. After a restore, or if the clock
// has been set back, peers may hold a card with a greater serial. They then pass that card to the hub, which outbids it.
func (d *directory) signOwn(now time.Time, needed []op.Key) {
	m := d.mesh
	last := d.cardOf(m.key)
	var summoned []keyPrefix
	for _, k := range slices.SortedFunc(slices.Values(needed), op.Key.Compare)[:min(len(needed), summonedInCard)] {
		summoned = append(summoned, prefixOf(k))
	}
	// Every device fetches each new card, so one is not signed for every member that has come.
	isSummoned := func(p keyPrefix) bool { return slices.Contains(last.summoned, p) }
	isCovered := len(slices.DeleteFunc(slices.Clone(summoned), isSummoned)) == 0
	isSummonsCurrent := isCovered && 2*len(summoned) >= len(last.summoned)
	if addrs := m.cardAddrs(last.addrs); len(addrs) > 0 && (!slices.Equal(addrs, last.addrs) || !isSummonsCurrent) {
		d.add(signCard(m.config.Signer, m.config.DB, max(uint64(max(now.UnixMilli(), 0)), last.serial+1), addrs, summoned...))
	}
}

// summoners is a few of the hubs whose cards summon this device, of different families if there are any.
func (d *directory) summoners(cards []card) (hubs []op.Key) {
	const most = 2
	own := prefixOf(d.mesh.key)
	cards = slices.DeleteFunc(slices.Clone(cards), func(c card) bool { return !slices.Contains(c.summoned, own) })
	for _, c := range d.inTurns(shuffled(cards))[:min(len(cards), most)] {
		hubs = append(hubs, c.key)
	}
	return hubs
}

// appendHeld appends what an Ask says of the cards that the device has.
func (d *directory) appendHeld(note []byte) []byte {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	note = append(note, salt...)
	for _, c := range d.all() {
		print := c.fingerprint(salt)
		note = append(note, print[:]...)
	}
	return note
}

// answer is a note with the cards that an asker at some address lacks, or nil if there are none.
func (d *directory) answer(held []byte, asker netip.Addr) []byte {
	salt, prints := held[:min(len(held), saltBytes)], map[fingerprint]bool{}
	for rest := held[len(salt):]; len(rest) >= len(fingerprint{}); rest = rest[len(fingerprint{}):] {
		prints[fingerprint(rest)] = true
	}
	lacked := slices.DeleteFunc(d.all(), func(c card) bool {
		return prints[c.fingerprint(salt)] || !d.mesh.isHub(c.key) || !c.mayBeToldBy(asker)
	})
	if len(lacked) == 0 {
		return nil
	}
	note := []byte{noteHubs}
	for _, c := range d.inTurns(shuffled(lacked))[:min(len(lacked), cardsInNote)] {
		if longer := codec.AppendBytes(note, c.encoded); len(longer) <= limit.NoteBytes {
			note = longer
		}
	}
	return note
}

// told takes in an answer.
func (d *directory) told(body []byte, teller netip.Addr) error {
	r := codec.NewReader(body)
	for n := 0; n < cardsInNote && r.Len() > 0; n++ {
		if c, ok := decodeCard(r.Bytes(cardBytes, "a card's length")); ok && c.mayBeToldBy(teller) {
			d.add(c)
		}
	}
	return r.Finish()
}

// Hubs returns the hubs' cards, to be passed to the next Start. With discovery off that is Config.Hubs.
func (m *Mesh) Hubs() (encoded [][]byte) {
	if m.discovery == nil {
		return m.config.Hubs
	}
	for _, c := range m.discovery.hubs.all() {
		encoded = append(encoded, c.encoded)
	}
	return encoded
}
