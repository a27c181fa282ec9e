// Package apijson reads and writes the JSON of the HTTP API, for its servers and its client.
//
// It keeps the rules of encoding/json, but uses that package's successor, which takes one pass over
// the text, writes a large answer piece by piece, and refuses text that it would have to change.
package apijson

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var (
	exact = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false),
		jsonv1.CallMethodsWithLegacySemantics(false), jsontext.AllowInvalidUTF8(false))
	// A query can make text that is not UTF-8. An answer has U+FFFD in the place of such bytes.
	replacing = json.JoinOptions(exact, jsontext.AllowInvalidUTF8(true))
	strict    = json.JoinOptions(exact, json.RejectUnknownMembers(true))
)

var errBadText = errors.New("some text is not UTF-8, or has half of a surrogate pair; convert it, or give it as a blob")

// explained says what to do about bad text. The library has no error value for that.
func explained(err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if cause := syntax.Err.Error(); strings.Contains(cause, "invalid UTF-8") || strings.Contains(cause, "surrogate pair") {
			return errBadText
		}
	}
	return err
}

// Decode reads one value, and ignores the fields that into lacks. It returns io.EOF if the text is blank.
func Decode(text []byte, into any) error { return decode(text, into, exact) }

// DecodeStrictly is Decode, but refuses a field that into lacks.
func DecodeStrictly(text []byte, into any) error { return decode(text, into, strict) }

func decode(text []byte, into any, rules json.Options) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff")) // Some editors and shells begin a file with this mark.
	if len(bytes.TrimLeft(text, " \t\r\n")) == 0 {
		return io.EOF
	}
	return explained(json.Unmarshal(text, into, rules))
}

// Encode spells a request. It fails if any text is not UTF-8.
func Encode(v any) ([]byte, error) {
	text, err := json.Marshal(v, exact)
	return text, explained(err)
}

// pieces gathers what the library writes 4 KB at a time.
var pieces = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// Write sends an answer as one line.
func Write(w io.Writer, v any) error {
	piece := pieces.Get().(*bufio.Writer)
	defer pieces.Put(piece)
	piece.Reset(w)
	defer piece.Reset(nil)
	return cmp.Or(json.MarshalWrite(piece, v, replacing), piece.WriteByte('\n'), piece.Flush())
}
