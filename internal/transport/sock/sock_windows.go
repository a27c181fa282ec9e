package sock

import "golang.org/x/sys/windows"

func (Tuning) tune(fd uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_TCP, windows.TCP_MAXRT, int(deadAfter.Seconds()))
}

// sourceErrors are those of unusableSource. Winsock has numbers of its own, and ConnectEx gives
// the system's. Windows also routes only through the interface that has the local address.
var sourceErrors = []error{
	windows.WSAEADDRNOTAVAIL, windows.WSAEADDRINUSE, windows.WSAEINVAL, windows.WSAEACCES, windows.WSAENETUNREACH,
	windows.ERROR_DUP_NAME, windows.ERROR_INVALID_NETNAME, windows.ERROR_NETWORK_UNREACHABLE,
}
