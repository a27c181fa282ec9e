package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/model"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of TestRandomHistories")
	seeds     = flag.Uint64("seeds", long.Count[uint64](usualSeeds, 1), "how many seeds it runs")
	size      = flag.Int("size", 100, "by how many operations a history may exceed 40")
)

const (
	orders      = 3  // of each history, and then one more with speculations
	enoughSeeds = 30 // to reach every case that the census asks for
)

func schemaText(name string) string {
	switch name {
	case "flood":
		return examples.Flood
	case "groups":
		return examples.FloodGroups
	}
	return string(must(os.ReadFile("testdata/" + name + ".sql")))
}

func TestRandomHistories(t *testing.T) { searchRandomHistories(t, limit.Rules) }

// The released builds signed under these rules, and a liar still can. Each replica raises them in the end, and then writes.
func TestRandomHistoriesUnderRules1(t *testing.T) { searchRandomHistories(t, 1) }
func TestRandomHistoriesUnderRules2(t *testing.T) { searchRandomHistories(t, 2) }
func TestRandomHistoriesUnderRules3(t *testing.T) { searchRandomHistories(t, 3) }

func searchRandomHistories(t *testing.T, rules uint32) {
	t.Parallel()
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() { reached.report(t) })
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tryRandomHistory(t, rules, seed, reached)
		})
	}
}

// A liar's row at the greatest time has lost a UNIQUE value, and its key is entered again. The writer of rules 1 kept that row's count.
func TestANewRowInheritsNoCountFromAHiddenRowOfRules1(t *testing.T) {
	t.Parallel()
	tryRandomHistory(t, 1, 91830065, &census{counts: map[string]int{}})
}

func tryRandomHistory(t *testing.T, rules uint32, seed uint64, reached *census) {
	doing := "generating"
	defer blame(t, func() string { return fmt.Sprintf("repeat with -first %d -seeds 1 -size %d: %s", seed, *size, doing) })
	rng := rand.New(rand.NewPCG(seed, 0))
	g := generate(rng, rules, schemaText([]string{"flood", "shapes", "tally"}[seed%3]), 40+rng.IntN(*size))
	reached.inHistory(g)
	judge := newReferee()
	for i := range orders + 1 {
		doing = fmt.Sprint("order ", i)
		run := &delivery{rng: rng, g: g, referee: judge, reached: reached, speculates: i == orders}
		run.all(t)
	}
}

// A delivery gives one history to one replica, in a random order and with
// random mishaps, and compares it with the model after each batch.
type delivery struct {
	*device
	rng     *rand.Rand
	g       *generator
	referee *referee
	reached *census
	given   model.History
	before  *model.View

	speculates bool
}

func (d *delivery) all(t *testing.T) {
	options := replica.Options{}
	if d.rng.IntN(3) > 0 {
		options = cramped(d.rng)
	}
	options.Log.Inline = true
	d.device = newDevice(t, pick(d.rng, d.g.actors[:3]...).Signer, options)
	defer func() { d.close() }()
	most := pick(d.rng, 2, 8, 50)
	for order := randomOrder(d.rng, d.g.ops); len(order) > 0; {
		n := min(1+d.rng.IntN(most), len(order))
		d.batch(order[:n])
		order = order[n:]
		if d.given.Len() > 0 {
			d.look()
			if d.speculates {
				d.speculate(order)
			}
			d.mishap()
		}
	}
	check(d.Ledger.Desk().StageRaise())
	d.commitOwn()
	for range 12 {
		d.writeRow()
	}
	d.revokeSomeone()
	d.referee.current(d.device, &d.given)
	if report := must(d.shown.Verify(t.Context(), disktest.New(), replica.NewMeter(time.Now, nil))); !report.OK {
		panic(report.Problems)
	}
}

func (d *delivery) stage(batch []op.Verified) {
	for _, v := range batch {
		if got, want := d.offer(v), d.g.refused[v.Op()]; (got == nil) != (want == nil) {
			panic(fmt.Sprintf("of %+v the ledger says %v, and the model %v", v.Op().Draft, got, want))
		}
	}
}

func (d *delivery) batch(batch []op.Verified) {
	switch d.rng.IntN(16) {
	case 0:
		d.abandon()
	case 1:
		d.crashDuring(batch)
	}
	d.stage(batch)
	d.showBatch(must(d.Commit(time.Time{})))
	d.noteSaved()
	for _, v := range batch {
		if d.g.refused[v.Op()] == nil && !d.given.Has(v.Op().ID) {
			panic(fmt.Sprintf("the valid operation %s was not saved", v.Op().ID.Short()))
		}
	}
}

// noteSaved gives the model what the replica has saved since. That must be operations that
// it was offered, and the proofs that it has made.
func (d *delivery) noteSaved() {
	for p := replica.Pos(d.given.Len() + 1); p <= d.Log.Len(); p++ {
		o := must(d.Log.Op(p))
		if o.Body.Kind() != op.KindProof && d.g.byID[o.ID] == nil {
			panic(fmt.Sprintf("the replica has %s, which nobody wrote", o.ID.Short()))
		}
		d.reached.when(o.Body.Kind() == op.KindProof, "a proof")
		check(d.given.Add(o))
	}
}

// abandon stages what might have come next in some other order, and forgets it.
// Its positions are then reused, so anything remembered of it is wrong.
func (d *delivery) abandon() {
	other := slices.DeleteFunc(randomOrder(d.rng, d.g.ops), d.holds)
	d.stage(other[:d.rng.IntN(len(other)+1)])
	d.Abort()
	d.reached.add("a batch abandoned")
}

// crashDuring loses power at some call to the disk while a batch is saved, shown
// and checkpointed. Any part of the batch may survive, and all before it must.
func (d *delivery) crashDuring(batch []op.Verified) {
	remains, calls := d.disk.Crash(d.rng), 0
	d.disk.SetHook(func(c disktest.Call) error {
		if c.Kind != disktest.Read {
			calls++
			if d.rng.IntN(calls) == 0 {
				remains = d.disk.Crash(d.rng)
			}
		}
		return nil
	})
	d.stage(batch)
	d.showBatch(must(d.Commit(time.Time{})))
	check(d.Checkpoint()())
	d.disk.SetHook(nil)
	d.reopen(remains)
	d.reached.add("a crash within a batch")
	d.noteSaved()
	if d.given.Len() > 0 {
		d.referee.current(d.device, &d.given)
	}
}

func (d *delivery) look() {
	now := d.referee.current(d.device, &d.given)
	d.reached.inStep(d.before, now)
	d.before = now
	if d.rng.IntN(4) == 0 {
		at, from := d.version(), d.version()
		if d.rng.IntN(3) == 0 {
			from = at
		}
		d.reached.inPast(d.referee.past(d.device, &d.given, at, from), now)
	}
}

func (d *delivery) version() (heads []op.ID) {
	ops := d.given.Ops()
	for range pick(d.rng, 0, 1, 1, 2) {
		heads = append(heads, pick(d.rng, ops...).ID)
	}
	return heads
}

func (d *delivery) mishap() {
	switch d.rng.IntN(20) {
	case 0, 1, 2:
		check(d.Checkpoint()())
	case 3:
		d.reached.add("a kill")
		d.reopen(d.disk.Kill())
	case 4:
		d.reached.add("a power loss")
		d.reopen(d.disk.Crash(d.rng))
	}
}
