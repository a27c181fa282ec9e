package local

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"tidewatch.example/tidewatch/check/netns"
)

// errShared is why a process that netns.Isolate did not start shapes nothing.
var errShared = errors.New("shaping a link needs root, unshare and tc, and the scenarios command")

// shape has the kernel put all that a replica sends to its peers through one queue,
// which takes so many bytes a second, holds a third of a second's, and drops the rest.
func (n *network) shape(replica int, listen string, rate int) (undo func(), err error) {
	if !netns.IsIsolated() {
		return nil, errShared
	}
	const filter = "tc filter add dev lo parent 1: protocol ip u32 match ip %s %s 0xffff flowid 1:1"
	port := func(addr string) string { return addr[strings.LastIndexByte(addr, ':')+1:] }
	script := []string{
		"ip link set lo mtu 1500 gso_max_segs 1",
		"tc qdisc add dev lo root handle 1: htb",
		fmt.Sprintf("tc class add dev lo parent 1: classid 1:1 htb rate %dbit", 8*rate),
		fmt.Sprintf("tc qdisc add dev lo parent 1:1 bfifo limit %d", rate/3),
		fmt.Sprintf(filter, "sport", port(listen)),
	}
	for listener, ends := range n.listeners {
		if ends[0] == replica {
			script = append(script, fmt.Sprintf(filter, "dport", port(listener.Addr().String())))
		}
	}
	if out, err := exec.Command("sh", "-ec", strings.Join(script, "\n")).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("shaping an uplink: %w: %s", err, out)
	}
	n.reset(replica)
	return func() {
		exec.Command("sh", "-c", "tc qdisc del dev lo root; ip link set lo mtu 65536 gso_max_segs 65535").Run()
	}, nil
}
