package scenario

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// A census counts the cases that the random histories reach. A generator that
// drifts into writing nothing of interest would otherwise pass for ever.
type census struct {
	mu     sync.Mutex
	counts map[string]int
}

// The model's reasons for refusing an operation.
var refusals = []string{
	"another database", "its prev", "not its author's", "only the founders co-sign", "no founder", "founders signed",
	"depth or catalog", "constraint failed", "forbidden", "unknown role, or to an unusable key", "may not grant",
	"may not manage", "its cut", "no revocation", "and no other", "above its depth",
}

var cases = []string{
	"a fork", "a proof", "a cut through a fork", "several grants used", "co-signed", "tied times", "the greatest time", "a tie that only ids break",
	"cancelled rows", "cancelled grants", "cancelled revocation", "cancelled withdrawal", "cancelled by a policy",
	"kept by a cut", "concurrent schema changes", "a name clash",
	"cancelled after it showed", "revived", "a hidden row", "a past verdict unlike today's", "a past schema",
	"a batch abandoned", "a crash within a batch", "a kill", "a power loss",
	"a row change applied ahead", "a speculation that helped", "a speculation that was wrong", "a speculation that was behind",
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
	if t.Failed() || c.counts["histories"] < enoughSeeds {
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
	c.when(g.twins > 0, "a tie that only ids break")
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
