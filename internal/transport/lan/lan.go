//go:build !js

package lan

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/libp2p/zeroconf/v2"
)

const (
	domain    = "local"
	txtPrefix = "addr="
	// browseTime is how long Browse listens. Listening all the time would keep
	// whatever anyone announces, and make every replica ask every minute.
	browseTime = 2 * time.Second
	// mostFound bounds one Browse.
	mostFound = 64
)

// Announce answers queries for service with addrs until stop is called.
// The port and ip fill records that DNS-SD requires; only addrs are used.
func Announce(service string, ip netip.Addr, port int, addrs []string) (stop func(), err error) {
	txt := make([]string, len(addrs))
	for i, a := range addrs {
		txt[i] = txtPrefix + a
	}
	name := strings.ToLower(rand.Text()[:12])
	server, err := zeroconf.RegisterProxy(name, service, domain, port, name, []string{ip.String()}, txt, multicastInterfaces())
	if err != nil {
		return nil, fmt.Errorf("mDNS: %w", err)
	}
	return server.Shutdown, nil
}

// Browse asks once who announces service, and calls found with each one's addresses.
func Browse(ctx context.Context, service string, found func(addrs []string)) error {
	ctx, cancel := context.WithTimeout(ctx, browseTime)
	defer cancel()
	entries, done := make(chan *zeroconf.ServiceEntry), make(chan error, 1)
	go func() {
		done <- zeroconf.Browse(ctx, service, domain, entries, zeroconf.SelectIfaces(multicastInterfaces()))
	}()
	for n := 0; ; n++ {
		select {
		case err := <-done:
			if err != nil {
				return fmt.Errorf("mDNS: %w", err)
			}
			return nil
		case e, ok := <-entries:
			if !ok {
				entries = nil
			} else if n >= mostFound {
				cancel()
			} else {
				found(addrsIn(e.Text))
			}
		}
	}
}

func addrsIn(txt []string) (addrs []string) {
	for _, s := range txt {
		if a, ok := strings.CutPrefix(s, txtPrefix); ok {
			addrs = append(addrs, a)
		}
	}
	return addrs
}
