package schema

import "slices"

// Diff matches things by name. These refuse the texts for which that would not give what they say.

// A vacancy is a name that a text gives up, by a RENAME or a DROP. Column is empty for a table's.
type vacancy struct {
	table  TableID
	name   string
	column string
	at     int
}

func (c *compiler) vacate(t *Table, column string, at int) {
	c.vacancies = append(c.vacancies, vacancy{t.ID, t.Name, column, at})
}

// refuseReusedNames refuses a whole schema in which one name of the database stands for two things in turn.
func (d *differ) refuseReusedNames() {
	const hint = "send the ALTER and DROP statements as a migration of their own, and write each table as it is afterwards"
	wanted := d.wanted.catalog
	for _, v := range d.wanted.vacancies {
		if v.column == "" && wanted.Table(v.name) != nil && d.current.Table(v.name) != nil {
			refuse(v.at, hint, "this schema uses the name %s again, so it is not clear which table has its rows", v.name)
		}
		t := wanted.TableByID(v.table)
		if v.column == "" || t == nil || !t.HasColumn(v.column) {
			continue
		}
		if old := d.current.Table(t.Name); old != nil && old.HasColumn(v.column) {
			refuse(v.at, hint, "this schema uses the name %s.%s again, so it is not clear which column has its values", t.Name, v.column)
		}
	}
}

// refuseWholeSchema refuses a change that could also found a database, and creates a table that exists.
func refuseWholeSchema(current *Catalog, text string) {
	if Check(text) != nil {
		return
	}
	whole := compile(nil, [32]byte{}, 0, text)
	if i := slices.IndexFunc(whole.catalog.Tables, func(t *Table) bool { return current.Table(t.Name) != nil }); i >= 0 {
		t := whole.catalog.Tables[i]
		refuse(whole.made[t.ID], "for a whole schema, leave out the DROP statements; to lose the rows, write DROP TABLE without IF EXISTS",
			"this begins as a change does, but could be a whole schema, and %s exists already", t.Name)
	}
}

// layout refuses the differences that no step makes, after which the table would not be the one that the text describes.
func (d tableDiffer) layout() {
	old, t := d.was.table, d.now.table
	if old.options.strict != t.options.strict {
		refuse(d.at, "keep it as it was, or create a new table", "whether %s is STRICT cannot change", t.Name)
	}
	for i, previous := range old.listed() {
		c := t.listed()[min(i, len(t.listed())-1)]
		switch at := d.wanted.made[c.ID]; {
		case previous.Implicit:
			return
		case fold(c.Name) != fold(previous.Name):
			refuse(at, "keep the order that `tidewatch schema` prints, and put new columns last",
				"%s is in the place of %s.%s, and columns cannot move, so SELECT * and INSERT would mix up their values", c.Name, t.Name, previous.Name)
		case c.Name != previous.Name:
			refuse(at, "keep the spelling, or first rename it with ALTER TABLE", "the column %s is spelt %s", c.Name, previous.Name)
		}
	}
}
