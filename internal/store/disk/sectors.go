package disk

import "io"

// A SectorReader reads a file from its start, with zeros for each sector that keeps failing. It is for
// files whose contents have checksums, and whose sound parts are worth having without the rest.
type SectorReader struct {
	file     io.ReaderAt
	at, size int64
	failed   bool
}

// NewSectorReader reads as much as the file has now.
func NewSectorReader(file File) (*SectorReader, error) {
	size, err := file.Size()
	return &SectorReader{file: file, size: size}, err
}

// NewSectorRange reads from one offset of a file up to another.
func NewSectorRange(file io.ReaderAt, from, to int64) *SectorReader {
	return &SectorReader{file: file, at: from, size: to}
}

// HasFailed reports whether zeros have been given in place of a sector.
func (r *SectorReader) HasFailed() bool { return r.failed }

// Read fails only at the end of the file.
func (r *SectorReader) Read(b []byte) (int, error) {
	const sectorBytes, tries = 4096, 8
	if r.at == r.size {
		return 0, io.EOF
	}
	b = b[:min(int64(len(b)), r.size-r.at)]
	if !r.fill(b) {
		b = b[:min(int64(len(b)), sectorBytes-r.at%sectorBytes)]
		isRead := false
		for try := 0; try < tries && !isRead; try++ {
			isRead = r.fill(b)
		}
		if !isRead {
			clear(b)
			r.failed = true
		}
	}
	r.at += int64(len(b))
	return len(b), nil
}

func (r *SectorReader) fill(b []byte) bool {
	n, _ := r.file.ReadAt(b, r.at)
	return n == len(b)
}
