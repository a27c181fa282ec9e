package oplog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// lossFile holds a Loss. It counts only while SalvageFile exists. It is the only record of what has been destroyed,
// and is on a disk that decays. So it has two equal halves of whole sectors, each a lossCopy and then spaces.
// If the disk has no room for that, it is just one lossCopy.
const lossFile = SalvageFile + ".json"

// mostLost bounds each list of operations in a Loss, and mostLostGroups its list of groups.
const (
	mostLost       = 4096
	mostLostGroups = 256
)

// A Loss says what has to come back after a cut, besides the operations in SalvageFile.
type Loss struct {
	// Kept is the length of the log just after the cut, and Had is how long it had been, at least.
	Kept Pos `json:"kept"`
	Had  Pos `json:"had"`
	// Own and Others are the operations that could not be salvaged, as far as the old index or
	// the journal named them. Own has the device's own. Each list has the latest, if there are many.
	Own    []op.ID `json:"own,omitempty"`
	Others []op.ID `json:"others,omitempty"`
	// Prefixes has the beginnings of the ids that only a log of version 9 has named so. Those operations can only come back after the position Since.
	Prefixes []uint64 `json:"prefixes,omitempty"`
	Since    Pos      `json:"since,omitempty"`
	// Groups is the groups in which operations could not be salvaged. HasUnplaced is set if it may leave some out.
	Groups      []string `json:"groups,omitempty"`
	HasUnplaced bool     `json:"unplaced,omitempty"`
	// Submitted is the salvaged operations that began on this device under another key.
	Submitted []op.ID `json:"submitted,omitempty"`
	// Branch is the operations of the device's key that were cut, salvaged or not, but for those known to be a copy's.
	Branch []op.ID `json:"branch,omitempty"`
	// Mended is set once the log is as whole as peers can make it, and has all of the device's own.
	Mended bool `json:"mended,omitempty"`
	// IsPutOff is set if only a narrowed run of a hub has mended it. A run that follows all groups takes up the repair again.
	IsPutOff bool `json:"put_off,omitempty"`
}

// A lossCopy is an encoded Loss with its checksum.
type lossCopy struct {
	Sum  uint32          `json:"sum"`
	Loss json.RawMessage `json:"loss"`
}

// decodeLoss reads the first sound half of lossFile.
func decodeLoss(text []byte) (loss Loss, ok bool) {
	for _, half := range [][]byte{text[:len(text)/2], text[len(text)/2:], text} {
		var c lossCopy
		if json.Unmarshal(half, &c) == nil && c.Sum == checksum(c.Loss, 0) && json.Unmarshal(c.Loss, &loss) == nil {
			return loss, true
		}
	}
	return Loss{}, false
}

// ReadLoss returns what the cuts since the last repair have lost. It reports false if that is not known.
func ReadLoss(folder disk.FS) (loss Loss, known bool) {
	const tries = 16 // A fault may pass, and one that does not must not hold up the repair.
	for range tries {
		found, err := disk.Exists(folder, SalvageFile)
		if err != nil {
			continue
		}
		if !found {
			break
		}
		text, isWhole := readLossFile(folder)
		if loss, known = decodeLoss(text); known || isWhole {
			return loss, known
		}
	}
	return Loss{}, false
}

// readLossFile gives zeros for a sector that cannot be read, since the other half may do. It reports whether nothing failed.
func readLossFile(folder disk.FS) (text []byte, isWhole bool) {
	if found, err := disk.Exists(folder, lossFile); !found {
		return nil, err == nil
	}
	file, err := folder.Open(lossFile)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	sectors, err := disk.NewSectorReader(file)
	if err != nil {
		return nil, false
	}
	text, err = io.ReadAll(sectors)
	return text, err == nil && !sectors.HasFailed()
}

// addTo records the loss in a folder, together with any earlier one that is not made good yet.
func (l Loss) addTo(folder disk.FS) error {
	earlier, _ := ReadLoss(folder)
	l.Had = max(l.Had, earlier.Had)
	l.Own, l.Others = latest(earlier.Own, l.Own), latest(earlier.Others, l.Others)
	l.Submitted, l.Branch = latest(earlier.Submitted, l.Submitted), latest(earlier.Branch, l.Branch)
	if len(earlier.Prefixes) > 0 {
		l.Prefixes, l.Since = latest(earlier.Prefixes, l.Prefixes), min(earlier.Since, l.Kept)
	}
	l.HasUnplaced = l.HasUnplaced || earlier.HasUnplaced
	for _, group := range earlier.Groups {
		l.addGroup(group)
	}
	return l.Save(folder)
}

// LacksPrefixed reports whether a log lacks one of the operations that Prefixes names.
func (l Loss) LacksPrefixed(log *Log) bool {
	if len(l.Prefixes) == 0 {
		return false
	}
	lacked := map[uint64]bool{}
	for _, prefix := range l.Prefixes {
		lacked[prefix] = true
	}
	for p := l.Since + 1; p <= log.Len() && len(lacked) > 0; p++ {
		id := log.ID(p)
		delete(lacked, binary.BigEndian.Uint64(id[:]))
	}
	return len(lacked) > 0
}

// addGroup notes the partition of a lost operation, unless that is the root.
func (l *Loss) addGroup(partition string) {
	switch {
	case partition == "" || slices.Contains(l.Groups, partition):
	case len(l.Groups) < mostLostGroups:
		l.Groups = append(l.Groups, partition)
	default:
		l.HasUnplaced = true
	}
}

// Save replaces a folder's record of its loss.
func (l Loss) Save(folder disk.FS) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	one, err := json.Marshal(lossCopy{checksum(text, 0), text})
	if err != nil {
		return err
	}
	half := slices.Concat(one, bytes.Repeat([]byte(" "), sectorBytes-len(one)%sectorBytes))
	if err := disk.WriteFile(folder, lossFile, slices.Concat(half, half)); !disk.IsFull(err) {
		return err
	}
	return disk.WriteFile(folder, lossFile, one)
}

// latest adds to a list the ids that it lacks, and keeps the last mostLost.
func latest[T comparable](list, more []T) []T {
	earlier := list
	for _, id := range more {
		if !slices.Contains(earlier, id) {
			list = append(list, id)
		}
	}
	return list[max(len(list)-mostLost, 0):]
}

// EndRepair removes the salvage file, once all that it holds is in the log.
func EndRepair(folder disk.FS) error {
	if err := folder.Remove(SalvageFile); err != nil {
		return err
	}
	if err := folder.Sync(); err != nil {
		return err
	}
	_ = folder.Remove(lossFile) // It counts for nothing now.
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
