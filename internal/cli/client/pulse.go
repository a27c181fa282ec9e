package client

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"time"
)

// pulseFile gets new contents with each save of the device's own operations, and then pulseTime as its
// time of modification. So a restore that takes back such a save has to write this file too, and
// one that keeps no times leaves it with another time.
const pulseFile = "origin-pulse"

var pulseTime = time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)

// The file has renewingMode from before it is written until its time is set,
// so that a crash between the two is not taken for a restore.
const (
	settledMode  = 0o600
	renewingMode = 0o700
)

// Pulse notes that the device has written in a folder. If it fails, a restore may go unnoticed until the next.
func Pulse(dir string) {
	path := filepath.Join(dir, pulseFile)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, renewingMode)
	if err != nil {
		return
	}
	if file.Chmod(renewingMode) == nil {
		_, _ = file.WriteString(rand.Text())
	}
	_ = file.Close()
	if os.Chtimes(path, pulseTime, pulseTime) == nil {
		_ = os.Chmod(path, settledMode)
	}
}

// isPulseRewritten reports whether something other than Pulse has written the file last.
// It looks twice, since serve may be renewing the file meanwhile.
func isPulseRewritten(dir string) bool {
	for range 2 {
		info, err := os.Stat(filepath.Join(dir, pulseFile))
		if err != nil || info.Mode().Perm() == renewingMode || info.ModTime().Equal(pulseTime) {
			return false
		}
	}
	return true
}
