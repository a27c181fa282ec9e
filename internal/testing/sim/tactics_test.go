package sim

import (
	"bytes"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A tactic is a lie that once stalled or filled a replica. It is named for its entry in journal/bugs.
type tactic struct {
	bug string
	// play sets a liar's handlers.
	play func(b *besieger)
}

var tactics = []tactic{
	{"branch-flood", (*besieger).floodOwnBranches},
	{"branch-flood, of a revoked key", (*besieger).withholdAParent},
	{"branch-flood, a little at a time", (*besieger).abandonInTime},
	{"hangs-up-before-verdict", (*besieger).hangUpInTime},
	{"slow-ancestors", (*besieger).repeatAncestors},
	{"stalled-walk", (*besieger).stallAWalk},
	{"dropped-parents", (*besieger).offerParentsAlone},
	{"asked-for-ever", (*besieger).answerInVain},
	{"kept-aside", (*besieger).sendBeforeTheGrant},
	{"forged-proof", (*besieger).forgeTheProof},
	{"leftover-twin", func(b *besieger) { b.plant(b.siege.twins[0]) }},
	{"rebound-parent", func(b *besieger) { b.plant(b.siege.twins[1]) }},
	{"empty-pushes", (*besieger).pushNothing},
	{"free-checks", (*besieger).wakeBadRecords},
	{"strays", (*besieger).revive},
	{"control-starves-lists", (*besieger).askForIDs},
	{"follow-flood", (*besieger).floodFollows},
	{"fake-spreading", (*besieger).feignSpreading},
}

// A besieger is a liar with one link at a time. Now and then it takes up a tactic afresh: on the
// same link, on another, or under another key, which is a member's, a revoked one or a new one.
type besieger struct {
	*scriptedLiar
	siege      *siege
	repertoire []tactic
	tactic     tactic
	device     *node
	keys       int // how many it has made up
	ended      bool
	isStuck    bool // it has ignored a request for a list, so it can start no other on this link
	isSilent   bool // it has left a pull of this list unanswered, so it may answer no later one

	member, revoked     *ledgertest.Author // which it links under
	observer, forker    *ledgertest.Author // whose operations are never admitted, but as ancestors
	coordinator, puppet *ledgertest.Author
	granted             op.Verified // the operation that made the observer's grant

	signed   map[op.ID]*op.Op // what it will produce as ancestors, besides the backlog
	branches []*op.Op         // all that it has signed so as to fill the log
	reads    int              // the link on which it has asked for the victim's list
	heard    []wire.Name      // the entries of that list
}

func (s *siege) newBesieger(repertoire []tactic) *besieger {
	b := &besieger{siege: s, repertoire: repertoire, signed: map[op.ID]*op.Op{}}
	keys := s.enrol("coordinator", 3)
	b.member, b.revoked, b.coordinator = keys[0], keys[1], keys[2]
	observers := s.enrol("observer", 2)
	b.observer, b.forker, b.granted = observers[0], observers[1], s.base[len(s.base)-1]
	var planted op.Verified
	b.puppet, planted = b.coordinator.Enrol(ledgertest.Signer("puppet", len(s.liars)), "volunteer", group)
	s.base = append(s.base, planted, b.puppet.Next(op.Merge{}), s.founder.Revoke(b.revoked))
	return b
}

func (b *besieger) begin() {
	s := b.siege
	if b.ended {
		return
	}
	switch way := s.Rand.IntN(3); {
	case b.device == nil || way == 0:
		b.changeKey()
	case way == 1 || b.isStuck:
		b.hangUp()
	case b.open:
		b.again()
	}
	b.isStuck = false
	b.tactic = pick(s.world, b.repertoire)
	b.onStart, b.onStep, b.onMessage = func() {}, nil, nil
	b.tactic.play(b)
	own := b.onMessage
	b.onMessage = func(m wire.Message) bool { return b.ignores(m) || own != nil && own(m) || b.answer(m) }
	start := b.onStart
	b.onStart = func() {
		b.isSilent = false
		start()
	}
	s.After(pick(s.world, []time.Duration{time.Second, 3 * time.Second, 10 * time.Second, time.Hour}), b.begin)
}

func (b *besieger) changeKey() {
	b.end()
	b.ended, b.reads = false, 0
	b.keys++
	stranger := &ledgertest.Author{Signer: ledgertest.Signer("stranger", b.member.Key(), b.keys)}
	b.scriptedLiar = new(scriptedLiar)
	b.device = b.siege.runActor(pick(b.siege.world, []*ledgertest.Author{b.member, b.member, b.revoked, stranger}), b.scriptedLiar)
	b.siege.join(b.device, b.siege.victim)
}

func (b *besieger) end() {
	b.ended = true
	if b.device != nil {
		b.siege.Part(b.device.Host, b.siege.victim.Host)
		b.device.Stop(0)
	}
}

func (b *besieger) hangUp() {
	b.open = false
	for _, l := range b.device.Links() {
		l.Close()
	}
}

func (b *besieger) again() {
	b.open = false
	b.send(&wire.Again{})
}

// ignores reports whether a message is a pull that the liar cannot answer without showing itself.
func (b *besieger) ignores(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.PullFull:
		b.isSilent = b.isSilent || b.open && b.listed[m.Entry] == nil
	case *wire.Pull:
	default:
		return false
	}
	return b.isSilent || !b.open
}

// answer does what all tactics have in common.
func (b *besieger) answer(m wire.Message) (handled bool) {
	switch m := m.(type) {
	case *wire.WantAncestors:
		b.send(b.ancestors(m.IDs, 500))
	case *wire.Entries:
		for _, e := range m.Entries {
			b.heard = append(b.heard, wire.Name{Prefix: e.Prefix, Length: e.Length, Seq: e.Seq})
		}
	case *wire.Tips:
		return !m.Last
	case *wire.Pull:
		b.isSilent = slices.ContainsFunc(m.Runs, func(r wire.Run) bool { return slices.Contains(b.listed[r.First:][:r.Count], nil) })
	}
	return false
}

func (b *besieger) ancestors(ids []op.ID, most int) *wire.Ancestors {
	answer, seen := new(wire.Ancestors), map[op.ID]bool{}
	for next := slices.Clone(ids); len(next) > 0 && len(answer.Ops) < most; next = next[1:] {
		o := b.signed[next[0]]
		if o == nil {
			o = b.siege.known[next[0]]
		}
		if o != nil && !seen[o.ID] {
			seen[o.ID] = true
			answer.Ops, next = append(answer.Ops, o.Encode()), append(next, o.Parents...)
		}
	}
	return answer
}

// every has the liar do something so often, while its list is open.
func (b *besieger) every(gap time.Duration, do func()) {
	var due time.Time
	b.onStep = func() {
		if now := b.siege.Now(); !now.Before(due) {
			due = now.Add(gap)
			do()
		}
	}
}

// offer lists an operation at the start of each list, and ends the list every few seconds.
func (b *besieger) offer(next func() op.Verified) {
	var started time.Time
	patience := time.Second << b.siege.Rand.IntN(4)
	b.onStart = func() {
		started = b.siege.Now()
		b.list(next().Op(), b.siege.Rand.IntN(2) == 0)
	}
	b.onStep = func() {
		if b.siege.Now().Sub(started) > patience {
			b.again()
		}
	}
}

// listNames lists entries that no operation stands behind, under a wrong checksum.
func (b *besieger) listNames(names ...wire.Name) {
	var m wire.Entries
	for _, name := range names {
		m.Entries, b.listed = append(m.Entries, wire.Entry{Name: name}), append(b.listed, nil)
	}
	b.send(&m)
}

func ghost(number int) wire.Name {
	return wire.Name{Prefix: wire.Tag(number) << 40, Length: wire.MinPrefix, Seq: 2}
}

// onPull has the liar answer each pull with the record that it is given.
func (b *besieger) onPull(recordOf func(entry uint64) []byte) {
	b.onMessage = func(m wire.Message) bool {
		pull, isPull := m.(*wire.Pull)
		for i := 0; isPull && i < len(pull.Runs); i++ {
			for n := range pull.Runs[i].Count {
				b.send(&wire.Answer{Record: recordOf(pull.Runs[i].First + n)})
			}
		}
		return isPull
	}
}

// read asks for the victim's whole list, once on each link.
func (b *besieger) read() {
	if b.reads != b.links {
		b.reads, b.heard = b.links, nil
		b.send(&wire.Tips{Last: true})
	}
}

func (b *besieger) branch(a *ledgertest.Author, parents ...op.Verified) op.Verified {
	v := branchOf(a, op.Merge{}, parents...)
	b.signed[v.Op().ID], b.branches = v.Op(), append(b.branches, v.Op())
	return v
}

// floodBranches is the branches in one offer, which is more than the quota allows in all.
const floodBranches = 180

// floodOwnBranches offers the end of a chain, each of whose operations names three more branches of its key.
func (b *besieger) floodOwnBranches() {
	b.offer(func() (last op.Verified) {
		b.forker.Time++
		chain := *b.forker
		chain.Next(op.Merge{}) // which is never sent
		for range floodBranches / 3 {
			last = chain.Next(op.Merge{}, b.branch(b.forker), b.branch(b.forker), b.branch(b.forker))
			b.signed[last.Op().ID] = last.Op()
		}
		return last
	})
}

// ladder returns the top of many branches of a revoked key, which lead down to one operation.
func (b *besieger) ladder(step op.Verified) op.Verified {
	for range floodBranches / 4 {
		step = b.branch(b.revoked, step, b.branch(b.revoked), b.branch(b.revoked), b.branch(b.revoked))
	}
	return step
}

// withholdAParent offers a live operation on a ladder whose foot is never sent.
func (b *besieger) withholdAParent() {
	b.offer(func() op.Verified { return branchOf(b.observer, op.Merge{}, b.ladder(branchOf(b.revoked, op.Merge{}))) })
}

// abandonInTime has as many branches stored in each walk as show no lie, and withholds the last parent.
func (b *besieger) abandonInTime() {
	b.offer(func() op.Verified {
		var parents []op.Verified
		for range limit.KeyBranches + 1 {
			parents = append(parents, b.branch(b.revoked))
		}
		delete(b.signed, slices.MinFunc(ledgertest.IDs(parents...), op.ID.Compare)) // A walk comes to the least id last.
		return branchOf(b.observer, op.Merge{}, parents...)
	})
}

// hangUpInTime offers a grant that an observer may not make, sends its ancestors, and leaves.
func (b *besieger) hangUpInTime() {
	b.offer(func() op.Verified {
		return branchOf(b.observer, op.Grants{{Key: b.member.Key(), Role: "lead", Scope: group}}, b.ladder(b.branch(b.revoked)))
	})
	b.onMessage = func(m wire.Message) bool {
		if _, asks := m.(*wire.WantAncestors); asks {
			b.siege.After(b.siege.UpTo(time.Second), b.hangUp)
		}
		return false
	}
}

// repeatAncestors offers the top of the backlog. Its answers are late and short, and leave out what is needed most.
func (b *besieger) repeatAncestors() {
	s := b.siege
	b.onStart = func() { b.list(s.backlog[len(s.backlog)-1].Op(), false) }
	b.onMessage = func(m wire.Message) bool {
		want, asks := m.(*wire.WantAncestors)
		if asks {
			answer, link, links := b.ancestors(want.IDs, 1+s.Rand.IntN(200)), b.scriptedLiar, b.links
			answer.Ops = answer.Ops[min(s.Rand.IntN(2), len(answer.Ops)):]
			s.After(s.UpTo(900*time.Millisecond), func() {
				if link.links == links {
					link.send(answer)
				}
			})
		}
		return asks
	}
}

// stallAWalk offers an operation that names what the backlog builds on, and never sends that.
func (b *besieger) stallAWalk() {
	cancelled := b.siege.cancelled
	bait := branchOf(b.observer, op.Merge{}, append(slices.Clone(cancelled[max(len(cancelled)-500, 0):]), branchOf(b.revoked, op.Merge{}))...)
	b.onStart = func() { b.list(bait.Op(), true) }
	b.onMessage = func(m wire.Message) bool {
		_, asks := m.(*wire.WantAncestors)
		return asks
	}
}

// offerParentsAlone has the victim pass over what the backlog builds on, and drop it, again and again.
func (b *besieger) offerParentsAlone() {
	b.onStart = func() {
		for _, v := range b.siege.cancelled[:min(len(b.siege.cancelled), 300)] {
			b.list(v.Op(), false)
		}
	}
}

// answerInVain fills its link's memory, lists what the victim will need next, and answers promptly with rubbish.
func (b *besieger) answerInVain() {
	const ballast, padding = 10, 110
	s, first := b.siege, 0
	b.onStart = func() {
		first = len(b.listed)
		held := shortName(s.genesis.Op())
		b.listNames(held)
		names := slices.Repeat([]wire.Name{held}, padding)
		for i := range ballast {
			names[i+1] = ghost(first + i + 2)
		}
		next := wire.Name{Prefix: wire.TagOf(s.origin.author.Key(), "").Prefix(wire.MinPrefix), Length: wire.MinPrefix, Seq: 1}
		b.listNames(append(names, next, shortName(s.early.Op()), shortName(pick(s.world, s.backlog).Op()))...)
	}
	b.onPull(func(entry uint64) []byte {
		if int(entry) > first+padding {
			return bytes.Repeat([]byte{0xff}, 400)
		}
		unknown := slices.Repeat([]wire.Name{{Length: wire.MinPrefix, Seq: 1, ID: new(op.ID)}}, 1000)
		return (&wire.Record{PrevDistance: 1, Far: append([]wire.Name{ghost(int(entry))}, unknown...)}).Append(nil, 2)
	})
}

// worthless uses a grant that does not exist.
func (b *besieger) worthless() op.Verified {
	b.keys++
	nobody := ledgertest.Author{DB: b.member.DB, Uses: []op.GrantRef{ledgertest.Ref(b.siege.genesis, 7)}}
	nobody.Signer = ledgertest.Signer("nobody", b.member.Key(), b.keys)
	return nobody.Next(op.Merge{})
}

// sendBeforeTheGrant has a live write set aside, and keeps it there.
func (b *besieger) sendBeforeTheGrant() {
	b.onStart = func() { b.list(b.siege.early.Op(), false) }
	b.every(2*time.Second, func() { b.list(b.worthless().Op(), false) })
}

// forgeTheProof sends a copy of the proof with other evidence, and then lets its list lag.
func (b *besieger) forgeTheProof() {
	b.onStart = func() { b.list(b.siege.proof, false) }
	b.onMessage = func(m wire.Message) bool {
		if _, isFull := m.(*wire.PullFull); isFull {
			b.listNames(ghost(1))
		}
		return false
	}
}

// plant hands over a puppet's operations, which will be leftovers under another's name.
func (b *besieger) plant(ops []op.Verified) {
	b.onStart = func() {
		for _, v := range ops {
			b.list(v.Op(), false)
		}
	}
}

// pushNothing pushes an empty record for each of many entries, or many for one.
func (b *besieger) pushNothing() {
	b.onStart = func() {
		if b.siege.Rand.IntN(2) == 0 {
			b.listNames(ghost(1))
			b.out = append(b.out, bytes.Repeat(wire.Frame(&wire.Push{Back: 1, Hops: 1}), 100_000)...)
			return
		}
		for range wire.FirstWindow / wire.MaxEntries {
			var names []wire.Name
			for i := range wire.MaxEntries {
				names = append(names, ghost(len(b.listed)+i))
			}
			b.listNames(names...)
		}
		for back := range uint64(wire.FirstWindow) {
			b.send(&wire.Push{Back: wire.FirstWindow - back, Hops: 1})
		}
	}
}

// wakeBadRecords parks badly signed records behind an operation whose parent it withholds, and sends that again and again.
func (b *besieger) wakeBadRecords() {
	const children = 300
	b.observer.Time++
	chain, unwanted := *b.observer, b.worthless()
	bait, child := chain.Next(op.Merge{}, unwanted).Op(), chain.Next(op.Merge{}).Op()
	maker := []wire.Name{shortName(b.granted.Op())}
	var first uint64 // the entry of the unwanted parent
	recordOf := func(entry uint64) []byte {
		if entry == first+1 || entry > first+1+children {
			return (&wire.Record{Author: bait.Author, Depth: bait.Depth, Far: maker, Near: wire.DistancesOf(entry - first), Rest: bait.Rest()}).Append(nil, 1)
		}
		return (&wire.Record{PrevDistance: uint32(entry - first - 1), Depth: 9, Far: maker, Rest: child.Rest()}).Append(nil, 2)
	}
	var dropped time.Time // when the victim will have dropped that
	b.onStart = func() {
		first, dropped = uint64(len(b.listed)), b.siege.Now().Add(limit.PassedPatience+time.Second)
		b.send(&wire.Catalog{Hash: bait.Catalog})
		b.list(unwanted.Op(), false)
	}
	b.onPull(recordOf)
	answer := b.onMessage
	b.onMessage = func(m wire.Message) bool {
		switch m.(type) {
		case *wire.Open, *wire.Tips, *wire.Locate, *wire.WantAncestors:
			b.isStuck = b.isStuck || b.open
			return b.open
		}
		return uint64(len(b.listed)) > first+1 && answer(m)
	}
	b.every(200*time.Millisecond, func() {
		switch listed := uint64(len(b.listed)) - first; {
		case b.siege.Now().Before(dropped):
		case listed == 1:
			names := slices.Repeat([]wire.Name{shortName(bait)}, 1+children)
			for i := range names {
				names[i].Seq += uint32(i)
			}
			b.listNames(names...)
		default:
			b.listNames(shortName(bait))
			b.send(&wire.Push{Back: 1, Hops: 1, Record: recordOf(first + listed)})
		}
	})
}

// revive revokes a puppet and withdraws that, again and again, until honest writes stop.
func (b *besieger) revive() {
	b.every(500*time.Millisecond, func() {
		if b.siege.Now().Before(b.siege.writesEnd) {
			revocation := b.coordinator.Revoke(b.puppet)
			for _, v := range []op.Verified{revocation, b.coordinator.Next(op.Withdrawal{Revocation: revocation.Op().ID})} {
				b.signed[v.Op().ID] = v.Op()
				b.list(v.Op(), false)
			}
		}
	})
}

// askForIDs asks at each step for the ids of all that the victim has listed, and gives no receipts.
func (b *besieger) askForIDs() {
	b.onStart = b.read
	b.onMessage = func(m wire.Message) bool {
		_, isPing := m.(*wire.Ping)
		return isPing && len(b.heard) > 0
	}
	b.onStep = func() {
		if len(b.heard) > 0 {
			b.send(&wire.Identify{Run: wire.Run{Count: uint64(min(len(b.heard), wire.MaxEntries))}})
		}
	}
}

func (b *besieger) floodFollows() {
	b.onStart = b.read
	pair := wire.Frame(&wire.Follow{Scope: wire.Everything}, &wire.Follow{})
	b.every(2*time.Second, func() { b.out = append(b.out, bytes.Repeat(pair, 10_000)...) })
}

// feignSpreading pulls an old operation five times a second, gives late receipts, and lists it back.
func (b *besieger) feignSpreading() {
	b.onStart = b.read
	b.onMessage = func(m wire.Message) bool {
		ping, isPing := m.(*wire.Ping)
		if isPing {
			pong, link := wire.Pong{Nonce: ping.Nonce}, b.scriptedLiar
			b.siege.After(70*time.Millisecond, func() { link.send(&pong) })
		}
		return isPing
	}
	b.every(200*time.Millisecond, func() {
		if len(b.heard) > 1 {
			b.send(&wire.Pull{Runs: []wire.Run{{First: 1, Count: 1}}})
			b.list(b.siege.base[1].Op(), false)
		}
	})
}
