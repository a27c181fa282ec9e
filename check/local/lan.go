package local

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
)

// The percentages of the packets between replicas that a lan loses, as a rule and when it is congested.
const (
	usualLoss     = 2
	congestedLoss = 20
)

// A lan gives each replica a network namespace of its own, on one bridge. Replicas that discover each other
// would go round any proxy, so here packets are dropped by nftables. The clients and the liars lose none.
type lan struct {
	hosts []*host
}

// A host is a namespace, which lasts as long as the process that holds it.
type host struct {
	ip     string
	holder *exec.Cmd
	stdin  io.Closer // The holder ends when this is closed, also if the checker dies.
}

// newLAN must be called in a process that Isolate has started. After an error, the caller still closes the lan.
func newLAN(replicas int) (*lan, error) {
	l := &lan{}
	if os.Getenv(isolated) == "" {
		return l, errors.New("a run with discovery needs root, unshare, nsenter, ip, tc and nft")
	}
	if err := shell(nil, "ip link add lan type bridge; ip addr add 10.201.0.1/24 dev lan; ip link set lan up"); err != nil {
		return l, err
	}
	for i := range replicas {
		h, err := newHost(fmt.Sprint("10.201.0.", 10+i))
		if err != nil {
			return l, err
		}
		l.hosts = append(l.hosts, h)
		attach := fmt.Sprintf("ip link add port%d type veth peer name eth0 netns %d; ip link set port%[1]d master lan up", i, h.holder.Process.Pid)
		if err := shell(nil, attach); err != nil {
			return l, err
		}
		// One segment to a packet, so that a drop loses what it would on a real link.
		if err := shell(h.enter(), "ip link set lo up; ip addr add "+h.ip+"/24 dev eth0; ip link set eth0 gso_max_segs 1 up"); err != nil {
			return l, err
		}
	}
	return l, l.filter(nil, usualLoss)
}

func newHost(ip string) (*host, error) {
	h := &host{ip: ip, holder: exec.Command("unshare", "--net", "sh", "-c", "echo ready; exec cat")}
	stdin, err := h.holder.StdinPipe()
	if err != nil {
		return nil, err
	}
	h.stdin = stdin
	stdout, err := h.holder.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := h.holder.Start(); err != nil {
		return nil, err
	}
	_, err = bufio.NewReader(stdout).ReadString('\n')
	return h, err
}

// enter is the command that runs another in the host's namespace.
func (h *host) enter() []string {
	return []string{"nsenter", "--net", "--target", fmt.Sprint(h.holder.Process.Pid)}
}

// filter replaces each host's rules. Nothing is blocked if blocked is nil.
func (l *lan) filter(blocked func(from, to int) bool, lossPercent int) error {
	for to, h := range l.hosts {
		rules := []string{"flush ruleset", "add table ip faults", "add chain ip faults input { type filter hook input priority 0; }"}
		for from, sender := range l.hosts {
			rule := "add rule ip faults input ip saddr " + sender.ip
			if blocked != nil && blocked(from, to) {
				rules = append(rules, rule+" drop")
			} else if from != to {
				rules = append(rules, fmt.Sprintf("%s numgen random mod 100 < %d drop", rule, lossPercent))
			}
		}
		if err := shell(h.enter(), "nft '"+strings.Join(rules, "; ")+"'"); err != nil {
			return err
		}
	}
	return nil
}

func (l *lan) close() {
	for _, h := range l.hosts {
		h.stdin.Close()
		h.holder.Wait()
	}
}

// shell runs a script under a wrapper, which may be empty.
func shell(wrapper []string, script string) error {
	argv := append(wrapper, "sh", "-ec", script)
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return nil
}
