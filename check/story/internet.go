package story

import (
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/check/netns"
)

const (
	peerPort = ":7400"
	// routerIP is the checker's own address among the hubs, at which the lying hubs listen.
	routerIP = "10.202.0.1"
)

// An internet joins hubs with open ports, and phones that are each behind a NAT of their own. It is made in the checker's
// namespace, which is the router and can call every API. Each phone loses 2% of the packets that it sends and gets.
type internet struct {
	hosts []*netns.Host
}

func newInternet() *internet {
	require(netns.IsIsolated(), "phones behind NAT need root, unshare, nsenter, ip, tc and nft")
	must(netns.Shell(`
		echo 1 > /proc/sys/net/ipv4/ip_forward
		ip link add open type bridge; ip addr add ` + routerIP + `/16 dev open; ip link set open up
		nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }'
		nft 'add table ip wall; add chain ip wall through { type filter hook forward priority 0; }; add chain ip wall in { type filter hook input priority 0; }'
		nft 'add rule ip wall through ip daddr 192.168.0.0/16 ct state new drop; add rule ip wall in ip daddr 10.202.1.0/24 ct state new drop'
		nft 'add rule ip wall through ip saddr 192.168.0.0/16 numgen random mod 100 < 2 drop; add rule ip wall through ip daddr 192.168.0.0/16 numgen random mod 100 < 2 drop'`))
	return &internet{}
}

func (n *internet) add(ip string) (h *netns.Host, port string) {
	port = fmt.Sprint("port", len(n.hosts))
	h, err := netns.NewHost(ip, port)
	must(err)
	n.hosts = append(n.hosts, h)
	return h, port
}

// openHost is a host that anyone can call.
func (n *internet) openHost() *netns.Host {
	h, port := n.add(fmt.Sprint("10.202.0.", 10+len(n.hosts)))
	must(netns.Shell("ip link set " + port + " master open"))
	must(h.Shell("ip route add default via " + routerIP))
	return h
}

// hiddenHost is a host that only the checker can call. Its calls seem to come from an outside address of its own, at a random port.
func (n *internet) hiddenHost() *netns.Host {
	home, outside := fmt.Sprint("192.168.", len(n.hosts)), fmt.Sprint("10.202.1.", 1+len(n.hosts))
	h, port := n.add(home + ".2")
	must(netns.Shell(fmt.Sprintf("ip addr add %s.1/24 dev %s; ip addr add %s/32 dev open; nft add rule ip nat out ip saddr %s snat to %[3]s random", home, port, outside, h.IP)))
	must(h.Shell("ip route add default via " + home + ".1"))
	return h
}

// cutOff drops all that passes between a host and some addresses or networks. The checker still reaches the host's API.
func cutOff(h *netns.Host, from ...string) (heal func()) {
	set := "{ " + strings.Join(from, ", ") + " }"
	must(h.Shell(fmt.Sprintf(`nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip saddr %s drop'
		nft 'add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out ip daddr %[1]s drop'`, set)))
	return func() { must(h.Shell("nft delete table ip cut")) }
}

func (n *internet) close() {
	for _, h := range n.hosts {
		h.Close()
	}
}
