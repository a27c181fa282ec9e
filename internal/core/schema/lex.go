package schema

import (
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
)

type tokenKind uint8

const (
	tokenEnd    tokenKind = iota
	tokenWord             // a keyword or a bare name
	tokenQuoted           // a name in quotes
	tokenNumber
	tokenString
	tokenBlob
	tokenSymbol
)

type token struct {
	kind tokenKind
	text string // without quotes or escapes
	at   int    // byte offset in the schema text
	end  int    // the offset after it
}

// symbols has longer ones first. Rules take only some of them, and views and triggers all.
var symbols = strings.Fields("->> -> <> != == <= >= << >> || ( ) , ; . + - * / % = < > & | ~")

var synonyms = map[string]string{"!=": "<>", "==": "="}

// lex splits text into tokens, the last of which is tokenEnd.
func lex(text string) []token {
	checkText(text)
	return tokenize(text)
}

// tokenize is lex for a text that was checked once. Respelling may have made it longer than a schema may be.
func tokenize(text string) []token {
	var tokens []token
	at := len(text) - len(strings.TrimPrefix(text, "\ufeff"))
	for at = skipBlank(text, at); at < len(text); at = skipBlank(text, at) {
		t := token{at: at}
		t.kind, t.text, at = scan(text, at)
		t.end = at
		tokens = append(tokens, t)
	}
	return append(tokens, token{kind: tokenEnd, at: len(text), end: len(text)})
}

func checkText(text string) {
	if len(text) > limit.SchemaBytes {
		refuse(0, "add some of it in a later schema change", "the schema has %d bytes, and may have %d", len(text), limit.SchemaBytes)
	}
	for at := 0; at < len(text); {
		r, size := utf8.DecodeRuneInString(text[at:])
		if r == 0 || r == utf8.RuneError && size == 1 {
			refuse(at, "save the file as UTF-8", "the schema is not UTF-8 text")
		}
		at += size
	}
}

func skipBlank(text string, at int) int {
	for at < len(text) {
		switch rest := text[at:]; {
		case strings.IndexByte(" \t\n\f\r", rest[0]) >= 0:
			at++
		case strings.HasPrefix(rest, "--"):
			at = skipWhile(text, at, func(c byte) bool { return c != '\n' })
		case strings.HasPrefix(rest, "/*"):
			n := strings.Index(rest[2:], "*/")
			if n < 0 {
				refuse(at, "close it with */", "this comment never ends")
			}
			at += n + 4
		default:
			return at
		}
	}
	return at
}

func scan(text string, at int) (kind tokenKind, content string, end int) {
	switch c, next := text[at], byteAt(text, at+1); {
	case c == '\'':
		content, end = scanQuoted(text, at, c)
		return tokenString, content, end
	case c == '"' || c == '`':
		content, end = scanQuoted(text, at, c)
		return tokenQuoted, content, end
	case c == '[':
		content, end = scanQuoted(text, at, ']')
		return tokenQuoted, content, end
	case (c == 'x' || c == 'X') && next == '\'':
		content, end = scanQuoted(text, at+1, '\'')
		blob, err := hex.DecodeString(content)
		if err != nil {
			refuse(at, "write pairs of hex digits, as in x'0aff'", "this is not a BLOB")
		}
		return tokenBlob, string(blob), end
	case isDigit(c) || c == '.' && isDigit(next):
		end = scanNumber(text, at)
		return tokenNumber, text[at:end], end
	case isWordByte(c):
		end = skipWhile(text, at, isWordByte)
		return tokenWord, text[at:end], end
	}
	for _, s := range symbols {
		if strings.HasPrefix(text[at:], s) {
			content = synonyms[s]
			if content == "" {
				content = s
			}
			return tokenSymbol, content, at + len(s)
		}
	}
	refuse(at, "remove it, or put it in quotes", "unexpected character %q", text[at])
	return
}

// scanQuoted reads up to the closing quote. Doubling one escapes it, except in brackets.
func scanQuoted(text string, at int, quote byte) (content string, end int) {
	var b strings.Builder
	for i := at + 1; i < len(text); i++ {
		if text[i] == quote {
			i++
			if quote == ']' || byteAt(text, i) != quote {
				return b.String(), i
			}
		}
		b.WriteByte(text[i])
	}
	refuse(at, "close it with "+string(quote), "this quotation never ends")
	return
}

func scanNumber(text string, at int) int {
	end := endOfDecimal(text, at)
	if text[at:end] == "0" && byteAt(text, end)|0x20 == 'x' && isHexDigit(byteAt(text, end+1)) {
		end = skipWhile(text, end+1, isHexDigit)
	}
	if isWordByte(byteAt(text, end)) {
		refuse(at, "put quotes around a name that starts with a digit", "this is not a number")
	}
	return end
}

// endOfDecimal finds the end of the digits, fraction and exponent at an offset.
func endOfDecimal(text string, at int) int {
	end := skipWhile(text, at, isDigit)
	if byteAt(text, end) == '.' {
		end = skipWhile(text, end+1, isDigit)
	}
	if byteAt(text, end)|0x20 == 'e' {
		digits := end + 1 + signLength(text[end+1:])
		if isDigit(byteAt(text, digits)) {
			end = skipWhile(text, digits, isDigit)
		}
	}
	return end
}

func isHexDigit(c byte) bool { return isDigit(c) || c|0x20-'a' < 6 }

func skipWhile(text string, at int, ok func(byte) bool) int {
	for at < len(text) && ok(text[at]) {
		at++
	}
	return at
}

func byteAt(text string, at int) byte {
	if at < len(text) {
		return text[at]
	}
	return 0
}

func isDigit(c byte) bool { return c-'0' < 10 }

func isWordByte(c byte) bool { return isDigit(c) || c|0x20-'a' < 26 || c == '_' || c >= utf8.RuneSelf }
