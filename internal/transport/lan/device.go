// Package lan finds this device's addresses, and announces and finds replicas on the local network by
// multicast DNS. Anyone there can forge an answer, so what it finds are only hints.
package lan

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// given is what SetAddrs was last told. It belongs to the process, as the device's addresses do.
var given atomic.Pointer[[]netip.Addr]

// SetAddrs says what this device's addresses are, for an app that knows better than Go can find out. With none, the system is asked again.
func SetAddrs(addrs []netip.Addr) { given.Store(&addrs) }

// Addrs returns the addresses at which this device can be dialled, with loopback last.
func Addrs() []netip.Addr {
	var all []netip.Addr
	if set := given.Load(); set != nil && len(*set) > 0 {
		all = *set
	} else {
		all = systemAddrs()
	}
	var addrs []netip.Addr
	for _, isOfKind := range []func(netip.Addr) bool{netip.Addr.IsGlobalUnicast, isSelfAssigned, netip.Addr.IsLoopback} {
		addrs = append(addrs, slices.DeleteFunc(slices.Clone(all), func(ip netip.Addr) bool { return !isOfKind(ip) })...)
	}
	return addrs
}

// isSelfAssigned is true of what a device takes on a network without DHCP. IPv6's kind cannot be dialled without a zone.
func isSelfAssigned(ip netip.Addr) bool { return ip.Is4() && ip.IsLinkLocalUnicast() }

func systemAddrs() (addrs []netip.Addr) {
	networks, err := net.InterfaceAddrs()
	if err != nil {
		_, addrs = listWithoutNetlink()
	}
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil {
			addrs = append(addrs, prefix.Addr())
		}
	}
	return addrs
}

// multicastInterfaces returns those that are up.
func multicastInterfaces() []net.Interface {
	all, err := net.Interfaces()
	if err != nil {
		all, _ = listWithoutNetlink()
	}
	const wanted = net.FlagUp | net.FlagMulticast
	return slices.DeleteFunc(all, func(i net.Interface) bool { return i.Flags&wanted != wanted })
}
