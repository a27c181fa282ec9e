package ledgertest

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// RandomCause makes up a small cause, of any shape, from the operations that choose gives.
func RandomCause(rng *rand.Rand, choose func() op.ID) op.Cause {
	cause := make(op.Cause, 1+rng.IntN(2))
	for i := range cause {
		cause[i] = make([]op.Term, []int{0, 1, 1, 1, 2, 2}[rng.IntN(6)])
		for k := range cause[i] {
			cause[i][k] = op.Term{Op: choose(), Cancelled: rng.IntN(4) == 0}
		}
	}
	return cause
}

// RandomSeen makes up a small Seen, which may be empty, from the operations that choose gives.
// No dot is deeper than most.
func RandomSeen(rng *rand.Rand, most uint32, choose func() op.Origin) op.Seen {
	var dots []op.Dot
	for range []int{0, 1, 1, 1, 2, 3}[rng.IntN(6)] {
		o := choose()
		depth := min(o.Depth, most)
		kinds := []op.Dot{{Tag: o.Author, Depth: depth}, {Tag: o.Author, Depth: most}, {Tag: op.Anyone, Depth: depth}, {Tag: op.Anyone, Depth: most}, {Tag: o.Op}}
		dots = append(dots, kinds[rng.IntN(len(kinds))])
	}
	return op.MakeSeen(dots...)
}

// ForgeEntry gives an insert any entry, with what that may end and its cause. Two in three get a source,
// of which some have the same origin, branch or old key.
func ForgeEntry(rng *rand.Rand, c *op.Change, seen func() op.Seen, choose func() op.ID) {
	if c.Verb != op.Insert {
		return
	}
	c.Entry = []op.Entry{op.First, op.First, op.First, op.Again, op.Again, op.Replace}[rng.IntN(6)]
	if c.Entry != op.First {
		c.Ends = seen()
	}
	if c.Entry == op.Again && c.Ends != "" {
		c.Cause = RandomCause(rng, choose)
	}
	sources := [...]uint64{0, 0, 0, 0x1_0000_0001, 0x1_0000_0001, 0x1_0000_0002, 0x1_0001_0001, 0x1_0001_0002, 0x2_0000_0001}
	c.Source = sources[crc32.ChecksumIEEE(fmt.Append(nil, c.Sets, c.Entry))%uint32(len(sources))]
}

// FitRules takes from a forged change what only rules 1 have, if the catalog has later rules.
func FitRules(catalog *schema.Catalog, c *op.Change) {
	if !catalog.HasLives() {
		return
	}
	c.Cause, c.Source = nil, 0
	if c.Entry == op.Again {
		c.Ends = ""
	}
}
