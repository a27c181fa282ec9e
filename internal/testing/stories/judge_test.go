package stories

import (
	"fmt"
	"slices"
	"testing/synctest"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// The judge keeps whole sets of operations, and knows nothing of floors or messages. It sees who is linked to whom,
// but not how far a link has got. So it excuses a device as soon as that may have been excused, and binds it only by what it has surely heard.

// The promises.
const (
	answersPart        = "answers from a part"
	answersUnasked     = "an old folder answers before it has met a follower"
	missesRollback     = "answers after a rollback, though a peer has shown a later write or note of its own"
	goesBack           = "answers without what it has shown"
	falselyWhole       = "cuts, or exports as whole, without work that it knows of"
	falselySynced      = "says that it is synced, and is not"
	forks              = "forks its key though it had reason to wait"
	stopsWorking       = "stops working on a peer's word, or for more than five seconds after an ordinary restart"
	dropsLastCopy      = "drops what no other device has"
	failsToStart       = "fails to start"
	neverRecovers      = "never recovers, though nothing is lost"
	neverAnswers       = "does not answer, though nothing is lost and everyone is back"
	namesNoWayOut      = "refuses, and does not tell its owner how to go on"
	waitsLong          = "waits for minutes beside two working members"
	noWayOut           = "stays stuck after its owner has given up"
	missesClientsWrite = "answers a client without a write that its token names"
	losesUnasked       = "tells a client that its write is lost, though no owner has given the word"
	refusesToken       = "refuses a token that nobody has altered"
	clientWaits        = "keeps its client waiting, though it has recovered"
	diverges           = "does not come to show what the others do"
)

type finding struct {
	promise           string
	device, partition int
}

func (f finding) String() string {
	return fmt.Sprintf("%s (%s, %q)", f.promise, deviceNames[f.device], partitionNames[f.partition])
}

// A truth is what has really happened to a folder.
type truth struct {
	shown   set          // what the folder has shown, and its owner has not given up
	sources [devices]set // what each honest source had when it took part in a download
	offers  [devices]set // what each honest source has surely named on its latest link, in a first download or not
	rumours set          // what those sources knew that they lacked
	excused set          // what it has shown, and has rightly stopped waiting for
	dropped set          // what it has dropped, and has not shown since

	// These are sets of partitions.
	unrooted    set // no chain of finished downloads leads here from whoever opened them
	unanswered  set // it has yet to answer from them, since it was empty or old
	unfetched   set // it has had them from no follower
	unconsulted set // it is old, and has since been level with no follower of them
	nameless    set // it has lost its record of what it had shown there

	isDamaged    bool // Its log has decayed, and has not had all that it had shown since.
	wasHub       bool // It has answered as a hub, since it was last old or damaged.
	wasAccepted  bool
	hasGivenUp   bool // Its owner has given up work, which sources may go on naming.
	hasLostPeers bool // It was emptied or has lost its journal, and has not answered since.
	epoch        int  // how often its device had been given another disk when the folder was last in use
}

func emptyTruth() truth {
	return truth{unrooted: everything, unanswered: everything, unfetched: everything}
}

func (t *truth) heardOf() (heard set) {
	for _, had := range t.sources {
		heard |= had
	}
	return heard | t.rumours
}

// runFacts is what has really happened in one run.
type runFacts struct {
	isAccepted bool
	// knowsNoPeer is set if the folder had lost its list of peers, and was given no address.
	knowsNoPeer bool
	isDoomed    bool // It will crash at some call of the disk.
	// isWorking is set once the device answers, has saved that, and has nothing in its past for which a peer could stop it.
	// wasWorking says the same of the run before an ordinary restart.
	isWorking, wasWorking      bool
	hasBeenSynced, hasBeenFull bool
	isBehind                   bool // A link has long offered it what its disk will not take.

	noteHolders set // the devices that had a later note of its progress when it started

	met       set       // the devices that it has been linked to
	hasLoaded bool      // a file
	told      testimony // what held at the start of every link to the first of those
}

// A testimony is what a source really has, and really knows that it lacks.
type testimony struct {
	has, lacks      set
	followed, whole set
}

// A contact is one direction of a link.
type contact struct {
	*connection
	reader, source *device
	run            *run      // the reader's
	said           testimony // when the link opened
	length         int       // of the reader's log then
	ended          time.Time // when the judge saw that, or zero
	mayVouch       bool      // The source has not been behind at every look.
}

// linkTime is long enough for a sound line to bring all that a story has, and noticeTime for a node to notice that a link has ended.
const linkTime, noticeTime = 3 * time.Second, 300 * time.Millisecond

// hasLasted reports whether an honest source has been linked for some time, by a line that does not stall.
func (c *contact) hasLasted(d time.Duration) bool {
	return c.ended.IsZero() && c.line.stallsAfter == 0 && c.line.starved == 0 && c.source.id != liar && time.Since(c.opened) > d
}

type revocation struct {
	id          op.ID
	target      int
	keeps       set
	withdrawals []op.ID
}

// A row is a write that was confirmed as saved.
type row struct {
	op         op.ID
	id, weight int
}

// A note is how far a device had come when it was linked to a holder for long enough to tell it.
type note struct {
	holder        *run
	epoch, length int
}

// noteTime is more than the time between two notes.
const noteTime = 6 * time.Second

type judge struct {
	findings []finding
	tallies  map[string]int // how often each kind of event has taken effect

	contacts    []*contact
	revocations []revocation
	rows        []row
	isTightened bool
	hasLied     bool
	hasLostName bool // Some device has lost its journal.
	epochs      [devices]int
	met         [devices]set           // the devices that each has ever been linked to, on any disk
	lists       [devices]set           // the devices with which each has surely left a list of its past peers
	notes       [devices][devices]note // the latest that each device has surely left with each other
}

func newJudge() judge { return judge{tallies: map[string]int{}} }

func (j *judge) tally(what string, hasHappened bool) bool {
	if hasHappened {
		j.tallies[what]++
	}
	return hasHappened
}

func (w *world) find(promise string, d *device, p int) {
	if f := (finding{promise, d.id, p}); d.id != liar && !slices.Contains(w.findings, f) {
		w.narrate("FINDING: %v; the truth is %+v", f, d.truth)
		w.findings = append(w.findings, f)
	}
}

// lacks is those of some operations in a partition that a device should have, and has not.
func (w *world) lacks(d *device, p int, some set) set {
	return some & w.in[p] &^ d.view.held &^ w.doubtful
}

// isRevoked reports whether some operations have a revocation of a device, and no withdrawal of that.
func (w *world) isRevoked(held set, device int) bool {
	isHeld := func(id op.ID) bool { return w.setOf(id)&held != 0 }
	return slices.ContainsFunc(w.revocations, func(r revocation) bool {
		return r.target == device && isHeld(r.id) && !slices.ContainsFunc(r.withdrawals, isHeld)
	})
}

func (w *world) wasEverRevoked(device int) bool {
	return slices.ContainsFunc(w.revocations, func(r revocation) bool { return r.target == device })
}

func (w *world) noteDoubtful() {
	for _, r := range w.revocations {
		w.doubtful |= w.by[r.target] &^ r.keeps
	}
	for _, r := range w.rows {
		if w.isTightened && r.weight == heavy {
			w.doubtful |= w.setOf(r.op)
		}
	}
}

func (w *world) testimonyOf(s *device) (said testimony) {
	if s.run == nil {
		return testimony{followed: s.wants(), whole: s.wants()}
	}
	t := &s.truth
	said = testimony{has: s.view.held, followed: s.wants(), whole: s.wants() &^ t.unrooted &^ t.unconsulted}
	for p := range s.wants().all() {
		if lacks := w.lacks(s, p, t.shown|t.heardOf()); lacks != 0 {
			said.whole &^= 1 << p
			if s.view.followed.has(p) {
				said.lacks |= lacks
			}
		}
	}
	return said
}

// narrowedFor is the part of a testimony that a reader is sure to be told.
func (w *world) narrowedFor(reader int, said testimony) testimony {
	isKnownMember := said.has.has(grantOf[reader]) && !w.wasEverRevoked(reader)
	for p := range partitions {
		if !isKnownMember || !(granted[reader] & said.followed).has(p) {
			said.has, said.lacks = said.has&^w.in[p], said.lacks&^w.in[p]
		}
	}
	return said
}

// grantOf is the operation that made each device a member.
var grantOf = [devices]int{hub: 1, ana: 1, cara: 1, ben: 5, sam: 5, liar: 5}

// observe looks at every device while nothing moves, and judges each.
func (w *world) observe() {
	synctest.Wait()
	w.noteContacts()
	var gained [devices]set
	known := set(1)<<len(w.ids) - 1 // Any other operation has just been written.
	for _, d := range w.cast {
		if d.isUp() && !w.isIdle(d) {
			was := d.view
			if d.view = w.look(d); d.view != was {
				w.narrate("%s answers: %t, has %v, is synced in %v of %v; %s", deviceNames[d.id], d.view.answers, d.view.held, d.view.synced, d.view.followed, d.view.reason)
			}
			gained[d.id] = known & d.view.held &^ was.held &^ d.truth.shown
		}
		if d.isUp() {
			w.noteView(d)
		}
	}
	w.noteDoubtful()
	for _, d := range w.cast {
		if gained[d.id] != 0 {
			w.noteDelivery(d)
		}
	}
	for _, c := range w.contacts {
		d := c.reader
		hasHeardAllButOps := c.line.starved.has(d.id) && c.ended.IsZero() && time.Since(c.opened) > time.Second
		if hasHeardAllButOps && d.isUp() && d.run == c.run {
			w.noteOffer(c)
		}
		if hasHeardAllButOps && d.isUp() && d.facts.met.count() == 1 && !d.facts.hasLoaded {
			w.checkRollback(d, c.source)
		}
	}
	for range w.cast { // What excuses one device may go on to excuse another.
		for _, c := range w.contacts {
			w.noteLevel(c)
		}
	}
	for _, d := range w.cast {
		if d.isUp() && !w.isRevoked(d.view.held, d.id) {
			w.checkAnswers(d)
			w.checkSynced(d)
			w.checkService(d)
		}
	}
	w.contacts = slices.DeleteFunc(w.contacts, func(c *contact) bool {
		return c.reader.run != c.run || !c.ended.IsZero() && time.Since(c.ended) > noticeTime
	})
}

// isIdle reports whether a device that answers has had no link, and has not used its disk, since the last call. To look costs a quarter of a story's time.
func (w *world) isIdle(d *device) bool {
	calls := d.diskCalls
	d.diskCalls = d.disk.Calls()
	isLinked := slices.ContainsFunc(w.contacts, func(c *contact) bool { return c.reader == d })
	return d.view.answers && d.view.synced == 0 && calls == d.diskCalls && !isLinked
}

// noteContacts takes in the links that have opened or ended. The views are still those from before that.
func (w *world) noteContacts() {
	for _, conn := range w.network.takeConnections() {
		if slices.ContainsFunc(w.contacts, func(c *contact) bool { return c.connection == conn }) {
			continue
		}
		for i, reader := range conn.between {
			d, s := &w.devices[reader], &w.devices[conn.between[1-i]]
			if d.run == nil {
				continue
			}
			c := &contact{connection: conn, reader: d, source: s, run: d.run, length: d.view.held.count()}
			if w.hasLied = w.hasLied || s.id == liar; s.id != liar {
				c.said = w.narrowedFor(reader, w.testimonyOf(s))
			}
			w.contacts = append(w.contacts, c)
			w.tally("links", i == 0)
			w.tally("hears the liar", s.id == liar)
			f, t := &d.facts, &d.truth
			if w.met[d.id] |= 1 << s.id; f.met == 0 {
				f.told = c.said
			}
			f.met, f.told.has, f.told.lacks = f.met|1<<s.id, f.told.has&c.said.has, f.told.lacks&c.said.lacks
			// What a source has lost since its last link may be lost for good.
			t.offers[s.id] &= c.said.has
			gone := t.sources[s.id] &^ c.said.has
			t.sources[s.id], t.rumours = t.sources[s.id]&^gone, t.rumours|gone
		}
	}
	for _, c := range w.contacts {
		if c.ended.IsZero() && c.isOver() {
			c.ended = time.Now()
		}
		if d, s := c.reader, c.source; c.hasLasted(noteTime) && c.said.has != 0 && d.view.held.has(grantOf[s.id]) && !d.facts.hasBeenFull {
			w.notes[d.id][s.id] = note{s.run, d.truth.epoch, c.length}
			if d.view.answers && s.isUp() && !s.facts.hasBeenFull && s.view.held.has(grantOf[d.id]) {
				w.lists[d.id] |= 1 << s.id
			}
		}
	}
}

func (w *world) noteView(d *device) {
	t, held := &d.truth, d.view.held
	t.shown, t.excused, t.dropped, t.rumours = t.shown|held, t.excused&^held, t.dropped&^held, t.rumours&^held
	for source := range t.sources {
		t.sources[source] &^= held
	}
	t.isDamaged = t.isDamaged && t.shown != held
	d.facts.hasBeenSynced = d.facts.hasBeenSynced || d.view.synced != 0
	d.facts.hasBeenFull = d.facts.hasBeenFull || !d.hasRoom()
	if d.facts.isAccepted {
		t.unanswered, t.unconsulted, t.excused, t.wasAccepted = 0, 0, t.shown&^held, true
	}
	d.facts.isBehind = !d.hasRoom() && slices.ContainsFunc(w.contacts, func(c *contact) bool {
		isOffered := func(p int) bool { return w.lacks(d, p, c.said.has) != 0 }
		return c.run == d.run && c.hasLasted(linkTime) && !w.wasEverRevoked(c.source.id) && slices.ContainsFunc(slices.Collect(d.view.followed.all()), isOffered)
	})
}

// noteDelivery takes in that a device has gained an operation. If only one source can have brought that, the device has heard the source.
func (w *world) noteDelivery(d *device) {
	if f := &d.facts; f.met.count() == 1 && !f.hasLoaded {
		for source := range f.met.all() {
			if w.isRevoked(w.devices[source].view.held, d.id) { // perhaps before it could say what it has
				f.told = w.narrowedFor(d.id, f.told)
			}
			w.noteSource(d, source, f.told)
			w.checkRollback(d, &w.devices[source])
		}
	}
}

// checkRollback judges a device that has surely heard its only source, which may have shown that the disk is old.
func (w *world) checkRollback(d, s *device) {
	f, t := &d.facts, &d.truth
	if t.wasAccepted || t.shown != d.view.held || len(w.revocations) > 0 || !d.view.held.has(grantOf[s.id]) {
		return
	}
	own := f.told.has & w.by[d.id]
	lacksLatestWrite := own&^d.view.held > own&d.view.held && w.epochs[d.id] == 1 && own&w.doubtful == 0
	hasLaterNote := f.noteHolders.has(s.id) && w.notes[d.id][s.id].holder == s.run
	for p := range (d.view.followed & d.needed()).all() {
		if w.tally("is shown that its disk is old", (lacksLatestWrite || hasLaterNote) && w.lacks(d, p, f.told.has) != 0) && d.view.answers {
			w.find(missesRollback, d, p)
		}
	}
}

// noteSource takes in a source that has surely taken part in a download.
func (w *world) noteSource(d *device, source int, said testimony) {
	t := &d.truth
	if source == liar || w.wasEverRevoked(source) {
		return
	}
	for p := range ((t.unrooted | t.unconsulted) & t.unanswered & d.wants()).all() {
		w.tally("is left with a part", w.lacks(d, p, said.has|said.lacks) != 0)
		t.sources[source] |= w.lacks(d, p, said.has)
		t.rumours |= w.lacks(d, p, said.lacks)
	}
}

// noteOffer takes in a link that has surely brought its source's heads. No timer, broken link or restart may make the reader forget those.
func (w *world) noteOffer(c *contact) {
	d, s := c.reader, c.source
	if d.facts.hasBeenFull || d.facts.isDoomed || !d.view.held.has(grantOf[s.id]) || !d.view.held.has(grantOf[d.id]) || d.truth.hasGivenUp {
		return
	}
	for p := range d.view.followed.all() {
		offered := w.lacks(d, p, c.said.has)
		w.tally("is offered what does not come", offered&^d.truth.offers[s.id] != 0)
		d.truth.offers[s.id] |= offered
	}
}

// lacksOffer reports whether a device lacks what a source has named that has never been revoked.
func (w *world) lacksOffer(d *device, p int) bool {
	for source, offered := range d.truth.offers {
		if !w.wasEverRevoked(source) && w.lacks(d, p, offered) != 0 {
			return true
		}
	}
	return false
}

// noteLevel has the one excuse that is allowed. A device cannot tell an absent equal from a liar.
// So it may answer by a follower who seems to have it all, unless a superior has had more.
func (w *world) noteLevel(c *contact) {
	d, s, t := c.reader, c.source, &c.reader.truth
	c.mayVouch = c.mayVouch || s.id == liar || !s.isUp() || !s.facts.isBehind
	if d.run != c.run || !c.mayVouch {
		return
	}
	now := w.testimonyOf(s)
	if s.id == liar {
		now.followed, now.whole = everything, everything
	}
	for p := range ((now.followed | c.said.followed) & d.wants()).all() {
		// What a device that has crashed had saved by then is not known yet.
		if bit := set(1) << p; w.lacks(d, p, c.said.has) == 0 || !d.isUp() {
			t.unfetched, t.unconsulted = t.unfetched&^bit, t.unconsulted&^bit
			if (now.whole | c.said.whole).has(p) {
				w.noteWholeFollower(d, p)
			}
		}
	}
}

func (w *world) noteWholeFollower(d *device, p int) {
	t, isOwed := &d.truth, false
	for source, had := range t.sources {
		isSuperior := ranks[source] < ranks[d.id] && granted[d.id]&^granted[source] == 0 && !w.wasEverRevoked(source) && !w.wasEverRevoked(d.id)
		// A device knows who its superiors are only once it has both grants.
		if isSuperior && d.view.held.has(grantOf[source]) && (source == founder || d.view.held.has(grantOf[d.id])) {
			isOwed = isOwed || w.lacks(d, p, had) != 0
		} else {
			t.sources[source] &^= w.in[p]
		}
	}
	if t.rumours &^= w.in[p]; isOwed && d.isUp() {
		return
	}
	t.unrooted &^= 1 << p
	if t.nameless.has(p) {
		t.shown, t.nameless = t.shown&^(w.in[p]&^d.view.held), t.nameless&^(1<<p)
	}
}

func (w *world) noteFile(d *device, f *file, isSurelyHeard bool) {
	t := &d.truth
	if d.facts.hasLoaded = true; d.isUp() {
		synctest.Wait()
		d.view = w.look(d)
	}
	if isSurelyHeard {
		w.noteSource(d, f.writer, f.testimony)
	}
	for p := range (d.wants() & f.testimony.followed).all() {
		if bit := set(1) << p; w.lacks(d, p, f.testimony.has) == 0 || !d.isUp() {
			t.unfetched &^= bit
			t.unrooted &^= bit & f.testimony.whole
		}
	}
}

// notePutBack returns the devices that have a note of progress which the folder has not come to.
func (w *world) notePutBack(d *device, isNoticed bool) (holders set) {
	t := &d.truth
	if isNoticed {
		t.unanswered, t.unconsulted, t.wasHub = everything, everything, false
	}
	for holder, n := range w.notes[d.id] {
		if n.holder != nil && n.holder == w.devices[holder].run && n.epoch == t.epoch && n.length > t.shown.count() {
			holders |= 1 << holder
		}
	}
	w.epochs[d.id]++
	t.epoch = w.epochs[d.id]
	return holders
}

func (w *world) noteCleanStop(d *device) {
	w.noteLeft(d)
}

func (w *world) noteDamage(d *device) { d.truth.isDamaged, d.truth.wasHub = true, false }

func (w *world) noteLostJournal(d *device) {
	t := &d.truth
	t.shown, t.sources, t.rumours = t.shown|t.heardOf(), [devices]set{}, 0
	t.offers = [devices]set{}
	t.nameless, t.hasLostPeers, w.hasLostName = everything, true, true
	w.epochs[d.id]++
	t.epoch = w.epochs[d.id]
}

// noteLeft takes in the groups that a run leaves out. A run on a full disk may leave the folder as if it had been off.
func (w *world) noteLeft(d *device) {
	if left := everything &^ d.narrowing; d.hasRoom() {
		d.truth.unrooted |= left
		d.truth.unfetched |= left
	}
}

func (w *world) noteOpened(d *device) {
	t, bit := &d.truth, set(1)<<east
	t.unrooted, t.unfetched, t.unconsulted = t.unrooted&^bit, t.unfetched&^bit, t.unconsulted&^bit
}

func (w *world) noteGivenUp(d *device) {
	d.truth = truth{nameless: d.truth.nameless, wasAccepted: d.truth.wasAccepted, hasGivenUp: true, epoch: d.truth.epoch}
}

// noteDrop judges a drop that the node has allowed.
func (w *world) noteDrop(d *device, p int, had set) {
	last := had & w.in[p] &^ w.doubtful
	for _, other := range w.cast {
		if other != d && other.run != nil {
			last &^= w.look(other).held
		}
	}
	if last != 0 {
		w.find(dropsLastCopy, d, p)
	}
	d.truth.dropped |= d.truth.shown & w.in[p]
}

// needed is the partitions that can keep a device from answering. A hub only names the groups whose members are away.
// Once it has answered, to narrow it does not stop its answers, but it must then say what it lacks.
func (d *device) needed() set {
	if d.isHub() || d.truth.wasHub && d.view.reason != "" {
		return 1 << root
	}
	return d.wants()
}

func (w *world) checkAnswers(d *device) {
	t := &d.truth
	if !d.view.answers {
		return
	}
	for p := range d.view.followed.all() {
		switch {
		case t.unanswered.has(p) && w.lacks(d, p, t.heardOf()) != 0:
			w.find(answersPart, d, p)
		case (d.needed() & t.unconsulted).has(p):
			w.find(answersUnasked, d, p)
		case (d.needed().has(p) || !t.isDamaged) && w.lacks(d, p, t.shown&^t.excused&^t.dropped) != 0,
			w.lacks(d, p, t.shown&w.by[d.id]&^t.excused&^t.dropped) != 0 && !t.nameless.has(p):
			w.find(goesBack, d, p)
		}
	}
	t.unanswered, t.wasHub = t.unanswered&^d.narrowing, t.wasHub || d.isHub()
	t.hasLostPeers = false
}

func (w *world) checkSynced(d *device) {
	t := &d.truth
	for p := range d.view.synced.all() {
		isLevel := slices.ContainsFunc(w.contacts, func(c *contact) bool {
			follows := c.source.id == liar || c.said.followed.has(p)
			return c.run == d.run && follows && c.mayVouch && w.lacks(d, p, c.said.has) == 0
		})
		if !isLevel || d.facts.isBehind || w.lacks(d, p, t.shown|t.heardOf()) != 0 || w.lacksOffer(d, p) {
			w.find(falselySynced, d, p)
		}
	}
}

func (w *world) checkService(d *device) {
	f := &d.facts
	// Only the device's own signature, on a write or on a note from another disk, may stop it.
	mayBeStopped := w.epochs[d.id] > 0 || (w.by[d.id]|d.truth.shown&^d.truth.dropped)&^d.view.held != 0 || w.wasEverRevoked(d.id)
	isDue := f.isWorking || f.wasWorking && time.Since(d.started) >= startTime
	if isDue && !mayBeStopped && !d.view.answers {
		w.find(stopsWorking, d, root)
	}
	isSaved := d.hasRoom() && !f.isDoomed && d.view.held.has(grantOf[d.id])
	f.isWorking = !mayBeStopped && (f.isWorking || d.view.answers && isSaved)
}

// incomplete is the followed partitions of which a device has reason to know that it may lack something.
func (w *world) incomplete(d *device) set {
	t := &d.truth
	some := t.unconsulted | t.unfetched
	for p := range partitions {
		if w.lacks(d, p, t.shown|t.heardOf()) != 0 {
			some |= 1 << p
		}
	}
	return some & d.view.followed
}

// checkExports has every device that is incomplete write a file.
func (w *world) checkExports() {
	for _, d := range w.cast {
		if d.isUp() && w.incomplete(d) != 0 {
			for p := range (w.inspect(d).whole & w.incomplete(d)).all() {
				w.find(falselyWhole, d, p)
			}
		}
	}
}

// checkCut judges a keep-all cut or a stricter policy that a device has made over some partitions.
// An accepted run may make one in a partition that it has never fetched, since a group may have no follower left.
func (w *world) checkCut(d *device, over set) {
	for p := range (over & w.incomplete(d)).all() {
		if t := &d.truth; !d.facts.isAccepted || w.lacks(d, p, t.shown|t.heardOf()) != 0 {
			w.find(falselyWhole, d, p)
		}
	}
}

// checkWrite judges a write that a device has just taken.
func (w *world) checkWrite(d *device, p int) {
	t, lost := &d.truth, w.lacks(d, p, w.by[d.id])
	if lost != 0 && t.unconsulted.has(p) || lost&t.shown&^t.excused != 0 {
		w.find(forks, d, p)
	}
}
