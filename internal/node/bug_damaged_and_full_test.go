package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// "On a full disk, writes fail with disk_full and reads go on", and a replica that finds damage repairs itself.
// With both at once it does not start, even if it has never written, and so has nothing of its own to set aside.
func TestBugADamagedLogOnAFullDiskDoesNotOpen(t *testing.T) {
	knownbug.Expect(t, "damaged-and-full")
	for name, isFull := range map[string]bool{"control": false, "full disk": true} {
		t.Run(name, func(t *testing.T) {
			origin := foundHost(t)
			reader := origin.enrol()
			reader.wantNotes("a", origin.note("a"))
			start := reader.size(logFile)
			reader.wantNotes("ab", origin.note("b"))
			end := reader.size(logFile)
			reader.wantNotes("abc", origin.note("c"))
			reader.Close()

			reader.fs.Flip(logFile, (start+end)/2-20, 3)
			if isFull {
				reader.fs.SetHook(func(c disktest.Call) error {
					if c.Kind == disktest.Write {
						return disk.ErrFull
					}
					return nil
				})
			}
			restarted, err := reader.Restart()
			if err != nil {
				t.Fatalf("it does not start: %v", err)
			}
			reader.Node = restarted
		})
	}
}
