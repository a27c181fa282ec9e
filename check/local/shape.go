package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// isolated is set for a process that Isolate has started.
const isolated = "TIDEWATCH_CHECK_ISOLATED"

// Isolate runs this program again in a network namespace of its own, whose loopback
// it may shape. It reports false if this is that run, or if no namespace can be had.
func Isolate(ctx context.Context) (ran bool, err error) {
	self, err := os.Executable()
	if os.Getenv(isolated) != "" || err != nil || exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up && tc qdisc add dev lo root htb").Run() != nil {
		return false, nil
	}
	cmd := exec.CommandContext(ctx, "unshare", append([]string{"--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh", self}, os.Args[1:]...)...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	return true, cmd.Run()
}

// errShared is why a process that Isolate did not start shapes nothing.
var errShared = errors.New("shaping a link needs root, unshare and tc, and the scenarios command")

// shape has the kernel put all that a replica sends to its peers through one queue,
// which takes so many bytes a second, holds a third of a second's, and drops the rest.
func (n *network) shape(replica int, listen string, rate int) (undo func(), err error) {
	if os.Getenv(isolated) == "" {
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
