package node

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// sleep reports whether the node still runs.
func (n *Node) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-n.life.Done():
		return false
	}
}

// scrub reads the log slowly, to find decay while peers still have good copies.
func (n *Node) scrub() {
	next := scrubStart(n.shown.position())
	isPartial := next > 1
	for pause := limit.ScrubGap; n.sleep(pause); {
		latest := n.shown.current()
		latest.Release()
		var err error
		if next, err = latest.Log().Scrub(next, limit.ScrubOps); err != nil {
			n.fail(err)
			return
		}
		pause = limit.ScrubGap
		if next > latest.Position() {
			if !isPartial {
				pause = limit.ScrubRest
			}
			next, isPartial = 1, false
		}
	}
}

// scrubStart is where in a log of that length the first pass begins. It is random, so
// that a device which only ever runs briefly does not check just the beginning.
func scrubStart(length replica.Pos) replica.Pos {
	return 1 + rand.N(max(length, 1))/limit.ScrubOps*limit.ScrubOps
}

// A repair follows a cut of the log. Peers bring back what they have, and the
// salvage file the rest, such as this device's writes that had reached nobody.
//
// The replica waits for its peers like one with an old disk, and then answers. It is
// synced only once it has caught up with one, or has all that it had. Salvaged
// operations whose parents are still missing are stranded. They stay in the file, and
// the peers are asked for those parents by id, since no list offers a leftover.
type repair struct {
	*Node
	loss      oplog.Loss
	knowsLoss bool

	// These are as of the last import of the salvage file.
	stranded replica.Stranded
	isSpoilt bool    // the file is damaged too, and what it has lost may have been the device's own
	ownLost  []op.ID // the device's own operations that are neither in the file nor back
	trimmed  int     // how many operations the file was last cut down to, or -1

	// isEnding is set once all is back. The salvage file may be gone from then on, even if its removal has failed.
	isEnding bool

	search *engine.Question // the last that was put to the peers
	sought []op.ID          // what that asks for
	// patience is how long the answers to a question are waited for. It doubles when some are late, since
	// a descent begins afresh in each round, and so could never end on a link that is slower than that.
	patience time.Duration
}

// repairGap is the first pause between two rounds of a repair.
const repairGap = 100 * time.Millisecond

// newRepair returns nil if the log needs none.
func (n *Node) newRepair() (*repair, error) {
	needed, err := replica.NeedsRepair(n.folder)
	if err != nil || !needed && n.replica.Log.Damage() == nil {
		return nil, err
	}
	r := &repair{Node: n, trimmed: -1, patience: limit.CatchUpPatience}
	if n.replica.Log.Damage() == nil || n.replica.Log.Damage().Needs == 0 {
		r.loss, r.knowsLoss = oplog.ReadLoss(n.folder)
		n.replica.Ledger.Desk().Own().Recall(r.loss.Branch)
	}
	if r.loss.IsPutOff && n.following.Load().All {
		r.loss.Mended, r.loss.IsPutOff = false, false
	}
	return r, nil
}

func (r *repair) run() {
	if damage := r.replica.Log.Damage(); damage != nil && damage.Needs > 0 {
		r.awaitRoom(damage.Needs)
		return
	}
	r.noteLostGroups(false)
	for pause := repairGap; r.life.Err() == nil; pause = min(2*pause, time.Minute) {
		before := r.outlook()
		done, err := r.round(before)
		if done {
			return
		}
		if replica.IsDamage(err) {
			r.fail(err)
		} else if err != nil && r.life.Err() == nil {
			r.logger.Warn("cannot import the salvaged operations; will try again", "error", err)
		}
		if before.waited {
			r.endWait()
		}
		r.awaitNews(before, pause, err != nil || before.inTouch)
	}
}

// endWait lets the replica answer from what is left, once its gate has opened. The gate of one that
// started offline opens at once, so that one has yet to catch up with a peer if it knows of any.
func (r *repair) endWait() {
	s := r.readiness.get()
	if !s.salvaged && (s.caughtUp || !s.skippedWait) {
		r.readiness.update(func(s *readyState) { s.salvaged = true })
	}
}

// awaitRoom is for a disk that is too full for the cut. The replica serves what lies before the
// damage, and starts again once there is room.
func (r *repair) awaitRoom(bytes int64) {
	for pause := repairGap; r.sleep(pause); pause = min(2*pause, limit.ScrubGap) {
		if r.readiness.get().waited {
			r.endWait()
		}
		if oplog.HasRoom(r.folder, bytes) {
			r.fail(fmt.Errorf("%w, and the disk now has room for its repair", oplog.ErrDamaged))
		}
	}
}

// An outlook is what decides how far a round of a repair can get.
type outlook struct {
	waited, inTouch bool
	level           bool // the replica has had all that its peers have, in each of its own groups
	cutGroups       int
	position        replica.Pos
}

func (r *repair) outlook() outlook {
	s, f := r.readiness.get(), r.following.Load()
	return outlook{s.waited, s.inTouch, s.waited && s.caughtUp && (f.All || len(f.unsynced) == 0), r.countCutGroups(), r.shown.position()}
}

// cutGroups is the groups in which a hub has or may have lost operations, and for which no member that has them whole has vouched.
// A member may be out of date, so its word does not count while an operation that the cut has named by its id is absent.
// A hub does not wait for groups whose members are away, so it must not pass for one that has these. The caller holds the step's lock.
func (n *Node) cutGroups() []string {
	f := n.following.Load()
	if !f.All || n.config.AcceptOldDisk || !n.readiness.get().damaged {
		return nil
	}
	w := &n.groups
	cut := wire.Scope{Groups: only(f.groups, func(group string) bool { return w.lost.All || slices.Contains(w.stranded, group) })}
	cut = cut.Union(wire.Scope{Groups: w.lost.Groups}) // A group that was lost whole is not among the followed ones.
	return only(cut.Groups, func(group string) bool { return !n.isRefetched(group) || w.lacksNamed && w.lost.Has(group) })
}

func (n *Node) isRefetched(group string) bool {
	return n.following.Load().isSynced(group) && n.groups.refetched.Has(group)
}

// noteRefetched records the groups in which a damaged replica has caught up with a peer that has them whole.
// To be level with a newcomer, which has only what this replica gave it, mends nothing.
func (n *Node) noteRefetched(peers []engine.PeerStatus) {
	if !n.readiness.get().damaged {
		return
	}
	for _, p := range peers {
		s := sourceOf(p)
		whole := s.final.completes.Union(s.provisional.completes)
		n.groups.refetched = n.groups.refetched.Union(wire.Scope{Groups: only(n.following.Load().groups, whole.Has)})
	}
}

func (r *repair) countCutGroups() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.cutGroups())
}

// awaitNews waits until the outlook has changed. Mere growth of the log counts only after a pause,
// and so does no change at all, if there is something to retry.
func (r *repair) awaitNews(before outlook, pause time.Duration, retry bool) {
	for due := time.Now().Add(pause); r.sleep(repairGap); {
		now := r.outlook()
		hasGrown := now.position != before.position
		now.position = before.position
		if now != before || (hasGrown || retry) && time.Now().After(due) {
			return
		}
	}
}

// round brings back what it can, and reports whether the repair is over.
func (r *repair) round(o outlook) (done bool, err error) {
	if r.isEnding {
		return r.end(true)
	}
	for again := true; again; {
		if err := r.importSalvage(); err != nil {
			return false, err
		}
		again = false
		if o.waited && o.inTouch {
			if again, err = r.fetch(slices.Concat(r.stranded.Missing, r.ownLost, r.unoffered())); err != nil {
				return false, err
			}
		}
	}
	lacksOwn := r.stranded.Own+len(r.ownLost) > 0 || r.isSpoilt
	isAllBack := r.stranded.Count == 0 && !lacksOwn
	r.readiness.update(func(s *readyState) { s.lacksOwn, s.strandedOwn = lacksOwn, r.stranded.Own })
	hasRegained := r.hasRegained()
	r.noteLostGroups(hasRegained && len(r.ownLost) == 0)
	if isWhole := !r.readiness.get().damaged || isAllBack && hasRegained; !isWhole {
		if !o.level || r.countCutGroups() > 0 {
			return false, nil
		}
		if err := r.noteNarrowedRepair(); err != nil {
			return false, err
		}
	}
	if !hasRegained && r.mustPutOff() {
		return r.putOff(isAllBack, lacksOwn)
	}
	if !isAllBack {
		if err := r.keepStranded(lacksOwn); err != nil {
			return false, err
		}
	}
	return r.end(isAllBack)
}

// unoffered is the lost operations of others that are still absent, though a hub has caught up with a member of a cut group.
// They may be cancelled, and no list offers a leftover.
func (r *repair) unoffered() []op.ID {
	ids, _ := locked(r.Node, func() ([]op.ID, error) {
		if !slices.ContainsFunc(r.cutGroups(), r.isRefetched) {
			return nil, nil
		}
		return r.absent(r.loss.Others), nil
	})
	return ids
}

// mustPutOff reports whether this is a narrowed run of a hub that may have lost operations of a group.
func (r *repair) mustPutOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, lost := r.replica.Ledger, r.groups.lost
	isNarrowedHub := r.following.Load().Partitioned && len(l.Narrowed()) > 0 && l.Membership(r.key).All
	isOpen := r.loss.IsPutOff || r.readiness.get().damaged && !r.config.AcceptOldDisk
	return isNarrowedHub && isOpen && (lost.All || len(lost.Groups)+len(r.groups.stranded) > 0)
}

// putOff ends the repair for narrowed runs only. It keeps the salvage file, and so the record of the loss, for a run that follows all groups.
func (r *repair) putOff(isAllBack, lacksOwn bool) (done bool, err error) {
	if r.knowsLoss { // Otherwise there is no record to mark, and each start repairs again.
		r.loss.IsPutOff = true
		if err := r.keepStranded(lacksOwn); err != nil {
			return false, err
		}
	}
	_, err = r.end(false)
	return isAllBack, err
}

// noteLostGroups says in which groups the log may lack operations that could not be salvaged. Nothing is stranded by a group's last ones.
func (r *repair) noteLostGroups(areBack bool) {
	// One that is known only by a prefix does not count. It cannot be asked for, so it would never come if it is cancelled.
	lacksNamed, err := locked(r.Node, func() (bool, error) { return len(r.absent(r.loss.Others)) > 0, r.replica.Log.Err() })
	r.mu.Lock()
	defer r.mu.Unlock()
	r.groups.lost, r.groups.lacksNamed = wire.Scope{}, lacksNamed || err != nil
	if !areBack {
		r.groups.lost = wire.Scope{All: !r.knowsLoss || r.loss.HasUnplaced, Groups: slices.Sorted(slices.Values(r.loss.Groups))}
	}
	r.inbox.wake()
}

// end takes the log for whole, and removes the salvage file if all of that is back.
func (r *repair) end(isAllBack bool) (done bool, err error) {
	if isAllBack {
		r.isEnding = true
		err = oplog.EndRepair(r.folder)
	}
	if err == nil && r.readiness.get().damaged {
		r.logger.Info("the log is repaired", "position", r.shown.position(), "stranded", r.stranded.Count)
		r.readiness.update(func(s *readyState) { s.damaged = false })
	}
	return err == nil && isAllBack, err
}

// keepStranded cuts the salvage file down to what is not back, so that trying it again is cheap.
// Unless some of the device's own are missing, later starts take the log for whole.
func (r *repair) keepStranded(lacksOwn bool) error {
	if s := r.stranded; !r.isSpoilt && len(s.Ops) == s.Count && s.Count != r.trimmed {
		if err := oplog.TrimSalvage(r.folder, r.db(), s.Ops); err != nil {
			return err
		}
		r.trimmed = s.Count
	}
	if lacksOwn || r.loss.Mended {
		return nil
	}
	r.loss.Mended = true
	return r.loss.Save(r.folder)
}

// hasRegained reports whether the log has all that it is known to have had, and its
// old length, not counting what this device has written since the cut.
func (r *repair) hasRegained() bool {
	regained, err := locked(r.Node, func() (bool, error) {
		log, l := r.replica.Log, r.replica.Ledger
		if !r.knowsLoss || log.Len() < r.loss.Had || r.lacksNamed() {
			return false, nil
		}
		length := log.Len()
		for a := range oplog.Author(log.Authors()) {
			if log.KeyOf(a) != r.key {
				continue
			}
			for _, p := range log.Tips(a) {
				for ; p > r.loss.Kept && l.IsLocal(p) && length > 0; p = log.Entry(p).Prev {
					length--
				}
			}
		}
		return length >= r.loss.Had, log.Err()
	})
	return regained && err == nil
}

// lacksNamed reports whether the log lacks one of the operations of others that the cut has named. The caller holds both locks.
func (r *repair) lacksNamed() bool {
	return len(r.absent(r.loss.Others)) > 0 || r.loss.LacksPrefixed(r.replica.Log)
}

// absent is those of some operations that are not in the log. The caller holds both locks.
func (r *repair) absent(ids []op.ID) []op.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id op.ID) bool { return r.replica.Log.Find(id) != 0 })
}

func (r *repair) importSalvage() error {
	file, err := replica.OpenSalvage(r.folder)
	if err != nil {
		return err
	}
	defer file.Close()
	chunks, stop := readChunks(file, opfile.NewSalvageReader)
	defer stop()
	im := r.replica.NewImporter()
	im.Local = r.loss.Submitted
	err = r.importFile(r.life, im, chunks, 0, replica.NewMeter(time.Now, nil), newImportedFile())
	isSpoilt := errors.Is(err, op.ErrMalformed)
	if err != nil && !isSpoilt {
		return err
	}
	if isSpoilt && !r.isSpoilt {
		r.logger.Error("the salvage file is damaged too, and is kept for a person to see", "error", err)
	}
	r.stranded, r.isSpoilt = im.Stranded(), isSpoilt
	r.ownLost, err = locked(r.Node, func() ([]op.ID, error) {
		r.groups.stranded = r.stranded.Groups
		r.reviewLingering()
		r.inbox.wake()
		return r.absent(r.loss.Own), r.replica.Log.Err()
	})
	return err
}

// fetch imports from the peers some missing operations and their ancestors, and reports whether it saved any.
func (r *repair) fetch(missing []op.ID) (saved bool, err error) {
	for ids := range slices.Chunk(missing, wire.MaxWanted) {
		im := r.replica.NewImporter()
		for len(ids) > 0 && err == nil {
			if im.IsCrowded() { // What waits is fetched again, once the ancestors below it are in.
				im = r.replica.NewImporter()
			}
			ids, err = r.descend(im, ids[:min(len(ids), wire.MaxWanted)])
		}
		report, _ := im.Finish()
		saved = saved || report.Imported > 0
	}
	return saved, err
}

// descend imports the peers' answers for some operations, until one of them helps. It
// returns the ancestors that are then missing, or none if no answer has helped.
func (r *repair) descend(im *replica.Importer, ids []op.ID) (below []op.ID, err error) {
	waiting := im.Stranded().Count
	for answer := range r.answersFor(ids) {
		c := chunk{Checked: replica.CheckAncestors(ids, answer), err: io.EOF}
		if c.Len() == 0 {
			continue
		}
		c.Wait()
		if err := r.importChunk(r.life, im, c); err != nil {
			return nil, err
		}
		s := im.Stranded()
		isDeeper := s.Count != waiting && !slices.Equal(s.Missing, ids)
		absent, err := locked(r.Node, func() ([]op.ID, error) { return r.absent(ids), r.replica.Log.Err() })
		if err != nil {
			return nil, err
		}
		if isDeeper || len(absent) == 0 {
			return s.Missing, nil
		}
	}
	return nil, nil
}

// answersFor asks the peers for some operations, and yields each answer that comes in time.
// One that comes later is there for the next call about the same operations.
func (r *repair) answersFor(ids []op.ID) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		if !slices.Equal(ids, r.sought) {
			r.search, r.sought = engine.Search(ids), ids
		}
		r.ask(r.search)
		for until := time.Now().Add(r.patience); r.sleep(answerGap) && time.Now().Before(until); {
			r.mu.Lock()
			r.engine.AskRest(time.Now(), r.search)
			r.inbox.wake()
			answers, open := r.search.Answers, r.search.Open+r.search.Unasked
			r.search.Answers = nil
			r.mu.Unlock()
			for _, answer := range answers {
				if !yield(answer) {
					return
				}
			}
			if open == 0 {
				return
			}
		}
		r.patience = min(2*r.patience, mostPatience)
	}
}

// mostPatience bounds what a peer that never answers adds to a round of a repair.
const mostPatience = 5 * time.Minute

// answerGap is the pause between two looks at the peers' answers to a question.
const answerGap = 20 * time.Millisecond

// ask puts a question to the linked peers.
func (n *Node) ask(q *engine.Question) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.engine.Ask(time.Now(), q)
	n.inbox.wake()
}
