package sock

import (
	"time"

	"golang.org/x/sys/unix"
)

func probeCongestion(name string) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func (t Tuning) tune(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	if t.congestion != "" {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, t.congestion)
	}
}

// deferPort has the port chosen at connect, not at bind, so that connections
// to different peers can share one.
func deferPort(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// reviewTimeout gives a peer that is known to be there longer to acknowledge what it is sent.
func reviewTimeout(fd uintptr) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	// Linux applies its timeout to a window that stays shut as well, and a reader opens that only after
	// some 100 KB. Data also waits unsent when there is no route, but then the window is open.
	isShut := info.Unacked == 0 && info.Notsent_bytes > 0 && info.Snd_wnd < info.Snd_mss
	// On a slow line, the peer's acknowledgements queue behind its data.
	isQueued := info.Unacked > 0 && time.Duration(info.Last_data_recv)*time.Millisecond < heardWithin
	timeout := deadAfter
	if isShut || isQueued {
		timeout = slowAfter
	}
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
