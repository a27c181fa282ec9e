package tables

import (
	"bytes"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Before a constraint is dropped, a founder deletes the rows that it hides, and writes the NULLs that it shows. Such an operation is a purge.
// A change of a purge is in vain, and no write, if by the present verdicts its writer would have seen the row or the reference.
// That rests only on the purge's past. So a purge is judged when it arrives, and again only when a verdict in its past has changed.

// _tw_vain has a bit for each change of the purges that have some in vain.
const (
	createPurges = `CREATE TABLE _tw_vain (position INTEGER PRIMARY KEY, places BLOB NOT NULL);`

	putVain    literal = `INSERT OR REPLACE INTO _tw_vain VALUES (?, ?)`
	removeVain literal = `DELETE FROM _tw_vain WHERE position = ?`
	getVain    literal = `SELECT position, places FROM _tw_vain`
)

// purges keeps out of the rows the changes that are in vain.
type purges struct {
	// all has every purge that has been folded, live or not. A checkpoint saves it.
	all bitmap.Set
	// unreviewed has those that have arrived, or may have another past, since the last review. A checkpoint saves it.
	unreviewed bitmap.Set
	// vain is what _tw_vain holds. It does not change while a step is being settled.
	vain map[Pos]places
}

// places is a set of an operation's changes, with a bit for each. It ends with no zero byte.
type places []byte

func (s places) has(place int) bool { return place/8 < len(s) && s[place/8]&(1<<(place%8)) != 0 }

func (s places) with(place int) places {
	s = append(s, make(places, max(place/8+1-len(s), 0))...)
	s[place/8] |= 1 << (place % 8)
	return s
}

func (p *purges) load(d *db) {
	d.each(getVain, func(row *sqlite3.Stmt) { p.vain[Pos(row.ColumnInt64(0))] = bytes.Clone(row.ColumnRawBlob(1)) })
}

// record is told of each operation that is new to the history.
func (p *purges) record(f *fold, o *rowsOp) {
	if o.time != op.AdjustmentTime || len(o.rows) == 0 || o.pos >= firstProvisional {
		return
	}
	if o.catalog.HasPurges() && o.rows[0].Settles == 0 && f.view.IsFounders(o.pos) {
		p.all, p.unreviewed = p.all.With([]Pos{o.pos}, nil), p.unreviewed.With([]Pos{o.pos}, nil)
	}
}

// doubtAfter is for when the rows of the operation at a position have come into effect, or gone out of it.
func (p *purges) doubtAfter(changed Pos) {
	p.unreviewed = p.unreviewed.With(purgesAfter(p.all, changed), nil)
}

func purgesAfter(all bitmap.Set, changed Pos) []Pos {
	return slices.DeleteFunc(slices.Collect(all.All()), func(purge Pos) bool { return purge <= changed })
}

// review decides which changes are in vain, in the log's order. No step may be open.
//
// Every purge that follows an unreviewed one is unreviewed too. A purge is judged by the rows' histories, so the step may stay open meanwhile.
func (p *purges) review(f *fold) {
	if p.unreviewed.Len() == 0 {
		return
	}
	source := newConflictSource(f)
	for pos := range p.unreviewed.All() {
		o := source.read(pos)
		if o == nil {
			return
		}
		var vain places
		for place := range o.rows {
			if f.standIn.closes(o.catalog.TableByNumber(o.rows[place].Table).ID) {
				continue // Nobody can read that table, and the rebuild judges the change.
			}
			if source.scan.IsInVain(new(source.changeAt(o, place))) {
				vain = vain.with(place)
			}
			source.trim()
		}
		if !bytes.Equal(vain, p.vain[pos]) && f.db.ok(f.log.Err()) {
			p.refold(f, o, vain)
			source.forget()
		}
	}
	f.settle()
	p.unreviewed = bitmap.Set{}
}

// refold makes just some changes of a purge the ones in vain.
func (p *purges) refold(f *fold, o *rowsOp, vain places) {
	former := p.vain[o.pos]
	if len(vain) == 0 {
		delete(p.vain, o.pos)
		f.db.exec(removeVain, op.Int(int64(o.pos)))
	} else {
		p.vain[o.pos] = vain
		f.db.exec(putVain, op.Int(int64(o.pos)), op.Blob(vain))
	}
	if f.own.Live(o.pos) {
		f.enqueueBut(o, cancel, func(place int) bool { return former.has(place) || !vain.has(place) })
		f.enqueueBut(o, apply, func(place int) bool { return !former.has(place) || vain.has(place) })
	}
	if f.stepFull() {
		f.settle()
	}
}
