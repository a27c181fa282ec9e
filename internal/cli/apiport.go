package cli

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"
)

// leavingTime is how long the last run's process may take to end, and so to close its sockets.
const leavingTime = 2 * time.Second

// socketTables are the files in which Linux lists every TCP socket.
var socketTables = []string{"/proc/net/tcp", "/proc/net/tcp6"}

// listenAlone is net.Listen for the API. Whoever had a fixed port before can keep the connections that
// browsers made to it, and would go on getting their requests, login codes among them. So that is an error.
func listenAlone(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil || strings.HasSuffix(addr, ":0") {
		return l, err
	}
	at := l.Addr().(*net.TCPAddr).AddrPort()
	for deadline := time.Now().Add(leavingTime); hasAcceptedConnection(at); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.Close()
			return nil, fmt.Errorf("another process still has a connection on %s, and could pose as this one; end it, or use another port", at)
		}
	}
	return l, nil
}

// hasAcceptedConnection reports whether any process holds a connection whose own end is at an address.
// Only Linux says so. One that waits to be accepted, or has been closed, has no inode there.
func hasAcceptedConnection(at netip.AddrPort) bool {
	const localField, stateField, inodeField, listening = 1, 3, 9, "0A"
	for _, table := range socketTables {
		text, _ := os.ReadFile(table)
		for line := range strings.Lines(string(text)) {
			fields := strings.Fields(line)
			if len(fields) <= inodeField || fields[stateField] == listening || fields[inodeField] == "0" {
				continue
			}
			local := parseKernelAddr(fields[localField])
			if local.Port() == at.Port() && (at.Addr().IsUnspecified() || local.Addr() == at.Addr().Unmap()) {
				return true
			}
		}
	}
	return false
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
