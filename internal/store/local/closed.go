package local

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// closedFile exists from a clean stop until the next start. It tells a folder whose files have only had their modes, owners or
// links changed from one that was restored. The mark sums up the file's own birth, which no restore can give back once a start has removed the file.
const closedFile = "origin-closed"

// closedMark is empty where the file system keeps no times of birth.
func closedMark(dir string) string {
	born := fileBirth(filepath.Join(dir, closedFile))
	entries, err := os.ReadDir(dir)
	if born == "" || err != nil {
		return ""
	}
	facts := fmt.Sprintln(born, fileBirth(dir), fileBirth(filepath.Join(dir, stampFile)), ticketsOrigin(dir))
	for _, entry := range entries {
		name := entry.Name()
		isRecord := strings.HasPrefix(name, "ops.log") || strings.HasPrefix(name, "journal") || name == originFile || name == pulseFile
		if info, err := entry.Info(); isRecord && err == nil {
			facts += fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano())
		}
	}
	return markOf(facts)
}

// MarkClosed notes that a folder which is marked as in use here has been closed. If it fails, a chmod makes the folder pass for a copy.
func MarkClosed(dir string) {
	path := filepath.Join(dir, closedFile)
	if fileBirth(dir) != "" && disk.Overwrite(path, nil) == nil {
		_ = disk.Overwrite(path, []byte(closedMark(dir)))
	}
}

// takeClosedMark removes the mark, and reports whether the folder is as it was closed.
func takeClosedMark(dir string) bool {
	path := filepath.Join(dir, closedFile)
	marked, _ := os.ReadFile(path)
	isAsClosed := len(marked) > 0 && string(marked) == closedMark(dir)
	_ = os.Truncate(path, 0) // A backup by hard links shares the file.
	return os.Remove(path) == nil && isAsClosed
}
