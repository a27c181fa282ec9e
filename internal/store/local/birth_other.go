//go:build !linux

package local

// fileBirth is empty here, where a file's time of birth is not kept, or can be set.
func fileBirth(path string) string { return "" }
