package replica

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// memoCopiesPrefix is followed by the number of a lap of the ring of requests.
const memoCopiesPrefix = requestsFile + ".results."

// keptLaps covers every answer in the ring, even if the save that began the last lap has failed.
const keptLaps = 3

// memoCopies has a second copy of each memo, since a peer can give back an operation whose
// record is destroyed, but not its results. Each lap of the ring has a file that is only appended
// to, with entries like those of memosFile. A crash or a failed save may leave rubbish between them.
type memoCopies struct {
	folder disk.FS
	ready  string // the file whose name is known to be durable
}

// save fsyncs the memos that some answers have.
func (c *memoCopies) save(lap uint64, answers []answer) error {
	var entries []byte
	for _, a := range answers {
		if len(a.stagedMemo) > memoBytes {
			entries = appendMemo(entries, a.witness, []byte(a.stagedMemo))
		}
	}
	if len(entries) == 0 {
		return nil
	}
	name := fmt.Sprint(memoCopiesPrefix, lap)
	file, err := c.folder.Open(name)
	if err != nil {
		return err
	}
	if err := errors.Join(appendDurably(file, entries), file.Close()); err != nil {
		return err
	}
	if name == c.ready {
		return nil
	}
	if err := c.removeOld(lap); err != nil {
		return err
	}
	c.ready = name
	return nil
}

func appendDurably(file disk.File, b []byte) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(b, size); err != nil {
		return err
	}
	return file.Sync()
}

// removeOld deletes the files that are no longer needed in a lap, and fsyncs the folder.
func (c *memoCopies) removeOld(lap uint64) error {
	names, err := c.folder.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if old, isCopies := lapOfCopies(name); isCopies && old+keptLaps <= lap {
			if err := c.folder.Remove(name); err != nil {
				return err
			}
		}
	}
	return c.folder.Sync()
}

func lapOfCopies(name string) (lap uint64, isCopies bool) {
	number, hasPrefix := strings.CutPrefix(name, memoCopiesPrefix)
	lap, err := strconv.ParseUint(number, 10, 64)
	return lap, hasPrefix && err == nil
}

// find returns the copy of an answer's memo, or nil if none can be read.
func (c *memoCopies) find(a answer) []byte {
	names, _ := c.folder.List()
	var latest uint64
	var found []byte
	for _, name := range names {
		lap, isCopies := lapOfCopies(name)
		if !isCopies || lap < latest {
			continue
		}
		if memo := c.findIn(name, a); memo != nil {
			latest, found = lap, memo
		}
	}
	return found
}

// findIn searches for the bytes with which the entry begins, and so does not depend on those
// before it. It takes the last, since a save that failed may have had the same operation.
func (c *memoCopies) findIn(name string, a answer) (found []byte) {
	file, err := c.folder.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil
	}
	sectors, err := disk.NewSectorReader(file)
	if err != nil {
		return nil
	}
	const window = 64 << 10
	in := bufio.NewReaderSize(sectors, window)
	beginning := append(a.witness[:], a.key[:]...)
	for offset := int64(0); ; {
		b, err := in.Peek(window)
		at := bytes.Index(b, beginning)
		if at < 0 && err != nil {
			return found
		}
		passed := len(b) - len(beginning)
		if at >= 0 {
			passed = at + len(op.ID{})
			start := max(offset+int64(at)-memoHeader, 0)
			if _, memo, err := readMemo(io.NewSectionReader(file, start, size-start)); err == nil {
				found = memo
			}
		}
		_, _ = in.Discard(passed) // So much is buffered.
		offset += int64(passed)
	}
}
