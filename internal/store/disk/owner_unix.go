//go:build unix

package disk

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ownerFor says to whom root must give what it makes at path, since that user could not otherwise read it.
// That is the owner of the replica, if path is in another user's replica, or in a folder within that.
func ownerFor(path string) (uid, gid int, found bool) {
	for range 2 {
		path = filepath.Dir(path)
		var folder, key unix.Stat_t
		if os.Geteuid() != 0 || unix.Stat(path, &folder) != nil || folder.Uid == 0 {
			break
		}
		if unix.Stat(filepath.Join(path, "key"), &key) == nil && key.Uid == folder.Uid {
			return int(folder.Uid), int(folder.Gid), true
		}
	}
	return 0, 0, false
}
