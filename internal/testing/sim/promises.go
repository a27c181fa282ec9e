package sim

import (
	"encoding/binary"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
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

func (a *auditor) afterStep(n *node, saved ledger.Batch, shown *tables.State) {
	r := a.records[n]
	if len(saved.Ops) > 0 {
		v := verdicts{authority: n.ledger.View().AuthorityHash}
		for p := range n.ledger.Cancelled().All() {
			v.cancelled.add(n.log.ID(p))
		}
		if first, ok := a.verdicts[r.digest]; ok && first != v {
			a.w.failf("replica %d judges the same operations differently from another", n.index)
		}
		a.verdicts[r.digest] = v
	}
	if shown != nil {
		if first, ok := a.hashes[r.digest]; ok && first != shown.Hash() {
			a.w.failf("replica %d has the same operations as another, and another state hash", n.index)
		}
		a.hashes[r.digest] = shown.Hash()
	}
	a.checkAcks(n, r)
}

// checkAcks checks that every peer said to have saved a recent write has.
// Whether it keeps it is checked when it next starts.
func (a *auditor) checkAcks(n *node, r *record) {
	for _, p := range r.unacked {
		id := n.log.ID(p)
		for _, key := range n.gossip.AckedBy(p) {
			for _, pipe := range n.open {
				if peer := a.records[nodeOf(pipe.Peer())]; peer != nil && !pipe.Broken() && nodeOf(pipe.Peer()).author.Key() == key && !peer.held[id] {
					a.w.failf("replica %d is said to have saved %s, and has not", nodeOf(pipe.Peer()).index, id.Short())
				}
			}
		}
	}
}

// write has n write, and checks that the write descends from all that n showed.
func (a *auditor) write(n *node, s *op.Signer, body op.Body) oplog.Pos {
	if !n.Up() {
		return 0
	}
	heads := n.log.Heads()
	p := n.write(s, body)
	if p == 0 {
		return 0
	}
	r := a.records[n]
	rec, err := n.log.Read(p)
	if n.must(err) && !r.held[n.log.ID(p)] {
		a.w.failf("replica %d does not show its own write", n.index)
	}
	for _, head := range heads {
		if !slices.Contains(rec.Parents, head) && len(heads) < limit.Parents/2 {
			a.w.failf("replica %d wrote without naming all that it had shown", n.index)
		}
	}
	r.unacked = append(r.unacked[max(0, len(r.unacked)-3):], p)
	return p
}

// start starts an honest replica. Unless its disk was replaced, it must still
// have all that it ever showed, which includes all that it wrote or acknowledged.
func (a *auditor) start(n *node, sameDisk bool, history ...op.Verified) {
	before := a.records[n]
	delete(a.records, n)
	n.afterStep = nil
	if n.start(history...); !n.Up() {
		return
	}
	r := &record{held: map[op.ID]bool{}}
	a.records[n], n.afterStep = r, a.afterStep
	for p := oplog.Pos(1); p <= n.log.Saved(); p++ {
		if o, err := n.log.Op(p); n.must(err) {
			a.onSave(n, o)
		}
	}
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

func (a *auditor) converged(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return a.records[n].digest != a.records[nodes[0]].digest })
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
}
