// Package procedure is the part of the schema language that package decide runs: CREATE PROCEDURE and DECIDED BY.
//
// Expand turns both into tables, policies, triggers and a view before a founder signs the schema, so neither is in the
// signed grammar. Package decided finds the same things again in a catalog, and judges them.
package procedure

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// An expansion writes the plain SQL that stands for a source's procedures and decided tables.
type expansion struct {
	*source
	plain   string          // the source without those
	catalog *schema.Catalog // of plain

	decided.Form
	isPartitioned bool
	hasOwnTables  bool // The source has been expanded before, as one has that tidewatch schema printed.
}

// Expand gives a whole schema with its procedures and decided tables spelt out. A text with neither is returned as it is.
func Expand(text string) (string, error) {
	expanded, err := expand(text)
	if err != nil { // A character that was pasted in is the likelier cause, and cannot be seen.
		return "", cmp.Or(sandbox.RefusePasted(nil, text), err)
	}
	return expanded, nil
}

func expand(text string) (string, error) {
	s, err := parse(text)
	if err != nil || len(s.spans) == 0 {
		return text, err
	}
	if err := schema.CheckEncoding(text); err != nil {
		return "", err
	}
	if first := sandbox.Words(text)[0]; first == "ALTER" || first == "DROP" {
		return "", schema.ErrorAt(text, s.spans[0][0], "procedures and DECIDED BY go only in a whole schema", "make the other changes first, and then migrate to the whole schema")
	}
	e := &expansion{source: s, plain: s.withoutOwnSyntax()}
	if e.catalog, err = compile(e.plain); err != nil {
		return "", err
	}
	if err := e.chooseLayout(); err != nil {
		return "", err
	}
	expanded := e.plain + "\n;\n"
	if !e.hasOwnTables {
		expanded += e.OwnSQL(e.catalog)
	}
	for _, clause := range s.clauses {
		t := e.catalog.Table(clause.table.name())
		expanded += e.PolicySQL(t.Name) + e.guards(t)
	}
	return e.withProcedures(expanded)
}

func compile(text string) (*schema.Catalog, error) {
	version, err := schema.Compile(nil, op.ID{}, 0, text)
	if err != nil {
		return nil, err
	}
	return schema.Merge([]*schema.Version{version}), nil
}

func quoted(name string) string { return sandbox.Quote(name) }

func (e *expansion) roleNamed(t token) (string, error) {
	id, isKnown := e.catalog.Role(t.name())
	if !isKnown {
		return "", e.errorAt(t, "declare it with CREATE ROLE", "there is no role %.80q", t.name())
	}
	return e.catalog.RoleName(id), nil
}

// chooseLayout finds the role that decides and the column of groups, on which all decided tables must agree.
func (e *expansion) chooseLayout() error {
	e.isPartitioned = e.catalog.Partitioned()
	if l := decided.LayoutOf(e.catalog); l != nil {
		e.Role, e.Column, e.IsWhole, e.hasOwnTables = l.Role, l.Column, l.IsWhole, true
	}
	for _, clause := range e.clauses {
		role, err := e.roleNamed(clause.role)
		if err != nil {
			return err
		}
		column, isWhole, err := e.groupColumn(clause)
		if err != nil {
			return err
		}
		if e.Role == "" {
			e.Role, e.Column, e.IsWhole = role, column, isWhole
		}
		switch id, _ := e.catalog.Role(role); {
		case id == schema.Founder:
			return e.errorAt(clause.role, "declare a role for deciders", "a founder cannot decide, since nobody could revoke a lost one")
		case role != e.Role:
			return e.errorAt(clause.role, "use "+e.Role+" here too", "one role decides all the tables")
		case !strings.EqualFold(column, e.Column) || isWhole != e.IsWhole:
			return e.errorAt(clause.table, "give them all the same", "the decided tables do not name their groups by the same column")
		}
	}
	if e.Role == "" {
		return e.errorAt(e.procedures[0].name, tableForm, "a schema with procedures needs a table for them to decide")
	}
	return e.refuseTakenNames()
}

func (e *expansion) groupColumn(clause decidedClause) (column string, isWhole bool, _ error) {
	t := e.catalog.Table(clause.table.name())
	if t == nil {
		return "", false, e.errorAt(clause.table, "give the table's name alone", "this table cannot be decided")
	}
	number := t.PartitionColumn()
	switch named := t.Column(clause.column.name()); {
	case e.isPartitioned && number < 0:
		return "", false, e.errorAt(clause.table, "add PARTITION BY", "in a database with groups, a decided table belongs to the groups")
	case e.isPartitioned && clause.column.text != "" && named != number:
		return "", false, e.errorAt(clause.column, "leave out the IN", "the group of a row of %s is its PARTITION BY column", t.Name)
	case e.isPartitioned:
	case clause.column.text == "" && slices.Contains(t.Key, t.Column(decided.WholeColumn)):
		return "", false, e.errorAt(clause.table, "add IN ("+decided.WholeColumn+"), or rename the column", "a key column called %s would be taken for the group", decided.WholeColumn)
	case clause.column.text == "":
		return decided.WholeColumn, true, nil
	case !slices.Contains(t.Key, named) || t.Columns[named].Type != op.TypeText || t.HasCollatedKey():
		return "", false, e.errorAt(clause.column, "name a TEXT column of a primary key that has no COLLATE", "%.80q cannot name the groups of %s", clause.column.name(), t.Name)
	default:
		number = named
	}
	return t.Columns[number].Name, false, nil
}

// takenColumns are the other columns of decided.OwnTables, and what a procedure can use without declaring it.
var takenColumns = strings.Fields("caller call id name args turn batch outcome reason state term tag decider witness appointer after_turn asker device")

func (e *expansion) refuseTakenNames() error {
	if e.hasOwnTables {
		return nil
	}
	first := e.clauses[0].table
	if slices.ContainsFunc(takenColumns, token{text: e.Column}.is) {
		return e.errorAt(first, "rename the column", "the column of groups cannot be called %s, which the tables of decisions use", e.Column)
	}
	for _, name := range append(slices.Clip(decided.OwnTables), decided.Answers) {
		if e.catalog.Table(name) != nil || e.catalog.View(name) != nil {
			return e.errorAt(first, "rename your own "+name, "a schema with decided tables gains %s and %s", strings.Join(decided.OwnTables, ", "), decided.Answers)
		}
	}
	return nil
}

// guards gives the triggers that refuse a statement which changes a decided table outside a procedure. The gate of package decided
// would refuse its transaction too. But the triggers are a part of the schema, so they also stop a device whose build has no gate.
func (e *expansion) guards(t *schema.Table) (text string) {
	var guarded []string
	for number, c := range t.Columns {
		isOpen := slices.ContainsFunc(t.Policies, func(p *schema.Policy) bool { return slices.Contains(p.UpdatesOnly(), number) })
		if !isOpen && !c.Implicit {
			guarded = append(guarded, quoted(c.Name))
		}
	}
	groupOf := func(row string) string {
		if e.IsWhole {
			return "'*'"
		}
		return row + quoted(e.Column)
	}
	isOutside := func(row string) string {
		inGroup := "FROM decisions WHERE " + quoted(e.Column) + " = " + groupOf(row)
		return fmt.Sprintf("NOT EXISTS (SELECT 1 %s AND turn = (SELECT max(turn) %[1]s) AND outcome IN ('%s', '%s'))", inGroup, decided.Running, decided.Undoing)
	}
	refusal := "only a procedure that was called in the row''s group may change " + strings.ReplaceAll(t.Name, "'", "''")
	guard := func(verb, event, condition string) {
		text += fmt.Sprintf("CREATE TRIGGER %s BEFORE %s ON %s WHEN %s BEGIN\n  SELECT RAISE(ABORT, '%s');\nEND;\n",
			quoted("guard_"+verb+"_"+t.Name), event, quoted(t.Name), condition, refusal)
	}
	guard("insert", "INSERT", isOutside("new."))
	guard("update", "UPDATE OF "+strings.Join(guarded, ", "), groupOf("new.")+" <> "+groupOf("old.")+" OR "+isOutside("old."))
	guard("delete", "DELETE", isOutside("old."))
	return text
}

// refuseFaults places the first fault of the expanded schema at the table that has the fault.
func (e *expansion) refuseFaults(expanded string) error {
	catalog, err := compile(expanded)
	if err != nil {
		return schema.ErrorAt(e.text, e.spans[0][0], "the procedures and decided tables do not fit the schema: "+messageOf(err), "give each a name of its own")
	}
	faults := decided.Judge(catalog)
	if len(faults) == 0 {
		return nil
	}
	at := e.spans[0][0]
	for _, clause := range e.clauses {
		if catalog.Table(clause.table.name()).Name == faults[0].Table {
			at = clause.table.at
		}
	}
	return schema.ErrorAt(e.text, at, faults[0].What, faults[0].Remedy)
}

// withProcedures adds the procedures one by one. All are triggers on one table, so one that did not compile would stop the rest.
func (e *expansion) withProcedures(expanded string) (string, error) {
	without := expanded
	for _, d := range e.procedures {
		text, err := e.spell(d)
		if err != nil {
			return "", err
		}
		if err := checkCompiles(without + text); err != nil {
			return "", e.errorAt(d.name, "correct its statements", "the procedure %s cannot run: %s", d.name.text, messageOf(err))
		}
		expanded += text
	}
	return expanded, e.refuseFaults(expanded)
}

// messageOf leaves out an error's place, which is in text that the user has not written.
func messageOf(err error) string {
	if placed, ok := errors.AsType[*schema.Error](err); ok {
		return placed.Message
	}
	return strings.TrimPrefix(err.Error(), sandbox.ErrSyntax.Error()+": ")
}

func checkCompiles(text string) error {
	catalog, err := compile(text)
	if err != nil {
		return err
	}
	return sandbox.CheckCompiles(catalog, "INSERT INTO decisions DEFAULT VALUES")
}

// spell gives the policy that lets a procedure be called, and its triggers.
func (e *expansion) spell(d declaration) (string, error) {
	var roles []string
	for _, t := range d.roles {
		role, err := e.roleNamed(t)
		if err != nil {
			return "", err
		}
		roles = append(roles, role)
	}
	scope := quoted(e.Column)
	if e.IsWhole {
		scope = ""
	}
	name := d.name.text
	text := fmt.Sprintf("CREATE POLICY call_%s ON calls FOR INSERT USING (caller = author() AND %s) WITH CHECK (name = '%[1]s');\n", name, decided.Holds(scope, roles...))

	values := map[string]string{":" + schema.Upper(e.Column): "new." + quoted(e.Column), ":CALLER": "new.caller", ":CALL": "new.id"}
	var checks string
	for i, p := range d.params {
		if values[":"+schema.Upper(p.Name)] != "" {
			return "", e.errorAt(d.paramNames[i], "give the parameter another name", ":%s has a meaning already", p.Name)
		}
		value, types := "(new.args ->> '$."+p.Name+"')", "'"+strings.ToLower(p.Type)+"'"
		checked := value
		if p.Type == "REAL" {
			value, types = "("+value+" * 1.0)", "'real', 'integer'"
		}
		values[":"+schema.Upper(p.Name)] = value
		checks += fmt.Sprintf("  SELECT RAISE(ABORT, 'the argument %s must be %s') WHERE typeof(%s) NOT IN (%s);\n", p.Name, p.Type, checked, types)
	}
	trigger := func(prefix, outcome string, statements [][]token) error {
		body, err := e.substitute(statements, values)
		text += fmt.Sprintf("CREATE TRIGGER %s%s AFTER INSERT ON decisions WHEN new.name = '%[2]s' AND new.outcome = '%s' BEGIN\n%s%sEND;\n", prefix, name, outcome, checks, body)
		return err
	}
	err := trigger(decided.RunPrefix, decided.Running, d.body)
	if err == nil && d.undo != nil {
		err = trigger(decided.UndoPrefix, decided.Undoing, d.undo)
	}
	return text, err
}

// substitute spells statements with values in the place of their parameters.
func (e *expansion) substitute(statements [][]token, values map[string]string) (string, error) {
	var text strings.Builder
	for _, statement := range statements {
		text.WriteString("  ")
		for i, t := range statement {
			if i > 0 && statement[i-1].end() < t.at {
				text.WriteByte(' ')
			}
			isCalled := i+1 < len(statement) && statement[i+1].is("(")
			switch value := values[schema.Upper(t.text)]; {
			case value != "":
				text.WriteString(value)
			case strings.ContainsAny(t.text[:1], ":@$?"):
				return "", e.errorAt(t, "declare it, or use :caller, :call or :"+e.Column, "the procedure has no parameter %.80s", t.text)
			case isCalled && (t.is("author") || t.is("has_role")):
				return "", e.errorAt(t, "use :caller, and FOR to say who may call", "in a procedure, %s() would speak of the decider", t.text)
			case isCalled && t.is("recount"):
				return "", e.errorAt(t, "add to the counter, or keep the number in an INTEGER of a decided table", "a procedure cannot recount a COUNTER")
			default:
				text.WriteString(t.text)
			}
		}
		text.WriteString(";\n")
	}
	return text.String(), nil
}
