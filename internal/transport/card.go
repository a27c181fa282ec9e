package transport

import (
	"cmp"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// A card is a hub's signed word of where it can be called. Other addresses are never passed on as
// hearsay. A card is, since a liar can neither forge one nor change one.
type card struct {
	key    op.Key
	serial uint64 // A hub's later card has a greater serial.
	addrs  contact
	// summoned is the members that a restored hub must hear from. It cannot call those behind NAT, so they call it.
	summoned []keyPrefix
	encoded  []byte
}

// A keyPrefix names a member in a card.
type keyPrefix [4]byte

func prefixOf(k op.Key) keyPrefix { return keyPrefix(k[:]) }

const (
	summonedInCard = 256
	cardBytes      = 1536 // the most that an encoded card has
)

func signedPart(db op.ID, body []byte) []byte {
	return slices.Concat([]byte("tidewatch hub card\x00"), db[:], body)
}

func signCard(s *op.Signer, db op.ID, serial uint64, addrs contact, summoned ...keyPrefix) card {
	key, seed := s.Key(), s.Seed()
	body := codec.AppendInt(appendAddrs(codec.AppendInt(key[:], serial), addrs), len(summoned))
	for _, prefix := range summoned {
		body = append(body, prefix[:]...)
	}
	signature := ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), signedPart(db, body))
	return card{key, serial, addrs, summoned, append(body, signature...)}
}

// decodeCard reports false of a card that is malformed, or names no address that this build knows. It does not check the signature.
func decodeCard(encoded []byte) (c card, ok bool) {
	const lastSerial = 1 << 62
	c.encoded = slices.Clone(encoded)
	r := codec.NewReader(encoded)
	r.Fill(c.key[:])
	c.serial = r.AtMost(lastSerial, "a card's serial")
	c.addrs = readAddrs(&r, c.key)
	c.summoned = make([]keyPrefix, r.Count(summonedInCard, len(keyPrefix{}), "the number of members summoned"))
	for i := range c.summoned {
		r.Fill(c.summoned[i][:])
	}
	r.Fill(make([]byte, ed25519.SignatureSize))
	return c, r.Finish() == nil && len(c.addrs) > 0 && c.key.Usable()
}

func (c card) isSignedFor(db op.ID) bool {
	end := len(c.encoded) - ed25519.SignatureSize
	return ed25519.Verify(c.key[:], signedPart(db, c.encoded[:end]), c.encoded[end:])
}

// mayBeToldBy is contact.toldBy for a card, which is passed on whole or not at all.
func (c card) mayBeToldBy(teller netip.Addr) bool { return len(c.addrs.toldBy(teller)) == len(c.addrs) }

// cardAddrs is where a hub should say that it can be called, given what its last card says. A hub behind a forwarded
// port learns its address only from those who have called it. Only the addresses that reach furthest are named.
func (m *Mesh) cardAddrs(last contact) contact {
	addrs := m.calledAddrs()
	if len(addrs) == 0 && len(last) > 0 && !slices.Contains(m.interfaceContact(), last[0]) {
		addrs = last[:1] // Nobody has called since the start.
	}
	addrs = slices.Concat(addrs, m.interfaceContact())
	for _, teller := range []string{"192.0.2.1", "10.0.0.1", "127.0.0.1"} { // on the internet, on a local network, and on this machine
		var kept contact
		for _, a := range addrs {
			if len(kept) < addrsForPeer && !slices.Contains(kept, a) {
				kept = append(kept, contact{a}.toldBy(netip.MustParseAddr(teller))...)
			}
		}
		if len(kept) > 0 {
			return kept
		}
	}
	return nil
}

// calledAddrs has, for each reach, the address at which members from the most networks say that they have called this device.
func (m *Mesh) calledAddrs() (addrs contact) {
	type vote struct {
		at   Addr
		from netip.Prefix
	}
	hasVoted, votes := map[vote]bool{}, map[Addr]int{}
	for _, l := range m.Links() {
		at, from := l.calledAt.Load(), ipOf(l.pipe.remote)
		if at == nil || !m.isMember(l.Peer()) || reach(ipOf(at.multiaddr())) != reach(from) {
			continue
		}
		if v := (vote{*at, peering.NetworkOf(from)}); !hasVoted[v] {
			hasVoted[v] = true
			votes[*at]++
		}
	}
	for a := range votes {
		addrs = append(addrs, a)
	}
	reachOf := func(a Addr) int { return reach(ipOf(a.multiaddr())) }
	slices.SortFunc(addrs, func(a, b Addr) int {
		return cmp.Or(reachOf(b)-reachOf(a), votes[b]-votes[a], strings.Compare(a.at, b.at))
	})
	return slices.CompactFunc(addrs, func(a, b Addr) bool { return reachOf(a) == reachOf(b) })
}
