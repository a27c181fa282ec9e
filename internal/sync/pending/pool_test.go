package pending_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/fetch"
	"tidewatch.example/tidewatch/internal/sync/hints"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/pending"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A fixture is a pool with one link, which has listed some operations.
type fixture struct {
	*pending.Pool
	history *syncnet.History
	reader  fetch.Reader
	list    *fetch.List
	source  *pending.Source
	now     time.Time
	listed  []op.Verified
}

func nameOf(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition), Length: wire.MaxPrefix, Seq: o.Seq}
}

func newFixture(held, listed []op.Verified) *fixture {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(held...)
	f := &fixture{history: h, now: time.Unix(1e9, 0), listed: listed}
	ignore := func([]dag.Index, missing.Link) {}
	f.reader = fetch.Reader{History: h, Table: missing.NewTable(), OnListed: ignore, OnChecked: ignore}
	directory := names.NewDirectory(h)
	f.Pool = pending.NewPool(pending.Config{
		History: h, Table: f.reader.Table, Directory: directory, Hints: new(hints.Cache),
		Pipeline:   &pipeline.Pipeline{Verify: syncnet.Verify, IsSerial: true},
		OnAdmitted: func(time.Time, dag.Index, uint8, missing.Links) {},
	})
	salt := &wire.Salt{1, 2, 3, 4}
	f.list = f.reader.Add(0, salt)
	f.list.Start(0, directory.Within(wire.Everything), false)
	f.source = f.Add(f.list)
	f.source.OnCatalog(&wire.Catalog{Hash: [32]byte{1}})
	var m wire.Entries
	for _, v := range listed {
		m.Entries = append(m.Entries, wire.Entry{Name: nameOf(v.Op()), Class: 1})
		m.Sum += salt.Hash(&v.Op().ID)
	}
	f.list.OnEntries(f.now, &m)
	return f
}

func (f *fixture) delivery(entry int) fetch.Delivery {
	_, o := f.list.Lookup(uint64(entry), f.history.Len())
	return fetch.Delivery{Number: uint64(entry), Entry: wire.Entry{Name: nameOf(f.listed[entry].Op()), Class: 1}, Op: o}
}

// send delivers the record of an entry, with every parent but prev by name. Change may alter it.
func (f *fixture) send(entry int, change func(*wire.Record)) {
	o := f.listed[entry].Op()
	record := wire.Record{Author: o.Author, Depth: o.Depth, Rest: slices.Clone(o.Rest())}
	for _, id := range o.Parents {
		parent, _ := f.history.Op(max(f.history.Find(id), 1))
		if at := slices.IndexFunc(f.listed, func(v op.Verified) bool { return v.Op().ID == id }); at >= 0 {
			parent = f.listed[at].Op()
		}
		if id != o.Prev {
			record.Far = append(record.Far, nameOf(parent))
		}
	}
	if change != nil {
		change(&record)
	}
	f.source.OnRecord(f.delivery(entry), record.Append(nil, o.Seq), 1)
}

func (f *fixture) admit() {
	for f.Admit(f.now, limit.AdmitBatch) {
	}
}

func (f *fixture) wantsFull() (full bool) {
	f.reader.Pull(f.now)
	for m := range new(wire.Decoder).Messages(f.list.AppendPulls(nil)) {
		_, isFull := m.(*wire.PullFull)
		full = full || isFull
	}
	return full
}

func chain(count int) []op.Verified { return syncnet.Weave(syncnet.Authors("a", 1), count) }

func TestAChainThatComesBackwardsIsVerifiedInOneBatch(t *testing.T) {
	f := newFixture(nil, chain(100))
	for entry := 99; entry >= 0; entry-- {
		f.send(entry, nil)
	}
	f.admit()
	if !f.history.Has(f.listed...) || f.Batches != 1 || f.Len() != 0 || !f.list.Drained() {
		t.Errorf("%d are held, after %d batches, and %d are left", f.history.Len(), f.Batches, f.Len())
	}
}

func TestWhatIsPutOffIsNotVerifiedAgain(t *testing.T) {
	f := newFixture(nil, chain(10))
	f.history.Later = true
	for entry := range f.listed {
		f.send(entry, nil)
	}
	f.admit()
	f.admit()
	f.history.Later = false
	f.admit()
	if !f.history.Has(f.listed...) || f.Verified != 10 {
		t.Errorf("%d are held, after %d checks", f.history.Len(), f.Verified)
	}
}

func TestOnlyTheFullFormShowsWhetherASpoiltRecordWasALie(t *testing.T) {
	for lie, change := range map[bool]func(*wire.Record){
		false: func(r *wire.Record) { r.Depth++ }, // as a wrong parent would, this changes the id
		true:  func(r *wire.Record) { r.Rest[len(r.Rest)-9]++ },
	} {
		f := newFixture(nil, chain(3))
		f.send(0, change)
		f.send(1, nil)
		f.send(2, nil)
		f.admit()
		if f.history.Len() != 1 || f.source.Fault != nil || f.Spoilt != 1 || !f.wantsFull() {
			t.Fatalf("%d are held and %d spoilt; the fault is %v", f.history.Len(), f.Spoilt, f.source.Fault)
		}
		err := f.source.OnFull(f.delivery(0), f.listed[0].Op().Encode())
		f.admit()
		if errors.Is(err, op.ErrSignature) != lie || f.history.Has(f.listed...) == lie {
			t.Errorf("a lie: %t; the error is %v, and %d are held", lie, err, f.history.Len())
		}
	}
}

func TestACopyWithWrongCosignersDoesNotSettleItsEntry(t *testing.T) {
	cosigned, _ := syncnet.NewAuthor("b").Cosign(chain(1)[0])
	f := newFixture(nil, []op.Verified{cosigned})
	f.history.Cancel(cosigned.Op().Author, true)
	f.source.OnFull(f.delivery(0), cosigned.Op().Encode())
	f.admit()
	if f.source.Fault == nil || f.list.Head() != 0 {
		t.Errorf("the fault is %v, and the head at %d", f.source.Fault, f.list.Head())
	}
}

func TestACopyWhoseCosignersAreInDoubtSettlesNoOtherLinksEntry(t *testing.T) {
	cosigned, _ := syncnet.NewAuthor("b").Cosign(chain(1)[0])
	f := newFixture(nil, []op.Verified{cosigned})
	f.history.Cancel(cosigned.Op().Author, true)
	f.history.DoubtsSigners = true
	delivery := f.delivery(0)
	delivery.Op.Listed.Add(1)
	f.source.OnFull(delivery, cosigned.Op().Encode())
	f.admit()
	if f.source.Fault != nil || delivery.Op.Stage != missing.Lacking {
		t.Errorf("the fault is %v, and for the other link the operation is at stage %v", f.source.Fault, delivery.Op.Stage)
	}
}

func TestManyOldParentsAreLookedUpOnlyForAMember(t *testing.T) {
	held := syncnet.Weave(syncnet.Authors("a", 100), dag.Recent+200)
	for _, trusted := range []bool{false, true} {
		f := newFixture(held, []op.Verified{syncnet.NewAuthor("b").Next(held[:100]...)})
		f.source.Trusted = trusted
		f.send(0, nil)
		f.admit()
		if f.history.Has(f.listed...) != trusted || f.wantsFull() == trusted {
			t.Errorf("trusted: %t; admitted: %t", trusted, f.history.Has(f.listed...))
		}
	}
}

func TestAHeadDoesNotWaitForEverForAParentThatOnlyALiarLists(t *testing.T) {
	f := newFixture(nil, chain(1))
	ghost := wire.Name{Length: 3, Seq: 1}
	f.Table.Add(ghost).Listed.Add(1)
	f.send(0, func(r *wire.Record) { r.Far = append(r.Far, ghost) })
	f.admit()
	if f.wantsFull() {
		t.Fatal("it did not wait at all")
	}
	f.now = f.now.Add(limit.HeadPatience)
	f.admit()
	if !f.wantsFull() {
		t.Error("it is still waiting")
	}
}

func TestASlowProcessorTakesSmallerBatches(t *testing.T) {
	f := newFixture(nil, chain(1000))
	f.reader.Pull(f.now)
	for entry := range f.listed {
		f.send(entry, nil)
	}
	var sizes []dag.Index
	for range 2 {
		before := f.history.Len()
		f.Admit(f.now, limit.AdmitBatch)
		sizes = append(sizes, f.history.Len()-before)
		f.now = f.now.Add(time.Second)
	}
	if sizes[1] != sizes[0]/2 {
		t.Errorf("the batches have %v", sizes)
	}
}

// The history trusts the parents that it is given. A wrong one blames an honest link, or fails the next save.
func TestAChildIsNotAdmittedOnAnotherBranchOfItsParent(t *testing.T) {
	author := syncnet.NewAuthor("forker")
	twin := *author
	parent := author.Next(syncnet.Genesis)
	child := syncnet.NewAuthor("member").Next(parent)
	other := syncnet.NewAuthor("other").Next(syncnet.Genesis)
	branch := twin.Next(other)
	f := newFixture([]op.Verified{other}, []op.Verified{parent, child})
	named := f.delivery(0).Op
	named.Copy = &missing.Copy{Of: named, Author: parent.Op().Author, Tag: wire.TagOf(parent.Op().Author, ""), ID: parent.Op().ID}
	named.Stage, named.ID = missing.Assembled, parent.Op().ID // from another link's copy
	f.send(1, nil)
	f.admit()

	// While the child waits, that copy is withdrawn, and the name comes to stand for the other branch.
	f.history.Add(branch)
	f.reader.Table.Withdraw(named)
	named.ID = branch.Op().ID
	f.reader.Table.Hold(named, f.history.Find(branch.Op().ID))
	f.admit()
	if f.history.Has(child) {
		t.Error("the child was admitted without its parent")
	}
}

func TestAHeadIsPulledThoughALaterEntryHasACopyOfIt(t *testing.T) {
	only := chain(1)[0]
	f := newFixture(nil, []op.Verified{only, only})
	f.source.OnFull(f.delivery(1), only.Op().Encode())
	f.admit()
	f.reader.Pull(f.now)
	if f.list.AppendPulls(nil) == nil {
		t.Fatal("the head waits for the copy, and the copy for the head")
	}
	f.send(0, nil)
	f.admit()
	if !f.history.Has(only) || f.Len() != 0 || !f.list.Drained() {
		t.Errorf("%d are held, and %d are left", f.history.Len(), f.Len())
	}
}

func TestCopiesOfTheHeadUnderALaterEntryAreChargedAndLeaveNothingBehind(t *testing.T) {
	const copies = 100_000
	only := chain(1)[0]
	f := newFixture(nil, []op.Verified{only, only})
	before := flat.LiveBytes()
	for range copies {
		f.send(1, func(r *wire.Record) { r.Near = wire.DistancesOf(1) }) // It names the head as a parent.
		f.admit()
	}
	if grown := flat.LiveBytes() - before; grown > copies*4 || f.source.Waste < copies {
		t.Errorf("the memory grew by %d bytes, and the link was charged for %d copies", grown, f.source.Waste)
	}
}

// Deep in a backlog a record's id is worked out only in the pipeline, after its children have been assembled on it.
func TestABadRecordDeepInABacklogCostsOnlyItself(t *testing.T) {
	const count, bad = 900, 700
	ops := chain(count)
	spoilers := map[string]func(*wire.Record){
		"malformed":     func(r *wire.Record) { r.Rest = r.Rest[:3] },
		"empty":         func(r *wire.Record) { r.Rest = nil },
		"another id":    func(r *wire.Record) { r.Depth++ },
		"bad signature": func(r *wire.Record) { r.Rest[len(r.Rest)-60]++ },
	}
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			f := newFixture(nil, ops)
			f.Pipeline.IsSerial = false
			f.reader.Pull(f.now)
			for entry := range count {
				f.send(entry, map[int]func(*wire.Record){bad: spoil}[entry])
			}
			f.admit()
			if !f.history.Has(ops[:bad]...) || f.history.Has(ops[bad]) || f.Spoilt != 1 {
				t.Fatalf("%d are held, and %d were spoilt", f.history.Len(), f.Spoilt)
			}
			f.send(bad, nil)
			f.admit()
			if !f.history.Has(ops...) || f.Len() != 0 || f.Ready() != 0 {
				t.Errorf("%d are held, and %d are left", f.history.Len(), f.Len())
			}
		})
	}
}
