package coverage_test

import (
	"fmt"
	"math/rand/v2"

	"tidewatch.example/tidewatch/internal/coverage"
)

const (
	founder = iota
	hub
	ana
	ben
	cara
	sam
	liar
	devices
	cofounder = devices // signs only the liar's revocation, at the end
)

var (
	deviceNames = [devices]string{"founder", "hub", "ana(N)", "ben(N)", "cara(NS)", "sam(S)", "liar"}
	granted     = [devices]scope{everything, everything, 0b0011, 0b0011, 0b0111, 0b0101, everything}
)

type start int

const (
	ordinary start = iota
	founded
	copied
	wiped
	cut
	cutWithoutIndex
	floorLost // both of its copies, together with the log's damage
)

// A room is what a disk can still save.
type room int

const (
	roomForAll room = iota
	roomForFloor
	noRoom
)

// A device is a value, so a backup is a copy of it. A run begins from the floor's encoding.
type device struct {
	id            int
	log, salvage  set
	narrowing     scope
	isToldRevoked bool          // in this run, by a member's list
	had           set           // its heads and own tips, as its journal has them
	notes         [devices]note // the latest that each other device has left here
	savedFloor    []byte
	room          room
	isBehind      bool // in this run, it has been brought operations for which it has no room
	running       *running
	truth         truth
	savedTruth    truth // as of when its disk came to have no room
}

type file struct {
	writer, madeFor int
	ops, writerHad  set
	statements      [partitions]statement
	testimony       [partitions]testimony
}

type world struct {
	dag
	judge
	rules   driver
	ranks   [devices]int
	devices [devices]device
	backups [devices]*device
	files   []*file
	signed  [devices][]note // all that each device has ever left anywhere, which the liar may have
}

func newWorld(cast cast) *world {
	w := &world{ranks: [devices]int{0, cast.hubRank, 2, 2, 2, 2, cast.liarRank}}
	for i := range w.devices {
		w.devices[i] = device{id: i, narrowing: everything, truth: newTruth()}
	}
	for i := range w.devices {
		w.rules.start(w, &w.devices[i], ordinary)
	}
	d := &w.devices[founder]
	d.log = w.add(operation{author: cofounder})
	d.truth = truth{unrooted: 1 << east, unfetched: 1 << east}
	w.restart(d, founded)
	return w
}

// A cast says whether the hub and the liar are the clerks' superiors (rank 1) or their equals (2).
type cast struct{ hubRank, liarRank int }

func (w *world) outranks(a, b int) bool { return w.ranks[a] < w.ranks[b] }

// wants is what a device asks its peers for.
func (w *world) wants(d *device) scope { return granted[d.id] & d.narrowing }

// follows is those of them that it knows of, and may still read.
func (w *world) follows(d *device) scope {
	switch {
	case w.isRevoked(d.log, d.id):
		return 1 << root
	case d.log&w.openings&^w.cancelled(d.log) == 0 && w.history(d.log, east) == 0:
		return w.wants(d) &^ (1 << east)
	}
	return w.wants(d)
}

// keepsUp reports whether a device really follows a partition, and saves what it is brought.
func (w *world) keepsUp(d *device, p int) bool {
	return w.follows(d).has(p) && !w.isRevoked(d.log, d.id) && !d.isBehind
}

func (w *world) followsAll(d *device) bool { return w.wants(d) == everything }

func (w *world) restart(d *device, how start) {
	d.isToldRevoked, d.isBehind, d.truth.isAcceptedRun = false, false, false
	w.rules.start(w, d, how)
	w.save(d, 0)
}

// save reports whether the disk had room for all that is new.
func (w *world) save(d *device, ops set) (isSaved bool) {
	grown := w.grounded(d.log | d.salvage | ops)
	if isSaved = d.room == roomForAll || grown == d.log; isSaved {
		d.log, d.salvage = grown, d.salvage&^grown
	}
	d.isBehind = d.isBehind || !isSaved
	w.rules.review(w, d)
	w.watch(d)
	return isSaved
}

func (w *world) setRoom(d *device, to room) {
	if d.room != noRoom {
		d.savedTruth = d.truth
	} else if to != noRoom {
		w.noteRoom(d)
	}
	d.room, d.isBehind = to, d.isBehind && to != roomForAll
	w.save(d, 0)
}

// say is what a device states to a reader, and the operations that it would list.
func (w *world) say(s *device, readable scope) (statements [partitions]statement, list set) {
	for p := range readable.all() {
		follows := w.follows(s).has(p) && !w.isRevoked(s.log, s.id)
		if follows || s.log&w.in[p] != 0 { // One that has left a group hands over what it holds.
			statements[p] = w.rules.state(w, s, p)
			list |= w.pastOf(w.history(s.log, p))
		}
	}
	return statements, list
}

const uncut = 99

// link has a device read an honest peer's list. The link breaks, or the reader crashes, after so many operations.
func (w *world) link(d, s *device, budget int) {
	if s.log == 0 {
		return
	}
	w.handBack(d, s.notes[d.id])
	defer w.leaveNote(d, s)
	if w.isRevoked(s.log, d.id) {
		for i := range w.standing(s.log).all() {
			if w.ops[i].target == d.id {
				d.isToldRevoked = true
				w.save(d, w.ops[i].past)
			}
		}
		return
	}
	statements, list := w.say(s, w.wants(d))
	w.read(d, s, statements, list, list, s.log, budget)
	if budget == uncut {
		w.checkNames(d, s)
	}
}

// A note is a signed progress. Its moment is for the judge.
type note struct {
	coverage.Progress
	moment moment
}

func (w *world) leaveNote(d, holder *device) {
	if !d.running.isSaved() || holder.room == noRoom {
		return
	}
	n := note{w.rules.progress(d), w.momentOf(d)}
	w.signed[d.id] = append(w.signed[d.id], n)
	if n.IsAhead(holder.notes[d.id].Progress) {
		holder.notes[d.id] = n
	}
}

func (w *world) handBack(d *device, n note) {
	before := w.service(d)
	w.rules.hearNote(d, n.Progress)
	w.checkNote(d, n, before)
}

func (w *world) read(d, s *device, statements [partitions]statement, list, signed, byID set, budget int) {
	isHeeded := !w.isRevoked(d.log, s.id)
	for p := range partitions {
		if own := (signed & w.by[d.id] & w.in[p]).last() &^ d.log; own != 0 && isHeeded && statements[p].isMade {
			statements[p].own, w.isDisturbed = own, true
			w.rules.regain(d, p)
		}
	}
	for p, statement := range statements {
		if statement.isMade && isHeeded {
			w.noteLink(d, s, p, statement.own)
			w.rules.hear(d, s.id, p, statement)
		}
	}
	w.save(d, (w.pastOf(list&^w.cancelled(d.log|list)) &^ d.log).first(budget))
	if budget != uncut || d.isBehind || !isHeeded || w.isRevoked(d.log, s.id) {
		return
	}
	for p, statement := range statements {
		if statement.isMade {
			w.save(d, w.rules.ask(w, d, p, byID))
		}
	}
	for p, statement := range statements {
		if statement.isMade && !d.isBehind {
			w.noteLevel(d, s, p, statement.follows && (s.id == liar || w.keepsUp(s, p)))
			w.rules.level(d, s.id, p, statement)
		}
	}
	w.save(d, 0)
}

// lie has the liar say and send whatever some random bits choose.
func (w *world) lie(d *device, seed uint64) {
	s, dice := &w.devices[liar], rand.New(rand.NewPCG(seed, 1))
	coin := func() bool { return dice.IntN(2) == 0 }
	ids := func(p int) set {
		return []set{0, fake, w.heads(s.log, p), set(dice.Uint64()) & w.in[p]}[dice.IntN(4)]
	}
	var statements [partitions]statement
	var list set
	for p := range w.wants(d).all() {
		statements[p] = statement{true, coin(), coin(), seed%2 == 0, ids(p), ids(p), 0}
		list |= w.pastOf(s.log & w.in[p] & set(dice.Uint64()))
	}
	w.hasLied = true
	if notes := w.signed[d.id]; len(notes) > 0 {
		w.handBack(d, notes[seed%uint64(len(notes))])
	}
	w.read(d, s, statements, list, list|s.log&set(dice.Uint64()), list, []int{0, 1, uncut, uncut}[dice.IntN(4)])
}

func (w *world) sign(d *device, o operation) {
	mayWrite := w.follows(d).has(o.partition) && !w.isRevoked(d.log, d.id) && w.rules.mayWrite(w, d, o.partition)
	if len(w.ops) == mostOps || d.log == 0 || d.room != roomForAll || !mayWrite {
		return
	}
	w.checkWrite(d, o.partition)
	o.author = d.id
	o.past = w.pastOf(w.history(d.log, root) | w.history(d.log, o.partition) | (d.log & w.by[d.id] & w.in[o.partition]).last())
	if o.kind == opening {
		w.noteOpened(d)
	}
	w.rules.wrote(d, o)
	w.save(d, w.add(o))
}

// mayCut reports whether a device would make a keep-all cut, or a stricter policy, over some partitions.
func (w *world) mayCut(d *device, over scope) bool {
	for p := range (over & w.follows(d)).all() {
		if !w.rules.mayCut(w, d, p) {
			return false
		}
	}
	return w.followsAll(d)
}

func (w *world) export(s, reader *device) *file {
	f, readable, held := &file{writer: s.id, madeFor: -1, writerHad: s.log}, everything, set(0)
	if reader != nil {
		f.madeFor, readable, held = reader.id, granted[reader.id], reader.log
	}
	if s.log == 0 || reader != nil && w.isRevoked(s.log, reader.id) {
		return nil
	}
	f.statements, _ = w.say(s, readable)
	for p := range readable.all() {
		f.ops |= s.log & w.in[p] &^ held
		f.testimony[p] = w.testimonyOf(s, p)
	}
	w.files = append(w.files, f)
	return f
}

// load reports whether the file was read to its end, and saved.
func (w *world) load(d *device, f *file, budget int) (hasEnded bool) {
	var ops set
	for p := range w.wants(d).all() {
		ops |= f.ops & w.in[p]
	}
	come := w.grounded(d.log|(ops&^d.log).first(budget)) &^ d.log
	for p := range partitions {
		if come&w.by[d.id]&w.in[p] != 0 {
			w.isDisturbed = true
			w.rules.regain(d, p)
		}
	}
	for p := range w.wants(d).all() {
		if f.statements[p].isMade {
			w.noteSource(d, f.writer, p, f.testimony[p], d.log&w.in[p] == 0)
		}
	}
	endImport := w.rules.beginImport(w, d, f)
	if hasEnded = w.save(d, come) && budget == uncut; hasEnded {
		w.noteFile(d, f)
		endImport()
		w.save(d, 0)
	}
	return hasEnded
}

func (w *world) damage(d *device, nth int, how start) {
	if d.log == 0 {
		return
	}
	w.setRoom(d, roomForAll) // A repair waits for room.
	lost := d.log.first(d.log.count() - nth%d.log.count()).last()
	kept := w.grounded(d.log &^ lost)
	d.log, d.salvage = kept, d.salvage|d.log&^kept&^lost
	w.noteDamage(d, how)
	w.restart(d, how)
}

func (w *world) narrow(d *device, to scope) {
	w.forgetUnsaved(d)
	for p := range (w.wants(d) &^ to).all() {
		w.noteLeft(d, p)
	}
	d.narrowing = to
	w.restart(d, ordinary)
}

func (w *world) drop(d, keeper *device, p int) {
	needed := w.history(d.log, p) | d.log&w.in[p]&w.by[d.id]
	isConfirmed := w.follows(keeper).has(p) && needed&^keeper.log == 0
	if d.narrowing.has(p) || d.log&w.in[p] == 0 || !isConfirmed || !w.rules.answers(w, d) || d.salvage != 0 || d.room == noRoom {
		return
	}
	w.rules.drop(w, d, p)
	d.log &^= w.in[p]
	w.restart(d, ordinary)
}

func (w *world) accept(d *device, givesUp bool) {
	if d.log == 0 {
		return
	}
	w.forgetUnsaved(d)
	w.noteAccepted(d, givesUp)
	w.rules.start(w, d, ordinary)
	w.rules.accept(d, givesUp)
	w.save(d, 0)
}

// An event means something in any state, if only nothing, so a story can be shrunk by leaving events out.
type event struct {
	verb      string
	a, b      int // devices
	partition int
	n         int // how far a transfer gets, which operation decays, or a lie's seed
}

func (e event) isLie() bool { return e.n > uncut }

func (w *world) play(e event) {
	d, other, p := &w.devices[e.a], &w.devices[e.b], e.partition
	before := w.service(d)
	w.events++
	switch e.verb {
	case "writes":
		w.sign(d, operation{partition: p})
	case "reads":
		if e.isLie() {
			w.lie(d, uint64(e.n))
		} else if d != other {
			w.link(d, other, e.n)
		}
	case "restarts":
		w.forgetUnsaved(d)
		w.restart(d, ordinary)
	case "fills its disk":
		w.setRoom(d, noRoom)
	case "has no room for its log":
		w.setRoom(d, roomForFloor)
	case "makes room":
		w.setRoom(d, roomForAll)
	case "backs up":
		backup := *d
		w.forgetUnsaved(&backup)
		backup.room = roomForAll
		w.backups[e.a], w.backedUp[e.a] = &backup, w.momentOf(d)
	case "is restored", "is rolled back unawares":
		if backup := w.backups[e.a]; backup != nil && e.verb == "is restored" {
			*d = *backup
			w.noteRestored(d)
			w.restart(d, copied)
		} else if backup != nil {
			*d = *backup
			w.noteRolledBack(d)
			w.restart(d, ordinary)
		}
	case "is wiped":
		*d = device{id: e.a, narrowing: d.narrowing, truth: newTruth()}
		w.noteRestored(d)
		w.restart(d, wiped)
	case "is damaged":
		w.damage(d, e.n, cut)
	case "is damaged with its index":
		w.damage(d, e.n, cutWithoutIndex)
	case "is damaged with its floor":
		w.damage(d, e.n, floorLost)
	case "exports":
		w.export(d, nil)
	case "imports an earlier file":
		if len(w.files) > 0 {
			w.load(d, w.files[(e.b+p)%len(w.files)], e.n)
		}
	case "imports all of":
		if f := w.export(other, nil); f != nil {
			w.load(d, f, e.n)
		}
	case "imports the rest from":
		if f := w.export(other, d); f != nil && d != other && w.load(d, f, e.n) {
			w.checkFile(d, other)
		}
	case "follows only":
		w.narrow(d, 1<<root|1<<p)
	case "follows all":
		w.narrow(d, everything)
	case "drops":
		w.drop(d, other, p)
	case "accepts", "gives up":
		w.accept(d, e.verb == "gives up")
	case "opens the east":
		if w.followsAll(d) && w.ranks[e.a] < 2 && w.openings == 0 {
			w.sign(d, operation{kind: opening})
		}
	case "revokes":
		if w.outranks(e.a, e.b) && w.mayCut(d, granted[e.b]) {
			w.sign(d, operation{kind: revocation, target: e.b, keeps: d.log})
		}
	case "revokes all work of":
		if w.outranks(e.a, e.b) {
			w.sign(d, operation{kind: revocation, target: e.b})
		}
	case "withdraws":
		for i := range w.standing(d.log).last().all() {
			w.sign(d, operation{kind: withdrawal, target: i})
		}
	case "tightens a policy":
		if p != root && w.mayCut(d, everything) {
			w.sign(d, operation{kind: policy, target: p, keeps: d.log})
		}
	}
	w.checkService(d, e, before)
}

func (e event) String() string {
	s, p := deviceNames[e.a]+" "+e.verb, partitionNames[e.partition]
	switch e.verb {
	case "reads", "imports all of", "imports the rest from", "imports an earlier file":
		if e.verb != "imports an earlier file" {
			s += " " + deviceNames[e.b]
		}
		if e.isLie() {
			return fmt.Sprintf("%s (lie %d)", s, e.n)
		} else if e.n != uncut {
			return fmt.Sprintf("%s (cut after %d)", s, e.n)
		}
	case "writes", "follows only", "tightens a policy":
		return s + ": " + p
	case "drops":
		return s + " " + p + " on the word of " + deviceNames[e.b]
	case "revokes", "revokes all work of":
		return s + " " + deviceNames[e.b]
	case "is damaged", "is damaged with its index", "is damaged with its floor":
		return fmt.Sprintf("%s (%d from the end)", s, e.n)
	}
	return s
}
