//go:build !android

package local

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileBirth is the inode's number and the time at which it was made. It is empty if the file system keeps no such time.
func fileBirth(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
