package opfile

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"tidewatch.example/tidewatch/internal/core/value"
)

// An export may go on after its end mark with erasable values. That section is valuesMagic,
// then for each value a line with its handle and then its body, and then an empty line.
const valuesMagic = "tidewatch values 1\n"

// A ValueWriter adds values to an export whose operations have been written. It adds nothing if it is given none.
type ValueWriter struct {
	To       io.Writer
	hasBegun bool
}

// Write adds one value.
func (w *ValueWriter) Write(h value.Handle, body []byte) error {
	head := h.String() + "\n"
	if !w.hasBegun {
		head, w.hasBegun = valuesMagic+head, true
	}
	if _, err := io.WriteString(w.To, head); err != nil {
		return err
	}
	_, err := w.To.Write(body)
	return err
}

// Close ends the section.
func (w *ValueWriter) Close() (err error) {
	if w.hasBegun {
		_, err = io.WriteString(w.To, "\n")
	}
	return err
}

func beginsValues(r *bufio.Reader) bool {
	head, _ := r.Peek(len(valuesMagic))
	return string(head) == valuesMagic
}

// Values calls take with each value of a file for which Next has returned io.EOF. It does not verify the bodies.
func (r *Reader) Values(take func(h value.Handle, body []byte) error) error {
	if !beginsValues(r.r) {
		return nil
	}
	_, _ = r.r.Discard(len(valuesMagic))
	for {
		line, err := r.r.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("%w, among its values: %v", ErrTruncated, err)
		}
		if len(line) == 1 {
			if _, err := r.r.ReadByte(); err == nil {
				return errMoreAfterEnd
			} else if err != io.EOF {
				return err
			}
			return nil
		}
		var h value.Handle
		if err := h.UnmarshalText(bytes.TrimSuffix(line, []byte("\n"))); err != nil {
			return err
		}
		body, err := r.take(h.BodyBytes())
		if err == nil {
			err = take(h, body)
		}
		if err != nil {
			return err
		}
	}
}
