package opfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// frameHead is the length of what precedes each operation: its size and its checksum.
const frameHead = 8

// NewSalvageReader reads a file that cannot be made again. It passes over damage, and gives
// ErrMalformed for that only after the last sound operation. It does not go by the header,
// which has no checksum, so its DB is zero.
func NewSalvageReader(r io.Reader) *Reader {
	s := &Reader{r: bufio.NewReaderSize(r, frameHead+limit.OpBytes+1), salvaging: true}
	if _, s.err = s.r.Discard(len(magic) + len(s.db)); errors.Is(s.err, io.EOF) {
		s.err = ErrTruncated
	}
	return s
}

// nextSound is next for such a reader. It looks for a frame at every byte.
func (r *Reader) nextSound() (*op.Op, error) {
	for ; ; r.r.Discard(1) {
		b, isLast, err := r.peekFrame()
		if err != nil {
			return nil, err
		}
		isEndMark := len(b) == 1 && b[0] == 0 && isLast
		if isEndMark && r.skipped {
			return nil, fmt.Errorf("%w: some of the file is damaged", ErrMalformed)
		} else if isEndMark {
			return nil, io.EOF
		}
		if len(b) > 1 {
			if o, err := op.Parse(b); err == nil {
				r.r.Discard(frameHead + len(b))
				return o, nil
			}
		}
		r.skipped = true
	}
}

// peekFrame returns the contents of the frame that comes next, or nil if that is not sound,
// and reports whether the file ends with it.
func (r *Reader) peekFrame() (contents []byte, isLast bool, err error) {
	head, err := r.r.Peek(frameHead)
	if errors.Is(err, io.EOF) {
		return nil, false, ErrTruncated
	} else if err != nil {
		return nil, false, err
	}
	size, sum := binary.LittleEndian.Uint32(head), binary.LittleEndian.Uint32(head[4:])
	if size > limit.OpBytes {
		return nil, false, nil
	}
	end := frameHead + int(size)
	b, err := r.r.Peek(end + 1)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	}
	if len(b) < end || crc32.Checksum(b[frameHead:end], castagnoli) != sum {
		return nil, false, nil
	}
	return b[frameHead:end], len(b) == end, nil
}
