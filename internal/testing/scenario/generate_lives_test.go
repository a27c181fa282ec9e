package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// generateCrowded writes a history of a few keys that are entered, removed and entered again. Most such
// histories begin under earlier rules than those given, and some of their writers have not heard of the raise.
func generateCrowded(rng *rand.Rand, schemaText string, size int, rules uint32) *generator {
	g := newGenerator(rng)
	g.isCrowded, g.founders, g.quorum = true, g.actors[:1], 1
	firstRules := []uint32{1, rules - 1, rules}
	if rules == limit.Rules {
		firstRules = append(firstRules, 2)
	}
	g.found(op.Genesis{Rules: pick(rng, firstRules...), Threshold: 1, Schema: schemaText})
	g.foundersWrite(func(t *turn) op.Body {
		var grants op.Grants
		for _, a := range g.actors[1:] {
			for _, role := range t.catalog.Roles[1:] {
				grants = append(grants, op.Grant{Key: a.Key(), Role: role.Name, Scope: "*"})
			}
		}
		return grants
	})
	for _, a := range g.actors {
		a.heads = g.founders[0].heads
	}
	g.mix = slices.Concat(
		slices.Repeat([]kind{(*turn).rows}, 16),
		slices.Repeat([]kind{(*turn).revocation, (*turn).withdrawal}, pick(rng, 0, 1, 3)),
		slices.Repeat([]kind{(*turn).settlement}, pick(rng, 0, 3, 8)),
		slices.Repeat([]kind{(*turn).migration}, pick(rng, 0, 0, 6)))
	if rules >= 3 {
		g.mix = append(g.mix, (*turn).dropConstraint)
	}
	for range rng.IntN(size / 2) {
		g.step()
	}
	if rules < limit.Rules {
		g.foundersWrite(func(*turn) op.Body { return op.Schema{Text: schema.RaiseText(rules)} })
	} else {
		g.upgrade(g.founders[0])
	}
	for g.history.Len() < size {
		g.step()
	}
	return g
}

// upgrade gives an actor the standard raise, which is valid in any database. Others hear of it from that actor.
func (g *generator) upgrade(a *actor) {
	raise, maker := must(schema.StandardRaise(g.db(), limit.Rules)), new(actor)
	ledgertest.Know(raise.Op())
	if !g.try(maker, raise, false) {
		panic("the model refuses the standard raise")
	}
	a.heads = slices.Concat(a.heads, maker.heads)
}

// foundersWrite has the sole founder write a body. It tries again after a flaw, but not for ever, since
// the parent rule may keep the founder from building on the heads that it has.
func (g *generator) foundersWrite(body kind) {
	t := g.newTurn(g.founders[0])
	for range 50 {
		if v, ok := t.sign(body(t)); ok && g.try(t.actor, v, false) {
			return
		}
	}
}

// A signedChange is a change of a valid operation.
type signedChange struct {
	op.Change
	name  op.Life
	id    string        // as a conflict's
	table *schema.Table // in that operation's catalog
}

// changesIn lists the changes of some valid operations.
func (g *generator) changesIn(ops []*op.Op) (changes []signedChange) {
	for _, o := range ops {
		rows, _ := o.Body.(op.Rows)
		for place, c := range rows {
			changes = append(changes, signedChange{c, op.LifeOf(o.ID, place), fmt.Sprint(o.ID, ".", place), g.history.Catalog(o.Parents).TableByNumber(c.Table)})
		}
	}
	return changes
}

// crowdedChange mostly writes a key that somebody has written.
func (t *turn) crowdedChange() op.Change {
	if earlier := t.changesIn(t.history.Ops()); len(earlier) > 0 && t.chance(0.6) {
		like := pick(t.rng, earlier...)
		if table := t.catalog.TableByID(like.table.ID); table != nil && table != t.catalog.Names {
			c := t.changeOf(table)
			c.Key = like.Key
			return c
		}
	}
	return t.changeOf(pick(t.rng, t.catalog.Tables...))
}

// addLives gives the change at a place the fields of rules 2, in place of those of rules 1, if its catalog has those rules.
func (t *turn) addLives(rows op.Rows, place int) {
	c := &rows[place]
	if !t.catalog.HasLives() {
		return
	}
	c.Cause, c.Source = nil, 0
	if c.Entry == op.Again {
		c.Ends = ""
	}
	if t.isCrowded {
		defer t.addBonds(c)
	}
	if c.Verb != op.Update && c.Entry != op.Replace {
		return
	}
	c.Lives = t.someLives(c)
	if place > 0 && t.chance(0.5) {
		c.OwnLife = 1 + t.rng.IntN(place)
	}
	for number, column := range t.catalog.TableByNumber(c.Table).Columns {
		if column.Counter && t.chance(0.2) {
			c.Saved = append(c.Saved, op.Set{Column: number, Value: op.Int(pick[int64](t.rng, 0, 1, 40))})
		}
	}
}

// someLives names inserts of the change's key, whether or not its writer holds them, and now and then a life that does not exist.
func (t *turn) someLives(c *op.Change) op.Lives {
	var names []op.Life
	share := pick(t.rng, 0.3, 0.6, 1)
	for _, other := range t.changesIn(pick(t.rng, t.past, t.past, t.history.Ops())) {
		if other.Verb == op.Insert && slices.Equal(other.Key, c.Key) && t.chance(share) {
			names = append(names, pick(t.rng, other.name, other.name, other.name, op.OldLife))
		}
	}
	if t.chance(0.15) {
		names = append(names, pick(t.rng, op.OldLife, 1, 2))
	}
	return op.MakeLives(names[:min(len(names), 16)]...)
}
