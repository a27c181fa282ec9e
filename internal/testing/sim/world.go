// Package sim runs many replicas in one process, on a simulated clock, network
// and disk. The log, the ledger, the tables and the sync protocol are the
// production code. Everything follows from one seed, so a failure replays.
//
// Chaos checks the promises under faults and liars. Latency measures how long
// writes take to spread, at sizes that no machine here could run for real.
// The package is never linked into the product.
package sim

import (
	"crypto/sha256"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

type world struct {
	*simnet.Network
	line  simnet.Line // of every device
	nodes []*node
	err   error // the first broken promise

	costs         Costs
	remoteWriters []*remoteWriter // see populate

	genesis  op.Verified
	founder  *ledgertest.Author
	base     []op.Verified // the history that every replica starts with
	store    liar.Store    // that history, and whatever else a liar may need to name
	verified map[verification]op.Verified

	// These are empty unless the database is partitioned.
	groups       []string
	grantsInRoot bool                     // volunteers are granted as under rules 2
	groupBase    map[string][]op.Verified // what a group's followers start with, after base
	founderIn    map[string]*ledgertest.Author

	// onSave hears of every operation that a replica saves.
	onSave func(n *node, o *op.Op)
	// onFrame, if set, hears of every frame that a device receives.
	onFrame func(from, to *node, frame []byte)
}

func newWorld(seed uint64, path simnet.Path, line simnet.Line) *world {
	return newWorldOf(examples.Flood, seed, path, line)
}

func newWorldOf(schema string, seed uint64, path simnet.Path, line simnet.Line) *world {
	founder := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(schema, 1, founder)
	return &world{
		Network: simnet.New(seed, path), line: line,
		genesis: genesis, founder: ledgertest.Founder(founder, genesis), base: []op.Verified{genesis},
		store:    liar.Store{genesis.Op().ID: genesis.Op()},
		verified: map[verification]op.Verified{}, onSave: func(*node, *op.Op) {},
	}
}

const group = "g"

// enrol grants a role to count new keys, in the base history.
func (w *world) enrol(role string, count int) (authors []*ledgertest.Author) {
	for len(authors) < count {
		var grants op.Grants
		first := len(authors)
		for i := range min(count-first, limit.Grants) {
			s := ledgertest.Signer(len(w.base), "/", i)
			authors = append(authors, &ledgertest.Author{Signer: s, DB: w.genesis.Op().ID})
			grants = append(grants, op.Grant{Key: s.Key(), Role: role, Scope: group})
		}
		v := w.founder.Next(grants)
		for i, a := range authors[first:] {
			a.Uses = []op.GrantRef{ledgertest.Ref(v, i)}
		}
		w.base = append(w.base, v)
		w.store.Add(v.Op())
	}
	return authors
}

func (w *world) failf(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.Now().Sub(simnet.Epoch), fmt.Sprintf(format, args...))
		w.Stop()
	}
}

type verification struct {
	id    op.ID
	seal  [32]byte
	whole bool // it has its Parents
}

// verify checks each distinct copy of an operation once for all replicas, and
// has them share it. Otherwise signatures would be nearly all of the work.
func (w *world) verify(ops []*op.Op) []op.Verified {
	out := make([]op.Verified, len(ops))
	for i, o := range ops {
		key := verification{o.ID, sha256.Sum256(o.Rest()), o.Parents != nil}
		v, ok := w.verified[key]
		if !ok {
			v, _ = op.Verify(o)
			w.verified[key] = v
		}
		out[i] = v
	}
	return out
}

// close stops every device.
func (w *world) close() {
	for _, n := range w.nodes {
		n.stop(nil, 0)
	}
}

func pick[T any](w *world, from []T) T { return from[w.Rand.IntN(len(from))] }

// join has two devices keep a link.
func (w *world) join(a, b *node) {
	if a.author.Key() != b.author.Key() {
		w.Join(a.Host, b.Host, time.Second)
	}
}
