//go:build unix

package local

import "golang.org/x/sys/unix"

// factsOf leaves out the device's number, which may change at each boot.
func factsOf(path string) (_ fileFacts, ok bool) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fileFacts{stat.Ino, stat.Ctim.Nano(), stat.Mtim.Nano()}, err == nil
}
