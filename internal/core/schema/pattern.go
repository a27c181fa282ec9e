package schema

import "unicode/utf8"

// A pattern is a compiled LIKE or GLOB.
type pattern []element

// An element matches any run of characters, or one character of a class.
type element struct {
	run     bool
	negated bool
	ranges  [][2]rune
}

var anyCharacter = element{negated: true}

// likePattern returns nil if the text ends in its escape character, which may be "".
func likePattern(text, escape string) pattern {
	p, escaped := pattern{}, false
	for _, r := range text {
		isPlain := escaped
		escaped = !escaped && string(r) == escape
		switch lower := r | 0x20; {
		case escaped:
		case r == '%' && !isPlain:
			p = append(p, element{run: true})
		case r == '_' && !isPlain:
			p = append(p, anyCharacter)
		case 'a' <= lower && lower <= 'z':
			p = append(p, element{ranges: [][2]rune{{lower, lower}, {lower - 0x20, lower - 0x20}}})
		default:
			p = append(p, element{ranges: [][2]rune{{r, r}}})
		}
	}
	if escaped {
		return nil
	}
	return p
}

// globPattern returns nil for a malformed class.
func globPattern(text string) pattern {
	p := pattern{}
	for rest := []rune(text); len(rest) > 0; {
		r := rest[0]
		e := element{ranges: [][2]rune{{r, r}}}
		rest = rest[1:]
		switch r {
		case '*':
			e = element{run: true}
		case '?':
			e = anyCharacter
		case '[':
			e, rest = class(rest)
			if e.ranges == nil {
				return nil
			}
		}
		p = append(p, e)
	}
	return p
}

// class reads what follows a [. A ] that comes first is a member.
func class(text []rune) (e element, rest []rune) {
	e.negated = len(text) > 0 && text[0] == '^'
	if e.negated {
		text = text[1:]
	}
	for len(text) > 1 {
		low, high, size := text[0], text[0], 1
		if len(text) > 2 && low != ']' && text[1] == '-' && text[2] != ']' {
			high, size = text[2], 3
		}
		if high < low {
			break
		}
		e.ranges, text = append(e.ranges, [2]rune{low, high}), text[size:]
		if len(text) > 0 && text[0] == ']' {
			return e, text[1:]
		}
		if len(text) > 1 && text[0] == '-' && text[1] != ']' {
			break
		}
	}
	return element{}, nil
}

func (e *element) has(r rune) bool {
	for _, span := range e.ranges {
		if span[0] <= r && r <= span[1] {
			return !e.negated
		}
	}
	return e.negated
}

// matches backtracks only to the latest run, which is enough, so it takes at
// most len(p) steps for each character of s.
func (p pattern) matches(s string) bool {
	next, afterRun, retry := 0, -1, ""
	for s != "" {
		r, size := utf8.DecodeRuneInString(s)
		switch {
		case next < len(p) && p[next].run:
			next++
			afterRun, retry = next, s
		case next < len(p) && p[next].has(r):
			next, s = next+1, s[size:]
		case afterRun >= 0:
			_, size = utf8.DecodeRuneInString(retry)
			retry = retry[size:]
			next, s = afterRun, retry
		default:
			return false
		}
	}
	for next < len(p) && p[next].run {
		next++
	}
	return next == len(p)
}
