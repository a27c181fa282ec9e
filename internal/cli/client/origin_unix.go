//go:build unix

package client

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileIdentity is the inode's number and the time of its last change, which no copy can set. The
// device's number may change at each boot. It is empty if there is no such file.
func fileIdentity(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Ctim.Nano())
}
