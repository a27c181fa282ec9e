package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A liar hands the victim a new member's write before the victim has that member's grant, so the write
// is set aside. The liar then sends one worthless operation every two seconds. The honest peer's entry for
// the write must still bring it in.
func TestALiarCannotKeepAWantedOperationAside(t *testing.T) {
	t.Run("control", func(t *testing.T) { sendBeforeItsGrant(t, false) })
	t.Run("attack", func(t *testing.T) { sendBeforeItsGrant(t, true) })
}

func sendBeforeItsGrant(t *testing.T, drips bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 2)
	victim, honest := w.newNode(members[0]), w.newNode(members[1])
	newcomer, grant := w.founder.Enrol(ledgertest.Signer("newcomer"), "coordinator", group)
	write := newcomer.Next(ledgertest.Shelter(group, "the last write"))
	victim.start(w.base...)
	honest.start(append(w.base, grant, write)...)

	// Its operations use a grant that does not exist.
	nobody := &ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: w.genesis.Op().ID}
	nobody.Uses = []op.GrantRef{ledgertest.Ref(w.genesis, 7)}
	liar := new(scriptedLiar)
	var dripped time.Time
	liar.onStart = func() {
		if len(liar.listed) == 0 {
			liar.list(write.Op(), false)
		}
	}
	liar.onStep = func() {
		if drips && w.Now().Sub(dripped) > 2*time.Second {
			dripped = w.Now()
			liar.list(nobody.Next(op.Merge{}).Op(), false)
		}
	}
	liar.attach(w, victim)
	w.Run(time.Second)
	w.join(victim, honest)

	w.Run(10 * time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if victim.history.Find(grant.Op().ID) == 0 {
		t.Fatal("the victim did not even get the grant")
	}
	if victim.history.Find(write.Op().ID) == 0 {
		for _, p := range victim.engine.Peers() {
			if p.Key == honest.author.Key() {
				t.Logf("the honest link: caught up %t, %d behind", p.CaughtUp, p.Behind)
			}
		}
		t.Errorf("ten minutes after writes stopped, the victim lacks a live write that its honest peer holds; it has opened lists %v times, and dropped %v peers",
			victim.metric("sync_reconciliations_total", ""), victim.metric("sync_dropped_peers_total", ""))
	}
}

// A proof's id does not cover its evidence. A liar sends a copy whose evidence is five branches of a key
// of its own, and then lets its list lag. The true proof, which an honest peer lists, must still be taken.
func TestAProofWithOtherEvidenceDoesNotBlockTheTrueOne(t *testing.T) {
	t.Run("control", func(t *testing.T) { forgeAProof(t, false, false) })
	t.Run("attack", func(t *testing.T) { forgeAProof(t, true, false) })
	t.Run("before its grant", func(t *testing.T) { forgeAProof(t, true, true) })
}

func forgeAProof(t *testing.T, forges, isEarly bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members, thief := w.enrol("coordinator", 2), w.enrol("coordinator", 1)[0]
	maker := w.base[len(w.base)-1]
	victim, honest := w.newNode(members[0]), w.newNode(members[1])
	fiveBranches := func(a *ledgertest.Author) (ops []op.Verified) {
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			fork := *a
			ops = append(ops, fork.Next(ledgertest.Shelter(group, name)))
		}
		return ops
	}
	stolen := fiveBranches(thief)
	if isEarly {
		victim.start(w.base[:len(w.base)-1]...)
	} else {
		victim.start(append(w.base, stolen[0])...)
	}
	honest.start(append(w.base, stolen...)...)

	var evidence []op.SignedHeader
	for _, v := range fiveBranches(&ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: thief.DB, Uses: thief.Uses}) {
		evidence = append(evidence, v.Op().SignedHeader())
	}
	forged, err := op.NewProof(thief.Uses[0], maker.Op().Header(), evidence)
	if err != nil || honest.history.Find(forged.ID) == 0 {
		t.Fatalf("the honest peer has no proof with the copy's id: %v", err)
	}

	liar := new(scriptedLiar)
	liar.onStart = func() {
		if forges && len(liar.listed) == 0 {
			liar.list(forged, false)
		}
	}
	liar.attach(w, victim)
	w.Run(time.Second)
	if liar.open { // It lists one more entry, and never answers for it.
		liar.listed = append(liar.listed, nil)
		liar.send(&wire.Entries{Entries: []wire.Entry{{Name: wire.Name{Prefix: 1 << 60, Length: 3, Seq: 1}}}})
	}
	w.join(victim, honest)

	w.Run(10 * time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	isLive := func(n *node) bool {
		i := n.history.Find(stolen[0].Op().ID)
		return i != 0 && n.history.Live(i)
	}
	if victim.history.Find(forged.ID) == 0 || isLive(victim) != isLive(honest) {
		t.Errorf("ten minutes after writes stopped, the victim lacks the proof: the thief's write is live there (%t) and not at its honest peer (%t); %v peers were dropped",
			isLive(victim), isLive(honest), victim.metric("sync_dropped_peers_total", ""))
	}
}

// A liar fills its link's memory, lists the name of a member's next write, and answers each pull of it
// promptly with 400 bytes of rubbish. The victim drops that for want of room, and asks the liar again. It must
// ask its honest peer too.
func TestALinkThatAnswersPromptlyInVainIsHedged(t *testing.T) {
	t.Run("control", func(t *testing.T) { answerInVain(t, false) })
	t.Run("attack", func(t *testing.T) { answerInVain(t, true) })
}

func answerInVain(t *testing.T, fillsMemory bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 4)
	victim, relay, writer, other := w.newNode(members[0]), w.newNode(members[1]), w.newNode(members[2]), w.newNode(members[3])
	for _, n := range w.nodes {
		n.start(w.base...)
	}
	w.join(victim, relay)
	w.join(relay, writer)
	w.join(relay, other)
	w.Run(2 * time.Second)

	const ballast, target = 10, 120 // entries
	ghost := func(entry uint64) wire.Name { return wire.Name{Prefix: wire.Tag(entry) << 40, Length: 3, Seq: 2} }
	held := wire.Entry{Name: shortName(w.genesis.Op())}
	liar := new(scriptedLiar)
	answers := 0
	liar.onStart = func() {
		// The checksum of the first batch is wrong, and Identify is never answered, so the head stays at entry 1.
		liar.send(&wire.Entries{Entries: []wire.Entry{held}})
		var m wire.Entries
		for entry := uint64(1); entry < target; entry++ {
			if fillsMemory && entry > 1 && entry <= ballast {
				m.Entries = append(m.Entries, wire.Entry{Name: ghost(entry)})
			} else {
				m.Entries = append(m.Entries, held)
			}
		}
		next := wire.Name{Prefix: wire.TagOf(writer.author.Key(), "").Prefix(3), Length: 3, Seq: 1}
		m.Entries = append(m.Entries, wire.Entry{Name: next})
		liar.send(&m)
	}
	liar.onMessage = func(m wire.Message) bool {
		pull, isPull := m.(*wire.Pull)
		for i := 0; isPull && i < len(pull.Runs); i++ {
			for entry := pull.Runs[i].First; entry < pull.Runs[i].First+pull.Runs[i].Count; entry++ {
				record := bytes.Repeat([]byte{0xff}, 400)
				if entry < target { // 37 KB, and its first parent is itself, so it waits.
					r := wire.Record{PrevDistance: 1, Far: []wire.Name{ghost(entry)}}
					for range 1000 {
						r.Far = append(r.Far, wire.Name{Length: 3, Seq: 1, ID: new(op.ID)})
					}
					record = r.Append(nil, 2)
				}
				answers++
				liar.send(&wire.Answer{Record: record})
			}
		}
		return isPull
	}
	w.Path.Delay = 40 * time.Millisecond // It is a little nearer than the honest peer.
	liar.attach(w, victim)
	w.Run(10 * time.Second)

	writer.write(writer.author.Signer, ledgertest.Shelter(group, "the first"), nil)
	for range 20 { // Everybody else's writes descend from that one.
		w.Run(time.Second)
		other.write(other.author.Signer, ledgertest.Report(group, "the first", 1), nil)
	}
	w.Run(5 * time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if lacks := relay.history.Len() - victim.history.Len(); lacks > 0 {
		t.Errorf("five minutes after writes stopped, the victim lacks %d of the 21 writes that its honest peer holds; it has asked the liar %d times, and dropped %v peers",
			lacks, answers, victim.metric("sync_dropped_peers_total", ""))
	}
}

// A starvingReader opens a list, and then asks for the ids of its first 1,024 entries at each of its steps. It
// answers pings only until it has been told of those.
type starvingReader struct {
	link            engine.LinkID
	out             []byte
	asks            bool
	listed, answers int
}

func (r *starvingReader) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	r.link, r.listed = id, 0
	r.out = wire.Frame(&wire.Hello{Version: wire.Version, Rules: limit.Rules}, &wire.Tips{Last: true})
}

func (r *starvingReader) Disconnect(time.Time, engine.LinkID) { r.listed = 0 }

func (r *starvingReader) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
	for m := range new(wire.Decoder).Messages(frame) {
		switch m := m.(type) {
		case *wire.Ping:
			if r.listed < wire.MaxEntries {
				r.out = (&wire.Pong{Nonce: m.Nonce}).Append(r.out)
			}
		case *wire.Entries:
			r.listed += len(m.Entries)
		case *wire.IDs:
			r.answers++
		}
	}
}

func (r *starvingReader) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
	if r.asks && r.listed >= wire.MaxEntries {
		r.out = (&wire.Identify{Run: wire.Run{Count: wire.MaxEntries}}).Append(r.out)
	}
	frame := r.out
	if r.out = nil; frame == nil {
		return nil, nil
	}
	return []engine.Output{{Link: r.link, Frame: frame}}, nil
}

// The answers to Identify count against the window for live traffic, which all links share.
// A revoked key asks for as many as it may. The victim's writes must still reach its honest peers.
func TestAReaderThatGivesNoReceiptsDoesNotStarveOtherLists(t *testing.T) {
	t.Run("control", func(t *testing.T) { starveLists(t, false) })
	t.Run("attack", func(t *testing.T) { starveLists(t, true) })
}

func starveLists(t *testing.T, asks bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members, thief := w.enrol("coordinator", 5), w.enrol("observer", 1)[0]
	for range wire.MaxEntries {
		w.base = append(w.base, members[4].Next(op.Merge{}))
	}
	w.base = append(w.base, w.founder.Revoke(thief))
	victim := w.newNode(members[0])
	victim.start(w.base...)
	var peers []*node
	for _, a := range members[1:4] {
		n := w.newNode(a)
		n.start(w.base...)
		w.join(victim, n)
		peers = append(peers, n)
	}

	reader := &starvingReader{asks: asks}
	liar := w.newNode(thief)
	liar.honest, liar.actor, liar.process = false, reader, &process{open: map[engine.LinkID]*simnet.Link{}}
	liar.Start(liar)
	liar.play()
	w.join(liar, victim)
	w.Run(20 * time.Second)

	victim.write(victim.author.Signer, ledgertest.Shelter(group, "a write"), nil)
	w.Run(time.Second)
	written, sent, answers := victim.history.ID(victim.history.Len()), victim.BytesOut, reader.answers
	const length = 300
	w.Run(length * time.Second)
	if w.err != nil {
		t.Fatal(w.err)
	}
	for _, n := range peers {
		if n.history.Find(written) == 0 {
			t.Errorf("after five minutes, honest peer %d lacks the victim's write; the victim gave %d answers, used %.0f%% of its uplink, and dropped %v peers",
				n.index, reader.answers-answers, 100*float64(victim.BytesOut-sent)/length/victim.Line.Up, victim.metric("sync_dropped_peers_total", ""))
		}
	}
}

// A fakeSpreader is one of a liar's two links.
type fakeSpreader struct {
	link      engine.LinkID
	out       []byte
	steps     int
	onMessage func(m wire.Message)
	onStep    func()
}

func (s *fakeSpreader) send(messages ...wire.Message) {
	s.out = append(s.out, wire.Frame(messages...)...)
}

func (s *fakeSpreader) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	s.link, s.out = id, wire.Frame(&wire.Hello{Version: wire.Version, Rules: limit.Rules})
}

func (s *fakeSpreader) Disconnect(time.Time, engine.LinkID) {}

func (s *fakeSpreader) Receive(_ time.Time, _ engine.LinkID, frame []byte) {
	for m := range new(wire.Decoder).Messages(frame) {
		s.onMessage(m)
	}
}

func (s *fakeSpreader) Step(time.Time, func(engine.LinkID) int) ([]engine.Output, error) {
	s.steps++
	s.onStep()
	frame := s.out
	if s.out = nil; frame == nil {
		return nil, nil
	}
	return []engine.Output{{Link: s.link, Frame: frame}}, nil
}

func (s *fakeSpreader) attach(w *world, victim *node, a *ledgertest.Author) {
	n := w.newNode(a)
	n.honest, n.actor, n.process = false, s, &process{open: map[engine.LinkID]*simnet.Link{}}
	n.Start(n)
	n.play()
	w.Join(n.Host, victim.Host, 0)
}

// With a revoked key, a liar pulls one old operation five times a second, and gives its receipts a little late. With a
// key that has no grant, it lists that operation back. The sender could take that for a reader that is feeding the
// others over a full uplink, and send them nothing. An honest reader must still get its backlog.
func TestFeigningToPassBacklogOnDoesNotKeepTheUploadSlot(t *testing.T) {
	t.Run("control", func(t *testing.T) { feignPassingOn(t, false) })
	t.Run("attack", func(t *testing.T) { feignPassingOn(t, true) })
}

func feignPassingOn(t *testing.T, listsBack bool) {
	w := newWorld(1, simnet.Path{Delay: 5 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members, thief := w.enrol("coordinator", 2), w.enrol("observer", 1)[0]
	old := w.base[1].Op() // which is entry 1 of a list from the start
	w.base = append(w.base, w.founder.Revoke(thief))
	var backlog []op.Verified
	for range 100 {
		backlog = append(backlog, members[0].Next(ledgertest.Report(group, "s", 1)))
	}
	sender, reader := w.newNode(members[0]), w.newNode(members[1])
	reader.start(w.base...)
	sender.start(append(w.base, backlog...)...)

	puller, lister := new(fakeSpreader), new(fakeSpreader)
	var pings int
	var mayPull, mayList bool
	var salt wire.Salt
	puller.onMessage = func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Hello:
			puller.send(&wire.Tips{Last: true})
		case *wire.Entries:
			mayPull = true
		case *wire.Ping:
			pong, delay := wire.Pong{Nonce: m.Nonce}, 70*time.Millisecond
			if pings++; pings < 3 {
				delay = 0
			}
			w.After(delay, func() { puller.send(&pong) })
		}
	}
	puller.onStep = func() {
		if mayPull && puller.steps%10 == 0 {
			puller.send(&wire.Pull{Runs: []wire.Run{{First: 1, Count: 1}}})
		}
	}
	lister.onMessage = func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Hello:
			salt = m.Salt
		case *wire.Locate:
			lister.send(&wire.Checkpoints{})
		case *wire.Open:
			lister.send(&wire.Start{Scope: wire.Everything})
			mayList = listsBack
		}
	}
	lister.onStep = func() {
		if mayList && lister.steps%5 == 0 {
			name := wire.Name{Prefix: wire.TagOf(old.Author, "").Prefix(3), Length: 3, Seq: old.Seq}
			lister.send(&wire.Entries{Entries: []wire.Entry{{Name: name}}, Sum: salt.Hash(&old.ID)})
		}
	}
	puller.attach(w, sender, thief)
	lister.attach(w, sender, &ledgertest.Author{Signer: ledgertest.Signer("a key with no grant")})
	w.Run(3 * time.Second)

	w.Path.Delay = 50 * time.Millisecond
	w.Join(sender.Host, reader.Host, 0)
	began, sent := w.Now(), sender.BytesOut
	for reader.history.Len() < sender.history.Len() && w.err == nil && w.Now().Sub(began) < time.Hour {
		w.Run(100 * time.Millisecond)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	took := w.Now().Sub(began)
	t.Logf("they converged after %v", took)
	if took > convergeWithin {
		t.Errorf("the honest reader took %v to get %d small operations, while the sender used %.0f bytes a second of a 50 Mbit/s uplink",
			took, len(backlog), float64(sender.BytesOut-sent)/took.Seconds())
	}
}

// A liar parks 600 badly signed records behind one operation of a live observer's, whose own parent has been passed
// over and dropped. Each time that it pushes that operation again, all 600 could be put together, checked and parked again.
func TestRecordsAreNotCheckedAgainAndAgainAtNoCharge(t *testing.T) {
	const children, length = 600, 60
	w := newWorld(1, simnet.Path{Delay: 10 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	victim, observer := w.newNode(w.enrol("coordinator", 1)[0]), w.enrol("observer", 1)[0]
	maker := w.base[len(w.base)-1].Op()
	victim.start(w.base...)

	nobody := &ledgertest.Author{Signer: ledgertest.Signer("nobody"), DB: observer.DB, Uses: []op.GrantRef{ledgertest.Ref(w.genesis, 7)}}
	unwanted := nobody.Next(op.Merge{})
	bait := observer.Next(op.Merge{}, unwanted).Op()
	child := observer.Next(op.Merge{}).Op()
	baitRecord := (&wire.Record{Author: bait.Author, Depth: bait.Depth, Far: []wire.Name{shortName(maker)}, Near: wire.DistancesOf(1), Rest: bait.Rest()}).Append(nil, 1)

	liar := new(scriptedLiar)
	pushed, allowance := uint64(0), uint64(wire.FirstAllowance)
	pushes := 0
	liar.onStart = func() {
		if len(liar.listed) > 0 {
			return
		}
		// Entry 0 is passed over. Entry 1 is the bait, and the rest claim to be the observer's next operations.
		liar.send(&wire.Catalog{Hash: bait.Catalog})
		liar.list(unwanted.Op(), false)
		w.After(5*time.Second, func() {
			entries := []wire.Entry{{Name: shortName(bait)}}
			for n := range uint32(children) {
				name := shortName(child)
				name.Seq += n
				entries = append(entries, wire.Entry{Name: name})
			}
			liar.listed = append(liar.listed, make([]*op.Op, len(entries))...)
			liar.send(&wire.Entries{Entries: entries})
		})
	}
	liar.onMessage = func(m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Credit:
			allowance = m.Allowance
		case *wire.Open, *wire.Tips, *wire.Locate:
			return len(liar.listed) > 0 // It takes its time over a second opening.
		case *wire.Pull:
			for _, run := range m.Runs {
				for entry := run.First; entry < run.First+run.Count; entry++ {
					if entry == 0 {
						return false
					}
					record := (&wire.Record{PrevDistance: uint32(entry - 1), Depth: 9, Far: []wire.Name{shortName(maker)}, Rest: slices.Clone(child.Rest())}).Append(nil, 2)
					if entry == 1 {
						record = baitRecord
					}
					liar.send(&wire.Answer{Record: record})
				}
			}
			return true
		}
		return false
	}
	liar.onStep = func() {
		if len(liar.listed) > 1 && pushed+uint64(len(baitRecord)) <= allowance {
			pushed, pushes = pushed+uint64(len(baitRecord)), pushes+1
			liar.send(&wire.Push{Back: children + 1, Hops: 1, Record: baitRecord})
		}
	}
	liar.attach(w, victim)
	w.Run(10 * time.Second)
	checked, worked := victim.metric("sync_verified_total", ""), victim.Worked
	pushes = 0
	w.Run(length * time.Second)
	if w.err != nil {
		t.Fatal(w.err)
	}
	checked, worked = victim.metric("sync_verified_total", "")-checked, victim.Worked-worked
	if allowed := limit.WastedOps.Burst + length*limit.WastedOps.PerSecond; checked > 2*allowed {
		t.Errorf("in %d s, %d pushes of %d bytes had %v signatures checked in vain, where %v are allowed, which is %v of simulated processor time; %v peers were dropped",
			length, pushes, len(baitRecord), checked, allowed, worked.Round(time.Second), victim.metric("sync_dropped_peers_total", ""))
	}
}
