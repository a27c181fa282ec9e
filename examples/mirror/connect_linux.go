package main

import (
	"cmp"
	"strings"
	"syscall"
)

// tcpUserTimeout is TCP_USER_TIMEOUT, which package syscall has only for some processors.
const tcpUserTimeout = 0x12

// boundResending ends a connection whose bytes go unacknowledged. Linux sends no keep-alive meanwhile, and would try for a quarter of an hour.
func boundResending(network, _ string, conn syscall.RawConn) (err error) {
	if !strings.HasPrefix(network, "tcp") {
		return nil
	}
	failure := conn.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout, int(deadAfter.Milliseconds()))
	})
	return cmp.Or(failure, err)
}
