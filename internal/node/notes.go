package node

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// notesFact is the name in the folder's journal of the notes that peers have left.
const notesFact = "notes"

// noteSaveGap is how long a peer's note may go unsaved. To lose one only hides a rollback from that peer.
const noteSaveGap = time.Minute

// notesAtHub is how many members' notes a hub keeps, in about 10 MB.
const notesAtHub = 1 << 16

// A notary signs the device's progress, and keeps its peers' notes: see coverage.Progress. The step's lock guards it.
type notary struct {
	*deposits[wire.Note]
	own wire.Note // the last that was signed
	// early has the notes that came back while the log was empty, and so could not be checked. This folder has signed none of them.
	early []wire.Note
}

func newNotary(n *Node) *notary {
	return &notary{deposits: openDeposits(n, notesFact, notesAtHub, func() time.Duration { return noteSaveGap }, wire.ReadNote)}
}

func (b *notary) attestation(p coverage.Progress) op.Attestation {
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.Generation), p.Saved)
	return op.Attestation{Purpose: "progress", DB: b.node.replica.Ledger.DB(), Content: content}
}

// Own signs only a generation that is durable, or a crash would pass for a rollback. An old folder signs nothing until it may answer in
// some group, since a backup that is only being tried out would otherwise pass the original off as rolled back.
func (b *notary) Own() (wire.Note, bool) {
	n := b.node
	if !n.floor.IsOpen() && n.floor.IsOld() && !n.floor.IsWhole(schema.Root) {
		return wire.Note{}, false
	}
	if p := n.floor.Progress(uint64(n.history.Logged())); p != b.own.Progress && p.Saved > 0 && n.floor.isSaved() {
		b.own = wire.Note{Progress: p, Sig: n.replica.Signer.Attest(b.attestation(p))}
	}
	return b.own, b.own.Saved > 0
}

func (b *notary) Returned(note wire.Note) {
	n := b.node
	saved := uint64(n.history.Logged())
	if saved == 0 && len(b.early) < limit.AwaitedPeers {
		b.early = append(b.early, note)
	}
	own := n.floor.Progress(saved)
	isOfFirstDisk := note.Generation == 0 && own.Generation > 0 // A folder that begins with a used key begins with a later generation.
	if !note.IsAhead(own) && !isOfFirstDisk || !b.hasSigned(note) {
		return
	}
	b.node.catchUp.noteRestored()
	if wasOld := n.floor.IsOld(); n.floor.NoteProgress(note.Progress, saved) && !wasOld {
		n.logger.Warn("a peer has a later note of this device's progress, so the disk has been rolled back; catching up", "had", note.Saved, "has", saved)
	}
}

func (b *notary) hasSigned(note wire.Note) bool {
	return b.attestation(note.Progress).IsSignedBy(b.node.key, note.Sig)
}

// checkEarly checks the early notes, once the log says which database they must be of.
func (b *notary) checkEarly() {
	if b.node.history.Logged() == 0 {
		return
	}
	if slices.ContainsFunc(b.early, b.hasSigned) {
		b.node.catchUp.noteRestored()
	}
	b.early = nil
}

// Keep does not check the signature. Only the member can have sent the note, and only the member is ever shown it.
func (b *notary) Keep(member op.Key, note wire.Note) {
	last, isKept := b.Kept(member)
	if note.Generation > last.Generation { // The member's disk was restored, or its log has got shorter.
		b.node.peers.acks.forget(member)
		b.node.peers.unsaid = true
	}
	if !isKept || note.IsAhead(last.Progress) {
		b.put(member, note)
	}
}

// nudge leaves a token in a channel with room for one, unless it has one.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
