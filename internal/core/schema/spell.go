package schema

import (
	"fmt"
	"regexp"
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
		for _, index := range s.indexes() {
			statements = append(statements, index.SQL)
		}
		for _, p := range s.table.Policies {
			if policy := s.policy(p); policy != "" {
				statements = append(statements, "CREATE "+policy)
			}
		}
		sections = append(sections, strings.Join(statements, ";\n")+";\n")
	}
	for _, d := range s.derived() {
		sections = append(sections, d.SQL+";\n")
	}
	return strings.Join(sections, "\n")
}

// A speller writes parts of a catalog as schema text. Nothing that it writes
// decides validity.
type speller struct {
	catalog *Catalog
	table   *Table
	dialect dialect
	loose   bool     // see Table.StoredWith
	gaps    Gaps     // likewise
	failing Failures // see Export
}

// A dialect is whom the text is for.
type dialect uint8

const (
	ownDialect    dialect = iota // for Compile
	foldedDialect                // the same with names in lowercase, for comparing
	plainDialect                 // for any SQLite
	exportDialect                // the same, for a database that has rows: see Export
	storedDialect                // for a replica's own: see Stored
	bareDialect
)

func (s speller) isOwn() bool    { return s.dialect <= foldedDialect }
func (s speller) isPlain() bool  { return s.dialect == plainDialect || s.dialect == exportDialect }
func (s speller) isStored() bool { return s.dialect >= storedDialect }

// text is something that was kept as written.
func (s speller) text(written string) string {
	if s.dialect != foldedDialect {
		return written
	}
	return (&expr{tokens: lex(written)}).meaning()
}

func (s speller) name(name string) string {
	if s.dialect == foldedDialect {
		name = fold(name)
	}
	bare := s.isOwn() && !isDigit(byteAt(name, 0)) && name != "" && skipWhile(name, 0, isWordByte) == len(name)
	if word := Upper(name); bare && !slices.Contains(reserved, word) && !slices.Contains(misleading, word) {
		return name
	}
	return quote(name, `"`)
}

// misleading words are not reserved, but would be read as keywords somewhere that a name is spelt.
var misleading = strings.Fields("CAST COLUMN DELETE EXISTS IF INSERT TO")

func quote(s, mark string) string { return mark + strings.ReplaceAll(s, mark, mark+mark) + mark }

func spellValue(v op.Value) string {
	switch v.Type() {
	case op.TypeText:
		return quote(v.Text(), "'")
	case op.TypeReal:
		return strconv.FormatFloat(v.Real(), 'e', -1, 64)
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
	text := s.rank(r)
	if r.allowance.declared() {
		text += " " + r.allowance.String()
	}
	if r.isReplaceable {
		text += " REPLACEABLE"
	}
	return text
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
	return "CREATE TABLE " + s.name(s.table.Name) + " " + s.tableBody()
}

func (s speller) tableBody() string {
	t := s.table
	var lines []string
	for _, c := range t.listed() {
		lines = append(lines, s.column(c))
	}
	lines = append(s.gaps.fill(lines), s.uniques(true)...)
	if !t.hidesKey() {
		lines = append(lines, s.constraint(t.keyOptions.name)+s.primaryKey())
	}
	lines = slices.Concat(lines, s.uniques(false), s.foreignKeys())
	if s.dialect == storedDialect {
		lines = append(lines, s.generatedChecks()...)
	}
	if s.dialect != bareDialect {
		lines = append(lines, s.checks()...)
	}
	if s.dialect == storedDialect {
		lines = append(lines, failWith(s.indexRisks(strictCall))...)
	}
	return "(\n  " + strings.Join(lines, ",\n  ") + "\n)" + s.options()
}

// tableIndexes lists the indexes that the table has in this dialect.
func (s speller) tableIndexes() []Index {
	if s.dialect < exportDialect {
		return s.table.Indexes
	}
	isLeftOut := func(ix Index) bool {
		return ix.oversized || s.loose && ix.unique && ix.isComputed()
	}
	return slices.DeleteFunc(slices.Clone(s.table.Indexes), isLeftOut)
}

func (s speller) uniques(beforeKey bool) (lines []string) {
	for _, ix := range s.tableIndexes() {
		if ix.constraint && ix.beforeKey == beforeKey {
			lines = append(lines, s.index(ix))
		}
	}
	return lines
}

// strictTypes are all that SQLite allows in a STRICT table.
var strictTypes = strings.Fields("INT INTEGER REAL TEXT BLOB ANY")

// isStrict reports whether the table is spelt as STRICT. A stored table never
// is: the writer refuses values of the wrong type by itself.
func (s speller) isStrict() bool {
	t := s.table
	isLax := func(c *Column) bool {
		mayMisfit := s.dialect == exportDialect && c.generated != nil // Nothing has held it to its type.
		return mayMisfit || !slices.Contains(strictTypes, Upper(c.TypeName()))
	}
	return t.options.strict && (s.isOwn() || s.isPlain() && !slices.ContainsFunc(t.all, isLax))
}

// options spells what follows a table's list, with a space before it.
func (s speller) options() string {
	t := s.table
	var options []string
	if s.isStrict() {
		options = append(options, " STRICT")
	}
	if t.options.withoutRowID || s.isStored() && !t.HasRowID() {
		options = append(options, " WITHOUT ROWID")
	}
	if s.isOwn() {
		return strings.Join(options, ",") + s.partition()
	}
	return strings.Join(options, ",")
}

// constraint begins a constraint that may have a name.
func (s speller) constraint(name string) string {
	if name == "" || s.dialect == foldedDialect {
		return ""
	}
	return "CONSTRAINT " + s.name(name) + " "
}

// partition spells the PARTITION BY clause with a space before it, if there is one.
func (s speller) partition() string {
	if !s.table.partitioned {
		return ""
	}
	return " PARTITION BY (" + s.columns([]int{s.table.PartitionColumn()}) + ")"
}

func (s speller) column(c *Column) string {
	text := s.name(c.Name) + s.typeName(c)
	isFailing := s.failing.has(c.ID)
	if c.declared.notNull && !isFailing && !(s.isStored() && c.generated != nil) || c.Counter || s.isStored() && s.table.inKey(s.table.ColumnByID(c.ID)) {
		text += " NOT NULL" + c.declared.onNull
	}
	if value := s.defaultValue(c.declared); value != "" {
		text += " DEFAULT " + value
	}
	if c.collation != binaryCollation {
		text += " COLLATE " + collationNames[c.collation]
	}
	if c.generated == nil || isFailing {
		return text
	}
	text += " GENERATED ALWAYS AS (" + s.generated(c) + ")"
	if c.generated.stored {
		text += " STORED"
	}
	return text
}

// inlineConstraints spells those that were declared in a column's own definition, each with a space before it.
func (s speller) inlineConstraints(c *Column) (text string) {
	t := s.table
	if t.hasInlineKey(c) {
		text += " PRIMARY KEY" + t.keyOptions.onConflict
		if t.keyOptions.autoincrement {
			text += " AUTOINCREMENT"
		}
	}
	for _, each := range t.inlineChecks(c) {
		text += " " + s.check(each)
	}
	for _, ix := range t.inlineUniques(c) {
		text += " UNIQUE" + ix.onConflict
	}
	for _, fk := range t.inlineForeignKeys(c) {
		text += " " + spellReference(fk, s.parent(fk))
	}
	return text
}

// plainType matches the names of types that need no quotes, in SQLite or here.
var plainType = regexp.MustCompile(`^([a-z]*(int|char|text|date|time|lob|json|uuid)[a-z0-9]*|real|double|float|numeric|decimal|bool|boolean|counter|any|serial|bigserial|` +
	`precision|unsigned|varying| )+(\([0-9]+(, ?[0-9]+)?\))?$`)

// typeName spells a column's type with a space before it, if it has one.
func (s speller) typeName(c *Column) string {
	name := c.TypeName()
	if s.dialect == foldedDialect {
		name = fold(name)
	}
	switch {
	case s.isStored() && isSerial(name):
		return " INTEGER"
	case name == "" || s.isStored() && c.Type == op.TypeNull && c.affinity == blobAffinity:
		return ""
	case s.isPlain() && s.table.options.strict && Upper(name) == "ANY" && !s.isStrict():
		return "" // Outside a STRICT table, ANY would turn text into numbers.
	case s.isStored() || !plainType.MatchString(fold(name)) || strings.Contains(Upper(name), "CONSTRAINT"):
		return " " + quote(name, `"`)
	}
	return " " + name
}

func (s speller) defaultValue(d declaration) string {
	switch {
	case d.computed && s.dialect == bareDialect:
		return ""
	case d.computed:
		return s.text(d.defaultText)
	case s.dialect == ownDialect || s.isPlain():
		return d.defaultText
	case isNull(d.defaultValue):
		return ""
	}
	return spellValue(d.defaultValue)
}

func (s speller) primaryKey() string {
	options, columns := s.table.keyOptions, s.columns(s.table.Key)
	if options.autoincrement && (s.dialect == ownDialect || s.isPlain()) {
		columns += " AUTOINCREMENT"
	}
	return "PRIMARY KEY (" + columns + ")" + options.onConflict
}

func (s speller) checks() (lines []string) {
	for _, check := range s.table.declaredChecks() {
		lines = append(lines, s.check(check))
	}
	return lines
}

func (s speller) check(c check) string {
	name := c.name
	if name == "" && s.isStored() { // SQLite's error would give only the first name in quotes
		name = speller{table: s.table}.expr(c.latest().expr)
	}
	return s.constraint(name) + "CHECK (" + s.expr(c.latest().expr) + ")"
}

// indexes leaves out those that are part of the table's definition.
func (s speller) indexes() (indexes []Definition) {
	for _, ix := range s.tableIndexes() {
		if !ix.constraint {
			indexes = append(indexes, Definition{ix.Name, s.index(ix)})
		}
	}
	return indexes
}

func (s speller) index(ix Index) string {
	if ix.constraint {
		return s.constraint(ix.Name) + "UNIQUE " + s.indexParts(ix) + ix.onConflict
	}
	text := "INDEX " + s.name(ix.Name) + " ON " + s.name(s.table.Name) + " " + s.indexParts(ix)
	condition := "1"
	if ix.where != nil {
		condition = s.total(ix.where)
	}
	switch {
	case s.failing.has(ix.ID):
		text += " WHERE " + s.table.without(s.failing[ix.ID], condition)
	case ix.where != nil:
		text += " WHERE " + condition
	}
	if ix.unique {
		return "CREATE UNIQUE " + text
	}
	return "CREATE " + text
}

func (s speller) indexParts(ix Index) string {
	parts := make([]string, len(ix.parts))
	for i, part := range ix.parts {
		parts[i] = s.total(part.expr)
		if part.descending {
			parts[i] += " DESC"
		}
	}
	return "(" + strings.Join(parts, ", ") + ")"
}

// derived spells the full-text indexes, the views and the triggers.
func (s speller) derived() (all []Definition) {
	for _, f := range s.catalog.FullTexts {
		all = append(all, Definition{f.Name, s.fullText(f)})
	}
	for _, v := range s.catalog.Views {
		all = append(all, Definition{v.Name, s.view(v)})
	}
	for _, t := range s.catalog.Triggers {
		all = append(all, Definition{t.Name, s.trigger(t)})
	}
	return all
}

func (s speller) view(v *View) string { return "CREATE VIEW " + s.name(v.Name) + " " + s.text(v.Rest) }

func (s speller) trigger(t *Trigger) string {
	text := "CREATE TRIGGER " + s.name(t.Name) + " " + s.text(t.Event) + " ON " + s.name(s.catalog.Target(t))
	if t.When != "" {
		text += " " + s.text(t.When)
	}
	text += " BEGIN\n"
	for _, statement := range t.Body {
		text += "  " + s.text(statement) + ";\n"
	}
	return text + "END"
}

// policy spells what follows CREATE. Concurrent definitions come out as one
// that asks for all that they do, or as "" if that leaves it no verb.
func (s speller) policy(p *Policy) string {
	var using, check []*expr
	for _, d := range p.definitions {
		if d.orphaned {
			return ""
		}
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
			words = append(words, Upper(verb.String()))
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
func (s speller) expr(e *expr) string { return s.tokens(e, e.tokens) }

func (s speller) tokens(e *expr, tokens []token) string {
	var b strings.Builder
	glued, operand := true, false // no space is due; the last token ended an operand
	for i, t := range tokens {
		m, named := e.names[t.at]
		symbol := func(texts ...string) bool { return t.kind == tokenSymbol && slices.Contains(texts, t.text) }
		keyword := t.kind == tokenWord && !named
		call := keyword && isCall(tokens[i:])
		if !glued && !symbol(")", ",") {
			b.WriteByte(' ')
		}
		b.WriteString(s.token(t, m, call))
		glued = call || symbol("(") || symbol("-", "+") && !operand && i+1 < len(tokens) && tokens[i+1].kind != tokenSymbol
		operand = symbol(")") || t.kind != tokenSymbol && !keyword
	}
	return b.String()
}

func isCall(tokens []token) bool {
	return len(tokens) > 1 && tokens[1].kind == tokenSymbol && tokens[1].text == "(" && !slices.Contains(reserved, Upper(tokens[0].text))
}

func (s speller) token(t token, m mention, call bool) string {
	switch {
	case m.column != ColumnID{}:
		return s.name(s.table.anyColumnByID(m.column).Name)
	case m.role != RoleID{} && s.dialect == foldedDialect:
		return quote(fold(s.catalog.RoleName(m.role)), "'")
	case m.role != RoleID{}:
		return quote(s.catalog.RoleName(m.role), "'")
	case call:
		return fold(t.text)
	case t.kind == tokenString:
		return quote(t.text, "'")
	case t.kind == tokenQuoted:
		return quote(t.text, `"`)
	case t.kind == tokenBlob:
		return op.Blob([]byte(t.text)).String()
	}
	return Upper(t.text)
}
