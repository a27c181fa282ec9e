package coverage

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// version is the first byte of a floor's encoding. Version 1 ends after the rows. Version 3 has only more values and flags.
// Version 4 adds whether a list of keepers has come back, and what was given up. Version 5 adds the generation of the owner's last word.
const version = 5

const (
	flagAllOpen  = 1 << iota
	flagAccepted // Only version 1 sets it.
	flagGivenUp
	flagLostKeepers
)

const (
	flagOld = 1 << iota
	flagSkipped
	flagStalled
)

// listIsBack is the byte for Floor.isListBack. A saved 1 means the same as a 0.
const listIsBack = 2

// Encode gives the floor's durable state. Equal floors give equal bytes.
func (f *Floor) Encode() []byte {
	b := []byte{version, flagIf(f.isAllOpen, flagAllOpen) | flagIf(f.hasGivenUp, flagGivenUp) | flagIf(f.hasLostKeepers, flagLostKeepers)}
	b = codec.AppendInt(codec.AppendInt(b, f.generation), len(f.open))
	for _, partition := range slices.Sorted(maps.Keys(f.open)) {
		b = codec.AppendBytes(b, partition)
	}
	b = codec.AppendInt(f.other.append(b), len(f.rows))
	for _, partition := range slices.Sorted(maps.Keys(f.rows)) {
		b = f.rows[partition].append(codec.AppendBytes(b, partition))
	}
	b = codec.AppendInt(append(b, byte(f.spent)), len(f.keepers))
	for _, k := range f.meetings {
		b = append(append(b, k[:]...), byte(f.keepers[k].saved()))
	}
	b = appendIDs(append(b, flagIf(f.isListBack, listIsBack)), f.givenUp.toSave())
	return codec.AppendInt(b, f.waivedBefore)
}

func (r *row) append(b []byte) []byte {
	flags := flagIf(r.isOld, flagOld) | flagIf(r.isSkipped, flagSkipped) | flagIf(r.isStalled, flagStalled)
	b = codec.AppendInt(append(b, byte(r.fill), flags), len(r.claims))
	for _, c := range r.claims {
		b = append(append(codec.AppendInt(b, int(c.kind)), flagIf(c.isOwn, 1)), c.source[:]...)
		b = appendIDs(b, c.ids)
	}
	return b
}

// A Former is what a folder said of its completeness before it had a floor.
type Former struct {
	Filled     []string // the partitions whose first downloads were over
	Unfinished []string // those of which it held a part
	Left       []string // the groups that it had left out or dropped

	// IsWaiting is set if it did not answer, and IsOld if its key may have had more. Neither holds for the Vouched groups, or then for the root.
	IsWaiting, IsOld bool
	Vouched          []string
}

// Derive returns the floor that a Former amounts to. The caller calls Refresh next.
func Derive(log Log, former Former) *Floor {
	f := New(log)
	f.isAllOpen, f.other.isOld = !former.IsWaiting, former.IsOld
	for _, group := range former.Vouched {
		for _, partition := range []string{Root, group} {
			f.editRow(partition).isOld, f.open[partition] = false, true
		}
	}
	for _, partition := range former.Filled {
		f.editRow(partition).fill = filled
	}
	for _, partition := range slices.Concat(former.Left, former.Unfinished) {
		f.editRow(partition).fill = unfilled
	}
	for _, partition := range former.Unfinished {
		f.NoteUnfinished(partition)
	}
	f.revision++
	return f
}

// Decode returns the floor that Encode has saved, as a new run begins with it. The caller calls Refresh next.
func Decode(log Log, encoded []byte) (*Floor, error) {
	f, reader := New(log), codec.NewReader(encoded)
	r := &reader
	found := r.Byte()
	if found < 1 || found > version {
		r.Failf("its version is %d", found)
	}
	flags := r.AtMost(flagAllOpen|flagAccepted|flagGivenUp|flagLostKeepers, "its flags")
	f.isAllOpen, f.hasGivenUp, f.hasLostKeepers = flags&flagAllOpen != 0, flags&flagGivenUp != 0, flags&flagLostKeepers != 0
	f.generation = r.Uvarint()
	for range r.Count(math.MaxInt32, 1, "the number of open partitions") {
		f.open[string(r.Bytes(limit.NameBytes, "a partition's name"))] = true
	}
	f.other = readRow(r)
	for range r.Count(math.MaxInt32, 4, "the number of rows") {
		partition := string(r.Bytes(limit.NameBytes, "a partition's name"))
		f.rows[partition] = readRow(r)
	}
	if found == 1 {
		f.upgradeKinds()
	} else {
		f.readWordsAndKeepers(r)
	}
	if found >= 4 {
		f.isListBack = r.AtMost(listIsBack, "the mark of a list of keepers") == listIsBack
		f.givenUp.add(readIDs(r, mostGivenUp), false)
	}
	if found >= 5 {
		f.waivedBefore = r.Uvarint()
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("reading the floor: %w", err)
	}
	return f, nil
}

// upgradeKinds reads version 1, in which the value of doubted stood for a loss that another member had excused.
func (f *Floor) upgradeKinds() {
	for r := range f.everyRow() {
		for _, c := range r.take(ofKind(doubted)) {
			r.add(origin{kind: accepted, isOwn: c.isOwn}, c.ids...)
		}
	}
}

func (f *Floor) readWordsAndKeepers(r *codec.Reader) {
	f.spent = Words(r.AtMost(uint64(Accepts|GivesUp), "the owner's words"))
	for range r.Count(math.MaxInt32, len(op.Key{}), "the number of keepers") {
		var k op.Key
		if r.Fill(k[:]); f.isKeeper(k) {
			r.Failf("it lists a keeper twice")
		}
		f.keepers[k] = inquiry(r.AtMost(uint64(met), "an inquiry"))
		f.meetings = append(f.meetings, k)
	}
}

func readRow(r *codec.Reader) *row {
	read := &row{fill: fill(r.AtMost(uint64(lapsed), "a fill"))}
	flags := r.AtMost(flagOld|flagSkipped|flagStalled, "a row's flags")
	read.isOld, read.isSkipped, read.isStalled = flags&flagOld != 0, flags&flagSkipped != 0, flags&flagStalled != 0
	if read.fill == stalled {
		read.fill, read.isStalled = unfilled, true
	}
	for range r.Count(math.MaxInt32, 3, "the number of claims") {
		o := origin{kind: kind(r.AtMost(uint64(relayed), "a kind")), isOwn: r.AtMost(1, "the mark of own writes") == 1}
		r.Fill(o.source[:])
		ids := readIDs(r, math.MaxInt32)
		if o.kind&doubts != 0 { // Earlier builds made a doubt of the source's key, where they had no room for a name.
			ids = slices.DeleteFunc(ids, func(id op.ID) bool { return id == op.ID(o.source) && id != Unnamed })
		}
		read.add(o, ids...)
	}
	return read
}
