package transfer

import (
	"errors"
	"slices"
	"strings"
)

var (
	errBareQuote = errors.New(`a field has a " but is not in quotes`)
	errBadQuote  = errors.New(`a field in quotes has a " that is not doubled, or has no end`)
)

// A field is one value of a record, as text.
type field struct {
	text     string
	isQuoted bool
}

func (f field) trimmed() string { return strings.TrimSpace(f.text) }
func (f field) isBlank() bool   { return f.trimmed() == "" }

// A record is a line of a file, or several lines if a quoted field spans them.
type record struct {
	line   int // at which the record begins, from 1
	fields []field
	err    error
}

// isBlank reports whether the record is sound, and has nothing but separators, quotes and white space.
func (r record) isBlank() bool {
	return r.err == nil && !slices.ContainsFunc(r.fields, func(f field) bool { return !f.isBlank() })
}

// A recordReader reads the records of RFC 4180, with any separator. Unlike encoding/csv, it keeps the bytes
// of a quoted field as they are, and tells a quoted field from another. A copy reads on by itself.
type recordReader struct {
	rest      string
	separator string
	fieldEnds string // the separator and lineEnd
	lineEnd   string // LF, which may follow CRs, or else a lone CR
	lines     int    // how many have been read
}

// newRecordReader expects every line of a file to end as the first does.
func newRecordReader(file string, separator string) recordReader {
	r := recordReader{rest: file, separator: separator, lineEnd: "\n"}
	if at := strings.IndexAny(file, "\r\n"); at >= 0 && !strings.HasPrefix(strings.TrimLeft(file[at:], "\r"), "\n") {
		r.lineEnd = "\r"
	}
	r.fieldEnds = separator + r.lineEnd
	return r
}

func (r *recordReader) atEnd() bool { return len(r.rest) == 0 }

func (r *recordReader) take(n int) string {
	taken := r.rest[:n]
	r.rest, r.lines = r.rest[n:], r.lines+strings.Count(taken, r.lineEnd)
	return taken
}

// skip takes a text, if that comes next.
func (r *recordReader) skip(text string) bool {
	found := strings.HasPrefix(r.rest, text)
	if found {
		r.take(len(text))
	}
	return found
}

// until takes all that comes before the first of some characters.
func (r *recordReader) until(characters string) string {
	n := strings.IndexAny(r.rest, characters)
	if n < 0 {
		n = len(r.rest)
	}
	return r.take(n)
}

// next reads a record, into the memory of some spare fields. After an error, it goes on at the next line.
func (r *recordReader) next(spare []field) record {
	next := record{line: r.lines + 1, fields: spare[:0]}
	for {
		f, err := r.field()
		if err != nil {
			r.until(r.lineEnd)
			r.skip(r.lineEnd)
			return record{line: next.line, err: err}
		}
		next.fields = append(next.fields, f)
		if !r.skip(r.separator) {
			r.skip(r.lineEnd)
			return next
		}
	}
}

// field reads up to the next separator or line end. Spaces may stand around a field's quotes.
func (r *recordReader) field() (field, error) {
	if !strings.HasPrefix(strings.TrimLeft(r.rest, " "), `"`) {
		text := r.until(r.fieldEnds)
		if strings.ContainsRune(text, '"') {
			return field{}, errBareQuote
		}
		if !strings.HasPrefix(r.rest, r.separator) {
			text = strings.TrimRight(text, "\r")
		}
		return field{text: text}, nil
	}
	r.until(`"`)
	r.skip(`"`)
	text := r.rest
	for isInside := true; isInside; isInside = r.skip(`"`) {
		if r.until(`"`); !r.skip(`"`) {
			return field{}, errBadQuote
		}
	}
	text = strings.ReplaceAll(text[:len(text)-len(r.rest)-1], `""`, `"`)
	if after := r.until(r.fieldEnds); len(strings.TrimSpace(after)) > 0 {
		return field{}, errBadQuote
	}
	return field{text, true}, nil
}
