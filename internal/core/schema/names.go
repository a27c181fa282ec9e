package schema

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Every catalog has a built-in table that gives grants' holders names. A name is a
// row, and not a part of its grant, so that it can be corrected. The row's key alone
// decides who may write it: whoever could make that grant. SQL can only read it.

// NamesNumber is the table's number in a change.
const NamesNumber = limit.Tables - 1

// The table's columns. All but the last two are its primary key.
const (
	nameKey = iota
	nameRole
	nameScope
	namePartition
	nameText
	nameAsked // 1 if the holder chose the name itself, and otherwise 0
)

func (c *Catalog) addNames() {
	t := &Table{Number: NamesNumber, Name: "tidewatch_names", catalog: c}
	copy(t.ID[:], "tidewatch names")
	for number, name := range []string{"key", "role", "scope", "partition", "name", "asked"} {
		column := &Column{Name: name, Type: op.TypeText, NotNull: true, declared: declaration{typeName: "TEXT", notNull: true}}
		copy(column.ID[:], name)
		t.Columns = append(t.Columns, column)
		if number < nameText {
			t.Key = append(t.Key, number)
		}
	}
	t.Columns[nameRole].Type, t.Columns[nameRole].declared.typeName = op.TypeBlob, "BLOB"
	t.Columns[nameText].Default = op.Text("")
	t.Columns[nameAsked].Type, t.Columns[nameAsked].declared.typeName = op.TypeInt, "INTEGER"
	t.Columns[nameAsked].Default = op.Int(0)
	t.all = slices.Clone(t.Columns)
	t.lay()
	c.Names, c.tableIDs[t.ID] = t, t
}

// TableByNumber finds the table that a change names, or returns nil.
func (c *Catalog) TableByNumber(number int) *Table {
	switch {
	case number == NamesNumber:
		return c.Names
	case number < 0 || number >= len(c.Tables):
		return nil
	}
	return c.Tables[number]
}

// Stored lists every table that has rows: the app's, and then the table of names.
func (c *Catalog) Stored() []*Table { return append(slices.Clip(c.Tables), c.Names) }

// Naming is the change that names the holder of a grant in a partition. Asked says that the holder chose the name.
func Naming(key op.Key, grant Held, partition, name string, asked bool) op.Change {
	mark := op.Int(0)
	if asked {
		mark = op.Int(1)
	}
	return op.Change{
		Table: NamesNumber, Verb: op.Insert,
		Key:  []op.Value{op.Text(key.String()), op.Blob(grant.Role[:]), op.Text(grant.Scope), op.Text(partition)},
		Sets: []op.Set{{Column: nameText, Value: op.Text(name)}, {Column: nameAsked, Value: mark}},
	}
}

// namedGrant is the role and the scope in a key of the table of names.
func namedGrant(key []op.Value) (grant Held) {
	copy(grant.Role[:], key[nameRole].Text())
	grant.Scope = key[nameScope].Text()
	return grant
}

// misfitName says what is wrong with a change whose types fit the table of names, or returns "".
func (c *Catalog) misfitName(ch *op.Change) string {
	isName := func(s string) bool { return s != "" && len(s) <= limit.NameBytes }
	key, grant, partition := ch.Key[nameKey].Text(), namedGrant(ch.Key), ch.Key[namePartition].Text()
	switch {
	case len(key) != 2*len(op.Key{}) || strings.Trim(key, "0123456789abcdef") != "":
		return "a key is 64 lowercase hex digits"
	case len(ch.Key[nameRole].Text()) != len(grant.Role) || c.roleIDs[grant.Role] == nil:
		return "there is no such role"
	case !isName(grant.Scope):
		return fmt.Sprintf("a scope has 1 to %d bytes", limit.NameBytes)
	case partition != Root && (partition != grant.Scope || partition == EveryScope || !c.partitioned):
		return "a name is in the root, or in its scope's group"
	case len(ch.Sets) == 1:
		return "a name is set together with whether it was asked for"
	case len(ch.Sets) > 0 && !isName(ch.Sets[0].Value.Text()):
		return fmt.Sprintf("a name has 1 to %d bytes", limit.NameBytes)
	}
	return ""
}

// mayName reports whether one of the held grants, or one that meets knows of, could have made the grant that is named.
func (c *Catalog) mayName(ch *op.Change, held []Held, meets func(Need) bool) bool {
	grant := namedGrant(ch.Key)
	if slices.ContainsFunc(held, func(h Held) bool { return c.Outranks(h.Role, grant.Role) && covers(h.Scope, grant.Scope) }) {
		return true
	}
	return meets != nil && slices.ContainsFunc(c.Roles, func(r *Role) bool {
		return c.Outranks(r.ID, grant.Role) && meets(Need{Role: r.ID, Scope: grant.Scope})
	})
}
