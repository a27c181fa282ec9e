package sim

import (
	"encoding/binary"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// A digest stands for a set of operations. Nobody here crafts collisions.
type digest [2]uint64

func (d *digest) add(id op.ID) {
	d[0] += binary.LittleEndian.Uint64(id[:])
	d[1] += binary.LittleEndian.Uint64(id[8:])
}

// An auditor holds honest replicas to the promises, as things happen.
type auditor struct {
	w       *world
	model   model.History // of everything that any honest replica has saved
	records map[*node]*record

	// What the first replica to hold each set of operations made of it.
	verdicts map[digest]verdicts
	hashes   map[digest][32]byte
	checked  map[op.ID]op.Signature
}

type verdicts struct {
	cancelled digest
	authority [32]byte
}

// A record is what a replica has shown, and so may not lose.
type record struct {
	held    map[op.ID]bool
	digest  digest
	live    digest      // of those that are not cancelled
	unacked []oplog.Pos // its own writes, for which acknowledgements are being checked
}

func newAuditor(w *world) *auditor {
	a := &auditor{w: w, records: map[*node]*record{}, verdicts: map[digest]verdicts{},
		hashes: map[digest][32]byte{}, checked: map[op.ID]op.Signature{}}
	w.onSave = a.onSave
	return a
}

// onSave checks that o is well signed, valid, new, and shown after its parents.
func (a *auditor) onSave(n *node, o *op.Op) {
	a.w.checkReach(n, o)
	r := a.records[n]
	if r == nil {
		return
	}
	if len(o.Parents) < o.ParentCount() {
		rec, _ := n.log.Read(n.log.Find(o.ID)) // if that fails, so does the id below
		o = o.WithParents(op.AppendSorted(nil, n.log.AppendIDs(nil, rec.Parents)))
	}
	if sig, ok := a.checked[o.ID]; !ok || sig != o.Sig {
		again, err := op.Parse(o.Encode())
		if err == nil {
			_, err = op.Verify(again)
		}
		if err != nil || again.ID != o.ID {
			a.w.failf("replica %d shows %s, which is badly signed or hashed: %v", n.index, o.ID.Short(), err)
		}
		a.checked[o.ID] = o.Sig
	}
	if !a.model.Has(o.ID) {
		if err := a.model.Add(o); err != nil {
			a.w.failf("replica %d shows %s, which the model refuses: %v", n.index, o.ID.Short(), err)
		}
	}
	if i := slices.IndexFunc(o.Parents, func(id op.ID) bool { return !r.held[id] }); i >= 0 || r.held[o.ID] {
		a.w.failf("replica %d shows %s twice, or before its parents", n.index, o.ID.Short())
	}
	r.held[o.ID] = true
	r.digest.add(o.ID)
}

func (a *auditor) afterSave(n *node, saved ledger.Batch, shown *tables.State) {
	r := a.records[n]
	if len(saved.Ops) > 0 || r.live == (digest{}) {
		v := verdicts{authority: n.ledger.View().AuthorityHash}
		for p := range n.ledger.Cancelled().All() {
			v.cancelled.add(n.log.ID(p))
		}
		if first, ok := a.verdicts[r.digest]; ok && first != v {
			a.w.failf("replica %d judges the same operations differently from another", n.index)
		}
		a.verdicts[r.digest] = v
		r.live = digest{r.digest[0] - v.cancelled[0], r.digest[1] - v.cancelled[1]}
	}
	if shown != nil {
		if first, ok := a.hashes[r.digest]; ok && first != shown.Hash() {
			a.w.failf("replica %d has the same operations as another, and another state hash", n.index)
		}
		a.hashes[r.digest] = shown.Hash()
	}
}

// checkAcks checks that every peer said to have saved a recent write has.
// Whether it keeps it is checked when it next starts.
func (a *auditor) checkAcks(n *node) {
	r := a.records[n]
	for _, p := range r.unacked {
		id := n.log.ID(p)
		for _, key := range n.engine.AckedBy(n.history.IndexOf(p)) {
			for _, pipe := range n.open {
				if peer := a.records[nodeOf(pipe.Peer())]; peer != nil && !pipe.Broken() && nodeOf(pipe.Peer()).author.Key() == key && !peer.held[id] {
					a.w.failf("replica %d is said to have saved %s, and has not", nodeOf(pipe.Peer()).index, id.Short())
				}
			}
		}
	}
}

// write has n write, and checks that the write descends from all the history that n showed.
// It calls saved, which may be nil, if the write is saved.
func (a *auditor) write(n *node, s *op.Signer, body op.Body, saved func(oplog.Pos)) {
	var p oplog.Pos
	n.change(change{
		stage: func() {
			shown := n.log.Snapshot()
			heads := n.ledger.Heads()
			p, _ = n.writer.Write(s, n.clock().UnixMilli(), body)
			if p == 0 || len(heads) >= limit.Parents/2 {
				return
			}
			record, err := n.log.Read(p)
			unnamed := func(head oplog.Pos) bool {
				partition := n.log.PartitionOf(n.log.Entry(head).Author)
				mayBeNamed := partition == schema.Root || partition == n.log.PartitionOf(record.Author)
				return mayBeNamed && head <= shown.Len() && !slices.Contains(record.Parents, head)
			}
			if n.must(err) && slices.ContainsFunc(heads, unnamed) {
				a.w.failf("replica %d wrote without naming all that it had shown", n.index)
			}
		},
		saved: func() {
			if p == 0 {
				return
			}
			r := a.records[n]
			if !r.held[n.log.ID(p)] {
				a.w.failf("replica %d does not show its own write", n.index)
			}
			r.unacked = append(r.unacked[max(0, len(r.unacked)-3):], p)
			if saved != nil {
				saved(p)
			}
		},
	})
}

// start starts an honest replica. Unless its disk was replaced, it must still
// have all that it ever showed, which includes all that it wrote or acknowledged.
func (a *auditor) start(n *node, sameDisk bool, history ...op.Verified) {
	before := a.records[n]
	delete(a.records, n)
	n.afterSave, n.afterStep = nil, nil
	if n.start(history...); !n.Up() {
		return
	}
	r := &record{held: map[op.ID]bool{}}
	a.records[n], n.afterSave, n.afterStep = r, a.afterSave, a.checkAcks
	for p := oplog.Pos(1); p <= n.log.Saved(); p++ {
		if o, err := n.log.Op(p); n.must(err) {
			a.onSave(n, o)
		}
	}
	n.show(ledger.Batch{})
	if !sameDisk {
		return
	}
	lost := 0
	for id := range before.held {
		if !r.held[id] {
			lost++
		}
	}
	if lost > 0 {
		a.w.failf("replica %d lost %d saved operations in a crash", n.index, lost)
	}
}

// converged reports whether replicas show the same live operations, and have nothing more
// to show. They may differ in cancelled operations that nothing descends from.
func (a *auditor) converged(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool {
		return a.records[n].live != a.records[nodes[0]].live || n.history.Saved() < n.history.Len()
	})
}

// compareTables checks that two replicas that have converged have one state hash, for all
// that the second follows.
func (a *auditor) compareTables(x, y *node) {
	hash := func(n *node) op.ID {
		state, err := n.tables.Flush()
		if !n.must(err) {
			return op.ID{}
		}
		defer state.Release()
		if a.w.isPartitioned() {
			return state.HashOf(schema.Root, y.scope)
		}
		return state.Hash()
	}
	if hash(x) != hash(y) {
		a.w.failf("replicas %d and %d have the same live operations, and different state hashes", x.index, y.index)
	}
}

// compareWithModel checks a replica's verdicts against the model's.
func (a *auditor) compareWithModel(n *node) {
	var heads []op.ID
	for _, p := range n.log.Heads() {
		heads = append(heads, n.log.ID(p))
	}
	want, cancelled := a.model.View(heads, heads).Cancelled, n.ledger.Cancelled()
	for p := oplog.Pos(1); p <= n.log.Saved(); p++ {
		if cancelled.Has(p) != want[n.log.ID(p)] {
			a.w.failf("replica %d and the model disagree on whether %s is live", n.index, n.log.ID(p).Short())
		}
	}
	for _, p := range n.log.Heads() {
		if n.ledger.IsLeftover(p) && !want[n.log.ID(p)] {
			a.w.failf("replica %d leaves %s out of its history, though it is live", n.index, n.log.ID(p).Short())
		}
	}
}
