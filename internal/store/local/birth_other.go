//go:build !linux || android

package local

// fileBirth is empty here, where a file's time of birth is not kept, or can be set.
// Android keeps that time, but before version 11 may kill an app that calls statx.
func fileBirth(path string) string { return "" }
