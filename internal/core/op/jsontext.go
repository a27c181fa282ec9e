package op

import (
	"errors"
	"iter"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// ErrBadText marks text that encoding/json would change, by putting U+FFFD in place of a part of it.
var ErrBadText = errors.New("some text is not UTF-8, or has half of a surrogate pair; convert it, or give it as a blob")

// CheckJSONText fails if decoding some JSON would change any of its text.
func CheckJSONText(b []byte) error {
	if !utf8.Valid(b) {
		return ErrBadText
	}
	first, firstAt := rune(0), 0 // a half that waits for its other
	for at, r := range unicodeEscapes(b) {
		switch {
		case first != 0 && (at != firstAt+escapeBytes || utf16.DecodeRune(first, r) == utf8.RuneError):
			return ErrBadText
		case first != 0:
			first = 0
		case utf16.IsSurrogate(r):
			first, firstAt = r, at
		}
	}
	if first != 0 {
		return ErrBadText
	}
	return nil
}

// CheckEncodedJSON fails if encoding/json has changed any text in making b. It writes a
// U+FFFD of its own as an escape, and one that it was given as it is.
func CheckEncodedJSON(b []byte) error {
	for _, r := range unicodeEscapes(b) {
		if r == utf8.RuneError {
			return ErrBadText
		}
	}
	return nil
}

const escapeBytes = len(`\u0000`)

// unicodeEscapes yields the offset and the value of each \u escape in some JSON.
func unicodeEscapes(b []byte) iter.Seq2[int, rune] {
	return func(yield func(int, rune) bool) {
		for i := 0; i+escapeBytes <= len(b); i++ {
			if b[i] != '\\' {
				continue
			}
			if b[i+1] == 'u' {
				r, err := strconv.ParseUint(string(b[i+2:i+escapeBytes]), 16, 16)
				if err == nil && !yield(i, rune(r)) {
					return
				}
			}
			i++ // What follows a backslash begins no escape.
		}
	}
}
