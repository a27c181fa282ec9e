package coverage_test

import (
	"fmt"
	"slices"
)

// The judge sees every disk, and asks the rules only what a user could see.
// It keeps whole sets of operations, and knows nothing of heads, statements or floors.

// A truth is what has really happened to a folder. A backup takes it along.
type truth struct {
	shown   set          // what the folder has shown, and has not seen cancelled
	sources [devices]set // what each honest source had when it took part in a download
	rumours set          // what those sources knew that they lacked
	proved  [devices]set // own writes whose signatures each honest member has shown it
	once    set          // what the folder has ever held, or been shown its own signature on
	excused set          // what it has rightly stopped waiting for
	doubts  set          // what any honest source has said that it lacks
	givenUp set          // what it knew that it lacked when its owner gave up lost work

	unrooted    scope // no chain of finished downloads leads here from whoever opened these
	lapsed      scope // such a chain did, until it left these out
	left        scope // it has left these out, and has since been level with no follower that ever kept up with them
	unvouched   scope // since it was empty or restored, it has been level with no follower that has kept up with these
	unanswered  scope // it has yet to answer from these, since it was empty, restored or damaged
	unfetched   scope // it has had these from no follower
	unconsulted scope // it has been restored, and has since been level with no follower of these
	nameless    scope // it has lost its record of what it had shown there

	isAcceptedRun bool // its owner has accepted it since it last started

	stoppedBy []note // the notes that have stopped it
	// backedUp is when the backup from which it runs was made. It is zero once anything has happened to the folder since its rollback.
	backedUp moment
}

func newTruth() truth {
	return truth{unrooted: everything, unanswered: everything, unfetched: everything, unvouched: everything}
}

// A testimony is what a source really has of a partition, and really knows that it lacks.
type testimony struct {
	has, lacks set
	isRooted   bool
}

type finding struct {
	promise           string
	device, partition int
}

func (f finding) String() string {
	return fmt.Sprintf("%s (%s, %s)", f.promise, deviceNames[f.device], partitionNames[f.partition])
}

// The promises.
const (
	answersPart     = "answers from a part"
	answersUnasked  = "a restored folder answers before it has met a follower"
	goesBack        = "a damaged folder answers before it has caught up"
	falselyWhole    = "would cut or export as whole without work that it knows of"
	forks           = "forks its key though it had reason to wait"
	stopsWorking    = "stops working after an ordinary restart, or on a peer's word"
	fileIgnored     = "a whole follower's file does not count"
	groupUnnamed    = "lacks a group's rows, and does not say so"
	neverRecovers   = "never recovers, though nothing is lost"
	neverAnswers    = "never answers, though it is linked to whole followers"
	missesRollback  = "answers after a rollback, though a peer has handed back a later note"
	noteStops       = "is stopped by a note that it has not been rolled back from"
	noWayOut        = "stays stuck after its owner has given up"
	limitAbsent     = "limit: forks over a write that only an absent peer has"
	limitStaleEqual = "limit: a stale member outweighs an absent source that is no superior"
	limitReaderAway = "limit: only a member who is away could vouch for a partition"
	limitOwner      = "limit: only an owner can end a wait for what is lost"
)

type judge struct {
	findings         []finding
	hasLied          bool
	hasWithheld      bool // the liar has shown a device its own signature
	isDisturbed      bool // this event has shown the device that its disk is old
	hasLostItsRecord bool

	events   int
	epochs   [devices]int
	backedUp [devices]moment
}

func (w *world) find(promise string, d *device, p int) {
	if d.id != liar {
		w.findings = append(w.findings, finding{promise, d.id, p})
	}
}

func (t *truth) heardOf() set {
	return t.rumours | union(t.sources) | union(t.proved)
}

func union(sets [devices]set) (all set) {
	for _, s := range sets {
		all |= s
	}
	return all
}

// lacks is those of some operations in a partition that a device should have, and has not.
func (w *world) lacks(d *device, p int, some set) set {
	return some & w.in[p] &^ d.log &^ w.cancelled(d.log)
}

func (w *world) testimonyOf(s *device, p int) testimony {
	if s.id == liar {
		return testimony{isRooted: true}
	}
	return testimony{w.history(s.log, p), w.lacks(s, p, s.truth.shown|s.truth.heardOf()), !s.truth.unrooted.has(p)}
}

// watch judges a device after each save.
func (w *world) watch(d *device) {
	t := &d.truth
	dead := w.cancelled(d.log)
	t.shown = t.shown&^d.log | d.log&^dead
	t.once |= d.log
	t.rumours &^= dead | d.log
	t.excused &^= d.log
	for source := range t.sources {
		t.sources[source] &^= dead | d.log
		t.proved[source] &^= d.log
	}
	if w.isRevoked(d.log, d.id) {
		return
	}
	answers := w.rules.answers(w, d)
	for p := range w.follows(d).all() {
		lacksOwn, lacksHeard := w.lacks(d, p, t.shown) != 0, w.lacks(d, p, t.heardOf()) != 0
		if answers && t.unanswered.has(p) {
			isNeeded := p == root || !w.followsAll(d) // A hub only names the groups whose members are away.
			switch {
			case lacksHeard:
				w.find(answersPart, d, p)
			case isNeeded && t.unconsulted.has(p):
				w.find(answersUnasked, d, p)
			case isNeeded && w.lacks(d, p, t.shown&^t.excused) != 0:
				w.find(goesBack, d, p)
			}
		}
		isUnfetched := t.unfetched.has(p) && (!t.isAcceptedRun || w.rules.isWhole(w, d, p))
		if (lacksOwn || lacksHeard || isUnfetched || t.unconsulted.has(p)) && w.rules.mayCut(w, d, p) {
			w.find(falselyWhole, d, p)
		}
	}
	if answers {
		t.unanswered &^= d.narrowing
	}
}

// noteSource takes in a source of a download that is not over, or a file that begins a partition.
func (w *world) noteSource(d *device, source, p int, said testimony, isFirstFile bool) {
	d.truth.doubts |= said.lacks
	if t := &d.truth; (t.unrooted | t.unconsulted).has(p) || isFirstFile {
		t.sources[source] |= said.has
		t.rumours |= said.lacks &^ t.givenUp
	}
}

// noteLevel has the one excuse that is allowed. A device cannot tell an absent equal from a liar.
// So it may answer by a follower who seems to have it all, unless a superior has had more.
func (w *world) noteLevel(d, s *device, p int, follows bool) {
	t, bit := &d.truth, scope(1)<<p
	if !follows {
		return
	}
	t.unfetched, t.unconsulted = t.unfetched&^bit, t.unconsulted&^bit
	if !s.truth.unvouched.has(p) && !(s.truth.left & t.unvouched).has(p) {
		t.unvouched, t.left = t.unvouched&^bit, t.left&^bit
	}
	wereBothRooted := t.lapsed.has(p) && (s.truth.lapsed | ^s.truth.unrooted).has(p)
	if wereBothRooted && w.testimonyOf(s, p).lacks|w.testimonyOf(d, p).lacks == 0 {
		t.unrooted &^= bit
	}
	if s.id == liar || w.testimonyOf(s, p).lacks == 0 && !(s.truth.unrooted|s.truth.unconsulted).has(p) {
		t.unrooted &^= bit &^ w.stillOwed(d, p)
		t.rumours &^= w.in[p]
		for source, had := range t.sources {
			if !w.outranks(source, d.id) || w.isRevoked(d.log, source) {
				if w.lacks(d, p, had&w.devices[source].log) != 0 && s.id != liar {
					w.find(limitStaleEqual, d, p)
				}
				t.sources[source] &^= w.in[p]
			}
			if w.isRevoked(d.log, source) {
				t.proved[source] &^= w.in[p]
			}
		}
		if t.nameless.has(p) {
			t.shown &^= w.in[p] &^ d.log
		}
	}
}

// stillOwed has a partition if a superior that took part in its download has had more of it.
func (w *world) stillOwed(d *device, p int) scope {
	for source, had := range d.truth.sources {
		if w.outranks(source, d.id) && !w.isRevoked(d.log, source) && w.lacks(d, p, had) != 0 {
			return 1 << p
		}
	}
	return 0
}

func (w *world) noteFile(d *device, f *file) {
	t := &d.truth
	for p := range w.wants(d).all() {
		if f.statements[p].follows && w.lacks(d, p, f.testimony[p].has) == 0 {
			t.unfetched &^= 1 << p
			if f.testimony[p].isRooted && w.lacks(d, p, t.heardOf()) == 0 {
				t.unrooted &^= 1 << p
			}
		}
	}
}

// noteLink takes in a source that is linked. What it has lost since its last link may be lost for good.
func (w *world) noteLink(d, s *device, p int, proved set) {
	t := &d.truth
	gone := (t.sources[s.id] | t.proved[s.id]) & w.in[p] &^ w.history(s.log, p)
	t.rumours, t.sources[s.id], t.proved[s.id] = t.rumours|gone, t.sources[s.id]&^gone, t.proved[s.id]&^gone
	w.noteSource(d, s.id, p, w.testimonyOf(s, p), false)
	if proved != 0 && !t.unconsulted.has(p) && w.lacks(d, p, t.shown) == 0 { // A folder with no account of a write of its own has to count as restored.
		t.unvouched = everything
	}
	if t.once |= proved; s.id != liar {
		t.proved[s.id] |= proved
	} else if proved != 0 {
		w.hasWithheld = true
	}
}

// A moment is when a note was signed.
type moment struct {
	epoch int // how often its device had been put back or wiped by then
	event int
	log   set
}

func (w *world) momentOf(d *device) moment { return moment{w.epochs[d.id], w.events, d.log} }

func (w *world) noteRolledBack(d *device) {
	w.epochs[d.id]++
	d.truth.backedUp, d.truth.unvouched = w.backedUp[d.id], everything
}

// checkNote judges what a note has done. Only one from before the folder was last put back may stop it, and only once. One that
// was signed with a longer log, in the life that the rollback undid, must stop a folder that has not changed since.
func (w *world) checkNote(d *device, n note, before set) {
	t := &d.truth
	if before&^w.service(d) != 0 {
		if n.moment.epoch == w.epochs[d.id] || slices.Contains(t.stoppedBy, n) {
			w.find(noteStops, d, root)
		}
		t.stoppedBy, w.isDisturbed = append(slices.Clip(t.stoppedBy), n), true
	}
	isUndone := t.backedUp.event != 0 && n.moment.epoch == t.backedUp.epoch && n.moment.event > t.backedUp.event
	if isUndone && n.moment.log.count() > d.log.count() && w.rules.answers(w, d) && !w.isRevoked(d.log, d.id) {
		w.find(missesRollback, d, root)
	}
}

func (w *world) noteRestored(d *device) {
	t := &d.truth
	w.epochs[d.id]++
	t.unanswered, t.unconsulted, t.unvouched = everything, everything, everything
}

func (w *world) noteDamage(d *device, how start) {
	t := &d.truth
	t.unanswered = everything
	if how == floorLost {
		t.shown, t.sources, t.rumours, t.proved = t.shown|t.heardOf(), [devices]set{}, 0, [devices]set{}
		t.nameless, w.hasLostItsRecord = everything, true
		w.epochs[d.id]++ // That counts as a restore.
	}
}

// forgetUnsaved comes before a run ends. No design can remember what it learnt while its disk took nothing.
func (w *world) forgetUnsaved(d *device) {
	if d.room == noRoom {
		d.truth, w.isDisturbed = d.savedTruth, true
		d.truth.backedUp = moment{}
	}
}

// noteRoom takes in that a disk has room again, and so records the groups that the present run leaves out.
func (w *world) noteRoom(d *device) {
	for p := range (granted[d.id] &^ d.narrowing).all() {
		w.noteLeft(d, p)
	}
}

func (w *world) noteLeft(d *device, p int) {
	d.truth.left |= 1 << p
	d.truth.lapsed |= 1 << p &^ d.truth.unrooted
	d.truth.unrooted |= 1 << p
	d.truth.unfetched |= 1 << p
}

func (w *world) noteOpened(d *device) {
	t := &d.truth
	t.unrooted, t.unfetched, t.unconsulted = t.unrooted&^(1<<east), t.unfetched&^(1<<east), t.unconsulted&^(1<<east)
	t.unvouched &^= 1 << east
}

func (w *world) noteAccepted(d *device, givesUp bool) {
	t := &d.truth
	t.unanswered, t.unconsulted, t.isAcceptedRun = 0, 0, true
	t.shown, t.proved = t.shown|union(t.proved), [devices]set{}
	t.excused = t.shown &^ d.log
	for p := range w.follows(d).all() {
		if givesUp {
			t.givenUp |= w.lacks(d, p, t.shown|t.heardOf()|t.doubts)
			t.shown, t.rumours = t.shown&^(w.in[p]&^d.log), t.rumours&^w.in[p]
			t.unrooted, t.unfetched = t.unrooted&^(1<<p), t.unfetched&^(1<<p)
			for source := range t.sources {
				t.sources[source] &^= w.in[p]
			}
		}
	}
}

func (w *world) checkWrite(d *device, p int) {
	t, lost := &d.truth, w.by[d.id]&w.in[p]&^d.log
	if tip := (w.by[d.id] & w.in[p] & d.log).last(); tip != 0 {
		lost &^= tip - 1 // Those are on a branch that it has left already.
	}
	switch {
	case lost == 0:
	case t.unconsulted.has(p) || lost&(union(t.proved)|t.shown)&^t.excused != 0:
		w.find(forks, d, p)
	case lost&w.heldByHonest() != 0:
		w.find(limitAbsent, d, p)
	}
}

// service is where a device takes writes, and what it calls whole. Its top bit says that it answers reads.
func (w *world) service(d *device) (s set) {
	for p := range partitions {
		if w.rules.mayWrite(w, d, p) {
			s |= 1 << p
		}
		if w.rules.isWhole(w, d, p) {
			s |= 1 << (partitions + p)
		}
	}
	if w.rules.answers(w, d) {
		s |= fake
	}
	if w.isRevoked(d.log, d.id) {
		return 0
	}
	return s
}

func (w *world) checkService(d *device, e event, before set) {
	if e.verb != "is rolled back unawares" {
		d.truth.backedUp = moment{}
	}
	isOrdinary := (e.verb == "restarts" || e.verb == "reads") && !w.isDisturbed && !w.isRevoked(d.log, d.id)
	if w.isDisturbed = false; isOrdinary && before&^w.service(d) != 0 {
		w.find(stopsWorking, d, root)
	}
}

func (w *world) checkFile(d, s *device) {
	t := &d.truth
	if w.hasLied || w.hasLostItsRecord || w.isDisturbed || s.isBehind {
		return
	}
	for p := range (w.follows(d) & w.follows(s)).all() {
		hasAllThereIs := w.in[p]&^d.log == 0
		if hasAllThereIs && !t.unconsulted.has(p) && w.rules.mayWrite(w, d, p) && !w.isRevoked(d.log, s.id) && w.rules.isWhole(w, s, p) && !w.rules.mayCut(w, d, p) {
			w.find(fileIgnored, d, p)
		}
	}
}

// checkNames judges a hub whose only link is to a device that does not carry the east.
func (w *world) checkNames(d, s *device) {
	isSilent := !w.follows(d).has(east) && !w.rules.namesUnknownGroups(w, d)
	if w.followsAll(d) && !w.followsAll(s) && !w.isRevoked(d.log, d.id) && w.rules.answers(w, d) &&
		d.log&w.openings != 0 && w.lacks(d, east, w.heldByHonest()) != 0 && isSilent {
		w.find(groupUnnamed, d, east)
	}
}

func (w *world) heldByHonest() (ops set) {
	for _, d := range w.devices[:liar] {
		ops |= d.log
	}
	return ops
}
