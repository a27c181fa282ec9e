package cli

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/windows"
)

var getExtendedTCPTable = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetExtendedTcpTable")

// A rowLayout has the size of a row of the table for one address family, and the offsets of its fields.
type rowLayout struct {
	family                                    uintptr
	size, addr, addrEnd, port, state, process int
}

// rowLayouts describes MIB_TCPROW_OWNER_PID and MIB_TCP6ROW_OWNER_PID.
var rowLayouts = []rowLayout{
	{family: windows.AF_INET, size: 24, state: 0, addr: 4, addrEnd: 8, port: 8, process: 20},
	{family: windows.AF_INET6, size: 56, addr: 0, addrEnd: 16, port: 20, state: 48, process: 52},
}

// listSockets asks Windows for its tables of sockets. A closed connection stays there under its process's id, so only an established
// connection counts. A connection that waits to be accepted here has this process's id.
func listSockets() (sockets []socket) {
	const established = 5
	for _, layout := range rowLayouts {
		rows, ok := readTCPTable(layout)
		if !ok {
			return nil
		}
		for row := range slices.Chunk(rows, layout.size) {
			addr, _ := netip.AddrFromSlice(row[layout.addr:layout.addrEnd])
			local := netip.AddrPortFrom(addr.Unmap(), binary.BigEndian.Uint16(row[layout.port:]))
			state, process := binary.LittleEndian.Uint32(row[layout.state:]), binary.LittleEndian.Uint32(row[layout.process:])
			sockets = append(sockets, socket{local, state == established && process != windows.GetCurrentProcessId()})
		}
	}
	return sockets
}

// readTCPTable returns the rows of one table, and reports whether it could be read. A family that is not in use has none.
func readTCPTable(layout rowLayout) (rows []byte, ok bool) {
	const ownerPIDAll, countBytes = 5, 4
	if getExtendedTCPTable.Find() != nil {
		return nil, false
	}
	for size := uint32(64 << 10); ; size *= 2 { // The table may grow between two calls.
		table := make([]byte, size)
		result, _, _ := getExtendedTCPTable.Call(uintptr(unsafe.Pointer(&table[0])), uintptr(unsafe.Pointer(&size)), 0, layout.family, ownerPIDAll, 0)
		if result == 0 {
			return table[countBytes:][:int(binary.LittleEndian.Uint32(table))*layout.size], true
		}
		if windows.Errno(result) != windows.ERROR_INSUFFICIENT_BUFFER {
			return nil, windows.Errno(result) == windows.ERROR_NOT_SUPPORTED
		}
	}
}

// listenUnshared fails, since Windows has no way to bind that another process's connection would prevent.
func listenUnshared(_ context.Context, addr string, _ *slog.Logger) (net.Listener, error) {
	return nil, fmt.Errorf("cannot tell whether another process still has a connection on %s; use port 0", addr)
}
