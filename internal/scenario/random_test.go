package scenario

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/disk/disktest"
	"tidewatch.example/tidewatch/internal/model"
	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/replica"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of TestRandomHistories")
	seeds     = flag.Uint64("seeds", usualSeeds, "how many seeds it runs")
)

const (
	usualSeeds = 30
	orders     = 3 // of each history
)

func schemaText(name string) string {
	if name == "flood" {
		return examples.Flood
	}
	return string(must(os.ReadFile("testdata/" + name + ".sql")))
}

func TestRandomHistories(t *testing.T) {
	t.Parallel()
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() { reached.report(t) })
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			doing := "generating"
			defer blame(t, func() string { return fmt.Sprintf("repeat with -first %d -seeds 1: %s", seed, doing) })
			rng := rand.New(rand.NewPCG(seed, 0))
			g := generate(rng, schemaText([]string{"flood", "shapes", "tally"}[seed%3]), 40+rng.IntN(100))
			reached.inHistory(g)
			judge := newReferee()
			for i := range orders {
				doing = fmt.Sprint("order ", i)
				run := &delivery{rng: rng, g: g, referee: judge, reached: reached}
				run.all(t)
			}
		})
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
		if order = order[n:]; d.given.Len() > 0 {
			d.look()
			d.mishap()
		}
	}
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
		d.reached.add("a batch abandoned")
		d.stage(batch)
		d.Abort()
		batch = randomTail(d.rng, batch) // so that positions are reused differently
	case 1:
		d.crashDuring(batch)
	}
	d.stage(batch)
	d.show(must(d.Commit(time.Time{})))
	for _, v := range batch {
		if d.g.refused[v.Op()] == nil {
			check(d.given.Add(v.Op()))
		}
	}
}

// randomTail moves one operation as late in a batch as causality lets it.
func randomTail(rng *rand.Rand, batch []op.Verified) []op.Verified {
	batch = slices.Clone(batch)
	for i := rng.IntN(len(batch)); i+1 < len(batch) && !slices.Contains(batch[i+1].Op().Parents, batch[i].Op().ID); i++ {
		batch[i], batch[i+1] = batch[i+1], batch[i]
	}
	return batch
}

// crashDuring loses power at some call to the disk while a batch is saved, shown
// and checkpointed. Any part of the batch may survive, and all before it must.
func (d *delivery) crashDuring(batch []op.Verified) {
	remains, calls := d.disk.Crash(d.rng), 0
	d.disk.SetHook(func(c disktest.Call) error {
		if c.Kind != disktest.Read {
			if calls++; d.rng.IntN(calls) == 0 {
				remains = d.disk.Crash(d.rng)
			}
		}
		return nil
	})
	d.stage(batch)
	d.show(must(d.Commit(time.Time{})))
	check(d.Checkpoint()())
	d.disk.SetHook(nil)
	d.reopen(remains)
	d.reached.add("a crash within a batch")
	for _, v := range batch {
		if d.g.refused[v.Op()] == nil && d.holds(v) {
			check(d.given.Add(v.Op()))
		}
	}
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

// A census counts the cases that the random histories reach. A generator that
// drifts into writing nothing of interest would otherwise pass for ever.
type census struct {
	mu     sync.Mutex
	counts map[string]int
}

// The model's reasons for refusing an operation.
var refusals = []string{
	"another database", "its prev", "not its author's", "only the founders co-sign", "no founder", "founders signed",
	"cancelled by its own past", "constraint failed", "forbidden", "unknown role, or to an unusable key", "may not grant",
	"may not manage", "its cut", "no revocation", "and no other",
}

var cases = []string{
	"a fork", "a cut through a fork", "several grants used", "co-signed", "tied times", "the greatest time",
	"cancelled rows", "cancelled grants", "cancelled revocation", "cancelled withdrawal", "cancelled by a policy",
	"kept by a cut", "concurrent schema changes", "a name clash",
	"cancelled after it showed", "revived", "a hidden row", "a past verdict unlike today's", "a past schema",
	"a batch abandoned", "a crash within a batch", "a kill", "a power loss",
	"an honest insert", "an honest update", "an honest delete", "a dry run",
}

func (c *census) add(name string) { c.when(true, name) }

func (c *census) when(reached bool, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reached {
		c.counts[name]++
	}
}

func (c *census) report(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		t.Logf("%8d %s", c.counts[name], name)
	}
	if t.Failed() || c.counts["histories"] < usualSeeds {
		return
	}
	for _, reason := range refusals {
		if c.counts["invalid: "+reason] == 0 {
			t.Errorf("no operation was refused for %q", reason)
		}
	}
	for _, name := range cases {
		if c.counts[name] == 0 {
			t.Errorf("no history had %s", name)
		}
	}
}

func (c *census) inHistory(g *generator) {
	c.add("histories")
	for _, err := range g.refused {
		c.add("invalid")
		for _, reason := range refusals {
			c.when(strings.Contains(err.Error(), reason), "invalid: "+reason)
		}
	}
	type name struct {
		author op.Key
		seq    uint32
	}
	view, names, times := g.history.Current(), map[name]int{}, map[int64]bool{}
	for _, o := range g.history.Ops() {
		names[name{o.Author, o.Seq}]++
	}
	for _, o := range g.history.Ops() {
		c.add("valid")
		c.when(names[name{o.Author, o.Seq}] > 1, "a fork")
		c.when(len(o.Uses) > 1, "several grants used")
		c.when(len(o.Cosigs) > 0, "co-signed")
		c.when(times[o.Time], "tied times")
		c.when(o.Time == 1<<63-1, "the greatest time")
		times[o.Time] = true
		usable := !slices.ContainsFunc(o.Uses, func(ref op.GrantRef) bool { return !slices.Contains(view.Grants, ref) })
		c.when(view.Cancelled[o.ID], "cancelled "+o.Body.Kind().String())
		c.when(view.Cancelled[o.ID] && usable, "cancelled by a policy")
		c.when(!view.Cancelled[o.ID] && !usable, "kept by a cut")
		switch body := o.Body.(type) {
		case op.Revocation:
			forked := func(id op.ID) bool { return names[name{g.byID[id].Author, g.byID[id].Seq}] > 1 }
			c.when(slices.ContainsFunc(body.Cut, forked), "a cut through a fork")
		case op.Schema:
			own := g.history.Catalog([]op.ID{o.ID}).Versions()
			c.when(view.Catalog.Versions()[len(own)-1].Op != o.ID, "concurrent schema changes")
		}
	}
	c.when(suffixed.MatchString(view.Catalog.SQL()), "a name clash")
}

var suffixed = regexp.MustCompile(`_[0-9a-f]{8}\b`)

func (c *census) inStep(before, now *model.View) {
	c.add("current views compared")
	c.when(slices.ContainsFunc(now.Tables, func(t *model.Table) bool { return t.Hidden > 0 }), "a hidden row")
	for _, t := range now.Tables {
		c.when(len(t.Rows) > 0, "tables compared that had rows")
	}
	if before == nil {
		return
	}
	for id := range before.Cancelled {
		c.when(!now.Cancelled[id], "revived")
	}
	for id := range now.Cancelled {
		c.when(before.Live[id], "cancelled after it showed")
	}
}

func (c *census) inPast(past, now *model.View) {
	c.add("past views compared")
	c.when(past.Catalog.Hash() != now.Catalog.Hash(), "a past schema")
	for id := range now.Cancelled {
		c.when(past.Live[id], "a past verdict unlike today's")
	}
}
