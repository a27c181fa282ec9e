package oplog

import (
	"encoding/json"
	"io"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// earlierLossFile holds an EarlierLoss with its checksum, once or in each of two equal halves.
const earlierLossFile = SalvageFile + ".json"

// An EarlierLoss is the record of a repair that began while the log was of version 9.
type EarlierLoss struct {
	CutOwn
	// Own and Others are the operations that could not be salvaged, as far as their ids were known.
	Own    []op.ID `json:"own"`
	Others []op.ID `json:"others"`
	// Prefixes has the beginnings of further ids.
	Prefixes []uint64 `json:"prefixes"`
	// Groups is the groups in which operations could not be salvaged.
	Groups []string `json:"groups"`
	// Mended is set once the log is as whole as peers can make it. IsPutOff is set if that holds only of some groups.
	Mended   bool `json:"mended"`
	IsPutOff bool `json:"put_off"`
}

// ReadEarlierLoss reports false if the folder has no such record, or neither half can be read.
func ReadEarlierLoss(folder disk.FS) (loss EarlierLoss, isKnown bool) {
	if found, _ := disk.Exists(folder, earlierLossFile); !found {
		return loss, false
	}
	file, err := folder.Open(earlierLossFile)
	if err != nil {
		return loss, false
	}
	defer file.Close()
	sectors, err := disk.NewSectorReader(file)
	if err != nil {
		return loss, false
	}
	text, _ := io.ReadAll(sectors) // A sector that keeps failing reads as zeros.
	for _, half := range [][]byte{text[:len(text)/2], text[len(text)/2:], text} {
		var sealed struct {
			Sum  uint32          `json:"sum"`
			Loss json.RawMessage `json:"loss"`
		}
		if json.Unmarshal(half, &sealed) == nil && sealed.Sum == checksum(sealed.Loss, 0) && json.Unmarshal(sealed.Loss, &loss) == nil {
			return loss, true
		}
	}
	return EarlierLoss{}, false
}
