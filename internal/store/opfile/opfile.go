// Package opfile reads and writes the export file: operations in their full or
// compact form, parents first. docs/protocol/export.md is the specification.
//
// A file proves nothing. What is read from one must be verified and validated
// like anything from a peer.
package opfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A file that begins with statedMagic has its writer's statement before its operations, which are in compact form.
// So has one that begins with valuedMagic, and that one is cut short unless a section of values follows.
const (
	magic       = "tidewatch ops 7\n"
	statedMagic = "tidewatch ops 8\n"
	valuedMagic = "tidewatch ops 9\n"
)

// oldMagics began the files of earlier format versions.
var oldMagics = []string{"tidewatch ops 1\n", "tidewatch ops 2\n", "tidewatch ops 3\n", "tidewatch ops 4\n", "tidewatch ops 5\n", "tidewatch ops 6\n"}

var (
	// ErrMalformed marks a file that is not an export, or is damaged.
	ErrMalformed = op.ErrMalformed
	// ErrTruncated marks a file that stops before its end mark.
	ErrTruncated = fmt.Errorf("%w: the file is cut short; copy or export it again", ErrMalformed)
)

// mostFrameBytes leaves room for the largest operation at the end of a run.
const mostFrameBytes = limit.OpBytes + 4*runBytes

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer writes an export file. The file is complete only after Close.
type Writer struct {
	w *bufio.Writer // its errors are sticky, so only the last write's is checked

	// compactor is nil in a file of full forms. Run is the frame of compact forms that is being filled.
	compactor *compactor
	run       []byte
}

// NewWriter starts a file of operations of the database db, which says nothing of how complete it is.
// Each operation is in full form, and so can be read without the others.
func NewWriter(w io.Writer, db op.ID) *Writer { return newWriter(w, magic, db) }

func newWriter(w io.Writer, magic string, db op.ID) *Writer {
	buffered := bufio.NewWriterSize(w, 64<<10)
	buffered.WriteString(magic)
	buffered.Write(db[:])
	return &Writer{w: buffered}
}

// Write adds an operation. Those of its parents that are in the file at all
// must have been written already.
func (w *Writer) Write(o *op.Op) error {
	if w.compactor == nil {
		return w.frame(o.Encode())
	}
	if len(w.run) == 0 {
		w.run = append(w.run, runTag)
	}
	if w.run = w.compactor.append(w.run, o); len(w.run) < runBytes {
		return nil
	}
	return w.endRun()
}

func (w *Writer) endRun() error {
	run := w.run
	w.run = w.run[:0]
	return w.frame(run)
}

func (w *Writer) frame(b []byte) error {
	head := binary.LittleEndian.AppendUint32(w.w.AvailableBuffer(), uint32(len(b)))
	w.w.Write(binary.LittleEndian.AppendUint32(head, crc32.Checksum(b, castagnoli)))
	_, err := w.w.Write(b)
	return err
}

// Close writes the end mark and flushes. It leaves the underlying writer open.
func (w *Writer) Close() error {
	if len(w.run) > 0 {
		w.endRun() // An error is sticky.
	}
	if err := w.frame([]byte{0}); err != nil {
		return err
	}
	return w.w.Flush()
}

// IsExport reports whether a file that begins with these bytes is an export, of any format version.
func IsExport(head []byte) bool { return bytes.HasPrefix(head, []byte("tidewatch ops ")) }

// MayBeExport is IsExport for a file whose first bytes may be damaged. It also goes by the first frame, the end mark and the values.
func MayBeExport(contents []byte) bool {
	const endMark = "\x01\x00\x00\x00\x51\x53\x7d\x52\x00"
	firstFrame, _, _ := NewSalvageReader(bytes.NewReader(contents)).peekFrame()
	return IsExport(contents) || len(firstFrame) > 0 || bytes.Contains(contents, []byte(endMark)) || mayEndInValues(contents)
}

// A Reader reads an export file, in bounded memory.
type Reader struct {
	r       *bufio.Reader
	started bool
	db      op.ID
	headErr error
	count   int
	buf     []byte
	err     error
	notes   Notes
	head    *Head
	// promisesValues is set if the file must have a section of values.
	promisesValues bool

	expander expander
	run      codec.Reader // what is left of the last frame of compact forms

	salvaging bool // see NewSalvageReader
	skipped   bool // it has passed over damage
}

// NewReader reads from r.
func NewReader(r io.Reader) *Reader { return &Reader{r: bufio.NewReaderSize(r, 64<<10)} }

// DB is the database that the file says it belongs to.
func (r *Reader) DB() (op.ID, error) {
	if !r.started && !r.salvaging {
		r.started = true
		r.headErr = r.header()
		r.err = r.headErr
	}
	return r.db, r.headErr
}

func (r *Reader) header() error {
	b, err := r.take(len(magic) + len(r.db))
	if err == nil && slices.Contains(oldMagics, string(b[:len(magic)])) {
		return fmt.Errorf("%w: this file was exported by an older build, whose operations this one cannot read", ErrMalformed)
	}
	r.promisesValues = err == nil && string(b[:len(magic)]) == valuedMagic
	isStated := r.promisesValues || err == nil && string(b[:len(magic)]) == statedMagic
	if errors.Is(err, ErrTruncated) || err == nil && string(b[:len(magic)]) != magic && !isStated {
		return fmt.Errorf("%w: this is not a Tidewatch export file", ErrMalformed)
	}
	if err == nil {
		r.db = op.ID(b[len(magic):])
	}
	if isStated {
		r.head, err = r.readHead()
	}
	return err
}

// Next returns the next operation, or io.EOF after the last. Errors are sticky.
func (r *Reader) Next() (*op.Op, error) {
	r.DB()
	if r.err != nil {
		return nil, r.err
	}
	r.count++
	next := r.next
	if r.salvaging {
		next = r.nextSound
	}
	o, err := next()
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("operation %d of the file: %w", r.count, err)
	}
	r.err = err
	return o, err
}

func (r *Reader) next() (*op.Op, error) {
	if r.run.Len() > 0 {
		return r.expander.read(&r.run, r.db)
	}
	b, err := r.frame()
	switch {
	case err != nil:
		return nil, err
	case len(b) > 0 && b[0] == 0:
		if r.notes, err = parseNotes(b[1:]); err != nil {
			return nil, err
		}
		return nil, r.end()
	case r.head == nil:
		return op.Parse(b)
	case len(b) == 0 || b[0] != runTag:
		return nil, fmt.Errorf("%w: it is in a frame of no known kind", ErrMalformed)
	}
	r.run = codec.NewReader(b[1:])
	return r.expander.read(&r.run, r.db)
}

// frame reads the payload of the next frame, which is valid until the next read.
func (r *Reader) frame() ([]byte, error) {
	head, err := r.take(frameHead)
	if err != nil {
		return nil, err
	}
	size, sum := binary.LittleEndian.Uint32(head), binary.LittleEndian.Uint32(head[4:])
	if size > mostFrameBytes {
		return nil, fmt.Errorf("%w: it claims %d bytes, and may have %d", ErrMalformed, size, mostFrameBytes)
	}
	b, err := r.take(int(size))
	if err == nil && crc32.Checksum(b, castagnoli) != sum {
		return nil, fmt.Errorf("%w: its checksum is wrong; copy or export the file again", ErrMalformed)
	}
	return b, err
}

// Notes is what the end mark says, once Next has returned io.EOF.
func (r *Reader) Notes() Notes { return r.notes }

// end refuses bytes after the end mark, or of two files joined into one the
// second would be dropped in silence.
var errMoreAfterEnd = fmt.Errorf("%w: there is more after the end mark; import one file at a time", ErrMalformed)

func (r *Reader) end() error {
	if r.promisesValues || beginsValues(r.r) {
		return io.EOF
	}
	_, err := r.r.ReadByte()
	if err == nil {
		return errMoreAfterEnd
	}
	return err
}

// take reads n bytes, which are valid until the next call.
func (r *Reader) take(n int) ([]byte, error) {
	r.buf = slices.Grow(r.buf[:0], n)[:n]
	_, err := io.ReadFull(r.r, r.buf)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrTruncated
	}
	return r.buf, err
}
