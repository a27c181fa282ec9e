package schema

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// SQL is the whole catalog as schema text, under its present names. It is
// what to edit and give to Diff.
func (c *Catalog) SQL() string {
	s := speller{catalog: c}
	var roles strings.Builder
	for _, r := range c.Roles[1:] {
		roles.WriteString(s.role(r) + ";\n")
	}
	var sections []string
	if roles.Len() > 0 {
		sections = append(sections, roles.String())
	}
	for _, s.table = range c.Tables {
		statements := []string{s.createTable()}
		for _, index := range s.table.Indexes {
			statements = append(statements, s.index(index))
		}
		for _, p := range s.table.Policies {
			if policy := s.policy(p); policy != "" {
				statements = append(statements, "CREATE "+policy)
			}
		}
		sections = append(sections, strings.Join(statements, ";\n")+";\n")
	}
	return strings.Join(sections, "\n")
}

// A speller writes parts of a catalog as schema text. Nothing that it writes
// decides validity.
type speller struct {
	catalog *Catalog
	table   *Table
	folded  bool // names in lowercase, for comparing
	quoted  bool // every name in quotes, since SQLite has more keywords
}

func (s speller) name(name string) string {
	if s.folded {
		name = fold(name)
	}
	bare := !s.quoted && !isDigit(name[0]) && skipWhile(name, 0, isWordByte) == len(name)
	if word := upper(name); bare && !slices.Contains(reserved, word) && word != "INSERT" && word != "DELETE" {
		return name
	}
	return quote(name, `"`)
}

func quote(s, mark string) string { return mark + strings.ReplaceAll(s, mark, mark+mark) + mark }

func spellValue(v op.Value) string {
	switch v.Type() {
	case op.TypeText:
		return quote(v.Text(), "'")
	case op.TypeReal:
		return strconv.FormatFloat(v.Real(), 'g', -1, 64)
	}
	return v.String()
}

func (s speller) columns(numbers []int) string {
	names := make([]string, len(numbers))
	for i, number := range numbers {
		names[i] = s.name(s.table.Columns[number].Name)
	}
	return strings.Join(names, ", ")
}

func (s speller) role(r *Role) string {
	if !r.allowance.declared() {
		return s.rank(r)
	}
	return s.rank(r) + " " + r.allowance.String()
}

// rank spells the part of CREATE ROLE that can never change.
func (s speller) rank(r *Role) string {
	granters := make([]string, len(r.GrantedBy))
	for i, id := range r.GrantedBy {
		granters[i] = s.name(s.catalog.RoleName(id))
	}
	slices.Sort(granters)
	return "CREATE ROLE " + s.name(r.Name) + " GRANTED BY " + strings.Join(granters, ", ")
}

func (s speller) createTable() string {
	var lines []string
	for _, c := range s.table.Columns {
		lines = append(lines, s.column(c))
	}
	lines = slices.Concat(lines, []string{s.primaryKey()}, s.foreignKeys(), s.checks())
	text := "CREATE TABLE " + s.name(s.table.Name) + " (\n  " + strings.Join(lines, ",\n  ") + "\n)"
	if key := s.table.Key; !s.table.GeneratesKey && (s.quoted || len(key) == 1 && s.table.Columns[key[0]].Type == op.TypeInt) {
		text += " WITHOUT ROWID"
	}
	if s.quoted {
		return text
	}
	return text + s.partition()
}

// partition spells the PARTITION BY clause with a space before it, if there is one.
func (s speller) partition() string {
	if !s.table.partitioned {
		return ""
	}
	return " PARTITION BY (" + s.columns([]int{s.table.PartitionColumn()}) + ")"
}

func (s speller) column(c *Column) string {
	text := s.name(c.Name) + " " + c.Type.String()
	if c.Counter {
		text = s.name(c.Name) + " COUNTER"
	}
	if c.NotNull {
		text += " NOT NULL"
	}
	if !isNull(c.Default) {
		text += " DEFAULT " + spellValue(c.Default)
	}
	return text
}

func (s speller) primaryKey() string { return "PRIMARY KEY (" + s.columns(s.table.Key) + ")" }

func (s speller) checks() (lines []string) {
	for _, check := range s.table.checks {
		lines = append(lines, "CHECK ("+s.expr(check.expr)+")")
	}
	return lines
}

func (s speller) index(index Index) string {
	columns := make([]string, len(index.Columns))
	for i := range columns {
		if columns[i] = s.columns(index.Columns[i : i+1]); index.Descending[i] {
			columns[i] += " DESC"
		}
	}
	return fmt.Sprintf("CREATE INDEX %s ON %s (%s)", s.name(index.Name), s.name(s.table.Name), strings.Join(columns, ", "))
}

// policy spells what follows CREATE. Concurrent definitions come out as one
// that asks for all that they do, or as "" if that leaves it no verb.
func (s speller) policy(p *Policy) string {
	var using, check []*expr
	for _, d := range p.definitions {
		using, check = append(using, d.using.expr), append(check, d.check.expr)
	}
	verbs := s.verbs(p.definitions)
	if verbs == "" {
		return ""
	}
	return fmt.Sprintf("POLICY %s ON %s FOR %s%s%s",
		s.name(p.Name), s.name(s.table.Name), verbs, s.clause("USING", using), s.clause("WITH CHECK", check))
}

func (s speller) verbs(definitions []definition) string {
	verbs, limited, of := allVerbs, false, []int(nil)
	for _, d := range definitions {
		verbs, limited = verbs&d.verbs, limited || d.of != nil
	}
	if verbs == allVerbs && !limited {
		return "ALL"
	}
	for number := range s.table.Columns {
		if !slices.ContainsFunc(definitions, func(d definition) bool { return d.of != nil && !slices.Contains(d.of, number) }) {
			of = append(of, number)
		}
	}
	slices.SortFunc(of, func(a, b int) int {
		return strings.Compare(fold(s.table.Columns[a].Name), fold(s.table.Columns[b].Name))
	})
	var words []string
	for verb := op.Insert; verb <= op.Delete; verb++ {
		switch {
		case !verbs.has(verb):
		case verb != op.Update || !limited:
			words = append(words, upper(verb.String()))
		case len(of) > 0:
			words = append(words, "UPDATE OF "+s.columns(of))
		}
	}
	return strings.Join(words, ", ")
}

func (s speller) clause(keyword string, exprs []*expr) string {
	var parts []string
	for _, e := range exprs {
		if e != nil && !slices.Contains(parts, s.expr(e)) {
			parts = append(parts, s.expr(e))
		}
	}
	switch len(parts) {
	case 0:
		return ""
	case 1:
		return "\n  " + keyword + " (" + parts[0] + ")"
	}
	return "\n  " + keyword + " ((" + strings.Join(parts, ") AND (") + "))"
}

// expr gives back the author's own tokens, evenly spaced, with present names.
func (s speller) expr(e *expr) string {
	var b strings.Builder
	glued, operand := true, false // no space is due; the last token ended an operand
	for i, t := range e.tokens {
		m, named := e.names[t.at]
		symbol := func(texts ...string) bool { return t.kind == tokenSymbol && slices.Contains(texts, t.text) }
		keyword := t.kind == tokenWord && !named
		call := keyword && isCall(e.tokens[i:])
		if !glued && !symbol(")", ",") {
			b.WriteByte(' ')
		}
		b.WriteString(s.token(t, m, call))
		glued = call || symbol("(") || symbol("-", "+") && !operand && e.tokens[i+1].kind != tokenSymbol
		operand = symbol(")") || t.kind != tokenSymbol && !keyword
	}
	return b.String()
}

func isCall(tokens []token) bool {
	return len(tokens) > 1 && tokens[1].kind == tokenSymbol && tokens[1].text == "(" && !slices.Contains(reserved, upper(tokens[0].text))
}

func (s speller) token(t token, m mention, call bool) string {
	switch {
	case m.column != ColumnID{}:
		return s.name(s.table.Columns[s.table.ColumnByID(m.column)].Name)
	case m.role != RoleID{} && s.folded:
		return quote(fold(s.catalog.RoleName(m.role)), "'")
	case m.role != RoleID{}:
		return quote(s.catalog.RoleName(m.role), "'")
	case call:
		return fold(t.text)
	case t.kind == tokenString:
		return quote(t.text, "'")
	case t.kind == tokenBlob:
		return op.Blob([]byte(t.text)).String()
	}
	return upper(t.text)
}

// SQLite is the statement that creates the table in SQLite, which enforces its
// constraints on the writer's copy.
func (t *Table) SQLite() string {
	return speller{catalog: t.catalog, table: t, quoted: true}.createTable()
}

// NullableKey lists the key's columns that were not declared NOT NULL. SQLite would
// let them hold NULL, and here they cannot.
func (t *Table) NullableKey() []int {
	return slices.DeleteFunc(slices.Clone(t.Key), func(n int) bool { return t.GeneratesKey || t.Columns[n].declared.notNull })
}
