package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"tidewatch.example/tidewatch/internal/disk"
	"tidewatch.example/tidewatch/internal/op"
)

const requestsFile = "requests"

// A requestKey stands for a client's request id.
type requestKey [16]byte

func keyOfRequest(id string) requestKey {
	sum := sha256.Sum256([]byte(id))
	return requestKey(sum[:16])
}

// An answer is what a request was told, or was about to be.
//
// It is saved before the operation is, so it counts only if its witness is in
// the log. The witness is the operation itself or, if none was written, the
// last one that the request could see.
type answer struct {
	key          requestKey
	serial       uint64 // counts answers from 1
	witness      op.ID
	wrote        bool
	rowsAffected uint32
}

const answerBytes = 64 // divides a sector, so a torn write spoils only new answers

func (a answer) encode() []byte {
	b := append(append(make([]byte, 0, answerBytes), a.key[:]...), a.witness[:]...)
	tagged := a.serial << 1
	if a.wrote {
		tagged |= 1
	}
	b = binary.LittleEndian.AppendUint64(b, tagged)
	b = binary.LittleEndian.AppendUint32(b, a.rowsAffected)
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func decodeAnswer(b [answerBytes]byte) (a answer, ok bool) {
	tagged := binary.LittleEndian.Uint64(b[48:])
	a = answer{requestKey(b[:16]), tagged >> 1, op.ID(b[16:48]), tagged&1 != 0, binary.LittleEndian.Uint32(b[56:])}
	return a, a.serial > 0 && binary.LittleEndian.Uint32(b[60:]) == crc32.ChecksumIEEE(b[:60])
}

// requests remembers the latest answers, in a file used as a ring.
type requests struct {
	folder   disk.FS
	file     disk.File // nil until the first save
	capacity uint64
	serial   uint64
	byKey    map[requestKey]answer
	bySlot   map[uint64]requestKey
}

func openRequests(folder disk.FS, capacity int) (*requests, error) {
	r := &requests{folder: folder, capacity: uint64(capacity), byKey: map[requestKey]answer{}, bySlot: map[uint64]requestKey{}}
	b, err := disk.ReadFile(folder, requestsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading request ids: %w", err)
	}
	for ; len(b) >= answerBytes; b = b[answerBytes:] {
		if a, ok := decodeAnswer([answerBytes]byte(b)); ok {
			r.remember(a)
		}
	}
	return r, nil
}

func (r *requests) slot(a answer) uint64 { return (a.serial - 1) % r.capacity }

func (r *requests) remember(a answer) {
	slot := r.slot(a)
	if old, ok := r.bySlot[slot]; ok && r.slot(r.byKey[old]) == slot {
		delete(r.byKey, old)
	}
	r.bySlot[slot] = a.key
	if a.serial > r.byKey[a.key].serial {
		r.byKey[a.key] = a
	}
	r.serial = max(r.serial, a.serial)
}

// save makes answers durable, with one fsync. After a failure the next save
// writes the same slots again.
func (r *requests) save(answers []answer) error {
	if len(answers) == 0 {
		return nil
	}
	if err := r.open(); err != nil {
		return err
	}
	for i := range answers {
		a := &answers[i]
		a.serial = r.serial + uint64(i) + 1
		if _, err := r.file.WriteAt(a.encode(), int64(r.slot(*a))*answerBytes); err != nil {
			return err
		}
	}
	if err := r.file.Sync(); err != nil {
		return err
	}
	for _, a := range answers {
		r.remember(a)
	}
	return nil
}

func (r *requests) open() error {
	if r.file != nil {
		return nil
	}
	file, err := r.folder.Open(requestsFile)
	if err != nil {
		return err
	}
	if err := r.folder.Sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	r.file = file
	return nil
}

func (r *requests) Close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}
