package disk

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync is fdatasync, which spares the write of the modification time.
func (f file) Sync() error { return f.call("fdatasync", syscall.Fdatasync) }

// Uncache drops the file's clean pages. Linux marks as clean the pages that it has failed to write.
func (f file) Uncache() error {
	return f.call("fadvise", func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}

// call makes a system call on the file, again if a signal interrupts it.
func (f file) call(name string, call func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error = syscall.EINTR
	if err := conn.Control(func(fd uintptr) {
		for failure == syscall.EINTR {
			failure = call(int(fd))
		}
	}); err != nil {
		failure = err
	}
	if failure != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: failure}
	}
	return nil
}
