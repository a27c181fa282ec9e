package disk

import (
	"io/fs"
	"syscall"
)

// Sync is fdatasync, which spares the write of the modification time.
func (f file) Sync() error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error = syscall.EINTR
	if err := conn.Control(func(fd uintptr) {
		for failure == syscall.EINTR {
			failure = syscall.Fdatasync(int(fd))
		}
	}); err != nil {
		failure = err
	}
	if failure != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: failure}
	}
	return nil
}
