package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func chainOf(author *syncnet.Author, count int, after ...op.Verified) []op.Verified {
	return syncnet.Weave([]*syncnet.Author{author}, count, after...)
}

func TestBranchesThatShareANameAreToldApart(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	r := add(net, 4)
	line(net, r...)
	forker := syncnet.NewAuthor("forker")
	left, right := chainOf(forker.Fork(), 400), chainOf(forker, 300)
	r[0].Import(left...)
	r[3].Import(right...)
	r[0].Write()
	r[3].Write()
	atMost(t, "until all hold both", level(net, 30*time.Second, 703, r...), 4*time.Second)
}

// The peer is ahead on the device's old branch, so its tips seem to cover the new one.
func TestARestoredDeviceIsNotToldThatItsNewWritesAreSaved(t *testing.T) {
	device := syncnet.NewAuthor("restored")
	backup := chainOf(device, 4)
	lost := chainOf(device.Fork(), 5)
	net := syncnet.New(t, syncnet.Lossless)
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(backup...)
	restored, peer := net.Start(device, h), net.Add(slices.Concat(backup, lost)...)
	written := []op.Verified{restored.Write(), restored.Write()}
	net.Link(restored, peer)
	warned := false
	net.Until(5*time.Second, "both hold both branches", func() bool {
		warned = warned || restored.Peer(peer).HasOwn
		if len(restored.Engine.AckedBy(h.Find(written[0].Op().ID))) > 0 && !peer.Has(written[0]) {
			t.Fatal("a write was acknowledged that the peer does not hold")
		}
		return peer.Has(written...) && restored.Has(lost...)
	})
	if !warned || restored.Peer(peer).HasOwn {
		t.Errorf("the device was told of its lost writes: %t; and still is: %t", warned, restored.Peer(peer).HasOwn)
	}
}

// twins returns two authors whose chains have the same shortest name.
func twins() (a, b *syncnet.Author) {
	seen := map[wire.Tag]*syncnet.Author{}
	for _, author := range syncnet.Authors("twin", 20_000) {
		prefix := wire.TagOf(author.Key(), "").Prefix(wire.MinPrefix)
		if seen[prefix] != nil {
			return seen[prefix], author
		}
		seen[prefix] = author
	}
	panic("no two keys collide")
}

func TestKeysThatShareAPrefixAreToldApart(t *testing.T) {
	a, b := twins()
	net := syncnet.New(t, syncnet.Lossless)
	r := add(net, 3)
	line(net, r...)
	r[0].Import(chainOf(a, 50)...)
	r[2].Import(chainOf(b, 80)...)
	level(net, 5*time.Second, 131, r...)
	net.Run(time.Second)
	mismatches := r[1].Metric("mismatches")
	r[0].Import(a.Next())
	r[2].Import(b.Next())
	level(net, time.Second, 133, r...)
	atMost(t, "wrong checksums once both are known", r[1].Metric("mismatches")-mismatches, 0)
}

// A stranger has ground a key whose chain has a member's name, and sends its operation first.
func TestAnImpostorDoesNotSettleAnotherLinksEntry(t *testing.T) {
	member, impostor := twins()
	known := member.Next()
	net := syncnet.New(t, syncnet.Lossless)
	victim, honest, liar := net.Add(known), net.Add(known), net.Add()
	victim.Cancel(impostor.Key(), true)
	liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if entries, ok := m.(*wire.Entries); ok {
			for i := range entries.Entries {
				entries.Entries[i].Prefix, entries.Entries[i].Length = entries.Entries[i].Prefix.Prefix(3), 3
			}
		}
		return []wire.Message{m}
	}
	net.Link(victim, honest, liar)
	net.Run(time.Second)
	liar.Import(impostor.Next())
	net.Run(time.Second)
	liar.Import(impostor.Next())
	net.Run(time.Second / 2)
	v := member.Next()
	honest.Import(v)
	atMost(t, "the member's write", net.Spread(5*time.Second, v, victim), roundTrip)
}

// The slow link is asked first, and a liar then delivers the same operations under longer names.
func TestAnOperationSettlesItsEntriesUnderEveryName(t *testing.T) {
	author := syncnet.NewAuthor("author")
	known := author.Next()
	net := syncnet.New(t, syncnet.Lossless)
	victim, slow, liar := net.Add(known), net.Add(known), net.Add(known)
	slow.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m.(type) {
		case *wire.Answer, *wire.Push, *wire.Skip:
			return nil
		}
		return []wire.Message{m}
	}
	liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if entries, ok := m.(*wire.Entries); ok {
			for i := range entries.Entries {
				entries.Entries[i].Prefix, entries.Entries[i].Length = wire.TagOf(author.Key(), ""), wire.MaxPrefix
			}
		}
		return []wire.Message{m}
	}
	net.Link(victim, slow, liar)
	net.Run(time.Second)
	ops := chainOf(author, 10)
	slow.Import(ops...)
	net.Run(time.Second / 2)
	if victim.Peer(slow).Behind != len(ops) {
		t.Fatalf("the slow link is %d ahead", victim.Peer(slow).Behind)
	}
	liar.Import(ops...)
	net.Spread(time.Second, ops[len(ops)-1], victim)
	if behind := victim.Peer(slow).Behind; behind > 0 {
		t.Errorf("%d operations that are held are still awaited from the slow link", behind)
	}
}

// While a revocation spreads, a replica that has not heard of it builds on the thief's last writes.
func TestCancelledAncestorsComeWithTheirDescendant(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	net := syncnet.New(t, syncnet.Lossless)
	unaware, aware := net.Add(), net.Add()
	aware.Cancel(thief.Key(), true)
	line(net, unaware, aware)
	stolen := chainOf(thief, 50)
	unaware.Import(stolen...)
	net.Run(time.Second)
	if aware.Len() != 1 || len(unaware.Engine.AckedBy(2)) > 0 {
		t.Fatalf("with no descendant it holds %d operations, and has acknowledged %d", aware.Len(), unaware.Peer(aware).Acked)
	}
	atMost(t, "the descendant", net.Spread(5*time.Second, unaware.Write(), aware), roundTrip)
	net.Until(time.Second, "all is acknowledged", func() bool { return unaware.Peer(aware).Acked == unaware.Len() })
}

func TestALongCancelledChainCrossesTwoHops(t *testing.T) {
	long.Test(t)
	t.Parallel()
	thieves := syncnet.Authors("thief", 3)
	net := syncnet.New(t, simnet.FieldPath)
	r := []*replica{net.Add(syncnet.Weave(thieves, 25_000)...), net.Add(), net.Add()}
	v := r[0].Write()
	for _, each := range r {
		for _, thief := range thieves {
			each.Cancel(thief.Key(), true)
		}
	}
	line(net, r...)
	most := 0
	took := net.Until(time.Minute, "the descendant crosses", func() bool {
		most = max(most, r[1].Engine.Orphans())
		return r[2].Has(v)
	})
	atMost(t, "time", took, 28*time.Second)
	atMost(t, "operations in memory", most, 20_000)
}

// A colluder brings the sender's leftovers back into the history, one with each of its writes.
func TestLeftoversThatAreCarriedOneByOneAreFetchedTogether(t *testing.T) {
	t.Parallel()
	thief, colluder := syncnet.NewAuthor("thief"), syncnet.NewAuthor("colluder")
	stolen := chainOf(thief, 2000)
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader := net.Add(stolen...), net.Add()
	sender.Cancel(thief.Key(), true)
	reader.Cancel(thief.Key(), true)
	line(net, sender, reader)
	for _, v := range stolen {
		sender.Import(colluder.Next(v))
	}
	atMost(t, "an honest write behind them", net.Spread(time.Minute, sender.Write(), reader), 5*time.Second)
}

// Each piece is too long to be listed, and the next goes on from it. An answer for the last pieces
// could not be admitted, and one for the first alone would be mostly what the reader holds.
func TestAChainThatIsCarriedInPiecesIsFetchedFromItsStart(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const pieces = 80
	thief, colluder := syncnet.NewAuthor("thief"), syncnet.NewAuthor("colluder")
	stolen := chainOf(thief, pieces*limit.BulkAncestors)
	net := syncnet.New(t, syncnet.Lossless)
	r := []*replica{net.Add(stolen...), net.Add(), net.Add()}
	for _, each := range r {
		each.Cancel(thief.Key(), true)
	}
	line(net, r...)
	for piece := range slices.Chunk(stolen, limit.BulkAncestors) {
		r[0].Import(colluder.Next(piece[len(piece)-1]))
	}
	atMost(t, "an honest write behind them", net.Spread(time.Minute, r[0].Write(), r[2]), 10*time.Second)
	atMost(t, "requests for ancestors", r[1].Metric("backfills"), pieces*2/3)
}

// The reader has passed over the branches and dropped them, so the record that names them needs a walk.
func TestARecordThatNamesManyDroppedBranchesBringsInFew(t *testing.T) {
	thief, colluder := syncnet.NewAuthor("thief"), syncnet.NewAuthor("colluder")
	grant := syncnet.NewAuthor("founder").Next()
	thief.Grant, thief.Padding = grant.Op().ID, 200<<10
	var branches []op.Verified
	for range 2 * limit.AsideBytes / thief.Padding {
		branches = append(branches, thief.Fork().Next())
	}
	net := syncnet.New(t, syncnet.Lossless)
	liar, victim := net.Add(grant), net.Add(grant)
	liar.Tamper = func(_ *replica, m wire.Message) []wire.Message { return []wire.Message{m} }
	victim.Cancel(thief.Key(), true)
	line(net, liar, victim)
	liar.Import(branches...)
	liar.Import(colluder.Next(slices.Concat(branches[:10], branches[len(branches)-1:])...))
	before := victim.Len()
	net.Run(20 * time.Second)
	if taken := victim.Len() - before; taken != limit.KeyBranches+2 { // the first is no fork yet
		t.Errorf("it took %d operations", taken)
	}
}

func TestAnOperationThatNamesManyBranchesBringsInFew(t *testing.T) {
	for _, listsBranches := range []bool{true, false} {
		thief, colluder := syncnet.NewAuthor("thief"), syncnet.NewAuthor("colluder")
		grant := syncnet.NewAuthor("founder").Next()
		thief.Grant = grant.Op().ID
		var branches []op.Verified
		for range 100 {
			branches = append(branches, thief.Fork().Next())
		}
		net := syncnet.New(t, syncnet.Lossless)
		liar, victim := net.Add(grant), net.Add(grant)
		liar.Import(branches...)
		liar.Tamper = func(_ *replica, m wire.Message) []wire.Message { return []wire.Message{m} }
		liar.Cancel(thief.Key(), !listsBranches)
		victim.Cancel(thief.Key(), true)
		line(net, liar, victim)
		before := victim.Len()
		liar.Import(colluder.Next(branches...))
		net.Run(time.Second)
		if taken := victim.Len() - before; taken != limit.KeyBranches+2 { // the first is no fork yet
			t.Errorf("with the branches listed (%v), it took %d operations", listsBranches, taken)
		}
	}
}

func TestReplicasWithDifferentLeftoversAreQuiet(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	left, right := chainOf(thief.Fork(), 20), chainOf(thief, 30)
	net := syncnet.New(t, syncnet.Lossless)
	a, b := net.Add(left...), net.Add(right...)
	a.Cancel(thief.Key(), true)
	b.Cancel(thief.Key(), true)
	line(net, a, b)
	v := a.Write()
	net.Run(time.Minute)
	if !b.Has(v) || a.Has(right[0]) || b.Has(left[0]) || len(a.Engine.AckedBy(2)) > 0 {
		t.Errorf("they hold %d and %d operations", a.Len(), b.Len())
	}
	atMost(t, "lists opened", a.Metric("reconciliations")+b.Metric("reconciliations"), 2)

	// A withdrawal is the last thing that happens.
	for _, r := range []*replica{a, b} {
		r.Cancel(thief.Key(), false)
		r.Wake()
	}
	net.Until(2*time.Second, "the leftovers come back", func() bool {
		if len(a.Engine.AckedBy(2)) > 0 && !b.Has(left[0]) {
			t.Fatal("a leftover was acknowledged")
		}
		return a.Has(right...) && b.Has(left...)
	})
}

func TestWhatWasPassedOverIsFetchedOnceItIsWanted(t *testing.T) {
	suspect := syncnet.NewAuthor("suspect")
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader, busy := net.Add(), net.Add(), net.Add()
	reader.Cancel(suspect.Key(), true)
	line(net, sender, reader, busy)
	busy.Author = busy.Author.In("elsewhere")
	net.Poisson(5, net.Now().Add(time.Minute), func() { busy.Write() }) // so the list is never quiet
	v := suspect.In("north").Next()
	sender.Import(v)
	net.Run(time.Second)
	reader.Cancel(suspect.Key(), false)
	atMost(t, "time", net.Spread(time.Minute, v, reader), 2*limit.PassedPatience)
}

func TestARestoredDeviceIsToldOfEachOfItsBranches(t *testing.T) {
	device := syncnet.NewAuthor("restored")
	short, long := chainOf(device.Fork(), 2), chainOf(device, 9)
	net := syncnet.New(t, syncnet.Lossless)
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(long...)
	restored, peer := net.Start(device, h), net.Add(slices.Concat(long, short)...)
	net.Link(restored, peer)
	net.Until(5*time.Second, "it holds the short branch", func() bool {
		if status := restored.Peer(peer); status.Started && !status.HasOwn && !restored.Has(short...) {
			t.Fatal("it was told that it has all its own operations")
		}
		return restored.Has(short...)
	})
}

// The peer knows of no fork, and the device has written as many operations as it lost.
func TestARestoredDeviceDoesNotTakeItsNewWriteForALostOne(t *testing.T) {
	device := syncnet.NewAuthor("restored")
	backup := chainOf(device, 4)
	lost := chainOf(device.Fork(), 1)
	net := syncnet.New(t, syncnet.Lossless)
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(backup...)
	restored, peer := net.Start(device, h), net.Add(slices.Concat(backup, lost)...)
	restored.Write()
	net.Link(restored, peer)
	net.Until(5*time.Second, "it holds the lost write", func() bool {
		if status := restored.Peer(peer); status.Started && !status.HasOwn && !restored.Has(lost...) {
			t.Fatal("it was told that it has all its own operations")
		}
		return restored.Has(lost...)
	})
}

// The sender stops for a while between the chain and its descendant, as a phone does between two turns.
func TestCancelledAncestorsOutlastAWaitForTheirSender(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	thief.Padding = 16_000
	ops := chainOf(thief, 40)
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader := net.Add(ops...), net.Add()
	sender.Line.Up = 100_000
	descendant := sender.Write()
	reader.Cancel(thief.Key(), true)
	net.Link(sender, reader)
	net.Run(3 * time.Second)
	sender.Pause()
	net.Run(3 * limit.PassedPatience)
	sender.Resume()
	net.Spread(time.Minute, descendant, reader)
	atMost(t, "bytes", reader.BytesIn, len(ops)*thief.Padding*5/4)
}

func TestAListThatLagsDoesNotKeepAWantedOperationAside(t *testing.T) {
	suspect := syncnet.NewAuthor("suspect")
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader, liar := net.Add(), net.Add(), net.Add(weave("liar", 1, 10)...)
	liar.Tamper = withhold[*wire.Answer]
	reader.Cancel(suspect.Key(), true)
	line(net, sender, reader, liar)
	v := suspect.In("north").Next()
	sender.Import(v)
	net.Run(time.Second)
	reader.Cancel(suspect.Key(), false)
	atMost(t, "time", net.Spread(time.Minute, v, reader), 3*limit.PassedPatience)
}
