package lan

import (
	"context"
	"errors"
	"net/netip"
)

// Announce fails, since a browser cannot multicast.
func Announce(string, netip.Addr, int, []string) (stop func(), err error) {
	return nil, errors.ErrUnsupported
}

// Browse finds nobody, for the same reason.
func Browse(context.Context, string, func(addrs []string)) error { return nil }
