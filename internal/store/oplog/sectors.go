package oplog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

const (
	sectorBytes = 4096
	sectorTries = 3
)

// A sectorReader reads a sector that keeps failing as zeros, so that recovery takes
// it for damage. If many do, or all of several, the fault is the device's and may pass: that
// stays an error, and nothing is cut.
type sectorReader struct {
	file io.ReaderAt
	size int64
	bad  map[int64]bool // by offset
	// readTo is how far the file has been read, which recovery does in order. A sector before there that
	// is not bad already has been read, and must never turn to zeros: what it holds may be counted on.
	readTo int64
	// confirmed is set once the bad ones are settled. What fails after that has been read before, and is no damage.
	confirmed bool
	// failure is set once too many are bad, or a further one fails after that. Every later read fails too.
	failure error
}

func (r *sectorReader) ReadAt(b []byte, offset int64) (int, error) {
	if r.failure != nil {
		return 0, r.failure
	}
	if len(r.bad) == 0 {
		if n, err := r.file.ReadAt(b, offset); err == nil || errors.Is(err, io.EOF) {
			r.readTo = max(r.readTo, offset+int64(n))
			return n, err
		}
	}
	for n := 0; n < len(b); {
		at := offset + int64(n)
		if at >= r.size {
			return n, io.EOF
		}
		part := b[n:][:min(int64(len(b)-n), sectorBytes-at%sectorBytes, r.size-at)]
		if err := r.readSector(part, at); err != nil {
			return n, err
		}
		n += len(part)
	}
	return len(b), nil
}

func (r *sectorReader) readSector(part []byte, at int64) (err error) {
	sector := at - at%sectorBytes
	for try := 0; try < sectorTries && !r.bad[sector]; try++ {
		var n int
		n, err = r.file.ReadAt(part, at)
		if n == len(part) {
			r.readTo = max(r.readTo, at+int64(n))
			return nil
		}
	}
	if !r.bad[sector] && sector < r.readTo {
		r.failure = fmt.Errorf("%w: %w", errReadDiffers, cmp.Or(err, io.ErrUnexpectedEOF))
		return r.failure
	}
	clear(part)
	isLate := r.confirmed && !r.bad[sector]
	r.bad[sector] = true
	areAllBad := len(r.bad) > 1 && int64(len(r.bad))*sectorBytes >= r.size
	if isLate || areAllBad || len(r.bad) > limit.LogBadSectors {
		r.failure = cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return r.failure
}

// hides reports whether an unreadable sector reaches beyond an offset.
func (r *sectorReader) hides(offset int64) bool {
	for sector := range r.bad {
		if sector+sectorBytes > offset {
			return true
		}
	}
	return false
}

// confirm makes sure that the fault lies in the bad sectors, and was not a passing one of the
// whole device: another sector can be read from the disk, and after that they still cannot.
func (r *sectorReader) confirm(file disk.File) error {
	r.confirmed = true
	if len(r.bad) == 0 || r.failure != nil {
		return r.failure
	}
	if err := file.Uncache(); err != nil {
		return err
	}
	read := func(sector int64) error {
		_, err := file.ReadAt(make([]byte, min(sectorBytes, r.size-sector)), sector)
		return err
	}
	var good int64
	for r.bad[good] {
		good += sectorBytes
	}
	if good < r.size { // A log of one sector has no other. It is set aside whole in any case.
		if err := read(good); err != nil {
			return err
		}
	}
	for _, sector := range slices.Sorted(maps.Keys(r.bad)) {
		if read(sector) == nil {
			return errReadDiffers
		}
	}
	return nil
}
