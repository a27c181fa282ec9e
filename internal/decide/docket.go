package decide

import (
	"cmp"
	"hash/maphash"
	"slices"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A content is what a call asks for. Two devices of one caller, or a liar, can insert one call with different contents.
type content struct{ name, args string }

// A decision is one row of the table of decisions.
type decision struct {
	call
	content
	turn    int64
	outcome string
}

func (d decision) isUndo() bool { return d.outcome == decided.Undone || d.outcome == decided.Kept }

// A docket says which of a group's calls are due to be run or undone. That follows from the live inserts and the live decisions, and nothing else.
//
// A call is due while it has a live insert, and has no decision, has been undone, or has been refused for a content that no live insert has.
// An undoing is due while a call's last decision has confirmed a content that no live insert has. The zero docket is empty.
type docket struct {
	pending queue
	undos   []undo // by ascending turn

	records map[callKey]record
	// further has the contents of a call's live inserts that differ from the first.
	further map[callKey][]uint64
	inserts uint32 // how many calls have a live insert
}

// An undo is a confirmed decision that is to be undone.
type undo struct {
	call
	turn int64
	pos  replica.Pos
}

// A docket remembers every call of a group, so it keeps hashes in place of texts. No peer knows their seeds.
type callKey [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func (c call) key() callKey {
	return callKey{maphash.Comparable(seeds[0], c), maphash.Comparable(seeds[1], c)}
}

func (c content) hash() uint64 { return maphash.Comparable(seeds[0], c) }

// A standing is what a call's last decision has left.
type standing uint8

const (
	open     standing = iota // It has no decision, or has been undone.
	refused                  // Its last decision has changed nothing.
	undoable                 // It is confirmed.
	lasting                  // It is confirmed, and its procedure has no UNDO.
	kept                     // It is confirmed, and its UNDO has failed.
)

// A record is what a docket knows of one call.
type record struct {
	asked, answered uint64 // the contents of the first live insert, and of the last decision
	turn            int64  // of the last decision
	insertedAt      replica.Pos
	decidedAt       replica.Pos
	rank            uint32 // among the group's calls, by first live insert; zero if there is none
	standing        standing
}

// addInsert takes in a live insert of a call.
func (d *docket) addInsert(c call, asked content, pos replica.Pos) {
	key := c.key()
	known := d.records[key]
	switch hash := asked.hash(); {
	case known.rank == 0:
		d.inserts++
		known.rank, known.asked, known.insertedAt = d.inserts, hash, pos
	case !d.isAsked(key, known, hash):
		if d.further == nil {
			d.further = map[callKey][]uint64{}
		}
		d.further[key] = append(d.further[key], hash)
	}
	d.file(c, key, known)
}

// addDecision takes in a live decision, and reports whether the call's earlier decisions allow that one.
func (d *docket) addDecision(made decision, pos replica.Pos, l *decided.Layout) (isInOrder bool) {
	key, hash := made.key(), made.hash()
	known := d.records[key]
	if made.isUndo() {
		isInOrder = (known.standing == undoable || known.standing == lasting) && known.answered == hash
	} else {
		isInOrder = known.standing == open || known.standing == refused
	}
	d.dropUndo(made.call, known.turn)
	d.pending.remove(made.call)
	known.answered, known.turn, known.decidedAt = hash, made.turn, pos
	switch p := l.Procedure(made.name); {
	case made.outcome == decided.Undone:
		known.standing = open
	case made.outcome == decided.Refused:
		known.standing = refused
	case made.outcome == decided.Kept:
		known.standing = kept
	case p != nil && !p.HasUndo:
		known.standing = lasting
	default:
		known.standing = undoable
	}
	d.file(made.call, key, known)
	return isInOrder
}

func (d *docket) isAsked(key callKey, known record, hash uint64) bool {
	return known.rank != 0 && (known.asked == hash || slices.Contains(d.further[key], hash))
}

// file stores a record, and puts its call on the list that the rule gives, or on none.
func (d *docket) file(c call, key callKey, known record) {
	if d.records == nil {
		d.records = map[callKey]record{}
	}
	d.records[key] = known
	d.dropUndo(c, known.turn)
	switch isBacked := d.isAsked(key, known, known.answered); {
	case known.standing == undoable && !isBacked:
		place, _ := d.findUndo(known.turn)
		d.undos = slices.Insert(d.undos, place, undo{c, known.turn, known.decidedAt})
	case known.rank != 0 && (known.standing == open || known.standing == refused && !isBacked):
		d.pending.add(c, known.rank)
	default:
		d.pending.remove(c)
	}
}

func (d *docket) findUndo(turn int64) (place int, isFound bool) {
	return slices.BinarySearchFunc(d.undos, turn, func(u undo, turn int64) int { return cmp.Compare(u.turn, turn) })
}

func (d *docket) dropUndo(c call, turn int64) {
	if place, isFound := d.findUndo(turn); isFound && d.undos[place].call == c {
		d.undos = slices.Delete(d.undos, place, place+1)
	}
}

func (d *docket) isEmpty() bool { return d.pending.isEmpty() && len(d.undos) == 0 }

// next lists the jobs to do next, without their contents. The undoings come first, and the latest of those is first.
func (d *docket) next(most int) (jobs []job) {
	for _, u := range slices.Backward(d.undos[max(0, len(d.undos)-most):]) {
		jobs = append(jobs, job{call: u.call, source: u.pos, isUndo: true})
	}
	for _, c := range d.pending.next(most - len(jobs)) {
		jobs = append(jobs, job{call: c, source: d.records[c.key()].insertedAt})
	}
	return jobs
}
