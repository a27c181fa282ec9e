package sandbox

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// SQL takes any character outside ASCII for a letter, and ends a comment only at LF. So pasting can give a valid schema that means
// something else. A founder's device refuses that before it signs. This decides no validity, so a signed text keeps its
// meaning, and what the current schema already has may be repeated.

// Proofread fails if a genesis or a schema change that someone has just written has a slip, or is invalid.
// Current is nil for a genesis.
func Proofread(current *schema.Catalog, text string) error {
	if err := RefusePasted(current, text); err != nil {
		return err
	}
	return schema.CheckDraft(current, text)
}

// Diff is schema.Diff for a text that someone has just written.
func Diff(current *schema.Catalog, text string) (schema.Migration, error) {
	if rules, raises := schema.ParseRaise(strings.TrimRight(strings.TrimSpace(text), ";")); raises && rules > limit.Rules {
		return schema.Migration{}, fmt.Errorf("%w: it has rules %d, so it cannot raise them to %d; a newer build does that by itself", ErrOldBuild, limit.Rules, rules)
	} else if raises { // Every database has been raised to this build's rules.
		return schema.Migration{}, nil
	}
	if err := RefusePasted(current, text); err != nil {
		return schema.Migration{}, err
	}
	m, err := schema.Diff(current, text)
	if err != nil || m.Text == "" {
		return m, err
	}
	return m, current.CheckBase(text)
}

// ErrOldBuild refuses a raise to rules that this build lacks.
var ErrOldBuild = errors.New("this build is too old")

// RefusePasted refuses the characters that word processors and web pages put in the place of SQL's own. Current may be nil.
func RefusePasted(current *schema.Catalog, text string) error {
	var known map[string]bool
	for at := len(text) - len(strings.TrimPrefix(text, "\ufeff")); at < len(text); {
		n, _ := lex(text[at:])
		piece := text[at : at+n]
		if offset, cause, hint := findSlip(piece); cause != "" {
			if known == nil {
				known = piecesOf(current)
			}
			if !known[piece] {
				return schema.ErrorAt(text, at+offset, cause, hint)
			}
		}
		at += n
	}
	return nil
}

// piecesOf has the words, names and comments of a schema, which may be nil.
func piecesOf(c *schema.Catalog) map[string]bool {
	pieces := map[string]bool{}
	if c == nil {
		return pieces
	}
	for text := c.SQL(); text != ""; {
		n, _ := lex(text)
		pieces[token{text: text[:n]}.name()], text = true, text[n:]
	}
	return pieces
}

// RefuseHiddenLines is the part of RefusePasted that holds for any statement.
func RefuseHiddenLines(sql string) error {
	if !strings.Contains(sql, "--") {
		return nil
	}
	for at := 0; at < len(sql); {
		n, _ := lex(sql[at:])
		if offset, cause, hint := findHiddenLine(sql[at : at+n]); cause != "" {
			return fmt.Errorf("%w: %w", ErrSyntax, schema.ErrorAt(sql, at+offset, cause, hint))
		}
		at += n
	}
	return nil
}

// findHiddenLine finds where a -- comment has swallowed what an editor shows as the next line. Cause is "" if none has.
func findHiddenLine(piece string) (offset int, cause, hint string) {
	end := strings.IndexAny(piece, "\r\u0085\u2028\u2029")
	if end < 0 || !strings.HasPrefix(piece, "--") || strings.TrimSpace(piece[end:]) == "" {
		return 0, "", ""
	}
	return end, "a -- comment is followed by a line end that is not LF, such as a lone carriage return, so it would hide the lines after it",
		"save the text with LF or CRLF line ends"
}

// findSlip looks at one token or comment. Cause is "" if that has no slip.
func findSlip(piece string) (offset int, cause, hint string) {
	if !isWordByte(piece[0]) {
		return findHiddenLine(piece)
	}
	var previous rune
	for offset, r := range piece {
		if what, hint := describeStray(previous, r); what != "" {
			return offset, fmt.Sprintf("%s (%U) would be read as part of a name", what, r), hint + ", or put the name in double quotes if it is meant to have one"
		}
		previous = r
	}
	return 0, "", ""
}

// describeStray names a character that is unlikely to be meant as part of a word, and gives "" for any other.
func describeStray(previous, r rune) (what, hint string) {
	joinsLetters := unicode.Is(unicode.Join_Control, r) && previous > unicode.MaxASCII // as in Persian
	switch {
	case r <= unicode.MaxASCII || joinsLetters:
		return "", ""
	case unicode.IsSpace(r):
		return "a no-break or other special space", "type an ordinary space"
	case unicode.Is(unicode.Quotation_Mark, r) || strings.ContainsRune("´ʼ′″", r):
		return fmt.Sprintf("the curly quote %c", r), `type a straight ' or "`
	case unicode.In(r, unicode.Cc, unicode.Cf):
		return "an invisible character", "delete it"
	case unicode.In(r, unicode.P, unicode.Sm) && !unicode.Is(unicode.Other_ID_Continue, r):
		return fmt.Sprintf("the sign %c", r), "type SQL's own sign in ASCII"
	}
	return "", ""
}
