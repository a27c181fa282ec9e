package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// attack puts two stolen keys to work. The founder may come to revoke the first.
func (c *chaos) attack() {
	if len(c.spare) < 2 {
		return
	}
	thief, colluder := c.spare[0], c.spare[1]
	c.spare, c.targets = c.spare[2:], append(c.targets, thief.Key())
	kind := pick(c.world, []string{"chain", "heavy chain", "fork", "collusion", "forgery", "forgery", "equivocation", "flood"})
	c.faults[kind]++
	switch kind {
	case "heavy chain":
		chain := c.heavyChain(*thief)
		for _, v := range chain {
			c.heavyBytes += v.Op().Size()
			c.carriage.add(v)
		}
		c.runThief(thief, chain)
		return
	case "equivocation":
		c.equivocate(thief, colluder)
		return
	case "flood":
		c.flood(thief)
		return
	}
	for range 1 + c.Rand.IntN(4) {
		switch kind {
		case "chain":
			c.runThief(thief, c.chain(*thief))
		case "fork":
			c.runThief(thief, c.branches(thief))
		case "collusion":
			c.collude(thief, colluder)
		case "forgery":
			forger := liar.NewDealer(c.store, time.Millisecond)
			c.attach(c.runActor(thief, forger), 3)
			c.forgers = append(c.forgers, forger)
			c.Poisson(2, c.Now().Add(5*time.Second), func() { forger.Deal(c.invalid(*thief, *colluder)...) })
		}
	}
}

// runThief starts a device that runs the real protocol, over a history that no
// honest device would have made.
func (c *chaos) runThief(a *ledgertest.Author, history []op.Verified) *node {
	n := c.newNode(a)
	n.honest = false
	n.start(slices.Concat(c.base, history)...)
	c.attach(n, 3)
	return n
}

func (c *chaos) chain(a ledgertest.Author) (ops []op.Verified) {
	for range 1 + c.Rand.IntN(pick(c.world, []int{5, 50, 50, 1000})*8/(8+len(c.core))+1) {
		a.Time = c.Rand.Int64()
		ops = append(ops, a.Next(c.rows()))
	}
	return ops
}

// heavyChain is more than a link may hold in the pool, or one rescue may bring.
func (c *chaos) heavyChain(a ledgertest.Author) (ops []op.Verified) {
	const heavyBytes = 1536 << 10
	const fits = 12 // replicas that can each afford a copy
	rows := slices.Repeat(ledgertest.Shelter(group, strings.Repeat("x", 100)), 64)
	for size := 0; size < heavyBytes*fits/max(fits, len(c.core)); {
		ops = append(ops, a.Next(rows))
		size += ops[len(ops)-1].Op().Size()
	}
	return ops
}

func (c *chaos) branches(a *ledgertest.Author) (ops []op.Verified) {
	for range 1 + c.Rand.IntN(40) {
		fork := *a
		fork.Time = c.Rand.Int64()
		ops = append(ops, fork.Next(c.rows()))
	}
	return ops
}

// collude has one key fork and another name its branches. A replica's own ledger takes no
// merge that names more than the parent rule allows, so a dealer delivers that one.
func (c *chaos) collude(thief, colluder *ledgertest.Author) {
	branches := c.branches(thief)
	modest, greedy := *colluder, *colluder
	allowed := branches[:min(len(branches), limit.KeyBranches)]
	c.runThief(colluder, append(slices.Clone(branches), modest.Next(op.Merge{}, allowed...)))
	if len(allowed) == len(branches) {
		return
	}
	dealer := liar.NewDealer(c.store, time.Millisecond)
	c.attach(c.runActor(colluder, dealer), 3)
	var hand []*op.Op
	for _, v := range append(branches, greedy.Next(op.Merge{}, branches...)) {
		hand = append(hand, v.Op())
	}
	dealer.Deal(hand...)
}

// outrun has a forger spoil the signature of a write that was just saved, and get
// that copy to its peers ahead of the true one. It needs no time to hear of it.
func (c *chaos) outrun(origin *node, p oplog.Pos) {
	if len(c.forgers) == 0 {
		return
	}
	record, err := origin.log.Read(p)
	if !origin.must(err) {
		return
	}
	for _, q := range append(record.Parents, p) {
		if o, err := origin.log.Op(q); origin.must(err) {
			c.store.Add(o)
		}
	}
	pick(c.world, c.forgers).Deal(liar.Spoiled(c.store[origin.log.ID(p)]))
}

// invalid returns well signed operations, of which one breaks one rule. A colluder
// vouches for it, so that it is judged even if it is cancelled.
func (c *chaos) invalid(a, colluder ledgertest.Author) (forged []*op.Op) {
	a.Time = c.Rand.Int64N(math.MaxInt32)
	var ops []op.Verified
	switch c.Rand.IntN(6) {
	case 0: // outside its scope
		ops = append(ops, a.Next(ledgertest.Shelter("another group", "x")))
	case 1: // against a CHECK
		rows := ledgertest.Shelter(group, "x")
		rows[0].Sets[0].Value = op.Text("")
		ops = append(ops, a.Next(rows))
	case 2: // above its rank
		ops = append(ops, a.Next(op.Grants{{Key: colluder.Key(), Role: "lead", Scope: group}}))
	case 3: // on another key's chain
		a.Seq, a.Prev = 1, c.genesis.Op().ID
		ops = append(ops, a.Next(c.rows()))
	case 4: // under another key's grant
		a.Uses = colluder.Uses
		ops = append(ops, a.Next(c.rows()))
	case 5: // with a header that its parents contradict
		d := ledgertest.Place(op.Draft{DB: a.DB, Seq: a.Seq + 1, Prev: a.Prev, Time: a.Time, Uses: a.Uses, Body: c.rows()})
		if a.Time%2 == 0 {
			d.Catalog[0]++
		} else {
			d.Depth++
		}
		v, err := a.Sign(d)
		if err != nil {
			panic(err)
		}
		ops = append(ops, v)
	}
	for _, v := range append(ops, colluder.Next(op.Merge{}, ops[len(ops)-1])) {
		forged = append(forged, v.Op())
	}
	return forged
}

func (w *world) pen(a *ledgertest.Author) liar.Pen {
	grant := w.store[a.Uses[0].Op]
	return liar.Pen{Signer: a.Signer, DB: a.DB, Grant: a.Uses[0], Depth: grant.Depth, Catalog: grant.Catalog, Past: []*op.Op{grant}}
}

// equivocate deals each of several replicas its own hand of a key's branches.
func (c *chaos) equivocate(thief, colluder *ledgertest.Author) {
	const links = 4
	branches := c.store.Add(liar.Branches(c.pen(thief), 1+c.Rand.IntN(200), c.rows())...)
	if c.Rand.IntN(2) == 0 {
		c.attach(c.runActor(thief, liar.Equivocate(c.store, branches, links)), links)
	} else {
		c.attach(c.runActor(colluder, liar.VouchDirectly(c.store, c.pen(colluder), branches)), links)
	}
}

// flood leaves out the attacks that cost only memory or time, which are not simulated.
func (c *chaos) flood(thief *ledgertest.Author) {
	attack := pick(c.world, []liar.Attack{liar.FakeEntries, liar.ChainForwards, liar.ChainBehind, liar.BadSignatures, liar.HeldEntries, liar.AnnounceEarly})
	flooder := liar.NewFlooder(attack, new(c.pen(thief)), liar.NewArsenal(c.pen(thief), 600), c.Rand.Uint64())
	c.attach(c.runActor(thief, flooder), 1)
}

func (w *world) runActor(a *ledgertest.Author, actor liar.Actor) *node {
	n := w.newNode(a)
	n.honest, n.actor = false, actor
	n.process = &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	return n
}
