//go:build unix

package pages

import "golang.org/x/sys/unix"

// protect forbids or allows all access to a mapping. If the system refuses, the
// statement runs on until SQLite notices the interrupt.
func protect(memory []byte, forbid bool) {
	access := unix.PROT_READ | unix.PROT_WRITE
	if forbid {
		access = unix.PROT_NONE
	}
	_ = unix.Mprotect(memory, access)
}
