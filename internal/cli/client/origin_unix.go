//go:build unix

package client

import (
	"fmt"
	"io/fs"
	"syscall"
)

// fileIdentity is the inode's number. The device's may change at each boot.
func fileIdentity(file fs.FileInfo) string { return fmt.Sprint(file.Sys().(*syscall.Stat_t).Ino) }
