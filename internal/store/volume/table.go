package volume

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// tableStep is the step in which a copy of the table grows. The spare room lets files be renamed and removed on a full disk.
const tableStep = 8 << 10

// A table says which number the file at each path has. A stored copy is a line of JSON, a line with its checksum, and spare room.
type table struct {
	numbers map[string]int
	// copies are written in this order. The last is always whole, unless nothing has ever been saved.
	copies []disk.File
}

// openTable takes either copy that is whole. If they differ, then no caller was told that the later one had been saved.
func openTable(store Store, mayBeNew bool) (_ *table, err error) {
	t := new(table)
	defer func() {
		if err != nil {
			t.close()
		}
	}()
	whole := -1
	for i, name := range []string{"names-a", "names-b"} {
		file, err := store.Open(name)
		if err != nil {
			return nil, err
		}
		t.copies = append(t.copies, file)
		if numbers := readCopy(file); numbers != nil {
			t.numbers, whole = numbers, i
		}
	}
	switch {
	case whole >= 0:
		t.writeLast(whole)
	case mayBeNew:
		t.numbers = map[string]int{}
	default:
		return nil, errors.New("both copies of the table of files are damaged")
	}
	return t, nil
}

// readCopy returns nil unless the copy is whole.
func readCopy(file disk.File) (numbers map[string]int) {
	stored, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt32))
	text, _, _ := bytes.Cut(stored, []byte("\n"))
	if err != nil || !bytes.HasPrefix(stored, withChecksum(text)) || json.Unmarshal(text, &numbers) != nil {
		return nil
	}
	return numbers
}

func withChecksum(text []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", text, crc32.ChecksumIEEE(text))
}

func (t *table) writeLast(i int) { t.copies[i], t.copies[1] = t.copies[1], t.copies[i] }

func (t *table) save() error {
	text, _ := json.Marshal(t.numbers) // A map of numbers cannot fail.
	stored := withChecksum(text)
	stored = append(stored, make([]byte, tableStep-len(stored)%tableStep)...)
	for range t.copies {
		if _, err := t.copies[0].WriteAt(stored, 0); err != nil {
			return err
		}
		if err := t.copies[0].Sync(); err != nil {
			return err
		}
		t.writeLast(0)
	}
	return nil
}

func (t *table) close() (err error) {
	for _, file := range t.copies {
		err = errors.Join(err, file.Close())
	}
	return err
}
