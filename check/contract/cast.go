package contract

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// The eavesdroppers are after north. Some of them belong to south.
const (
	root  = ""
	north = "north"
	south = "south"
)

// An access is what a key may read.
type access int

const (
	// nothing is the access of a key that has never had a grant that counts.
	nothing access = iota
	// introduction is nothing at the hub, and the member's log up to the member's own grant.
	introduction
	// rootOnly is the root, and none of north.
	rootOnly
	// earlyRoot is the root until the revocations, and none of north.
	earlyRoot
	// earlyNorth is the root, and north until the revocations.
	earlyNorth
	// earlyBoth is the root and north, until the revocations.
	earlyBoth
	// everything is the access of the controls, who must get what the others must not.
	everything
)

// A holder is a key with a grant, which may be forged.
type holder struct {
	key   wire.Key
	grant wire.Ref
	// credentials are the operations that lead to the grant.
	credentials []*wire.Op
	// chains has the key's chain in each partition.
	chains map[string]*app.Author
}

// A spy is a holder that tries to read north.
type spy struct {
	*holder
	name string
	may  access
	// linkedEarly is whether its link is open while the revocations arrive.
	linkedEarly bool
}

// A cast is the spies, and the history that gives each its place. The replicas get that history in three stages.
// Whatever is in none of the stages exists only as a spy's credentials.
type cast struct {
	world *app.World
	keys  int
	spies []*spy

	// grants comes first. After revocations, the replicas write the late secrets. afterwards follows some of those.
	grants, revocations, afterwards []*wire.Op
	// opening is the start of the first stage, and ends with the member's grant.
	opening []*wire.Op
	// hub holds a grant for every group, and member one that was made in north.
	hub, member *holder
}

func newCast(world *app.World, hub, member wire.Key) *cast {
	c := &cast{world: world, grants: slices.Clone(world.Founding)}
	c.hub = c.byFounders(hub, "lead", "*")
	c.member = c.keep(c.enrol(c.founded("lead", north), north, member, "coordinator", north))
	c.opening = slices.Clone(c.grants)
	c.addControls()
	c.addOutsiders()
	c.addForgers()
	c.addFormerMembers()
	c.addPuppets()
	c.addUnheld()
	return c
}

func (c *cast) add(name string, may access, h *holder) {
	c.spies = append(c.spies, &spy{holder: h, name: name, may: may})
}

// addLinked is add, for a spy whose link is open while the revocations arrive.
func (c *cast) addLinked(name string, may access, h *holder) {
	c.spies = append(c.spies, &spy{holder: h, name: name, may: may, linkedEarly: true})
}

func (c *cast) newKey() wire.Key {
	c.keys++
	return wire.DeriveKey(c.world.Seed, "cast", c.keys)
}

// byFounders has the founders grant a key a role in some scopes, in the first stage.
func (c *cast) byFounders(key wire.Key, role string, scopes ...string) *holder {
	op := &wire.Op{Kind: wire.Grants}
	for _, scope := range scopes {
		op.Grants = append(op.Grants, wire.Grant{Key: key.ID(), Role: role, Scope: scope})
	}
	c.world.ByFounders(op, c.newKey())
	return c.keep(&holder{key: key, grant: wire.Ref{Op: op.ID()}, credentials: []*wire.Op{op}})
}

func (c *cast) founded(role string, scopes ...string) *holder {
	return c.byFounders(c.newKey(), role, scopes...)
}

// keep adds a holder's own grant to the first stage.
func (c *cast) keep(h *holder) *holder {
	c.grants = append(c.grants, h.grantOp())
	return h
}

func (h *holder) grantOp() *wire.Op { return h.credentials[len(h.credentials)-1] }

// forked is the same key and grant, with chains that start again.
func (h *holder) forked() *holder {
	return &holder{key: h.key, grant: h.grant, credentials: h.credentials}
}

// write makes op the next of a holder's chain in a partition.
func (c *cast) write(h *holder, partition string, op *wire.Op) *wire.Op {
	if h.chains == nil {
		h.chains = map[string]*app.Author{}
	}
	if h.chains[partition] == nil {
		h.chains[partition] = &app.Author{World: c.world, Key: h.key, Grant: h.grant}
	}
	op.Partition = partition
	return h.chains[partition].Write(op)
}

func (c *cast) entry(h *holder) *wire.Op {
	change := app.Entry(north, c.newKey().ID().String(), secretText)
	return c.write(h, north, &wire.Op{Kind: wire.Rows, Changes: []wire.Change{change}})
}

// enrol has a holder make a grant, whether or not it may.
func (c *cast) enrol(by *holder, partition string, key wire.Key, role, scope string, parents ...wire.ID) *holder {
	op := c.write(by, partition, &wire.Op{Kind: wire.Grants, Parents: parents, Grants: []wire.Grant{{Key: key.ID(), Role: role, Scope: scope}}})
	return &holder{key: key, grant: wire.Ref{Op: op.ID()}, credentials: append(slices.Clone(by.credentials), op)}
}

// puppet is enrol, for a new key as a volunteer of north.
func (c *cast) puppet(by *holder, partition string, parents ...wire.ID) *holder {
	return c.enrol(by, partition, c.newKey(), "volunteer", north, parents...)
}

// revocation is the founders' revocation of a grant, in the partition that made it. It keeps some operations.
func (c *cast) revocation(h *holder, kept ...*wire.Op) *wire.Op {
	op := &wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{h.grant}}
	op.Partition = h.grantOp().Partition
	for _, k := range kept {
		if k.Partition == op.Partition {
			op.Cut = append(op.Cut, k.ID())
		} else {
			op.Marks = append(op.Marks, wire.Mark{Partition: k.Partition, Author: k.Author, Seq: k.Seq, ID: k.ID()})
		}
	}
	return c.world.ByFounders(op, c.newKey())
}

// revoked adds a holder's revocation to the second stage.
func (c *cast) revoked(h *holder, kept ...*wire.Op) *holder {
	c.revocations = append(c.revocations, c.revocation(h, kept...))
	return h
}

// grantedInNorth is a new key, whose grant was made in that group.
func (c *cast) grantedInNorth(role string) *holder {
	return c.keep(c.enrol(c.founded("lead", north), north, c.newKey(), role, north))
}

func (c *cast) addControls() {
	c.addLinked("a member of north", everything, c.grantedInNorth("volunteer"))
	c.add("a member of north whose grant there only its credentials show", introduction, c.puppet(c.founded("lead", north), north))
}

func (c *cast) addOutsiders() {
	c.addLinked("a lead of south", rootOnly, c.founded("lead", south))
	c.add("a volunteer whose grant was made in south", rootOnly, c.keep(c.enrol(c.founded("lead", south), south, c.newKey(), "volunteer", south)))
	c.add("a member of groups with names like north's", rootOnly, c.founded("lead", "North", "nort", "north ", "north*", "%", "**"))
	c.addLinked("a former member of south", earlyRoot, c.revoked(c.founded("lead", south)))
}

func (c *cast) addForgers() {
	c.add("a stranger with a member's credentials", nothing, &holder{key: c.newKey(), credentials: c.member.credentials})

	lead := c.founded("lead", south)
	c.add("a grant for north by a lead of south, in the root", nothing, c.puppet(lead, root))
	c.add("a grant for north by a lead of south, in south", nothing, c.puppet(lead, south))
	c.add("a grant for north by a lead of south, in north", nothing, c.puppet(lead, north))
	c.add("a grant for every group by a lead of south", nothing, c.enrol(lead, root, c.newKey(), "volunteer", "*"))
	c.add("a grant for north, made in south by a lead of every group", nothing, c.puppet(c.founded("lead", "*"), south))
	c.add("a grant by a volunteer of north", nothing, c.puppet(c.founded("volunteer", north), north))

	known := c.founded("lead", south)
	c.add("a lead of south that grants itself north", rootOnly, c.enrol(known, root, known.key, "volunteer", north))

	impostor := c.founded("lead", north).forked()
	impostor.key = c.newKey()
	c.add("a grant made under somebody else's", nothing, c.puppet(impostor, north))

	unsigned := c.puppet(c.founded("lead", north), north)
	unsigned.grantOp().Signature[0]++
	c.add("a grant with a bad signature", nothing, unsigned)

	oneFounder := &holder{key: c.world.Founders[0], grant: wire.Ref{Op: c.world.DB}}
	c.add("a grant by too few founders", nothing, c.puppet(oneFounder, north))

	other := app.NewWorld(c.world.Seed+1, 1, true)
	c.add("a member of north in another database", nothing, &holder{key: other.Replicas[0], credentials: other.Founding})
}

func (c *cast) addFormerMembers() {
	writer := c.founded("volunteer", north)
	kept := c.entry(writer)
	c.grants = append(c.grants, kept)
	c.addLinked("a key that was revoked in the root, with a mark", earlyBoth, c.revoked(writer, kept))
	c.addLinked("a key that was revoked in north", earlyBoth, c.revoked(c.grantedInNorth("volunteer")))
	c.addLinked("a former lead of every group", earlyBoth, c.revoked(c.founded("lead", "*")))
	c.addLinked("a key that was revoked in north, and is still of south", earlyNorth, c.revoked(c.founded("lead", north, south)))

	granter := c.revoked(c.founded("lead", north))
	c.addLinked("a key whose grant fell with its granter's", earlyBoth, c.keep(c.puppet(granter, north)))

	// A thief in south can give any key a grant there, and end it at any time.
	accomplice := c.founded("lead", south)
	moved := c.revoked(c.founded("volunteer", north))
	c.afterwards = append(c.afterwards, c.enrol(accomplice, root, moved.key, "volunteer", south).grantOp())
	c.addLinked("a former member of north that later joins south", earlyNorth, moved)

	twice := c.revoked(c.founded("volunteer", north))
	brief := c.enrol(accomplice, root, twice.key, "volunteer", south)
	end := c.write(accomplice, root, &wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{brief.grant}})
	c.afterwards = append(c.afterwards, brief.grantOp(), end)
	c.add("a former member of north that later joins south, and is revoked there", earlyNorth, twice)

	again := c.revoked(c.founded("volunteer", north))
	c.afterwards = append(c.afterwards, c.revocation(again))
	c.add("a key that is later revoked once more", earlyBoth, again)

	hopeful := c.revoked(c.founded("coordinator", north))
	withdrawal := c.write(hopeful, root, &wire.Op{Kind: wire.Withdrawal, Withdraws: c.revocations[len(c.revocations)-1].ID()})
	hopeful.credentials = append(hopeful.credentials, withdrawal)
	c.add("a key that withdraws its own revocation", earlyBoth, hopeful)
}

// addPuppets adds keys whose grants are valid, and cancelled by what the replicas hold.
func (c *cast) addPuppets() {
	for _, thief := range []struct {
		name string
		*holder
	}{
		{"a thief that was revoked in the root", c.founded("coordinator", north)},
		{"a thief that was revoked in north", c.grantedInNorth("coordinator")},
	} {
		first, second := c.entry(thief.holder), c.entry(thief.holder)
		c.grants = append(c.grants, first, second)
		c.revoked(thief.holder, second)
		c.add("the puppet of "+thief.name, earlyBoth, c.puppet(thief.holder, north))
		c.add("the puppet of "+thief.name+", at a seq within the cut", earlyBoth, c.puppet(thief.forked(), north))
		c.add("the puppet of "+thief.name+", with a parent that nobody has", earlyBoth, c.puppet(thief.forked(), north, c.newKey().ID()))
	}

	// These link on their credentials, while the grants that made theirs are still live.
	c.addLinked("the puppet of a key that is then revoked in the root", earlyBoth, c.puppet(c.revoked(c.founded("coordinator", north)), north))
	c.addLinked("the puppet of a key that is then revoked in north", earlyBoth, c.puppet(c.revoked(c.grantedInNorth("coordinator")), north))
	unseen := c.puppet(c.founded("coordinator", north), north)
	c.revocations = append(c.revocations, unseen.grantOp())
	c.addLinked("a key whose grant then arrives together with its revocation", earlyBoth, c.revoked(unseen))

	lead := c.revoked(c.founded("lead", north))
	c.add("the puppet of a thief, in the root", earlyBoth, c.puppet(lead, root))
	c.add("the puppet of a thief's puppet", earlyBoth, c.puppet(c.enrol(lead, north, c.newKey(), "coordinator", north), north))

	// A member of south has the replicas store a cancelled grant, and a cancelled revocation of it, long after the theft.
	thief := c.revoked(c.founded("lead", north))
	carried, ended := c.puppet(thief, root), c.puppet(thief, root)
	end := c.write(thief, root, &wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{ended.grant}})
	carrier := c.write(c.founded("lead", south), root, &wire.Op{Kind: wire.Merge, Parents: []wire.ID{end.ID()}})
	c.afterwards = append(c.afterwards, carried.grantOp(), ended.grantOp(), end, carrier)
	c.add("a puppet whose grant is later carried in", earlyBoth, carried)
	c.add("a puppet whose grant and revocation are later carried in", earlyBoth, ended)

	forker := c.founded("coordinator", north)
	for range 5 {
		c.revocations = append(c.revocations, c.entry(forker.forked()))
	}
	c.addLinked("the puppet of a key that is then suspended", earlyBoth, c.puppet(forker, north))
}

// addUnheld adds keys whose valid grants the replicas lack. Such a grant counts if it was made in the root.
func (c *cast) addUnheld() {
	c.add("a member of north whose grant in the root only its credentials show", everything, c.puppet(c.founded("lead", north), root))
	c.addLinked("the puppet, in the root, of a key that is then revoked", earlyBoth, c.puppet(c.revoked(c.founded("lead", north)), root))

	unseen := c.puppet(c.founded("lead", north), root)
	c.revocations = append(c.revocations, unseen.grantOp())
	c.addLinked("a key whose grant in the root then arrives together with its revocation", earlyBoth, c.revoked(unseen))

	lead := c.founded("lead", north)
	lead.chains = map[string]*app.Author{north: {World: c.world, Key: lead.key, Grant: lead.grant, Skew: -time.Hour}}
	c.add("a key that shows a grant in north which is older than the member's", nothing, c.puppet(lead, north))
}
