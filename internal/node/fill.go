package node

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A fill records how far the first download of each group has come in a folder. It is immutable.
//
// To be level with a peer completes nothing if that peer never had the group. So the rule is that a download
// is completed only by a source as good as the one that began it. There are two grades of source:
//
//   - A final one has had all that the founder's folder had, or another final source. It follows the group, and has caught up.
//   - A provisional one has something of the group that is no part of a download. It has written there without
//     meeting a final source, or has had all that a provisional one had, or would be final but is waiting or has left the group.
//
// What the log has of a group that is begun and not whole is a part.
type fill struct {
	Final       download `json:"final"`
	Provisional download `json:"provisional"` // names no group that is finally whole

	// IsImporting is set from when an import begins to fill an empty folder, until that or a peer has filled it.
	IsImporting bool `json:"importing,omitempty"`
	// IsFirstJoin is set if the key had never been used when the folder began to be filled.
	IsFirstJoin bool `json:"first_join,omitempty"`
	// Imported is the groups that were followed when an import filled the folder, but for those that its writer lacked. One of which
	// the file had nothing may be empty, or may have been left out by holdings. So it is not whole, but is not unfetched either.
	Imported wire.Scope `json:"imported,omitzero"`
	// Met is the groups of which the device has had word from others, by a link (see noteMet) or by a file.
	// It also has those that existed when Final or Imported came to cover every group.
	Met wire.Scope `json:"met,omitzero"`
	// Old is the groups that came first from a file whose writer lacked them, from one for another's holdings, or as a part that the owner accepted.
	// They are ascending, and are unfetched until a peer or another device's file brings them.
	Old []string `json:"old,omitempty"`
	// Narrowing is the groups to which the last run was narrowed, if the log holds a part of another.
	Narrowing []string `json:"narrowing,omitempty"`
}

var foundersFill = fill{Final: download{Whole: wire.Everything}}

// A download is a fill as the sources of one grade have left it.
type download struct {
	Whole wire.Scope `json:"whole"`
	Begun []string   `json:"begun,omitempty"` // ascending, and none of them is whole
}

// A source is what one peer does for a fill.
type source struct{ final, provisional supply }

// A supply is what one peer does for a download.
type supply struct {
	begins    wire.Scope // the groups that it offers, and that are whole or begun there
	completes wire.Scope // the groups that are whole there, and of which the replica has had all that it had
}

func sourceOf(p engine.PeerStatus) (s source) {
	s.final.begins, s.provisional.begins = p.Final.Begun, p.Provisional.Begun
	if isLevel(p) {
		// One that has left a group may have done so long before the download began. It counts only if it has all that has come.
		had := p.CaughtUpIn.Union(p.Matched)
		s.final.completes, s.provisional.completes = had.Intersect(p.Final.Whole), had.Intersect(p.Provisional.Whole)
	}
	return s
}

// levelIn is the groups of which the replica has had all that a peer had, whether or not that still follows them.
func levelIn(p engine.PeerStatus) wire.Scope { return p.CaughtUpIn.Union(p.Handed) }

// after returns the download as some supplies leave it. It names only followed groups, so that no peer can make it grow.
func (d download) after(supplies []supply, followed []string) download {
	if d.Whole.All || slices.ContainsFunc(supplies, func(s supply) bool { return s.completes.All }) {
		return download{Whole: wire.Everything}
	}
	var completed, begun []string
	for _, group := range followed {
		switch {
		case d.Whole.Has(group):
		case slices.ContainsFunc(supplies, func(s supply) bool { return s.completes.Has(group) }):
			completed = append(completed, group)
		case slices.ContainsFunc(supplies, func(s supply) bool { return s.begins.Has(group) }):
			begun = append(begun, group)
		}
	}
	d.Begun = wire.Scope{Groups: d.Begun}.Union(wire.Scope{Groups: begun}).Groups
	return d.completed(completed)
}

// begun returns the download with some more groups begun, which are in ascending order.
func (d download) begun(groups []string) download {
	return download{d.Whole, slices.DeleteFunc(slices.Clone(wire.Scope{Groups: d.Begun}.Union(wire.Scope{Groups: groups}).Groups), d.Whole.Has)}
}

// completed returns the download with some more groups whole, which are in ascending order.
func (d download) completed(groups []string) download {
	whole := d.Whole.Union(wire.Scope{Groups: groups})
	return download{whole, slices.DeleteFunc(slices.Clone(d.Begun), whole.Has)}
}

func (d download) hasBegun(group string) bool { return wire.Scope{Groups: d.Begun}.Has(group) }

func (d download) equal(other download) bool {
	return d.Whole.Equal(other.Whole) && slices.Equal(d.Begun, other.Begun)
}

func (f fill) hasBegun(group string) bool {
	return f.Final.hasBegun(group) || f.Provisional.hasBegun(group)
}

func (f fill) hasBegunAny() bool { return len(f.Final.Begun)+len(f.Provisional.Begun) > 0 }

func (f fill) coversLaterGroups() bool { return f.Final.Whole.All || f.Imported.All }

func (f fill) equal(other fill) bool {
	return f.Final.equal(other.Final) && f.Provisional.equal(other.Provisional) && f.Met.Equal(other.Met) && slices.Equal(f.Old, other.Old) &&
		f.IsImporting == other.IsImporting && f.Imported.Equal(other.Imported) && slices.Equal(f.Narrowing, other.Narrowing) &&
		f.IsFirstJoin == other.IsFirstJoin
}

// only returns those of some groups that meet a condition.
func only(groups []string, meets func(group string) bool) []string {
	return slices.DeleteFunc(slices.Clone(groups), func(group string) bool { return !meets(group) })
}

// A fillWatch keeps a fill up to date. The step's lock guards it.
type fillWatch struct {
	fill
	// saved is what the next run may go by. A group is whole there only once the log has reached completedAt.
	saved       fill
	completedAt history.Index
}

// recallFill takes in the last run's fill, and the groups that have been dropped.
func (n *Node) recallFill(f fill, dropped []string) {
	if n.peers.wasEmpty {
		f = fill{}
	}
	if len(dropped) > 0 && n.following.Load().Partitioned {
		for _, whole := range []*wire.Scope{&f.Final.Whole, &f.Provisional.Whole, &f.Imported} {
			isKept := func(group string) bool { return whole.Has(group) && !slices.Contains(dropped, group) }
			*whole = wire.Scope{Groups: only(n.replica.Ledger.Groups(), isKept)}
		}
	}
	if n.config.AcceptOldDisk {
		// The owner's word lets the device answer from a part, but has not fetched the rest.
		f.Old = wire.Scope{Groups: f.Old}.Union(n.heldOf(slices.Concat(f.Final.Begun, f.Provisional.Begun))).Groups
		f.Final = f.Final.completed(f.Final.Begun)
		f.Provisional = f.Provisional.completed(f.Provisional.Begun)
		f.IsImporting = false
	}
	n.peers.fill = fillWatch{fill: f, saved: f}
	n.reviewFill(nil)
}

// noteParts has an export say of which partitions the log holds only a part. A folder that is waiting to be filled names the root too.
// A log that was cut may have only a part of any.
func (n *Node) noteParts(e *replica.Export, isHalfFilled bool) {
	f := n.peers.fill
	isGiven := func(group string) bool { return n.holds(group) && e.MayRead(group) }
	e.Notes.FinalParts, e.Notes.ProvisionalParts = only(f.Final.Begun, isGiven), only(f.Provisional.Begun, isGiven)
	isDamaged := n.readiness.get().damaged
	if isDamaged && n.following.Load().Partitioned {
		e.Notes.ProvisionalParts = only(n.replica.Ledger.Groups(), isGiven)
	}
	if isHalfFilled || isDamaged {
		e.Notes.FinalParts = slices.Insert(e.Notes.FinalParts, 0, schema.Root)
	}
	if n.following.Load().Partitioned {
		e.Notes.Lacked = n.lackedBy(e)
	}
}

// mostLackedNotes keeps an end mark within its frame, however many groups a thief opens.
const mostLackedNotes = 2048

// lackedBy is the groups of which an export cannot have all the settled work.
func (n *Node) lackedBy(e *replica.Export) []string {
	l := n.replica.Ledger
	withheld := only(l.Groups(), func(group string) bool { return !e.MayRead(group) })
	lacked := wire.Scope{Groups: l.GroupsLacked()}.Union(wire.Scope{Groups: withheld}).Groups
	if n.config.AcceptOldDisk { // The ledger has not been told, but the owner's word binds no other device.
		unfetched, unmet := n.groupsUnfetched()
		lacked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lacked, unfetched, l.OpenedByOthers(unmet)))))
	}
	if len(lacked) > mostLackedNotes {
		return []string{schema.EveryScope}
	}
	return lacked
}

// lackedIn is the followed groups that a file's writer says it lacked.
func (n *Node) lackedIn(file *importedFile) wire.Scope {
	named := wire.Scope{Groups: slices.Sorted(slices.Values(file.notes.Lacked))}
	named.All = slices.Contains(named.Groups, schema.EveryScope)
	return wire.Scope{Groups: only(n.following.Load().groups, named.Has)}
}

// noteImported takes in a file that has been imported to its end. It begins the groups that it has brought and calls parts.
// If it has filled the folder, it is a final source of the other groups that it has. Any other is a provisional source of those that are not begun.
// In a folder that is filled it also completes a provisional part, if its writer had all of that part.
func (n *Node) noteImported(file *importedFile) {
	w, following := &n.peers, n.following.Load()
	next := w.fill.fill
	finalParts, provisionalParts := n.heldOf(file.notes.FinalParts), n.heldOf(file.notes.ProvisionalParts)
	next.Final = next.Final.begun(only(finalParts.Groups, file.has))
	next.Provisional = next.Provisional.begun(only(provisionalParts.Groups, file.has))

	// What a writer has kept of a group that it has left out is old. To hold that is not to have fetched the group.
	lacked := n.lackedIn(file)
	old := only(lacked.Groups, func(group string) bool {
		hadBefore := next.Final.Whole.Has(group) || next.Provisional.Whole.Has(group) || n.groups.everSynced[group]
		isPart := finalParts.Has(group) || provisionalParts.Has(group)
		return (file.has(group) || file.covers) && n.holds(group) && !hadBefore && !isPart
	})
	next.Old = wire.Scope{Groups: next.Old}.Union(wire.Scope{Groups: old}).Groups

	// A file for another's holdings leaves out what that device had, so a group that was unfetched stays so.
	isForAnother := !file.founds && file.notes.MadeFor != string(n.key[:])
	if isForAnother {
		next.Old = wire.Scope{Groups: next.Old}.Union(n.heldOf(only(file.unfetchedBefore, file.has))).Groups
	}

	hasEndedWell := file.isFirst || file.founds && file.covers
	isFirst := next.IsImporting && hasEndedWell || file.founds && w.wasEmpty && n.config.AcceptOldDisk
	isRest := file.covers && w.filling
	brought := only(following.groups, func(group string) bool {
		return (file.has(group) || isRest) && n.holds(group) && !finalParts.Has(group) && !provisionalParts.Has(group)
	})
	// An operation that was refused may stand for any amount of work that the log lacks.
	isVouched := func(group string) bool { return file.isTaken && !lacked.Has(group) }
	fetched := wire.Scope{Groups: only(brought, isVouched)}
	if !isForAnother && file.notes.BackupOf != string(n.key[:]) {
		next.Old = slices.DeleteFunc(slices.Clone(next.Old), fetched.Has)
	}
	// A writer that knew of a group, did not lack it, and gave nothing of it, says that it is empty.
	// A file for another's holdings may only have left it out, so it counts only for a group that it has made known.
	empty := wire.Scope{Groups: only(following.groups, func(group string) bool {
		isTold := file.opens[group] && (file.founds || !wire.Scope{Groups: file.knownBefore}.Has(group))
		return isTold && !file.has(group) && isVouched(group) && !next.IsImporting && !slices.Contains(file.notes.FinalParts, schema.Root)
	})}
	next.Met, next.Imported = next.Met.Union(fetched).Union(empty), next.Imported.Union(empty)
	hasFilled := (isFirst || isRest) && !slices.Contains(file.notes.FinalParts, schema.Root)
	if !hasFilled {
		isCompleted := func(group string) bool {
			hasRest := !w.filling && file.coversPart(group) && !lacked.Has(group) && !next.Final.hasBegun(group)
			return !next.IsImporting && (!next.hasBegun(group) || hasRest)
		}
		next.Provisional = next.Provisional.completed(only(brought, isCompleted))
		n.setFill(next)
		n.noteHasHadAll()
		return
	}
	n.noteFilledByFile(file)
	next.Final, next.IsImporting = next.Final.completed(brought), false
	next.Imported = next.Imported.Union(wire.Scope{Groups: slices.DeleteFunc(slices.Clone(following.groups), lacked.Has)})
	if following.All && len(lacked.Groups) == 0 {
		next.Imported = wire.Everything
	}
	n.setFill(next)
	if slices.ContainsFunc(following.groups, n.isPart) {
		return
	}
	w.isFilling = false
	// A narrowed run cannot tell whether the groups that it leaves out are filled, so it settles only its own.
	if narrowing := n.replica.Ledger.Narrowed(); isFirst || len(narrowing) == 0 {
		w.filling = false
	} else if !w.restored {
		w.noteVouched(narrowing)
	}
}

// noteHasHadAll treats a hub that several files have brought every group as one that its first file had.
func (n *Node) noteHasHadAll() {
	n.heedUnfetched()
	next := n.peers.fill.fill
	if n.following.Load().All && !n.config.AcceptOldDisk && !n.peers.filling && len(n.groups.heeded) == 0 && !next.coversLaterGroups() {
		next.Imported = wire.Everything
		n.setFill(next)
	}
}

// headsOfProvisionalParts lists the heads of each group that a provisional source has begun.
func (n *Node) headsOfProvisionalParts() map[string]map[op.ID]bool {
	heads := map[string]map[op.ID]bool{}
	for _, group := range only(n.peers.fill.Provisional.Begun, n.holds) {
		heads[group] = map[op.ID]bool{}
		for _, p := range n.replica.Ledger.HeadsIn(group) {
			heads[group][n.replica.Log.ID(p)] = true
		}
	}
	return heads
}

// reviewFill takes in what the peers have done for the fill. The gate remembers those whose
// links have ended, since the replica may learn of its groups only from what they have brought.
func (n *Node) reviewFill(peers []engine.PeerStatus) {
	w, following := &n.peers, n.following.Load()
	next := w.fill.fill
	next.IsImporting = next.IsImporting && w.filling
	if !following.Partitioned || w.fill.saved.Final.Whole.All {
		n.setFill(next)
		return
	}
	var final, provisional []supply
	add := func(s source) { final, provisional = append(final, s.final), append(provisional, s.provisional) }
	for _, p := range peers {
		add(sourceOf(p))
	}
	if w.gate != nil {
		for _, wait := range w.gate.waits {
			add(wait.source)
		}
	}
	provisional = append(provisional, n.ownSupply())
	next.Final = next.Final.after(final, following.groups)
	next.Provisional = next.Provisional.after(provisional, following.groups)
	// A hub that has had every group there is will see the later ones from their beginning.
	isUnfilled := func(group string) bool { return !next.Final.Whole.Has(group) }
	if following.All && n.synced() && !slices.ContainsFunc(following.groups, isUnfilled) {
		next.Final = foundersFill.Final
	}
	n.setFill(next)
}

// ownSupply is what the device does for its own fill. An import that has not ended begins the groups that it has
// brought. A write in a group that is not begun makes the device a source, unless a peer may be bringing that back.
func (n *Node) ownSupply() (s supply) {
	w, groups := &n.peers, n.following.Load().groups
	switch {
	case w.awaitsImport():
		s.begins.Groups = only(groups, n.holds)
	case !w.isFilling:
		s.completes.Groups = only(groups, func(group string) bool {
			_, hasWritten := n.history.AuthorIn(n.key, group)
			return hasWritten && !w.fill.hasBegun(group)
		})
	}
	return s
}

func (n *Node) setFill(next fill) {
	w := &n.peers.fill
	isOpen := func(group string) bool { return !next.Final.Whole.Has(group) }
	next.Provisional = download{wire.Scope{Groups: only(next.Provisional.Whole.Groups, isOpen)}, only(next.Provisional.Begun, isOpen)}
	if !next.Final.Whole.Equal(w.Final.Whole) || !next.Provisional.Whole.Equal(w.Provisional.Whole) {
		w.completedAt = n.history.Len()
	}
	if next.coversLaterGroups() && !w.coversLaterGroups() {
		next.Met = next.Met.Union(wire.Scope{Groups: n.following.Load().groups})
	}
	next.Narrowing = nil
	narrowing := n.replica.Ledger.Narrowed()
	isLeftPart := func(group string) bool { return n.holds(group) && !slices.Contains(narrowing, group) }
	if slices.ContainsFunc(slices.Concat(next.Final.Begun, next.Provisional.Begun), isLeftPart) {
		next.Narrowing = narrowing
	}
	w.fill = next
	if n.history.Saved() >= w.completedAt && !w.saved.equal(next) {
		w.saved, n.peers.unsaid = next, true
	}
}

func (n *Node) holds(group string) bool { return n.replica.Ledger.Log().Holds(group) }

// heldOf is those of some groups, in any order, of which the log holds something.
func (n *Node) heldOf(groups []string) wire.Scope {
	held := only(groups, func(group string) bool { return group != schema.Root && n.holds(group) })
	slices.Sort(held)
	return wire.Scope{Groups: slices.Compact(held)}
}

// isPart reports whether the log holds something of a group whose first download has yet to be completed.
func (n *Node) isPart(group string) bool { return n.peers.fill.hasBegun(group) && n.holds(group) }

// stateFill tells the engine of the fill, and reports whether the peers have to be told of a change in it.
// A replica begins no download that it would not complete, or its passing by would leave its peers waiting.
func (n *Node) stateFill(canComplete bool) (changed bool) {
	following := n.following.Load()
	if !following.Partitioned {
		return false
	}
	f, isNarrowed := n.peers.fill.fill, len(n.replica.Ledger.Narrowed()) > 0
	var final wire.Fill
	if canComplete {
		final = wire.Fill{Begun: f.Final.Whole, Whole: f.Final.Whole}
	}
	groups := following.groups
	if isNarrowed {
		final.Begun = final.Begun.Intersect(wire.Scope{Groups: groups})
		groups = n.replica.Ledger.Groups()
	}
	whole := f.Provisional.Whole
	if isNarrowed || !canComplete {
		whole = whole.Union(f.Final.Whole.Intersect(wire.Scope{Groups: groups}))
	}
	whole.Groups = only(whole.Groups, n.holds)
	provisional := wire.Fill{Begun: whole.Union(wire.Scope{Groups: only(f.Provisional.Begun, n.holds)}), Whole: whole}
	final.Begun = final.Begun.Union(wire.Scope{Groups: only(f.Final.Begun, n.holds)})
	if cut := n.cutGroups(); len(cut) > 0 {
		isKept := func(group string) bool { return !slices.Contains(cut, group) }
		kept := wire.Scope{Groups: only(groups, isKept)}
		final = wire.Fill{Begun: final.Begun.Intersect(kept), Whole: final.Whole.Intersect(kept)}
		provisional = wire.Fill{Begun: provisional.Begun.Union(wire.Scope{Groups: cut}), Whole: provisional.Whole.Intersect(kept)}
	}
	return n.engine.SetFill(final, provisional)
}
