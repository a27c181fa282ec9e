package schema

import (
	"fmt"
	"math"
	"strconv"
)

// Unlimited is the allowance of a role that declares none.
const Unlimited = math.MaxUint64

// AnyGroup stands for a group in asking for an Allowance, which is the same in all of them.
const AnyGroup = "any"

// largestAllowance is a million GB. It keeps an allowance far below 2^63.
const largestAllowance = 1e15

// An allowance is what a role's ALLOWANCE clause declares, in bytes. The zero
// value stands for no clause. Whether a role has a clause never changes, so all
// catalogs that have the role agree on whether it is limited.
type allowance struct {
	each uint64 // in each group, or in the whole of a database without groups
	root uint64 // in the root of a database with groups
}

func (a allowance) declared() bool { return a.each != 0 }

// Allowance is how many bytes one grant of a role may spend in a partition, if every
// raise reaches that grant, or Unlimited. It is 0 for a role that the catalog lacks.
func (c *Catalog) Allowance(role RoleID, partition string) uint64 {
	if r := c.roleIDs[role]; r != nil {
		return c.bytesIn(r.allowance, partition)
	}
	return 0
}

// FirstAllowance is Allowance as it was before any raise.
func (c *Catalog) FirstAllowance(role RoleID, partition string) uint64 {
	if r := c.roleIDs[role]; r != nil {
		return c.bytesIn(r.firstAllowance, partition)
	}
	return 0
}

// RaisedAllowance is what a version raises a role's Allowance to, or 0 if it leaves that alone.
func (c *Catalog) RaisedAllowance(v *Version, role RoleID, partition string) uint64 {
	if a, raises := v.allowances[role]; raises {
		return c.bytesIn(a, partition)
	}
	return 0
}

// RaisesAllowance reports whether the version has an ALTER ROLE.
func (v *Version) RaisesAllowance() bool { return len(v.allowances) > 0 }

func (c *Catalog) bytesIn(a allowance, partition string) uint64 {
	switch {
	case !a.declared():
		return Unlimited
	case c.partitioned && partition == Root:
		return a.root
	}
	return a.each
}

// HasAllowance reports whether what a role's grants may write is limited.
func (c *Catalog) HasAllowance(role RoleID) bool { return c.Allowance(role, AnyGroup) != Unlimited }

// An allowanceDecl is an ALLOWANCE clause, in CREATE ROLE or ALTER ROLE.
type allowanceDecl struct {
	role token
	allowance
}

// sizeUnits has the largest unit first.
var sizeUnits = []struct {
	name  string
	bytes uint64
}{{"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}}

// allowance reads what follows the word ALLOWANCE.
func (p *parser) allowance() allowance {
	a := allowance{each: p.size()}
	if p.accept(",") {
		a.root = p.size()
		p.expect("IN ROOT")
	}
	return a
}

func (p *parser) size() uint64 {
	const hint = "write a whole number and KB, MB or GB, from 1 KB to 1000000 GB"
	number := p.peek()
	count, err := strconv.ParseUint(number.text, 10, 64)
	if number.kind != tokenNumber || err != nil || count == 0 {
		p.unexpected(hint)
	}
	p.take()
	for _, unit := range sizeUnits {
		if !p.accept(unit.name) {
			continue
		}
		if count > largestAllowance/unit.bytes {
			refuse(number.at, hint, "this allowance is too large")
		}
		return count * unit.bytes
	}
	p.unexpected(hint)
	return 0
}

// requireBoundedBelow refuses a role without a limit below one that has a
// limit, since a grant costs its maker all the allowance that it hands on.
func (c *compiler) requireBoundedBelow(r *Role, at int) {
	if r.allowance.declared() {
		return
	}
	for _, id := range r.GrantedBy {
		if granter := c.catalog.roleIDs[id]; granter.allowance.declared() {
			refuse(at, "give it one too, as in ALLOWANCE 4 MB",
				"%s has no allowance, so it cannot be granted by %s, which has one", r.Name, granter.Name)
		}
	}
}

// raiseAllowance compiles ALTER ROLE. Of concurrent raises, the greater holds.
func (c *compiler) raiseAllowance(d allowanceDecl) {
	r := lookUpRole(c.catalog, d.role)
	if !r.allowance.declared() {
		refuse(d.role.at, "create a new role with an allowance, and grant that",
			"%s has no limit, and cannot be given one: its grants may have spent any amount already", r.Name)
	}
	if d.each < r.allowance.each || d.root < r.allowance.root {
		refuse(d.role.at, "keep "+r.allowance.String()+", or raise it",
			"the allowance of %s cannot be lowered: its grants may have spent it already", r.Name)
	}
	id := r.ID
	if c.version.allowances == nil {
		c.version.allowances = map[RoleID]allowance{}
	}
	earlier := c.version.allowances[id]
	c.version.allowances[id] = allowance{max(earlier.each, d.each), max(earlier.root, d.root)}
	c.edit(func(c *Catalog) {
		was := &c.roleIDs[id].allowance
		was.each = max(was.each, d.each)
		was.root = max(was.root, d.root)
	})
}

// requireRoot refuses IN ROOT in a database that has no groups.
func (c *compiler) requireRoot(d allowanceDecl) {
	if d.root != 0 && !c.catalog.partitioned {
		refuse(d.role.at, "leave out the part that ends in IN ROOT",
			"no table has PARTITION BY, so %s has one allowance for the whole database", d.role.text)
	}
}

// String spells the clause.
func (a allowance) String() string {
	clause := "ALLOWANCE " + spellSize(a.each)
	if a.root != 0 {
		clause += ", " + spellSize(a.root) + " IN ROOT"
	}
	return clause
}

func spellSize(bytes uint64) string {
	unit := sizeUnits[0]
	for _, unit = range sizeUnits {
		if bytes%unit.bytes == 0 {
			break
		}
	}
	return fmt.Sprintf("%d %s", bytes/unit.bytes, unit.name)
}
