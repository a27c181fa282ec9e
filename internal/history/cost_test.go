package history

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A network is a history on a real disk, and volunteers who were each enrolled by an operation of a coordinator's.
type network struct {
	*History
	tb         testing.TB
	reads      atomic.Int64 // of any file
	random     *rand.Rand
	now        time.Time
	volunteers []*member
	signed     []signedOp // by Index less 1
}

type member struct {
	*op.Signer
	grant, prev Index
	seq         uint32
}

type signedOp struct {
	id      op.ID
	depth   uint32
	op      op.Verified // zero once it has been admitted
	parents []Index
}

type countingFS struct {
	disk.FS
	reads *atomic.Int64
}

type countingFile struct {
	disk.File
	reads *atomic.Int64
}

func (f countingFS) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return countingFile{file, f.reads}, err
}

func (f countingFile) ReadAt(b []byte, at int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(b, at)
}

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newNetwork(tb testing.TB, volunteers int, options oplog.Options) *network {
	n := &network{tb: tb, random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1e9, 0)}
	folder := countingFS{sure(disk.Dir(tb.TempDir())), &n.reads}
	l := sure(ledger.Open(sure(oplog.Open(folder, options)), op.ID{}))
	founder := &member{ledgertest.Signer("founder"), 1, 1, 1}
	genesis := ledgertest.Genesis(examples.Flood, 1, founder.Signer)
	sure(l.Submit(genesis))
	sure(l.Commit(1))
	n.History, n.signed = New(l, op.Key{1}, folder), []signedOp{{id: l.DB(), depth: 1}}
	tb.Cleanup(func() {
		n.Close()
		l.Log().Close()
	})
	var coordinator *member
	for count := range volunteers {
		if count%50 == 0 {
			coordinator = n.enrol(founder, "coordinator")
		}
		n.volunteers = append(n.volunteers, n.enrol(coordinator, "volunteer"))
	}
	n.Appending(func() { n.admitAll(1000) })
	return n
}

func (n *network) enrol(by *member, role string) *member {
	signer := ledgertest.Signer(len(n.signed))
	n.sign(by, op.Grants{{Key: signer.Key(), Role: role, Scope: "g"}}, 0)
	return &member{Signer: signer, grant: by.prev}
}

// sign makes an operation with about so many parents, among five times as many of the latest.
func (n *network) sign(a *member, body op.Body, parentCount int) {
	var parents []Index
	for back := range min(5*parentCount, len(n.signed)) {
		if n.random.IntN(5) == 0 || back == 5*parentCount-1 { // The second leaves no old heads.
			parents = append(parents, Index(len(n.signed)-back))
		}
	}
	n.signAfter(a, body, parents)
}

// signAfter makes an operation with some parents, besides its prev and its grant.
func (n *network) signAfter(a *member, body op.Body, parents []Index) {
	parents = append(parents, a.grant, max(a.prev, a.grant))
	slices.Sort(parents)
	parents = slices.Compact(parents)
	d := op.Draft{DB: n.DB(), Seq: a.seq + 1, Catalog: n.ledger.Catalog().Hash(), Uses: []op.GrantRef{{Op: n.signed[a.grant-1].id}}, Body: body}
	if a.prev != 0 {
		d.Prev = n.signed[a.prev-1].id
	}
	for _, i := range parents {
		d.Parents, d.Depth = append(d.Parents, n.signed[i-1].id), max(d.Depth, n.signed[i-1].depth+1)
	}
	v := sure(a.Sign(d))
	n.signed = append(n.signed, signedOp{v.Op().ID, d.Depth, v, parents})
	a.seq, a.prev = d.Seq, Index(len(n.signed))
}

func (n *network) signWrites(count, parents int) {
	for range count {
		n.sign(n.volunteers[n.random.IntN(len(n.volunteers))], report(), parents)
	}
}

// admitAll admits and saves all that has been signed, so many at a time.
func (n *network) admitAll(perSave int) {
	for batch := range slices.Chunk(n.signed[n.Len():], perSave) {
		for at := range batch {
			if at%WarmedOps == 0 {
				n.warm(batch[at:min(at+WarmedOps, len(batch))])
			}
			n.now = n.now.Add(500 * time.Microsecond)
			if !n.Wanted(batch[at].op.Op()) {
				n.tb.Fatal("an operation is not wanted")
			}
			sure(n.Admit(n.now, batch[at].op, batch[at].parents, Arrival{}))
			batch[at].op, batch[at].parents = op.Verified{}, nil
		}
		for n.Hurry(n.Len()); n.Saved() < n.Len(); n.Settle() {
			sure(0, n.Stage(n.now))
			sure(n.ledger.Commit(n.now.UnixMilli()))
		}
	}
}

func (n *network) warm(next []signedOp) {
	ops := make([]*op.Op, 0, WarmedOps)
	for _, signed := range next {
		ops = append(ops, signed.op.Op())
	}
	n.Warm(ops)
}

// Nearly every prev here is too old for the log's tail, and every grant is.
func TestAWriteSeldomAllocatesOrReads(t *testing.T) {
	const volunteers, writes = 200, 2000
	n := newNetwork(t, volunteers, oplog.Options{RecentOps: 16, RecentBytes: 1 << 10})
	n.signWrites(writes, 4)
	n.admitAll(100)
	n.signWrites(writes, 4)
	var before, after runtime.MemStats
	n.reads.Store(0)
	runtime.ReadMemStats(&before)
	n.admitAll(100)
	runtime.ReadMemStats(&after)
	if allocations, reads := after.Mallocs-before.Mallocs, n.reads.Load(); allocations > 2*writes || reads > writes/10 {
		t.Errorf("%d writes took %d allocations and %d reads", writes, allocations, reads)
	}
}

// BenchmarkAdmitAndSave takes verified writes by 40,000 authors to the disk, as at the peak rate, in a join, and in a quiet network.
func BenchmarkAdmitAndSave(b *testing.B) {
	n := newNetwork(b, 40_000, oplog.Options{})
	n.signWrites(150_000, 2)
	n.admitAll(2000)
	for _, load := range []struct{ parents, perSave int }{{390, 100}, {128, 100}, {12, 2000}, {4, 1}} {
		b.Run(fmt.Sprintf("parents=%d/save=%d", load.parents, load.perSave), func(b *testing.B) {
			b.ReportAllocs()
			for left := b.N; left > 0; left -= 2000 {
				b.StopTimer()
				n.signWrites(min(left, 2000), load.parents)
				b.StartTimer()
				n.admitAll(load.perSave)
			}
		})
	}
}
