package transport

import (
	"net/netip"

	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A note's first byte says what it is. An empty note is a beat, and an unknown
// one is ignored.
const (
	noteHello       = 1 + iota // where I see you, and where I can be reached
	noteAsk                    // tell me of peers
	notePeers                  // here are some
	noteFull                   // I have no room for this link
	notePass                   // I have read the database: see pass.go
	noteChallenge              // so have I; show your credentials
	noteCredentials            // here is a part of them, or with nothing more, that was all
	noteValues                 // a message about erasable values: see Config.Values
	noteHail                   // if you are there, send a beat: see twins.go and beats.go
	noteHubs                   // here are the hubs' cards that you lack: see directory.go
	noteCallMe                 // see whether you can call me at this port: see callback.go
	noteOtherHubs              // I have so many hubs besides you: see claim.go
	notePack                   // I take packed frames: see packing.go
	notePacked                 // the next frame is one
)

const (
	peersInNote  = 16
	addrsForPeer = 4
	addrBytes    = 100 // a circuit through an IPv6 relay takes 63
)

// A contact is one peer's addresses, all with its key.
type contact []Addr

type hello struct {
	observed ma.Multiaddr // nil if it is not one that we know
	addrs    contact
}

func (h hello) encode() []byte {
	return appendAddrs(codec.AppendBytes([]byte{noteHello}, h.observed.Bytes()), h.addrs)
}

func decodeHello(body []byte, from op.Key) (h hello, err error) {
	r := codec.NewReader(body)
	h.observed, _ = ma.NewMultiaddrBytes(r.Bytes(addrBytes, "an address's length"))
	h.addrs = readAddrs(&r, from)
	return h, r.Finish()
}

func encodePeers(peers []contact) []byte {
	b := codec.AppendInt([]byte{notePeers}, len(peers))
	for _, c := range peers {
		b = appendAddrs(append(b, c[0].Key[:]...), c)
	}
	return b
}

func decodePeers(body []byte) (peers []contact, err error) {
	r := codec.NewReader(body)
	for range r.Count(peersInNote, len(op.Key{})+1, "the number of peers") {
		var k op.Key
		r.Fill(k[:])
		if c := readAddrs(&r, k); len(c) > 0 && k != (op.Key{}) {
			peers = append(peers, c)
		}
	}
	return peers, r.Finish()
}

func appendAddrs(b []byte, c contact) []byte {
	b = codec.AppendInt(b, len(c))
	for _, a := range c {
		b = codec.AppendBytes(b, a.at)
	}
	return b
}

// readAddrs skips addresses of kinds that it does not know.
func readAddrs(r *codec.Reader, k op.Key) (c contact) {
	for range r.Count(addrsForPeer, 1, "the number of addresses") {
		at, err := ma.NewMultiaddrBytes(r.Bytes(addrBytes, "an address's length"))
		if err != nil {
			continue
		}
		if a, err := newAddr(k, at); err == nil {
			c = append(c, a)
		}
	}
	return c
}

// toldBy keeps the addresses that someone at teller may send us to. A peer on
// the internet cannot make us probe our own network or machine, or look up names.
func (c contact) toldBy(teller netip.Addr) (kept contact) {
	for _, a := range c {
		ip := ipOf(a.multiaddr())
		if len(kept) < addrsForPeer && (ip.IsGlobalUnicast() || ip.IsLoopback()) && reach(ip) >= reach(teller) {
			kept = append(kept, a)
		}
	}
	return kept
}

// mayName is toldBy for one address that has not been checked yet.
func mayName(teller, named ma.Multiaddr) bool {
	a, err := newAddr(op.Key{}, named)
	return err == nil && len(contact{a}.toldBy(ipOf(teller))) > 0
}

// reach orders addresses by how far away they mean the same thing.
func reach(ip netip.Addr) int {
	switch {
	case ip.IsLoopback():
		return 0
	case ip.IsPrivate(), ip.IsLinkLocalUnicast(), carrierNAT.Contains(ip):
		return 1
	}
	return 2
}

func isPublic(ip netip.Addr) bool { return reach(ip) == 2 }

var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// seenAt fills in the wildcard addresses of a peer whose packets come from remote.
func (c contact) seenAt(remote ma.Multiaddr) (filled contact) {
	for _, a := range c {
		if at := a.multiaddr(); manet.IsIPUnspecified(at) && !isRelayed(remote) && at[0].Code() == remote[0].Code() {
			a.at = string(ma.Join(remote[:1], at[1:]).Bytes())
		}
		filled = append(filled, a)
	}
	return filled
}
