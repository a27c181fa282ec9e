// Package netns makes the network namespaces in which replicas run with discovery. They need root, unshare, nsenter, ip, tc and nft.
package netns

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// isolated is set for a process that Isolate has started.
const isolated = "TIDEWATCH_CHECK_ISOLATED"

// Isolate runs this program again in a network namespace of its own, which it may
// change as it likes. It reports false if this is that run, or if no namespace can be had.
func Isolate(ctx context.Context) (ran bool, err error) {
	return IsolateWith(ctx, os.Stdout, os.Args[1:]...)
}

// IsolateWith is Isolate with other arguments, and another place for what the program prints.
func IsolateWith(ctx context.Context, out io.Writer, args ...string) (ran bool, err error) {
	self, err := os.Executable()
	if IsIsolated() || err != nil || exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up && tc qdisc add dev lo root htb").Run() != nil {
		return false, nil
	}
	cmd := exec.CommandContext(ctx, "unshare", append([]string{"--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh", self}, args...)...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout = out
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	return true, cmd.Run()
}

// IsIsolated reports whether Isolate has started this process. No other process may change its network.
func IsIsolated() bool { return os.Getenv(isolated) != "" }

// A Host is a namespace, which lasts as long as the process that holds it.
type Host struct {
	IP     string
	holder *exec.Cmd
	stdin  io.Closer // The holder ends when this is closed, also if the checker dies.
}

// NewHost makes a namespace whose eth0 has an address in a /24. The other end of its cable is port, in this process's namespace.
func NewHost(ip, port string) (*Host, error) {
	h := &Host{IP: ip, holder: exec.Command("unshare", "--net", "sh", "-c", "echo ready; exec cat")}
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
	if _, err = bufio.NewReader(stdout).ReadString('\n'); err == nil {
		err = Shell(fmt.Sprintf("ip link add %s type veth peer name eth0 netns %d; ip link set %[1]s up", port, h.holder.Process.Pid))
	}
	if err == nil {
		// One segment to a packet, so that a drop loses what it would on a real link.
		err = h.Shell("ip link set lo up; ip addr add " + ip + "/24 dev eth0; ip link set eth0 gso_max_segs 1 up")
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

// Enter is the command that runs another in the host's namespace.
func (h *Host) Enter() []string {
	return []string{"nsenter", "--net", "--target", fmt.Sprint(h.holder.Process.Pid)}
}

// Shell runs a script in the host's namespace.
func (h *Host) Shell(script string) error { return shell(h.Enter(), script) }

// Close ends the namespace, once the programs in it have ended.
func (h *Host) Close() {
	h.stdin.Close()
	h.holder.Wait()
}

// Shell runs a script in this process's namespace.
func Shell(script string) error { return shell(nil, script) }

func shell(wrapper []string, script string) error {
	argv := append(wrapper, "sh", "-ec", script)
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return nil
}
