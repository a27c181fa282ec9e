//go:build !unix

package client

import (
	"io/fs"
	"os"
)

// fileIdentity tells only machines apart, as a file has no number here.
func fileIdentity(fs.FileInfo) string {
	name, _ := os.Hostname()
	return name
}
