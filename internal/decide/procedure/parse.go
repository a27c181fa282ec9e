package procedure

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A token has no text at the end of a schema.
type token struct {
	text string
	at   int
}

func (t token) end() int            { return t.at + len(t.text) }
func (t token) is(word string) bool { return strings.EqualFold(t.text, word) }
func (t token) name() string        { return sandbox.Unquote(t.text) }

// A declaration is one CREATE PROCEDURE.
type declaration struct {
	name       token
	params     []decided.Param
	paramNames []token
	roles      []token   // that may call it
	body, undo [][]token // the statements, without their semicolons
}

// A decidedClause is one DECIDED BY.
type decidedClause struct {
	table, role token
	column      token // after IN; it has no text if there is no IN
}

// A source is a schema's text, with the syntax of this package picked out.
type source struct {
	text   string
	tokens []token // those that are yet to be read

	procedures []declaration
	clauses    []decidedClause
	spans      [][2]int // of all those, in order
}

func (s *source) errorAt(t token, hint, format string, args ...any) error {
	return schema.ErrorAt(s.text, t.at, fmt.Sprintf(format, args...), hint)
}

func parse(text string) (*source, error) {
	s := &source{text: text}
	for at, word := range sandbox.Tokens(text) {
		s.tokens = append(s.tokens, token{word, at})
	}
	for len(s.tokens) > 0 {
		var err error
		switch first := s.peek(); {
		case s.accept("CREATE", "PROCEDURE"):
			err = s.procedure(first)
		case s.accept("CREATE", "TABLE"):
			err = s.table()
		default: // A trigger's statements pass here one by one, and none of those begins with CREATE.
			s.statement()
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *source) peek() token {
	if len(s.tokens) == 0 {
		return token{at: len(s.text)}
	}
	return s.tokens[0]
}

func (s *source) take() token {
	t := s.peek()
	s.tokens = s.tokens[min(1, len(s.tokens)):]
	return t
}

func (s *source) accept(words ...string) bool {
	isThere := len(s.tokens) >= len(words) && slices.EqualFunc(s.tokens[:len(words)], words, token.is)
	if isThere {
		s.tokens = s.tokens[len(words):]
	}
	return isThere
}

// statement takes the tokens up to the next semicolon, and then that.
func (s *source) statement() (tokens []token) {
	for len(s.tokens) > 0 && !s.accept(";") {
		tokens = append(tokens, s.take())
	}
	return tokens
}

const tableForm = "end the table with DECIDED BY role, or DECIDED BY role IN (column)"

// table reads what follows CREATE TABLE.
func (s *source) table() error {
	s.accept("IF", "NOT", "EXISTS")
	clause := decidedClause{table: s.take()}
	for depth := 0; len(s.tokens) > 0 && !s.accept(";"); {
		switch first := s.peek(); {
		case depth == 0 && s.accept("DECIDED", "BY"):
			return s.decidedBy(first, clause)
		case first.is("("):
			depth++
		case first.is(")"):
			depth--
		}
		s.take()
	}
	return nil
}

func (s *source) decidedBy(first token, clause decidedClause) error {
	clause.role = s.take()
	if s.accept("IN", "(") {
		if clause.column = s.take(); !s.accept(")") {
			return s.errorAt(s.peek(), tableForm, "a group is named by one column")
		}
	}
	end := s.peek()
	if len(s.tokens) > 0 && !s.accept(";") {
		return s.errorAt(end, tableForm, "DECIDED BY must come last")
	}
	s.clauses, s.spans = append(s.clauses, clause), append(s.spans, [2]int{first.at, end.at})
	return nil
}

const procedureForm = "write CREATE PROCEDURE name (parameter TEXT, ...) FOR role BEGIN statements; [UNDO statements;] END;"

var (
	plainName  = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,47}$`)
	paramTypes = []string{"TEXT", "INTEGER", "REAL"}
)

func (s *source) expect(word string) error {
	if !s.accept(word) {
		return s.errorAt(s.peek(), procedureForm, "%s is missing here", word)
	}
	return nil
}

func (s *source) newName(of string) (token, error) {
	t := s.take()
	if !plainName.MatchString(t.text) {
		return t, s.errorAt(t, "use up to 48 ASCII letters, digits and underscores", "%.80q cannot be the name of a %s", t.text, of)
	}
	return t, nil
}

// procedure reads what follows CREATE PROCEDURE.
func (s *source) procedure(first token) (err error) {
	var d declaration
	if d.name, err = s.newName("procedure"); err != nil {
		return err
	}
	if err := s.params(&d); err != nil {
		return err
	}
	if err := s.expect("FOR"); err != nil {
		return err
	}
	for hasMore := true; hasMore; hasMore = s.accept(",") {
		d.roles = append(d.roles, s.take())
	}
	if err := s.expect("BEGIN"); err != nil {
		return err
	}
	if d.body, err = s.statements(); err != nil {
		return err
	}
	if s.accept("UNDO") {
		if d.undo, err = s.statements(); err != nil {
			return err
		}
	}
	end := s.peek()
	s.procedures, s.spans = append(s.procedures, d), append(s.spans, [2]int{first.at, end.end()})
	return s.expect("END")
}

func (s *source) params(d *declaration) error {
	if err := s.expect("("); err != nil || s.accept(")") {
		return err
	}
	for hasMore := true; hasMore; hasMore = s.accept(",") {
		name, err := s.newName("parameter")
		if err != nil {
			return err
		}
		kind := s.take()
		if !slices.ContainsFunc(paramTypes, kind.is) {
			return s.errorAt(kind, "write TEXT, INTEGER or REAL", "the parameter %s needs a type", name.text)
		}
		d.params, d.paramNames = append(d.params, decided.Param{Name: name.text, Type: schema.Upper(kind.text)}), append(d.paramNames, name)
	}
	return s.expect(")")
}

// statements reads one or more, up to UNDO or END.
func (s *source) statements() (all [][]token, _ error) {
	for len(all) == 0 || !s.peek().is("UNDO") && !s.peek().is("END") {
		first := s.peek()
		if !slices.ContainsFunc([]string{"SELECT", "INSERT", "REPLACE", "UPDATE", "DELETE", "WITH", "VALUES"}, first.is) {
			return nil, s.errorAt(first, procedureForm, "a SELECT, INSERT, UPDATE or DELETE, or after one of those END, is missing here")
		}
		all = append(all, s.statement())
	}
	return all, nil
}

// withoutOwnSyntax blanks out what has been picked out. All else keeps its line and column, for the sake of error messages.
func (s *source) withoutOwnSyntax() string {
	blank := func(r rune) rune {
		if r == '\n' || r == '\r' {
			return r
		}
		return ' '
	}
	var plain strings.Builder
	from := 0
	for _, span := range s.spans {
		plain.WriteString(s.text[from:span[0]] + strings.Map(blank, s.text[span[0]:span[1]]))
		from = span[1]
	}
	return plain.String() + s.text[from:]
}
