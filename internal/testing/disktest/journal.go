package disktest

import (
	"errors"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// AgeJournal leaves the log of a folder that was closed in good order with the only copy of each operation, as a lap of later saves would.
// Otherwise the journal's copies would make good whatever damage a test does.
func AgeJournal(folder disk.FS) error {
	const name, header = "journal", 4096
	if exists, err := disk.Exists(folder, name); !exists {
		return err
	}
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	size, err := file.Size()
	for _, half := range []int64{0, limit.JournalLapBytes} {
		if start, end := half+header, min(half+limit.JournalLapBytes, size); start < end && err == nil {
			_, err = file.WriteAt(make([]byte, end-start), start)
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}
