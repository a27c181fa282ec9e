// Package crypt encrypts a replica's folder, against a thief who has the disk and not the secret.
//
// Files are encrypted with AES-256-XTS, in sectors of 512 bytes (file.go). A byte keeps its offset and a file has no
// header, so a torn write or a bad sector spoils no more than it would in a plain folder. The mode does not
// detect changes: the checksums and signatures inside the files do.
//
// The folder's key is random, and is kept in the folder under the owner's secret (keyfile.go). So a
// change of the secret rewrites two small files. convert.go encrypts a folder that has been in use.
package crypt

import (
	"crypto/aes"
	"crypto/hkdf"
	"crypto/sha256"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/crypto/xts"

	"tidewatch.example/tidewatch/internal/store/disk"
)

const (
	sectorBytes = 512
	blockBytes  = aes.BlockSize
	readTries   = 8
	// pieceBytes bounds the buffer of one read or write.
	pieceBytes = 256 << 10
)

// A Key encrypts the files of one folder.
type Key [32]byte

// An FS encrypts every file of the folder that it wraps.
type FS struct {
	disk.FS
	key Key

	mu sync.Mutex
	// open has the files that are open, by name.
	open map[string]*sharedFile
}

// A sharedFile is what the handles of one file have in common.
type sharedFile struct {
	cipher *xts.Cipher
	// handles counts those that are not closed. FS.mu guards it.
	handles int
	// A write holds mu, since it rewrites whole sectors, of which others may be using a part.
	mu sync.RWMutex
}

// Wrap returns a folder that stores its files encrypted in plain.
func Wrap(plain disk.FS, key Key) *FS {
	return &FS{FS: plain, key: key, open: map[string]*sharedFile{}}
}

// Like returns plain, wrapped in the key of model if model is encrypted.
func Like(model, plain disk.FS) disk.FS {
	if encrypted, ok := model.(*FS); ok {
		return Wrap(plain, encrypted.key)
	}
	return plain
}

// BlockBytes serves disk.Padding.
func (f *FS) BlockBytes() int64 { return blockBytes }

// leadingHash matches the part of a name that gives a file a key of its own, and that a rename must therefore keep.
// Such files are many, and others choose their contents, so equal blocks in two of them must not look equal.
var leadingHash = regexp.MustCompile(`^[0-9a-f]{64}`)

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.File, error) {
	key, err := hkdf.Expand(sha256.New, f.key[:], "tidewatch file "+leadingHash.FindString(name), 64)
	if err != nil {
		return nil, err
	}
	cipher, err := xts.NewCipher(aes.NewCipher, key)
	if err != nil {
		return nil, err
	}
	stored, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	shared := f.open[name]
	if shared == nil {
		shared = &sharedFile{cipher: cipher}
		f.open[name] = shared
	}
	shared.handles++
	return &file{File: stored, sharedFile: shared, release: sync.OnceFunc(func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if shared.handles--; shared.handles == 0 {
			delete(f.open, name)
		}
	})}, nil
}

// A file is stored one block longer than its contents, unless it is empty. So its last block is whole at any size, and
// the size needs no record of its own that a crash could tear. A stored block of zeros is a hole, and reads as zeros.
type file struct {
	disk.File
	*sharedFile
	release func()
}

func sectorStart(offset int64) int64 { return offset - offset%sectorBytes }
func blockEnd(offset int64) int64    { return (offset + blockBytes - 1) / blockBytes * blockBytes }

func (f *file) Close() error {
	f.release()
	return f.File.Close()
}

func (f *file) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size()
}

func (f *file) size() (int64, error) {
	stored, err := f.File.Size()
	return max(stored-blockBytes, 0), err
}

func (f *file) ReadAt(b []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	size, err := f.size()
	end := min(offset+int64(len(b)), size)
	for at := offset; at < end && err == nil; at = offset + int64(n) {
		from := sectorStart(at)
		to := min(from+pieceBytes, end)
		sectors := pool.Get(int(blockEnd(to) - from))
		if err = f.readSectors(sectors, from); err == nil {
			n += copy(b[n:], sectors[at-from:to-from])
		}
		pool.Put(sectors)
	}
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}

// readSectors reads whole blocks, from the start of a sector.
func (f *file) readSectors(sectors []byte, from int64) error {
	if n, err := f.File.ReadAt(sectors, from); n < len(sectors) {
		return err
	}
	number := uint64(from / sectorBytes)
	for sector := range slices.Chunk(sectors, sectorBytes) {
		var stored [sectorBytes]byte
		if copy(stored[:], sector); stored != [sectorBytes]byte{} {
			f.cipher.Decrypt(sector, sector, number)
		}
		for at := 0; at < len(sector); at += blockBytes {
			if [blockBytes]byte(stored[at:]) == [blockBytes]byte{} {
				clear(sector[at : at+blockBytes])
			}
		}
		number++
	}
	return nil
}

func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	size, err := f.size()
	if err == nil && offset > size {
		err = f.clearPadding(size)
	}
	for at := offset; n < len(b) && err == nil; at = offset + int64(n) {
		piece := b[n:min(len(b), n+pieceBytes-int(at%sectorBytes))]
		err = f.writeSectors(piece, at, size)
		n += len(piece)
	}
	if end := offset + int64(n); err == nil && end > size {
		err = f.File.Truncate(end + blockBytes)
	}
	if err != nil {
		return 0, err
	}
	return n, nil
}

// writeSectors writes the sectors that b touches, up to its last block. They keep whatever else they have below size, and get zeros beyond it.
func (f *file) writeSectors(b []byte, offset, size int64) error {
	end := offset + int64(len(b))
	from, to := sectorStart(offset), blockEnd(end)
	sectors := pool.Get(int(to - from))
	defer pool.Put(sectors)
	for at := from; at < to; at += sectorBytes {
		sector := sectors[at-from:][:min(sectorBytes, to-at)]
		if isPartly := at < offset || at+int64(len(sector)) > end; isPartly {
			kept := min(max(size-at, 0), int64(len(sector)))
			for tries := 1; kept > 0; tries++ { // A passing fault of a read would not fail a plain file's write.
				if err := f.readSectors(sector[:blockEnd(kept)], at); err == nil {
					break
				} else if tries == readTries {
					return err
				}
			}
			clear(sector[kept:])
		}
		copy(sector[max(offset-at, 0):], b[max(at-offset, 0):])
		f.cipher.Encrypt(sector, sector, uint64(at/sectorBytes))
	}
	_, err := f.File.WriteAt(sectors, from)
	return err
}

// clearPadding makes zeros of what is stored beyond size, where a crash or a truncation leaves former contents.
func (f *file) clearPadding(size int64) error {
	var zeros [blockBytes]byte
	rest := blockEnd(size) - size
	if rest > 0 {
		if err := f.writeSectors(zeros[:rest], size, size); err != nil {
			return err
		}
	}
	_, err := f.File.WriteAt(zeros[rest:], size+rest)
	return err
}

func (f *file) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if size <= 0 {
		return f.File.Truncate(size)
	}
	was, err := f.size()
	if err == nil && size > was {
		err = f.clearPadding(was)
	}
	if err == nil {
		err = f.File.Truncate(size + blockBytes)
	}
	if err == nil && size < was {
		err = f.clearPadding(size)
	}
	return err
}
