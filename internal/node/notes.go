package node

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// notesFact is the name in the folder's journal of the notes that peers have left.
const notesFact = "notes"

// noteSaveGap is how long a peer's note may go unsaved. To lose one only hides a rollback from that peer.
const noteSaveGap = time.Minute

// A notary signs the device's progress, and keeps its peers' notes: see coverage.Progress. The step's lock guards it.
type notary struct {
	node *Node
	own  wire.Note // the last that was signed

	// kept has the latest note of each of at most limit.AwaitedPeers members. The member that has left one most lately is last.
	kept      []keptNote
	isUnsaved bool
	isDue     chan struct{} // wakes keepSaved
}

type keptNote struct {
	member op.Key
	wire.Note
}

func newNotary(n *Node) *notary {
	b := &notary{node: n, isDue: make(chan struct{}, 1)}
	for r := codec.NewReader(n.replica.Log.Journal().Get(notesFact)); r.Len() > 0 && r.Err() == nil; {
		var k keptNote
		r.Fill(k.member[:])
		k.Note = wire.ReadNote(&r)
		b.kept = append(b.kept, k)
	}
	return b
}

func (b *notary) attestation(p coverage.Progress) op.Attestation {
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.Generation), p.Saved)
	return op.Attestation{Purpose: "progress", DB: b.node.replica.Ledger.DB(), Content: content}
}

// Own signs only a generation that is durable, or a crash would pass for a rollback.
func (b *notary) Own() (wire.Note, bool) {
	n := b.node
	if p := n.floor.Progress(uint64(n.history.Logged())); p != b.own.Progress && p.Saved > 0 && n.floor.isSaved() {
		b.own = wire.Note{Progress: p, Sig: n.replica.Signer.Attest(b.attestation(p))}
	}
	return b.own, b.own.Saved > 0
}

func (b *notary) Returned(note wire.Note) {
	n := b.node
	saved := uint64(n.history.Logged())
	if !note.IsAhead(n.floor.Progress(saved)) || !b.attestation(note.Progress).IsSignedBy(n.key, note.Sig) {
		return
	}
	if wasOld := n.floor.IsOld(); n.floor.NoteProgress(note.Progress, saved) && !wasOld {
		n.logger.Warn("a peer has a later note of this device's progress, so the disk has been rolled back; catching up", "had", note.Saved, "has", saved)
	}
}

func (b *notary) index(member op.Key) int {
	return slices.IndexFunc(b.kept, func(k keptNote) bool { return k.member == member })
}

func (b *notary) Kept(k op.Key) (wire.Note, bool) {
	if at := b.index(k); at >= 0 {
		return b.kept[at].Note, true
	}
	return wire.Note{}, false
}

// Keep does not check the signature. Only the member can have sent the note, and only the member is ever shown it.
func (b *notary) Keep(member op.Key, note wire.Note) {
	b.node.floor.NoteKeeper(member)                                   // A brief link may end before any review sees it.
	if last, _ := b.Kept(member); note.Generation > last.Generation { // The member's disk was restored, or its log has got shorter.
		b.node.peers.acks.forget(member)
		b.node.peers.unsaid = true
	}
	switch at := b.index(member); {
	case at >= 0 && !note.IsAhead(b.kept[at].Progress):
		return
	case at >= 0:
		b.kept = slices.Delete(b.kept, at, at+1)
	case len(b.kept) == limit.AwaitedPeers:
		b.kept = slices.Delete(b.kept, 0, 1)
	}
	b.kept, b.isUnsaved = append(b.kept, keptNote{member, note}), true
	nudge(b.isDue)
}

// keepSaved saves the kept notes now and then, and when the node stops.
func (b *notary) keepSaved() {
	n := b.node
	for isRunning := true; isRunning; {
		select {
		case <-b.isDue:
			isRunning = sleep(n.life, noteSaveGap)
		case <-n.life.Done():
			isRunning = false
		}
		var encoded []byte
		n.mu.Lock()
		for _, k := range b.kept {
			encoded = k.Append(append(encoded, k.member[:]...))
		}
		isUnsaved := b.isUnsaved
		b.isUnsaved = false
		n.mu.Unlock()
		if isUnsaved {
			_ = n.replica.Log.Journal().Put(notesFact, encoded) // The next note brings another try.
		}
	}
}

// nudge leaves a token in a channel with room for one, unless it has one.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
