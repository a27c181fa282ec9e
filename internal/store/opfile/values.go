package opfile

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// An export may go on after its end mark with erasable values. That section is valuesMagic, then for each value
// either a line with its handle and perhaps its author, and then its body, or a line with its handle and its Absence, and then an empty line.
// A backup also has a line with its Custody.
const valuesMagic = "tidewatch values 1\n"

// entryLine matches the line before a value's body.
var entryLine = regexp.MustCompile(regexp.QuoteMeta(value.Prefix) + `[0-9a-f]{64}\.[0-9a-f]{16}\.\d+(\.[0-9a-f]{32})? [0-9a-f]{64}\n`)

// mayEndInValues reports whether a file has an entry of the section, or has lost its first sector and ends as the section does.
func mayEndInValues(contents []byte) bool {
	return entryLine.Match(contents) || bytes.HasPrefix(contents, make([]byte, 512)) && bytes.HasSuffix(contents, []byte("\n"))
}

// An Absence says why a file that mentions a value does not have it.
type Absence string

const (
	Present Absence = ""
	Erased  Absence = "erased"  // The writer has erased the value on purpose.
	Lacking Absence = "lacking" // A row names the value, and the writer has yet to fetch it.
	Lost    Absence = "lost"    // The value is the writer's own and is missing there, or the writer has just found it damaged.
)

// A Value is an entry of the section. Its Body is unverified, and is valid until the next entry is read.
type Value struct {
	Handle  value.Handle
	Absence Absence
	Author  op.Key // by the writer's word, or zero
	Body    []byte
	// Custody is set, and nothing else, in the entry that has a backup's settings. Its signature has been verified.
	Custody *Custody
}

func (v Value) addTo(erased hash.Hash) {
	if v.Absence == Erased {
		erased.Write(v.Handle.Append(nil))
	}
}

// A ValueWriter adds the section to an export whose operations have been written.
type ValueWriter struct {
	w *bufio.Writer // Its errors are sticky, so only the last write's is checked.
	// erased hashes the handles of the entries that are Erased.
	erased hash.Hash
}

// NewValueWriter begins the section, which is complete only after Close.
func NewValueWriter(to io.Writer) ValueWriter {
	w := bufio.NewWriter(to)
	w.WriteString(valuesMagic)
	return ValueWriter{w, sha256.New()}
}

// Write adds one entry.
func (w ValueWriter) Write(v Value) error {
	v.addTo(w.erased)
	fmt.Fprintln(w.w, v.Handle, cmp.Or(string(v.Absence), v.Author.String()))
	_, err := w.w.Write(v.Body)
	return err
}

// Close ends the section.
func (w ValueWriter) Close() error {
	w.w.WriteByte('\n')
	return w.w.Flush()
}

func beginsValues(r *bufio.Reader) bool {
	head, _ := r.Peek(len(valuesMagic))
	return string(head) == valuesMagic
}

var errDamagedLine = fmt.Errorf("%w: a line among its values is damaged", ErrMalformed)

// Values calls take with each entry of a file for which Next has returned io.EOF. A damaged line fails the call, but keeps out no other entry.
func (r *Reader) Values(take func(Value) error) error {
	var damage error
	if !beginsValues(r.r) {
		if !r.promisesValues {
			return nil
		}
		damage = errDamagedLine
	}
	if _, err := r.r.Discard(len(valuesMagic)); err != nil {
		return fmt.Errorf("%w: its values are missing", ErrTruncated)
	}
	erased := sha256.New()
	for {
		line, err := r.r.ReadSlice('\n')
		if err != nil && err != bufio.ErrBufferFull {
			return cmp.Or(damage, fmt.Errorf("%w, among its values: %v", ErrTruncated, err))
		}
		if len(line) == 1 {
			if _, err := r.r.ReadByte(); err == nil {
				return errMoreAfterEnd
			} else if err != io.EOF {
				return err
			}
			return damage
		}
		v, err := r.entry(string(line), erased)
		damage = cmp.Or(err, damage)
		if v.Custody == nil && v.Handle == (value.Handle{}) {
			r.skipToEntry()
			continue
		}
		if v.Custody == nil && v.Absence == Present {
			if v.Body, err = r.take(v.Handle.BodyBytes()); err != nil {
				return err
			}
		}
		v.addTo(erased)
		if err := take(v); err != nil {
			return err
		}
	}
}

// skipToEntry passes over all that comes before the next handle or Custody.
func (r *Reader) skipToEntry() {
	for {
		next, err := r.r.Peek(len(custodyPrefix))
		if err != nil || string(next) == custodyPrefix || bytes.HasPrefix(next, []byte(value.Prefix)) {
			return
		}
		_, _ = r.r.Discard(1)
	}
}

// entry parses a line. If only the author is damaged, it returns the handle as well as the error.
func (r *Reader) entry(line string, erased hash.Hash) (v Value, err error) {
	if strings.HasPrefix(line, custodyPrefix) {
		v.Custody, err = r.custody(line, erased)
		return v, err
	}
	handle, word, hasWord := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	switch {
	case v.Handle.UnmarshalText([]byte(handle)) != nil:
	case slices.Contains([]Absence{Erased, Lacking, Lost}, Absence(word)):
		v.Absence = Absence(word)
		return v, nil
	case !hasWord || v.Author.UnmarshalText([]byte(word)) == nil:
		return v, nil
	case len(word) == len(op.Key{}.String()):
		return Value{Handle: v.Handle}, errDamagedLine
	}
	return Value{}, errDamagedLine
}
