//go:build unix

package local

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// factsOf leaves out the device's number, which may change at each boot.
func factsOf(path string) (_ fileFacts, ok bool) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fileFacts{stat.Ino, stat.Ctim.Nano(), stat.Mtim.Nano()}, err == nil
}

// giveToOwner gives a file that root has made to its folder's owner, who could not otherwise read the file.
func giveToOwner(dir, name string) {
	var folder unix.Stat_t
	if unix.Geteuid() == 0 && unix.Stat(dir, &folder) == nil && folder.Uid != 0 {
		_ = unix.Lchown(filepath.Join(dir, name), int(folder.Uid), int(folder.Gid)) // If it fails, the folder passes for a copy.
	}
}
