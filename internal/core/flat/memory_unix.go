//go:build unix && !race

package flat

import "golang.org/x/sys/unix"

// mapMemory returns zeros from outside the heap, or nil.
func mapMemory(size int) []byte {
	bytes, _ := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return bytes
}

// unmapMemory can do nothing about a failure, which only leaves the memory in use.
func unmapMemory(bytes []byte) { _ = unix.Munmap(bytes) }
