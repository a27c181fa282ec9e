package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
)

// This file has what Chaos does differently in a partitioned database. The faults are the same.

// A gang is the stolen keys of one group. The lead and the coordinator have their grants in the root.
type gang struct {
	group                        string
	lead, coordinator, volunteer *ledgertest.Author
	// These two have the scope *, and no devices. One revokes the other, with marks in any group.
	rovingLead, rovingCoordinator *ledgertest.Author
}

// populateGroups links each group's core through its own members to a hub. The first replica
// is a hub and the second is not, and both keep tables.
func (c *chaos) populateGroups() {
	w := c.world
	add := func(scope, role string) *node {
		n := w.newNode(w.enrolIn(scope, role, 1)[0])
		n.scope, n.coordinates = scope, role == "coordinator"
		return n
	}
	anyRole := func() string { return pick(w, []string{"coordinator", "volunteer", "volunteer"}) }
	c.core = []*node{add(schema.EveryScope, "coordinator")}
	for i := range 2 + w.Rand.IntN(3) {
		group := fmt.Sprint("group ", i)
		w.founderOf(group)
		c.core = append(c.core, add(group, "coordinator"))
		for range w.Rand.IntN(5) {
			c.core = append(c.core, add(group, anyRole()))
		}
	}
	if w.Rand.IntN(2) == 0 {
		c.core = append(c.core, add(schema.EveryScope, "coordinator"))
		w.join(c.core[len(c.core)-1], c.core[0])
	}
	for range w.Rand.IntN(3) {
		n := add(pick(w, w.groups), anyRole())
		c.leaves, c.targets = append(c.leaves, n), append(c.targets, n.author.Key())
	}
	for range w.Rand.IntN(3) {
		n := add(pick(w, w.groups), anyRole())
		n.honest, n.relay = false, liar.NewRelay(pick(w, liar.Kinds), w.Rand.Uint64())
	}
	const gangs = 8
	rovingLeads, rovingCoordinators := w.enrolIn(schema.EveryScope, "lead", gangs), w.enrolIn(schema.EveryScope, "coordinator", gangs)
	for i := range gangs {
		group := pick(w, w.groups)
		enrol := func(role string) *ledgertest.Author { return w.enrolIn(group, role, 1)[0] }
		c.gangs = append(c.gangs, gang{group, enrol("lead"), enrol("coordinator"), enrol("volunteer"), rovingLeads[i], rovingCoordinators[i]})
	}

	for i, n := range w.nodes {
		n.shows = i < 2
		switch {
		case !n.honest:
			n.start(w.baseFor(n.scope)...)
		case i > 0 && w.Rand.IntN(8) == 0:
			c.start(n, false)
		default:
			c.start(n, false, w.baseFor(n.scope)...)
		}
		if i == 0 {
			continue
		}
		carriers := slices.DeleteFunc(slices.Clone(w.nodes[:min(i, len(c.core))]), func(other *node) bool { return !other.follows(n.scope) })
		w.join(n, pick(w, carriers))
		c.attach(n, 3)
	}
}

// rowsFor is a write for an honest replica to make.
func (c *chaos) rowsFor(n *node) op.Rows {
	if !c.isPartitioned() {
		return c.rows()
	}
	group := n.scope
	if group == schema.EveryScope {
		group = pick(c.world, c.groups)
	}
	if !n.coordinates || c.Rand.IntN(4) > 0 {
		return c.rowsIn(group)
	}
	shelter := rootShelter(group, fmt.Sprint(c.Rand.IntN(3)))
	if c.Rand.IntN(6) == 0 {
		return op.Rows{{Table: rootShelters, Verb: op.Delete, Key: shelter[0].Key}}
	}
	return shelter
}

// rowsIn is a write that any member of a group may make.
func (c *chaos) rowsIn(group string) op.Rows {
	report := groupReport(group, fmt.Sprint(c.Rand.IntN(3)), c.Rand.Int64N(100))
	if c.Rand.IntN(3) == 0 {
		report[0].Verb = op.Insert
		report[0].Sets = append(report[0].Sets, op.Set{Column: 3, Value: op.Text("")})
	}
	return report
}

// narrowPolicy has the founder bar some concurrent reports, by a schema change with marks.
func (c *chaos) narrowPolicy() {
	text := fmt.Sprintf(`CREATE OR REPLACE POLICY report ON reports FOR INSERT, UPDATE
		USING (has_role('volunteer', org)) WITH CHECK (occupancy BETWEEN %d AND 500)`, c.Rand.IntN(50))
	c.faults["policy change"]++
	c.write(c.core[0], c.founder.Signer, op.Schema{Text: text}, nil)
}

// attackGroups puts a gang to work. The founder may come to revoke any of its keys.
func (c *chaos) attackGroups() {
	if len(c.gangs) == 0 {
		return
	}
	g := c.gangs[0]
	c.gangs = c.gangs[1:]
	c.targets = append(c.targets, g.lead.Key(), g.coordinator.Key(), g.volunteer.Key())
	kind := pick(c.world, []string{"chain in a group", "fork in a group", "fake marks", "fake marks", "fake parents", "fake parents"})
	c.faults[kind]++
	thief := pick(c.world, []*ledgertest.Author{g.coordinator, g.volunteer})
	switch kind {
	case "chain in a group":
		c.runGroupThief(g, thief, c.chainIn(g.group, *thief))
	case "fork in a group":
		for range 2 + c.Rand.IntN(6) {
			c.runGroupThief(g, thief, c.chainIn(g.group, *thief))
		}
	case "fake marks":
		chain := c.chainIn(g.group, *g.coordinator)
		c.runGroupThief(g, g.coordinator, chain)
		c.revokeWithFakeMarks(g, c.fakeMarks(chain))
	case "fake parents":
		dealer := liar.NewDealer(c.store, time.Millisecond)
		c.attach(c.runActor(g.coordinator, dealer), 4)
		c.Poisson(2, c.Now().Add(5*time.Second), func() { dealer.Deal(c.fakeParents(g)...) })
	}
}

// revokeWithFakeMarks has a gang's lead revoke its coordinator. A mark in another group makes that
// invalid, so a liar deals such a revocation, and the lead's device has the one without those marks.
// It also has a revocation of the roving coordinator, in which they are valid, so that hubs must bear them.
func (c *chaos) revokeWithFakeMarks(g gang, marks []op.Mark) {
	forger := *g.lead
	own := slices.DeleteFunc(slices.Clone(marks), func(m op.Mark) bool { return m.Partition != g.group })
	revocations := []op.Verified{g.lead.Next(op.Revocation{Grants: g.coordinator.Uses, Marks: own})}
	if len(own) < len(marks) {
		roving := slices.Clone(marks)
		for i := range roving {
			roving[i].Author = g.rovingCoordinator.Key()
		}
		revocations = append(revocations, g.rovingLead.Next(op.Revocation{Grants: g.rovingCoordinator.Uses, Marks: roving}))
	}
	c.After(c.UpTo(3*time.Second), func() {
		c.runGroupThief(g, g.lead, revocations)
		if len(own) == len(marks) {
			return
		}
		invalid := forger.Next(op.Revocation{Grants: g.coordinator.Uses, Marks: marks})
		dealer := liar.NewDealer(c.store, time.Millisecond)
		c.attach(c.runActor(g.lead, dealer), 4) // By the time that it deals, the coordinator is no member.
		c.After(time.Second, func() { dealer.Deal(invalid.Op()) })
	})
}

// runGroupThief is runThief for a member of one group. Its device takes whatever it is sent.
func (c *chaos) runGroupThief(g gang, a *ledgertest.Author, history []op.Verified) {
	n := c.newNode(a)
	n.honest, n.scope = false, g.group
	n.start(slices.Concat(c.baseFor(g.group), history)...)
	c.attach(n, 4)
}

func (c *chaos) chainIn(group string, a ledgertest.Author) (ops []op.Verified) {
	a.Partition, a.Time = group, c.Rand.Int64N(1<<40)
	for range 1 + c.Rand.IntN(30) {
		ops = append(ops, a.Next(c.rowsIn(group)))
	}
	return ops
}

// fakeMarks marks some of a chain. Most of the marks fit nothing, and so will never come.
func (c *chaos) fakeMarks(chain []op.Verified) (marks []op.Mark) {
	for range 1 + c.Rand.IntN(3) {
		m := pick(c.world, chain).Op().Mark()
		switch c.Rand.IntN(5) {
		case 0:
			m.ID[0]++
		case 1:
			m.Seq += 1 + c.Rand.Uint32N(1000)
		case 2:
			m.Partition = pick(c.world, c.groups)
		case 3:
			m.Partition = "nowhere"
		}
		marks = append(marks, m)
	}
	return marks
}

// fakeParents is a well signed operation with a parent that it may not have, or that does not
// exist. A follower of the gang's group alone cannot tell those two apart.
func (c *chaos) fakeParents(g gang) []*op.Op {
	a := *g.coordinator
	a.Partition, a.Time = g.group, c.Rand.Int64N(1<<40)
	other := c.groups[(slices.Index(c.groups, g.group)+1)%len(c.groups)]
	switch c.Rand.IntN(3) {
	case 0: // one in another group
		if len(c.groupBase[other]) > 0 {
			return []*op.Op{a.Next(c.rowsIn(g.group), pick(c.world, c.groupBase[other])).Op()}
		}
	case 1: // one in a group, for an operation in the root
		a.Partition = schema.Root
		return []*op.Op{a.Next(rootShelter(g.group, "x"), pick(c.world, c.groupBase[g.group])).Op()}
	}
	a.Next(c.rowsIn(g.group)) // which nobody is ever given
	return []*op.Op{a.Next(c.rowsIn(g.group)).Op()}
}

// checkReach checks that a device has saved nothing of a group that it may not read.
func (w *world) checkReach(n *node, o *op.Op) {
	if w.isPartitioned() && !n.follows(o.Partition) {
		w.failf("replica %d, of %s, was sent an operation of %s", n.index, n.scope, o.Partition)
	}
}

// groupsConverged reports whether each of the core shows the live operations that the first
// does, of the root and of its own group.
func (c *chaos) groupsConverged() bool {
	live := func(n, follower *node) (d digest) {
		for p, e := range n.log.Entries(1, n.log.Saved()) {
			if follower.follows(n.log.PartitionOf(e.Author)) && !n.ledger.Cancelled().Has(p) {
				d.add(e.ID)
			}
		}
		return d
	}
	return !slices.ContainsFunc(c.core, func(n *node) bool {
		return n.history.Saved() < n.history.Len() || live(n, n) != live(c.core[0], n)
	})
}
