package schema

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

var (
	// ErrConstraint marks a change that does not fit its table.
	ErrConstraint = errors.New("constraint failed")
	// ErrForbidden marks a change that its author may not make.
	ErrForbidden = errors.New("forbidden")
)

// An Error says where schema text is wrong, and what to write instead.
type Error struct {
	Line, Column int // from 1; Column counts characters
	Message      string
	Hint         string

	offset int
}

func (e *Error) Error() string {
	return fmt.Sprintf("line %d, column %d: %s; %s", e.Line, e.Column, e.Message, e.Hint)
}

// refuse abandons the text being compiled, blaming the byte at offset. Like
// the standard library's parsers it unwinds by panicking; every entry point
// defers catch.
func refuse(offset int, hint, format string, args ...any) {
	panic(&Error{offset: offset, Message: fmt.Sprintf(format, args...), Hint: hint})
}

// lineEnds has lines counted as an editor counts them.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// ErrorAt blames the byte at an offset in a text.
func ErrorAt(text string, offset int, message, hint string) error {
	before := lineEnds.Replace(text[:offset])
	line, column := 1+strings.Count(before, "\n"), 1+utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:])
	return &Error{Line: line, Column: column, Message: message, Hint: hint, offset: offset}
}

func catch(text string, err *error) {
	switch e := recover().(type) {
	case nil:
	case *Error:
		*err = ErrorAt(text, e.offset, e.Message, e.Hint)
	default:
		panic(e)
	}
}

// succeeds reports whether try returns true, and refuses nothing.
func succeeds(try func() bool) (ok bool) {
	defer func() {
		if r := recover(); r != nil {
			if _, refused := r.(*Error); !refused {
				panic(r)
			}
		}
	}()
	return try()
}
