package disk

import "io"

// Mounted holds the folders in a browser, which has no files of the system's. It is set before
// any folder is opened, by a Worker that has it to itself.
var Mounted interface {
	Dir(path string) FS
	HasDir(path string) bool
	RemoveDir(path string) error
}

var fullErrors []error

// Dir is the folder at path.
func Dir(path string) (FS, error) { return Mounted.Dir(path), nil }

// HasDir reports whether there is a folder at path.
func HasDir(path string) bool { return Mounted.HasDir(path) }

// RemoveDir deletes a folder with all that is in it.
func RemoveDir(path string) error { return Mounted.RemoveDir(path) }

// RemoveEmptyDir has nothing to do, since a browser's folder exists only while it has files.
func RemoveEmptyDir(string) {}

// Lock has nothing to claim.
func Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// SyncGiven has nothing to do, since only the replica writes a browser's folder.
func SyncGiven(...string) error { return nil }

// SyncGivenFile has nothing to do either.
func SyncGivenFile(string) error { return nil }
