//go:build !unix

package disk

func ownerFor(string) (uid, gid int, found bool) { return 0, 0, false }
