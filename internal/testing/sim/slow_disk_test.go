package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// appendTree appends about so many operations. The last is a new branch of the last thief, and names four branches of the thief before.
func appendTree(ops []op.Verified, thieves []*ledgertest.Author, size int) []op.Verified {
	level := len(thieves) - 1
	thieves[level].Time++ // so that no two branches begin alike
	branch := *thieves[level]
	if level == 0 {
		for range size {
			ops = append(ops, branch.Next(ledgertest.Report(group, "nowhere", 1)))
		}
		return ops
	}
	var children []op.Verified
	for range limit.KeyBranches {
		ops = appendTree(ops, thieves[:level], size/limit.KeyBranches)
		children = append(children, ops[len(ops)-1])
	}
	return append(ops, branch.Next(op.Merge{}, children...))
}

// Three replicas have each built on a tree of forks while they were apart. All times are simulated.
// A simulated replica waits for a tenth as many fsyncs as a real one, so each takes ten times the 200 ms of a slow disk.
func TestNestedForksConvergeOnSlowDisks(t *testing.T) {
	w := newWorld(1, simnet.FieldPath, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	w.costs.Fsync = 2 * time.Second
	thieves, honest := w.enrol("volunteer", 3), w.enrol("volunteer", 3)
	var nodes []*node
	var writes []op.ID
	for _, author := range honest {
		tree := appendTree(nil, thieves, 50_000/len(honest))
		write, n := author.Next(op.Merge{}, tree[len(tree)-1]), w.newNode(author)
		n.start(append(slices.Concat(w.base, tree), write)...)
		for _, other := range nodes {
			w.join(n, other)
		}
		nodes, writes = append(nodes, n), append(writes, write.Op().ID)
	}
	isBehind := func(n *node) bool {
		return slices.ContainsFunc(writes, func(id op.ID) bool { return n.history.Find(id) == 0 })
	}
	w.Run(convergeWithin)
	if w.err != nil || slices.ContainsFunc(nodes, isBehind) {
		t.Errorf("the replicas have not converged after %v: %v", convergeWithin, w.err)
	}
}
