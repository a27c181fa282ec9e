package local

import (
	"errors"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/check/netns"
)

// The percentages of the packets between replicas that a lan loses, as a rule and when it is congested.
const (
	usualLoss     = 2
	congestedLoss = 20
)

// A lan gives each replica a network namespace of its own, on one bridge. Replicas that discover each other
// would go round any proxy, so here packets are dropped by nftables. The clients and the liars lose none.
type lan struct {
	hosts []*netns.Host
}

// newLAN must be called in a process that netns.Isolate has started. After an error, the caller still closes the lan.
func newLAN(replicas int) (*lan, error) {
	l := &lan{}
	if !netns.IsIsolated() {
		return l, errors.New("a run with discovery needs root, unshare, nsenter, ip, tc and nft")
	}
	if err := netns.Shell("ip link add lan type bridge; ip addr add 10.201.0.1/24 dev lan; ip link set lan up"); err != nil {
		return l, err
	}
	for i := range replicas {
		port := fmt.Sprint("port", i)
		h, err := netns.NewHost(fmt.Sprint("10.201.0.", 10+i), port)
		if err != nil {
			return l, err
		}
		l.hosts = append(l.hosts, h)
		if err := netns.Shell("ip link set " + port + " master lan"); err != nil {
			return l, err
		}
	}
	return l, l.filter(nil, usualLoss)
}

// filter replaces each host's rules. Nothing is blocked if blocked is nil.
func (l *lan) filter(blocked func(from, to int) bool, lossPercent int) error {
	for to, h := range l.hosts {
		rules := []string{"flush ruleset", "add table ip faults", "add chain ip faults input { type filter hook input priority 0; }"}
		for from, sender := range l.hosts {
			rule := "add rule ip faults input ip saddr " + sender.IP
			if blocked != nil && blocked(from, to) {
				rules = append(rules, rule+" drop")
			} else if from != to {
				rules = append(rules, fmt.Sprintf("%s numgen random mod 100 < %d drop", rule, lossPercent))
			}
		}
		if err := h.Shell("nft '" + strings.Join(rules, "; ") + "'"); err != nil {
			return err
		}
	}
	return nil
}

func (l *lan) close() {
	for _, h := range l.hosts {
		h.Close()
	}
}
