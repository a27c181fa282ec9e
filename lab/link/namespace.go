//go:build linux

package link

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ErrUnavailable marks a machine that does not allow the lossy link.
var ErrUnavailable = errors.New("the lossy link needs /dev/net/tun and a private network namespace " +
	"(as root, or where unprivileged user namespaces are allowed); --link none runs without it")

const (
	tunName = "lossy"
	// outerVariable names the namespace that Isolate's caller was in.
	outerVariable = "TIDEWATCH_LAB_OUTER_NETNS"
)

func namespace() string {
	name, _ := os.Readlink("/proc/self/ns/net")
	return name
}

// Isolate starts cmd in a new network namespace, in which it may call Start.
// Nothing in there can reach, or be reached from, any other network.
func Isolate(cmd *exec.Cmd) error {
	cmd.Env = append(cmd.Environ(), outerVariable+"="+namespace())
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	if uid := os.Geteuid(); uid != 0 {
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: uid, Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// Isolated reports whether Isolate started this process.
func Isolated() bool {
	outer := os.Getenv(outerVariable)
	return outer != "" && outer != namespace()
}

// openTUN makes the interface, routes the subnet into it, and returns its queues.
func openTUN(queues int) (fds []int, err error) {
	for range queues {
		fd, err := openQueue()
		if err != nil {
			closeAll(fds)
			return nil, err
		}
		fds = append(fds, fd)
	}
	if err := errors.Join(allowLoopbackOnTUN(), route()); err != nil {
		closeAll(fds)
		return nil, err
	}
	return fds, nil
}

func openQueue() (int, error) {
	request, err := unix.NewIfreq(tunName)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return 0, fmt.Errorf("create the interface: %w", err)
	}
	return fd, nil
}

// allowLoopbackOnTUN changes settings that belong to this namespace alone.
func allowLoopbackOnTUN() error {
	for name, value := range map[string]string{
		"conf/" + tunName + "/route_localnet": "1",
		"conf/" + tunName + "/accept_local":   "1",
		"conf/" + tunName + "/rp_filter":      "0",
		"conf/all/rp_filter":                  "0",
		"tcp_no_metrics_save":                 "1", // one run must not learn from the last
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	return nil
}

// route sends what processes address to the subnet into the interface. What
// comes back out of it matches only the usual rule, and is delivered.
func route() error {
	const table = 9
	lo, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	tun, err := netlink.LinkByName(tunName)
	if err != nil {
		return err
	}
	devices := &net.IPNet{IP: subnet.Addr().AsSlice(), Mask: net.CIDRMask(subnet.Bits(), 32)}
	outbound := rule(10, table)
	outbound.IifName, outbound.Dst = "lo", devices
	return errors.Join(
		netlink.LinkSetUp(lo),
		netlink.LinkSetMTU(tun, MTU),
		netlink.LinkSetTxQLen(tun, 30000),
		netlink.LinkSetUp(tun),
		netlink.QdiscReplace(&netlink.GenericQdisc{QdiscType: "noqueue",
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: tun.Attrs().Index, Parent: netlink.HANDLE_ROOT}}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: tun.Attrs().Index, Dst: devices, Table: table, Src: net.IPv4(127, 0, 0, 1)}),
		unless(unix.EEXIST, netlink.RuleAdd(outbound)),
		unless(unix.EEXIST, netlink.RuleAdd(rule(20, unix.RT_TABLE_LOCAL))),
		unless(unix.ENOENT, netlink.RuleDel(rule(0, unix.RT_TABLE_LOCAL))),
	)
}

func rule(priority, table int) *netlink.Rule {
	r := netlink.NewRule()
	r.Family, r.Priority, r.Table = unix.AF_INET, priority, table
	return r
}

// unless drops an error which only says that an earlier Link did the same.
func unless(expected, err error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

func kernelDrops() int64 {
	tun, err := netlink.LinkByName(tunName)
	if err != nil || tun.Attrs().Statistics == nil {
		return 0
	}
	return int64(tun.Attrs().Statistics.TxDropped)
}
