package peering

import "net/netip"

// rememberedVisits is the length of a Visits. An attacker needs about as many
// networks in order to call from none of them twice.
const rememberedVisits = 1024

// NetworkOf is the block of addresses that one caller can be expected to hold.
// One IPv6 customer has at least a /64, and often a /56.
func NetworkOf(ip netip.Addr) netip.Prefix {
	ip = ip.Unmap()
	network, _ := ip.Prefix(min(ip.BitLen(), 56))
	return network
}

// Visits remembers which networks the latest callers who were let in came from.
// Keys are free and networks are not, so places for unknown callers are shared by
// network. Counting past visits, and not only the places that are held now, keeps
// a caller from starting afresh by hanging up. The zero value is empty.
type Visits struct {
	order  []netip.Prefix // oldest first
	counts map[netip.Prefix]int
}

// Add records a visit, and forgets the oldest if there are too many.
func (v *Visits) Add(from netip.Prefix) {
	if v.counts == nil {
		v.counts = map[netip.Prefix]int{}
	}
	v.order = append(v.order, from)
	v.counts[from]++
	if len(v.order) <= rememberedVisits {
		return
	}
	forgotten := v.order[0]
	v.order = v.order[1:]
	v.counts[forgotten]--
	if v.counts[forgotten] == 0 {
		delete(v.counts, forgotten)
	}
}

// Count is how many of the remembered visits came from a network.
func (v *Visits) Count(from netip.Prefix) int { return v.counts[from] }
