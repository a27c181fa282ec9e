//go:build !linux

package lan

import (
	"net"
	"net/netip"
)

// listWithoutNetlink has no second way to ask here.
func listWithoutNetlink() ([]net.Interface, []netip.Addr) { return nil, nil }
