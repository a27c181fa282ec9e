package schema

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A parser walks a text's tokens. Each kind of statement has its grammar beside its meaning.
type parser struct {
	text    string
	tokens  []token
	next    int
	nesting int
	columns []columnDecl // every definition that it has read
}

// reserved words are names only in quotes.
var reserved = strings.Fields("AND BETWEEN CASE CHECK CONSTRAINT ELSE FALSE FOREIGN IN IS NOT NULL ON OR PRIMARY SELECT THEN TRUE UNIQUE WHEN")

// enginePrefixes begin the names of the engine's own tables and columns.
var enginePrefixes = []string{"_tw_", "tidewatch_", "sqlite_"}

// Upper puts ASCII letters in capitals, and no others, as SQLite does to compare names.
func Upper(s string) string { return shiftCase(s, 'a', 'A') }

func (p *parser) peek() token { return p.tokens[p.next] }

func (p *parser) take() token {
	t := p.peek()
	if t.kind != tokenEnd {
		p.next++
	}
	return t
}

// sees reports whether a phrase of keywords and symbols comes next.
func (p *parser) sees(phrase string) bool {
	i := p.next
	for word := range strings.SplitSeq(phrase, " ") {
		if t := p.tokens[i]; t.kind != tokenWord && t.kind != tokenSymbol || !sameName(t.text, word) {
			return false
		}
		i++
	}
	return true
}

// accept takes the phrase if it comes next.
func (p *parser) accept(phrase string) bool {
	if !p.sees(phrase) {
		return false
	}
	p.next += 1 + strings.Count(phrase, " ")
	return true
}

func (p *parser) expect(phrase string) {
	if !p.accept(phrase) {
		p.unexpected(`write "` + phrase + `" here`)
	}
}

func (p *parser) unexpected(hint string) {
	t := p.peek()
	if t.kind == tokenEnd {
		refuse(t.at, hint, "the schema ends too soon")
	}
	refuse(t.at, hint, "unexpected %.40q", t.text)
}

// A refusal explains why a phrase that other SQL dialects have is missing here.
type refusal struct{ phrase, reason, hint string }

func (p *parser) refuseAny(refusals []refusal) {
	for _, r := range refusals {
		if p.sees(r.phrase) {
			refuse(p.peek().at, r.hint, "%s %s", r.phrase, r.reason)
		}
	}
}

// name reads the name of something.
func (p *parser) name(what string) token {
	t := p.peek()
	if t.kind == tokenWord && slices.Contains(reserved, Upper(t.text)) {
		p.unexpected(fmt.Sprintf(`write a %s's name here; to call it %s, put that in double quotes`, what, t.text))
	}
	if t.kind != tokenWord && t.kind != tokenQuoted && t.kind != tokenString {
		p.unexpected(fmt.Sprintf("write a %s's name here", what))
	}
	return p.take()
}

// newName reads a name that is being given to something.
func (p *parser) newName(what string) token {
	t := p.name(what)
	checkNewName(t)
	return t
}

// newColumnName also refuses the two names that would change what other expressions mean to SQLite.
func (p *parser) newColumnName() token {
	t := p.newName("column")
	if sameName(t.text, "true") || sameName(t.text, "false") {
		refuse(t.at, "choose another", "SQLite would take every %s in the table's expressions for this column", Upper(t.text))
	}
	return t
}

func checkNewName(t token) {
	if t.text == "" || len(t.text) > limit.IdentifierBytes || strings.ContainsFunc(t.text, isControl) {
		refuse(t.at, "choose another", "a name has 1 to %d bytes and no control characters", limit.IdentifierBytes)
	}
	for _, prefix := range enginePrefixes {
		if strings.HasPrefix(fold(t.text)+"_", prefix) { // as it would with a suffix
			refuse(t.at, "choose another", "names that begin with %s are the engine's", prefix)
		}
	}
}

func isControl(r rune) bool { return r < 0x20 || 0x7f <= r && r < 0xa0 }

// each calls item once, and again after every comma.
func (p *parser) each(item func()) {
	for more := true; more; more = p.accept(",") {
		item()
	}
}

// list is each, in parentheses.
func (p *parser) list(item func()) {
	p.expect("(")
	p.each(item)
	if !p.accept(")") {
		p.unexpected(`write "," or ")" here`)
	}
}

func (p *parser) columnList() (names []token) {
	p.list(func() { names = append(names, p.name("column")) })
	return names
}

// objectName reads the name of a table, an index, a view or a trigger, which may begin with "main.".
func (p *parser) objectName(what string) token {
	if t := p.peek(); t.kind != tokenEnd && sameName(t.text, "main") && p.tokens[p.next+1].text == "." {
		p.next += 2
	}
	return p.name(what)
}

// seesAny reports whether one of some phrases comes next.
func (p *parser) seesAny(phrases ...string) bool { return slices.ContainsFunc(phrases, p.sees) }

// acceptAny takes the first of some phrases that comes next, and returns it, or "".
func (p *parser) acceptAny(phrases ...string) string {
	if i := slices.IndexFunc(phrases, p.accept); i >= 0 {
		return phrases[i]
	}
	return ""
}

// since is the text of the tokens that have been taken, from the one with that index.
func (p *parser) since(first int) string {
	if first == p.next {
		return ""
	}
	return p.text[p.tokens[first].at:p.tokens[p.next-1].end]
}

// skipUntil takes tokens up to the first of some phrases that is outside the parentheses
// which open among them, and returns their text. They are for SQLite to understand.
func (p *parser) skipUntil(phrases ...string) string {
	first := p.next
	isAtEnd := func() bool {
		isQualified := p.next > first && p.tokens[p.next-1].is(".") && p.peek().kind == tokenWord // as in new.begin
		return p.peek().kind == tokenEnd || !isQualified && p.seesAny(phrases...)
	}
	for depth := 0; depth > 0 || !isAtEnd(); p.take() {
		switch {
		case p.sees("("):
			depth++
		case p.sees(")") && depth > 0:
			depth--
		case p.sees(")") || p.sees(";") && depth > 0 || p.peek().kind == tokenEnd:
			p.unexpected("match each parenthesis")
		}
	}
	return p.since(first)
}
