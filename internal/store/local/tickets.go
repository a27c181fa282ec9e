package local

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch/internal/store/disk"
)

const (
	// TicketsFile has the tickets that the device has issued. It is replaced by a new file before
	// each use of a ticket, and no restore can give a file an earlier time of birth.
	TicketsFile = "invites.json"
	// TicketsMarkFile says which file had the tickets when the folder was last marked. It is emptied in
	// place before each save of the tickets, so that a backup by hard links keeps no mark that fits its old ones.
	TicketsMarkFile = "origin-tickets"
)

// ticketsOrigin sums up this machine, the birth of the folder, and the birth and contents of the tickets' file.
// It is empty if any is unknown. A backup by hard links shares the file, but not the folder.
func ticketsOrigin(dir string) string {
	path := filepath.Join(dir, TicketsFile)
	born := fileBirth(path)
	contents, err := os.ReadFile(path)
	if born == "" || err != nil {
		return ""
	}
	machine, _ := os.ReadFile("/etc/machine-id")
	return fmt.Sprintf("%x\n", sha256.Sum256(fmt.Appendf(machine, "%s\n%s\n%s", fileBirth(dir), born, contents)))
}

// markTickets writes the mark in place, so that a backup by hard links does not keep one that fits its old tickets.
func markTickets(dir string) {
	if present := ticketsOrigin(dir); present != "" && !HasLatestTickets(dir) {
		_ = disk.Overwrite(filepath.Join(dir, TicketsMarkFile), []byte(present)) // With no mark that fits, a copy voids its tickets.
	}
}

// HasLatestTickets reports whether no use of a ticket can have been taken back in a folder. That
// holds of one that passes for a copy only because the owner or the mode of its files was set.
func HasLatestTickets(dir string) bool {
	marked, err := os.ReadFile(filepath.Join(dir, TicketsMarkFile))
	present := ticketsOrigin(dir)
	return err == nil && present != "" && string(marked) == present
}
