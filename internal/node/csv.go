package node

import (
	"bytes"
	"errors"
)

var (
	errBareQuote = errors.New(`a field has a " but is not in quotes`)
	errBadQuote  = errors.New(`a field in quotes has a " that is not doubled, or has no end`)
)

// A csvReader reads the records of RFC 4180, whose lines end in LF or in CR LF. Unlike
// encoding/csv, it keeps the bytes of a field as they are, and leaves out no empty line.
type csvReader struct {
	rest  []byte
	lines int // how many have been read
}

func (r *csvReader) atEnd() bool { return len(r.rest) == 0 }

func (r *csvReader) take(n int) []byte {
	taken := r.rest[:n]
	r.rest, r.lines = r.rest[n:], r.lines+bytes.Count(taken, []byte("\n"))
	return taken
}

// skip takes a text, if that comes next.
func (r *csvReader) skip(text string) bool {
	found := bytes.HasPrefix(r.rest, []byte(text))
	if found {
		r.take(len(text))
	}
	return found
}

// skipLineEnd also takes a CR at the very end, which has lost its LF.
func (r *csvReader) skipLineEnd() bool {
	return r.skip("\n") || r.skip("\r\n") || len(r.rest) == 1 && r.skip("\r")
}

// until takes all that comes before the first of some characters.
func (r *csvReader) until(characters string) []byte {
	n := bytes.IndexAny(r.rest, characters)
	if n < 0 {
		n = len(r.rest)
	}
	return r.take(n)
}

// record reads the next record. After an error, it goes on at the next line.
func (r *csvReader) record() (fields []string, err error) {
	for {
		field, err := r.field()
		fields = append(fields, field)
		switch {
		case err != nil:
		case r.skip(","):
			continue
		case r.skipLineEnd() || r.atEnd():
			return fields, nil
		default:
			err = errBadQuote
		}
		r.until("\n")
		r.skipLineEnd()
		return nil, err
	}
}

func (r *csvReader) field() (string, error) {
	if !r.skip(`"`) {
		field := r.until(",\n")
		if bytes.ContainsRune(field, '"') {
			return "", errBareQuote
		}
		if r.atEnd() || r.rest[0] == '\n' {
			field = bytes.TrimSuffix(field, []byte("\r"))
		}
		return string(field), nil
	}
	var field []byte
	for {
		field = append(field, r.until(`"`)...)
		if !r.skip(`"`) {
			return "", errBadQuote
		}
		if !r.skip(`"`) {
			return string(field), nil
		}
		field = append(field, '"')
	}
}
