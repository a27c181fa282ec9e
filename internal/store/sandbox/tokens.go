package sandbox

import (
	"iter"
	"slices"
	"strings"
)

// A token is a word, a quoted string or name, a number, or an operator.
type token struct {
	text  string
	start int // in the statement
	depth int // parentheses around it; a parenthesis is outside its own pair
}

func (t token) end() int { return t.start + len(t.text) }

// is reports whether the token is one of some keywords or marks.
func (t token) is(words ...string) bool {
	return slices.ContainsFunc(words, func(w string) bool { return len(w) == len(t.text) && strings.EqualFold(w, t.text) })
}

// isName reports whether the token could be a name, as a keyword could.
func (t token) isName() bool {
	c := t.text[0]
	return c == '"' || c == '`' || c == '[' || isWordByte(c) && c != '$' && !isDigit(c)
}

// name is the token without its quotes.
func (t token) name() string {
	if len(t.text) < 2 {
		return t.text
	}
	inner := t.text[1 : len(t.text)-1]
	switch quote := t.text[:1]; quote {
	case "[":
		return inner
	case `"`, "'", "`":
		return strings.ReplaceAll(inner, quote+quote, quote)
	}
	return t.text
}

// Unquote gives the name that one of a statement's Words spells.
func Unquote(word string) string { return token{text: word}.name() }

// tokens splits SQL as SQLite does, as far as telling names and keywords from
// strings and comments goes. It accepts anything.
func tokens(sql string) iter.Seq[token] {
	return func(yield func(token) bool) {
		for at, depth := 0, 0; at < len(sql); {
			n, blank := lex(sql[at:])
			t := token{sql[at : at+n], at, depth}
			at += n
			switch t.text {
			case "(":
				depth++
			case ")":
				depth--
				t.depth = depth
			}
			if !blank && !yield(t) {
				return
			}
		}
	}
}

// lex measures the token, the white space or the comment that s starts with.
func lex(s string) (n int, blank bool) {
	through := func(from int, end string) int {
		if i := strings.Index(s[from:], end); i >= 0 {
			return from + i + len(end)
		}
		return len(s)
	}
	const byteOrderMark = "\xef\xbb\xbf"
	switch c := s[0]; {
	case c == ' ' || '\t' <= c && c <= '\r':
		return 1, true
	case strings.HasPrefix(s, byteOrderMark):
		return len(byteOrderMark), true
	case strings.HasPrefix(s, "--"):
		return through(2, "\n"), true
	case strings.HasPrefix(s, "/*"):
		return through(2, "*/"), true
	case strings.HasPrefix(s, "->>"):
		return 3, false
	case strings.HasPrefix(s, "->") || strings.HasPrefix(s, "||"):
		return 2, false
	case isDigit(c):
		return lexNumber(s), false
	case c == '[':
		return through(1, "]"), false
	case c == '\'' || c == '"' || c == '`':
		for n < len(s) && s[n] == c { // a doubled quote goes on
			n = through(n+1, s[:1])
		}
		return n, false
	case isWordByte(c) || c == ':' || c == '@':
		for n = 1; n < len(s) && isWordByte(s[n]); {
			n++
		}
		return n, false
	}
	return 1, false
}

// lexNumber measures the number that s starts with.
func lexNumber(s string) int {
	const digits = "0123456789_"
	skip := func(from int, set string) int { return len(s) - len(strings.TrimLeft(s[from:], set)) }
	isAt := func(i int, set string) bool { return i < len(s) && strings.IndexByte(set, s[i]) >= 0 }
	if s[0] == '0' && isAt(1, "xX") {
		return skip(2, digits+"abcdefABCDEF")
	}
	n := skip(0, digits)
	if isAt(n, ".") {
		n = skip(n+1, digits)
	}
	exponent := n + 1
	if isAt(exponent, "+-") {
		exponent++
	}
	if isAt(n, "eE") && isAt(exponent, digits) {
		return skip(exponent, digits)
	}
	return n
}

func isDigit(c byte) bool { return c-'0' < 10 }

func isWordByte(c byte) bool {
	return c|0x20-'a' < 26 || isDigit(c) || c == '_' || c == '$' || c >= 0x80
}

// firstToken skips empty statements. Its text is empty if there is nothing else.
func firstToken(sql string) token {
	for t := range tokens(sql) {
		if t.text != ";" {
			return t
		}
	}
	return token{}
}
