//go:build unix

package local

import (
	"errors"
	"syscall"
)

// narrow gives a socket the packets and the buffer of a real link. Loopback's own
// would swallow a whole backlog, and its sender would never feel a slow uplink.
func narrow(socket syscall.RawConn) (err error) {
	failed := socket.Control(func(fd uintptr) {
		err = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, packet),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8*packet))
	})
	return errors.Join(failed, err)
}
