package lan

import (
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listWithoutNetlink lists the IPv4 addresses, and those of their interfaces that can multicast. Package net asks
// by netlink, which Android denies to apps from version 11 on. These older calls are the ones that apps are allowed.
func listWithoutNetlink() (interfaces []net.Interface, addrs []netip.Addr) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil
	}
	defer unix.Close(fd)
	entries := new([64]unix.Ifreq)
	ifconf := struct {
		bytes   int32
		entries *[64]unix.Ifreq
	}{int32(unsafe.Sizeof(*entries)), entries}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCGIFCONF, uintptr(unsafe.Pointer(&ifconf))); errno != 0 {
		return nil, nil
	}
	for _, entry := range entries[:uintptr(ifconf.bytes)/unsafe.Sizeof(entries[0])] {
		flags, index := entry, entry
		ip, err := entry.Inet4Addr()
		if err != nil || unix.IoctlIfreq(fd, unix.SIOCGIFFLAGS, &flags) != nil || flags.Uint16()&unix.IFF_UP == 0 {
			continue
		}
		addrs = append(addrs, netip.AddrFrom4([4]byte(ip)))
		if flags.Uint16()&unix.IFF_MULTICAST != 0 && unix.IoctlIfreq(fd, unix.SIOCGIFINDEX, &index) == nil {
			interfaces = append(interfaces, net.Interface{Index: int(index.Uint32()), Name: entry.Name(), Flags: net.FlagUp | net.FlagMulticast})
		}
	}
	return interfaces, addrs
}
