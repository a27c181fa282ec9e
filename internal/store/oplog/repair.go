package oplog

import (
	"encoding/json"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// This file has what the log's owner needs from a cut until the end of its repair. What has to come back is the journal's Missing.

// CutOwn says which of the operations that were cut are the device's, since they come back without their marks.
type CutOwn struct {
	// Submitted is the salvaged operations that began on this device under another key.
	Submitted []op.ID `json:"submitted,omitempty"`
	// Branch is the operations of the device's key, salvaged or not, but for those known to be a copy's.
	Branch []op.ID `json:"branch,omitempty"`
}

// cutOwnFact holds a CutOwn. It counts only while SalvageFile exists.
const cutOwnFact = "log: cut own"

// mostCutOwn bounds each list of a CutOwn, which keeps its latest.
const mostCutOwn = 4096

// CutOwn covers all the cuts since the last repair.
func (l *Log) CutOwn() (own CutOwn) {
	if isRepairing, err := disk.Exists(l.fs, SalvageFile); !isRepairing && err == nil {
		return CutOwn{}
	}
	if json.Unmarshal(l.journal.Get(cutOwnFact), &own) != nil {
		earlier, _ := ReadEarlierLoss(l.fs)
		return earlier.CutOwn
	}
	return own
}

// addCutOwn must come before the salvage file of the same cut is in place.
func (l *Log) addCutOwn(more CutOwn) error {
	own := l.CutOwn()
	text, err := json.Marshal(CutOwn{latest(own.Submitted, more.Submitted), latest(own.Branch, more.Branch)})
	if err != nil {
		return err
	}
	return l.journal.Put(cutOwnFact, text)
}

func appendLatest(list []op.ID, id op.ID) []op.ID {
	return append(list[max(len(list)+1-mostCutOwn, 0):], id)
}

// latest adds to a list the ids that it lacks.
func latest(list, more []op.ID) []op.ID {
	earlier := list
	for _, id := range more {
		if !slices.Contains(earlier, id) {
			list = appendLatest(list, id)
		}
	}
	return list
}

// EndRepair removes the salvage file, once all that it holds is in the log.
func EndRepair(folder disk.FS) error {
	if err := folder.Remove(SalvageFile); err != nil {
		return err
	}
	if err := folder.Sync(); err != nil {
		return err
	}
	_ = folder.Remove(earlierLossFile) // It counts for nothing now.
	return nil
}

// TrimSalvage leaves in the salvage file only those operations, once all its others are in the log.
func TrimSalvage(folder disk.FS, db op.ID, ops []*op.Op) error {
	return disk.Replace(folder, SalvageFile, func(out io.Writer) error {
		w := opfile.NewWriter(out, db)
		for _, o := range ops {
			if err := w.Write(o); err != nil {
				return err
			}
		}
		return w.Close()
	})
}

var zeroSector [sectorBytes]byte

// HasRoom reports whether the disk takes a file of so many bytes.
func HasRoom(folder disk.FS, bytes int64) bool {
	file, err := folder.Open(salvageIDs) // which is scratch space
	if err != nil {
		return false
	}
	defer folder.Remove(salvageIDs)
	defer file.Close()
	for at := int64(0); at < bytes && err == nil; at += sectorBytes {
		_, err = file.WriteAt(zeroSector[:], at)
	}
	return err == nil && file.Sync() == nil
}
