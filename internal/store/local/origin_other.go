//go:build !unix

package local

import "os"

// fileIdentity tells only machines apart, as a file has no number here. It is empty if there is no such file.
func fileIdentity(path string) string {
	if _, err := os.Stat(path); err != nil {
		return ""
	}
	name, _ := os.Hostname()
	return "on " + name
}

// wasPutBack cannot tell here, as a file has no time of last change.
func wasPutBack(path, stamp string) bool { return false }
