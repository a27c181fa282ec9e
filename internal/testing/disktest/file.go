package disktest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// sector is the unit that reaches the disk whole or not at all.
const sector = 512

type inode struct {
	data    []byte       // what reads see
	durable []byte       // what is sure to survive a crash
	dirty   map[int]bool // the sectors on their way from one to the other
}

func resize(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

func (n *inode) touch(from, to int) {
	if n.dirty == nil {
		n.dirty = map[int]bool{}
	}
	for s := from / sector; s*sector < to; s++ {
		n.dirty[s] = true
	}
}

// flush copies a sector of n into image, as far as both reach.
func (n *inode) flush(image []byte, s int) {
	if from, to := s*sector, min((s+1)*sector, len(n.data), len(image)); from < to {
		copy(image[from:to], n.data[from:to])
	}
}

func (n *inode) crash(rng *rand.Rand) *inode {
	image := slices.Clone(n.durable)
	if rng != nil {
		low, high := min(len(n.data), len(image)), max(len(n.data), len(image))
		image = resize(image, []int{low, high, low + rng.IntN(high-low+1)}[rng.IntN(3)])
		share := []float64{0, 0.5, 0.9, 1}[rng.IntN(4)]
		for _, s := range slices.Sorted(maps.Keys(n.dirty)) {
			if rng.Float64() < share {
				n.flush(image, s)
			}
		}
	}
	return &inode{data: image, durable: slices.Clone(image)}
}

type file struct {
	*inode
	fs     *FS
	name   string
	closed bool
}

func (f *file) enter(kind Kind) error {
	err := f.fs.enter(kind, f.name)
	if f.closed {
		return fs.ErrClosed
	}
	return err
}

func (f *file) ReadAt(b []byte, offset int64) (int, error) {
	err := f.enter(Read)
	defer f.fs.mu.Unlock()
	if err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	n := copy(b, f.data[min(offset, int64(len(f.data))):])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	err := f.enter(Write)
	defer f.fs.mu.Unlock()
	if f.closed {
		return 0, err
	}
	if err != nil {
		b = b[:len(b)/2]
	}
	if room := max(f.greatestSize()-offset, 0); int64(len(b)) > room {
		b, err = b[:room], disk.ErrFull
	}
	if len(b) > 0 {
		end := int(offset) + len(b)
		f.touch(int(offset), end)
		f.data = resize(f.data, max(end, len(f.data)))
		copy(f.data[offset:], b)
	}
	return len(b), err
}

// greatestSize is how large the limit lets the file be.
func (f *file) greatestSize() int64 {
	if f.fs.limit == 0 {
		return 1 << 62
	}
	return int64(len(f.data)) + max(f.fs.limit-f.fs.used(), 0)
}

func (f *file) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return int64(len(f.data)), nil
}

func (f *file) Truncate(size int64) error {
	err := f.enter(Truncate)
	defer f.fs.mu.Unlock()
	if err != nil {
		return err
	}
	if size > f.greatestSize() {
		return disk.ErrFull
	}
	if int(size) < len(f.data) {
		f.touch(int(size), len(f.data))
	}
	f.data = resize(f.data, int(size))
	return nil
}

func (f *file) Sync() error {
	err := f.enter(Sync)
	defer f.fs.mu.Unlock()
	if err == nil {
		f.durable = resize(f.durable, len(f.data))
		for s := range f.dirty {
			f.flush(f.durable, s)
		}
	}
	f.dirty = nil
	return err
}

func (f *file) Uncache() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	for s := 0; s*sector < len(f.data); s++ {
		if !f.dirty[s] {
			cached := f.data[s*sector : min((s+1)*sector, len(f.data))]
			clear(cached)
			copy(cached, f.durable[min(s*sector, len(f.durable)):])
		}
	}
	return nil
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	return nil
}
