//go:build !race

// Package cost_test counts what a whole replica allocates, and so needs a process to itself.
package cost_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/ports"
	"tidewatch.example/tidewatch/internal/transport"
)

const authors, shelters, parents = 500, 200, 128

// Each kilobyte of garbage costs about a microsecond. The count covers all that a replica does for a
// peer's write: reading it from the socket, verifying, validating, saving and showing it.
func TestAPeersOperationAllocatesLittle(t *testing.T) {
	const ops, mostObjects, mostBytes = 4000, 22, 7_000
	n := newNetwork(t)
	n.write(ops) // so that buffers and caches have grown
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	before := replicaAllocations()
	n.write(ops)
	sites := replicaAllocations()

	var total allocated
	for site, a := range sites {
		a = allocated{(a.objects - before[site].objects) / ops, (a.bytes - before[site].bytes) / ops}
		sites[site], total = a, total.plus(a)
	}
	mostFirst := func(a, b string) int { return cmp.Compare(sites[b].bytes, sites[a].bytes) }
	for _, site := range slices.SortedFunc(maps.Keys(sites), mostFirst) {
		if a := sites[site]; a.objects >= 0.2 || a.bytes >= 40 {
			t.Logf("%4.1f objects, %5.0f bytes: %s", a.objects, a.bytes, site)
		}
	}
	t.Logf("%4.1f objects, %5.0f bytes in all", total.objects, total.bytes)
	if total.objects < 1 || total.objects > mostObjects || total.bytes > mostBytes {
		t.Errorf("an operation may take 1 to %d objects, of %d bytes in all", mostObjects, mostBytes)
	}
	acceptance.WantRows(t, fmt.Sprint("[[", 2*ops, "]]"), must(n.replica.Query(t.Context(), `SELECT sum(occupancy) FROM shelters`)))
}

type allocated struct{ objects, bytes float64 }

func (a allocated) plus(b allocated) allocated {
	return allocated{a.objects + b.objects, a.bytes + b.bytes}
}

// replicaAllocations sums the memory profile by the innermost function of the product's.
func replicaAllocations() map[string]allocated {
	runtime.GC() // The profile is as of the last collection.
	var records []runtime.MemProfileRecord
	count, fits := runtime.MemProfile(nil, true)
	for !fits {
		records = make([]runtime.MemProfileRecord, 2*count)
		count, fits = runtime.MemProfile(records, true)
	}
	sites := map[string]allocated{}
	for _, r := range records[:count] {
		if site, isHarness := siteOf(r.Stack()); !isHarness {
			sites[site] = sites[site].plus(allocated{float64(r.AllocObjects), float64(r.AllocBytes)})
		}
	}
	return sites
}

// siteOf names the innermost function of the product's in a stack, unless the test or its peer has called that.
func siteOf(stack []uintptr) (site string, isHarness bool) {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.Contains(frame.Function, "testing") {
			return "", true
		}
		if name, isOurs := strings.CutPrefix(frame.Function, "tidewatch.example/tidewatch/internal/"); isOurs {
			site = cmp.Or(site, name)
		}
	}
	return cmp.Or(site, "libraries"), false
}

// A network is a real replica, and one peer behind which many authors write.
type network struct {
	t       *testing.T
	replica *tidewatch.DB
	crowd   *liar.Crowd
	pens    []liar.Pen
	random  *rand.Rand
}

func newNetwork(t *testing.T) *network {
	founder := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	db := genesis.Op().ID
	n := &network{t: t, random: rand.New(rand.NewPCG(1, 2))}
	n.replica = must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: db, Listen: ports.Listen(), AnyPort: true, NoDiscovery: true}))
	t.Cleanup(func() { n.replica.Close() })

	grants := op.Grants{{Key: n.replica.Key(), Role: "coordinator", Scope: "*"}}
	for author := range authors {
		grants = append(grants, op.Grant{Key: ledgertest.Signer(author).Key(), Role: "volunteer", Scope: "north"})
	}
	var inserts op.Rows
	for shelter := range shelters {
		inserts = append(inserts, ledgertest.Shelter("north", fmt.Sprint(shelter))...)
	}
	past := ledgertest.New(t, genesis)
	past.Do(founder, inserts)
	enrolment := past.Do(founder, grants)
	for author := range authors {
		n.pens = append(n.pens, liar.Pen{Signer: ledgertest.Signer(author), DB: db, Grant: ledgertest.Ref(enrolment, 1+author), Depth: enrolment.Op().Depth, Time: past.Now})
	}
	n.crowd = liar.NewCrowd(history.New(past.Ledger, op.Key{}, past.FS))

	ctx, stop := context.WithCancel(t.Context())
	config, ended := transport.Config{Signer: founder, DB: db, Listen: ports.Listen(), Peers: must(n.replica.Status()).Addrs}, make(chan error)
	go func() { ended <- liar.Run(ctx, config, n.crowd.Peer(founder, false)) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Errorf("the peer: %v", err)
		}
	})
	acceptance.AwaitOpWithin(t, time.Minute, n.replica, enrolment.Op().ID)
	return n
}

// write has the authors write at no more than the peak rate, and waits until the replica shows it all. They
// write a step's worth at a time, so that a slow machine does not spread the writes over more steps.
func (n *network) write(ops int) {
	const burst, gap = 40, 20 * time.Millisecond
	var last op.ID
	ago := make([]int, parents)
	for written := range ops {
		for i := range ago {
			ago[i] = 4*i + n.random.IntN(4)
		}
		report := ledgertest.Report("north", fmt.Sprint(n.random.IntN(shelters)), 1)
		last = n.crowd.Write(&n.pens[n.random.IntN(authors)], report, ago)
		if written%burst == 0 {
			time.Sleep(gap)
		}
	}
	acceptance.AwaitOpWithin(n.t, time.Minute, n.replica, last)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
