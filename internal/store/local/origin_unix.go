//go:build unix

package local

import (
	"fmt"
	"time"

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

// wasPutBack reports whether a file has been given an earlier time of modification since the stamp was made,
// as a restore does. An ordinary write sets that time and the time of last change alike.
func wasPutBack(path, stamp string) bool {
	var file, marked unix.Stat_t
	if unix.Stat(path, &file) != nil || unix.Stat(stamp, &marked) != nil {
		return false
	}
	const coarsestTime = 2 * time.Second // that a file system keeps
	changed := file.Ctim.Nano()
	return changed > marked.Ctim.Nano() && time.Duration(changed-file.Mtim.Nano()) > coarsestTime
}
