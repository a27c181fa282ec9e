package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"
	mafmt "github.com/multiformats/go-multiaddr-fmt"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An Addr says where a peer is, and perhaps who. It is comparable, and
// marshals as text.
type Addr struct {
	Key op.Key // zero if it is to be learnt in the handshake
	at  string // a valid multiaddr in binary, without the key
}

// SamePlace reports whether two addresses differ in their keys at most.
func (a Addr) SamePlace(b Addr) bool { return a.at == b.at }

// NamesOneHost is false of a wildcard, multicast or broadcast address, at which no other device can dial this one.
func (a Addr) NamesOneHost() bool {
	ip := ipOf(a.multiaddr())
	return !ip.IsValid() || ip.IsGlobalUnicast() || ip.IsLoopback() || ip.Is4() && ip.IsLinkLocalUnicast()
}

var (
	hostPattern = mafmt.Or(mafmt.IP, mafmt.DNS)
	tcpPattern  = mafmt.And(hostPattern, mafmt.Base(ma.P_TCP))
	// relayPattern is a relay's address and key, and then "through it".
	relayPattern = mafmt.And(mafmt.IP, mafmt.Base(ma.P_TCP), mafmt.Base(ma.P_P2P), mafmt.Base(ma.P_CIRCUIT))
)

// ParseAddr accepts HOST:PORT, a multiaddr (TCP, or a circuit through a
// TCP relay) with or without /p2p/ID, and either of them after KEY@.
func ParseAddr(s string) (Addr, error) {
	a, err := parseAddr(s)
	if err != nil {
		return Addr{}, fmt.Errorf("address %q: %w (write HOST:PORT, KEY@HOST:PORT or a multiaddr)", s, err)
	}
	return a, nil
}

func parseAddr(s string) (a Addr, err error) {
	if key, rest, ok := strings.Cut(s, "@"); ok {
		if a.Key, err = op.ParseKey(key); err != nil {
			return a, err
		}
		s = rest
	}
	if !strings.HasPrefix(s, "/") {
		if s, err = spellMultiaddr(s); err != nil {
			return a, err
		}
	}
	full, err := ma.NewMultiaddr(s)
	if err != nil {
		return a, err
	}
	at, id := peer.SplitAddr(full)
	if id != "" {
		named, err := keyOf(id)
		if err != nil {
			return a, err
		}
		if a.Key != (op.Key{}) && a.Key != named {
			return a, errors.New("it names two keys")
		}
		a.Key = named
	}
	return newAddr(a.Key, at)
}

// spellMultiaddr turns HOST:PORT into a multiaddr. No host is every interface.
func spellMultiaddr(hostPort string) (string, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return "", err
	}
	if strings.Contains(hostPort, "/") {
		return "", errors.New("stray slash")
	}
	if host == "" {
		host = "0.0.0.0"
	}
	kind := "dns"
	if ip, err := netip.ParseAddr(host); err == nil {
		kind = "ip6"
		if ip.Is4() {
			kind = "ip4"
		}
	}
	return "/" + kind + "/" + host + "/tcp/" + port, nil
}

func newAddr(key op.Key, at ma.Multiaddr) (Addr, error) {
	if !tcpPattern.Matches(at) && !relayPattern.Matches(at) {
		return Addr{}, errors.New("it is neither TCP nor a circuit through a TCP relay")
	}
	if host := at[0].Value(); mafmt.DNS.Matches(at[:1]) && strings.ContainsFunc(host, notInHostName) {
		return Addr{}, errors.New("bad host name")
	}
	return Addr{key, string(at.Bytes())}, nil
}

func notInHostName(r rune) bool {
	return !('a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' || r == '.' || r == '_')
}

func (a Addr) multiaddr() ma.Multiaddr {
	at, _ := ma.NewMultiaddrBytes([]byte(a.at)) // nil for the zero Addr
	return at
}

// String is what ParseAddr reads.
func (a Addr) String() string {
	if a.Key == (op.Key{}) {
		return spell(a.multiaddr())
	}
	return a.Key.String() + "@" + spell(a.multiaddr())
}

// MarshalText is String.
func (a Addr) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText is ParseAddr.
func (a *Addr) UnmarshalText(s []byte) (err error) {
	*a, err = ParseAddr(string(s))
	return err
}

// spell writes HOST:PORT where that says the same as the multiaddr.
func spell(at ma.Multiaddr) string {
	if tcpPattern.Matches(at) {
		short := net.JoinHostPort(at[0].Value(), at[1].Value())
		if long, _ := spellMultiaddr(short); long == at.String() {
			return short
		}
	}
	return at.String()
}

// ipOf is the address that packets for at go to: for a circuit, the relay's.
func ipOf(at ma.Multiaddr) netip.Addr {
	if len(at) == 0 {
		return netip.Addr{}
	}
	ip, _ := manet.ToIP(at)
	addr, _ := netip.AddrFromSlice(ip)
	return addr.Unmap()
}

func portOf(at ma.Multiaddr) uint16 { return binary.BigEndian.Uint16(at[1].RawValue()) }

func isRelayed(at ma.Multiaddr) bool {
	_, err := at.ValueForProtocol(ma.P_CIRCUIT)
	return err == nil
}

var errKeyType = errors.New("the peer's identity is not an Ed25519 key")

// keyOf returns the device key that a libp2p peer id spells out.
func keyOf(id peer.ID) (op.Key, error) {
	public, err := id.ExtractPublicKey()
	if err != nil {
		return op.Key{}, errKeyType
	}
	return keyOfPublic(public)
}

func keyOfPublic(public crypto.PubKey) (op.Key, error) {
	if public.Type() != crypto.Ed25519 {
		return op.Key{}, errKeyType
	}
	raw, _ := public.Raw() // cannot fail for Ed25519
	if key := op.Key(raw); key.Usable() {
		return key, nil
	}
	return op.Key{}, errors.New("the peer's key is one that anybody could sign for")
}

func idOf(key op.Key) peer.ID {
	public, _ := crypto.UnmarshalEd25519PublicKey(key[:]) // checks only the length
	id, _ := peer.IDFromPublicKey(public)
	return id
}
