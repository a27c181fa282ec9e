//go:build !windows

package cli

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// socketTables are the files in which Linux lists every TCP socket. Android hides them, and macOS has none.
var socketTables = []string{"/proc/net/tcp", "/proc/net/tcp6"}

// lingerTime is how long the kernel may keep a connection that has been closed, in FIN_WAIT_2 and then in TIME_WAIT.
var lingerTime = 2 * time.Minute

// listSockets reads those tables. A connection that waits to be accepted, or has been closed, has no inode there.
func listSockets() (sockets []socket) {
	const localField, stateField, inodeField, listening = 1, 3, 9, "0A"
	for _, table := range socketTables {
		text, _ := os.ReadFile(table)
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); len(fields) > inodeField && fields[0] != "sl" { // That is the heading.
				isHeld := fields[stateField] != listening && fields[inodeField] != "0"
				sockets = append(sockets, socket{parseKernelAddr(fields[localField]), isHeld})
			}
		}
	}
	return sockets
}

// parseKernelAddr reads an address in hex, as words of 32 bits in this machine's order, and then a port. It is zero if that fails.
func parseKernelAddr(s string) netip.AddrPort {
	const wordDigits = 8
	words, portDigits, _ := strings.Cut(s, ":")
	var ip []byte
	for ; len(words) >= wordDigits; words = words[wordDigits:] {
		word, _ := strconv.ParseUint(words[:wordDigits], 16, 32)
		ip = binary.NativeEndian.AppendUint32(ip, uint32(word))
	}
	addr, _ := netip.AddrFromSlice(ip)
	port, _ := strconv.ParseUint(portDigits, 16, 16)
	return netip.AddrPortFrom(addr.Unmap(), uint16(port))
}

// listenUnshared binds without SO_REUSEADDR, which the kernel refuses while any connection has the address.
// Those that the last run has closed count too, so it waits for them to go.
func listenUnshared(ctx context.Context, addr string, logger *slog.Logger) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error { return setReuseAddr(c, 0) }}
	deadline := time.Now().Add(lingerTime)
	for isFirst := true; ; isFirst = false {
		l, err := config.Listen(ctx, "tcp", addr)
		switch {
		case err == nil:
			// Connections inherit the option. Without it, Linux would take their remains for a listener at the next start.
			if c, err := l.(*net.TCPListener).SyscallConn(); err == nil {
				_ = setReuseAddr(c, 1)
			}
			return l, nil
		case !errors.Is(err, syscall.EADDRINUSE):
			return nil, err
		case time.Now().After(deadline):
			return nil, keptConnectionError(addr)
		case isFirst:
			logger.Warn("waiting for earlier connections to the API's port to end", "address", addr, "at_most", lingerTime)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(portRetry):
		}
	}
}

func setReuseAddr(c syscall.RawConn, value int) (err error) {
	controlErr := c.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, value)
	})
	return cmp.Or(controlErr, err)
}
