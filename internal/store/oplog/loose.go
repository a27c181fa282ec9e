package oplog

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"regexp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
)

// A record names its parents by position, and its key and context by number. If damage has taken what one of those stands for, the
// record is loose: it is sound, and cannot be made into an operation until the damaged one is back. A cut keeps such records in a file,
// with the journal's stamps for what they lack. The file is removed only once the log holds all its operations.

// looseTemp is a file of loose records while it is written. It is then named after its contents, so a cut that is repeated leaves one.
const loosePrefix, looseTemp = SalvageFile + ".loose.", SalvageFile + ".loose.tmp"

var looseName = regexp.MustCompile(`^` + regexp.QuoteMeta(loosePrefix) + `[0-9a-f]{12}$`)

// A looseRecord has a frame of the file to itself. Whatever was not known at the cut is zero.
type looseRecord struct {
	pos     Pos
	stamp   local.Stamp
	key     op.Key
	context context
	parents []op.ID // in the record's order; one that was not known is its stamp's PaddedID
	record  []byte
}

func (r *looseRecord) appendTo(b []byte) []byte {
	b = append(append(codec.AppendInt(b, r.pos), r.stamp[:]...), r.key[:]...)
	b = codec.AppendInt(r.context.appendTo(b), len(r.parents))
	for i := range r.parents {
		b = append(b, r.parents[i][:]...)
	}
	return append(b, r.record...)
}

func decodeLoose(b []byte) (r looseRecord, record stored, err error) {
	in := codec.NewReader(b)
	r.pos = readPosition(&in)
	in.Fill(r.stamp[:])
	in.Fill(r.key[:])
	r.context = readContext(&in)
	r.parents = make([]op.ID, in.AtMost(uint64(in.Len()/idBytes), "the number of parents"))
	for i := range r.parents {
		in.Fill(r.parents[i][:])
	}
	r.record = in.Take(in.Len())
	if in.Err() != nil {
		return r, record, in.Err()
	}
	record, err = decodeRecord(r.record, r.pos, 0)
	return r, record, err
}

// isPadded reports whether only the start of an id is known.
func isPadded(id op.ID) bool { return id == local.StampOf(op.Key{}, id).PaddedID() }

// A looseWriter makes a salvager's file of loose records.
type looseWriter struct {
	file     disk.File
	size     int64
	contents hash.Hash
	stamps   []local.Stamp // of the positions that are cut
	isExact  bool          // see local.Journal.StampsAfter
}

// keepLoose takes a record that could not be rebuilt.
func (s *salvager) keepLoose(b []byte, p Pos) error {
	record, err := decodeRecord(b, p, 0)
	isTorn := s.from == 0 && p > s.had
	if err != nil || record.isStandalone() || isTorn || p < s.from {
		return nil
	}
	if s.loose == nil {
		if err := s.beginLoose(); err != nil {
			return err
		}
	}
	r := looseRecord{pos: p, stamp: s.stampAt(p), key: s.keyOf(record.Author), context: s.contextOf(record.Context), record: b}
	for _, parent := range record.Parents {
		id, padded := s.idOf(parent), s.stampAt(parent).PaddedID()
		isOtherLogs := s.loose.isExact && parent > s.saved && local.StampOf(op.Key{}, id).PaddedID() != padded // The old index may be.
		if id == (op.ID{}) || isOtherLogs {
			id = padded
		}
		r.parents = append(r.parents, id)
	}
	w := s.loose
	f := addRecord(appendFrame(nil, 1, 0), 0, r.appendTo(nil))
	f = padFrame(f, 0, int(disk.Padding(s.fs, w.size+int64(len(f)))))
	frame(f).seal(w.size, 0, true)
	w.contents.Write(f)
	_, err = w.file.WriteAt(f, w.size)
	w.size += int64(len(f))
	return err
}

func (s *salvager) beginLoose() (err error) {
	w := &looseWriter{contents: sha256.New()}
	if s.from == 0 { // The journal no longer knows the positions in a part that was set aside.
		last := s.Entry(s.saved)
		w.stamps, w.isExact, err = s.journal.StampsAfter(uint64(s.saved), local.StampOf(s.KeyOf(last.Author), last.ID), int(s.had-s.saved))
	}
	if err == nil {
		w.file, err = s.fs.Open(looseTemp)
	}
	if err != nil {
		return err
	}
	s.loose = w
	return w.file.Truncate(0)
}

// stampAt is zero unless the journal has a stamp for that position, and the position is cut.
func (s *salvager) stampAt(p Pos) local.Stamp {
	if p <= s.saved || int(p-s.saved) > len(s.loose.stamps) {
		return local.Stamp{}
	}
	return s.loose.stamps[p-s.saved-1]
}

// endLoose makes the file of loose records durable, if there are any. After a failure it only gives the space back.
func (s *salvager) endLoose(failure error) error {
	w := s.loose
	if w == nil {
		return failure
	}
	err := failure
	if err == nil {
		err = w.file.Sync()
	}
	if err = errors.Join(err, w.file.Close()); err == nil {
		err = s.fs.Rename(looseTemp, loosePrefix+hex.EncodeToString(w.contents.Sum(nil)[:6]))
	}
	if err != nil {
		_ = s.fs.Remove(looseTemp)
		return err
	}
	return s.fs.Sync()
}

// Loose describes the loose records that wait for an operation to come back.
type Loose struct {
	Waiting int
	Groups  []string // those that they are known to be in
}

// A Fastener makes loose records into operations, as far as a log now has what they lack.
type Fastener struct {
	Log *Reader
	// Find returns the id of an operation of the log that begins with those hex digits, or zero.
	Find func(prefix string) (op.ID, error)
	// Take is given each operation that Log lacks, parents first. Its signature has not been checked.
	Take func(*op.Op) error

	loose    Loose
	ids      map[op.ID]op.ID     // by padded id; zero for an operation that is not back
	contexts map[Context]context // by their numbers in the log that was cut
}

// Run goes through the folder's loose records, and removes each file whose operations are all in Log.
func (f *Fastener) Run(folder disk.FS) (Loose, error) {
	names, err := folder.List()
	f.loose, f.ids = Loose{}, map[op.ID]op.ID{}
	for _, name := range names {
		if err != nil || !looseName.MatchString(name) {
			continue
		}
		var isAllBack bool
		if isAllBack, err = f.runFile(folder, name); err == nil && isAllBack {
			err = folder.Remove(name)
		}
	}
	return f.loose, err
}

func (f *Fastener) runFile(folder disk.FS, name string) (isAllBack bool, _ error) {
	file, err := folder.Open(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return false, err
	}
	isAllBack, f.contexts = true, map[Context]context{}
	sectors := &sectorReader{file: file, size: size, bad: map[int64]bool{}}
	frames := frameReader{file: sectors, end: size}
	err = frames.survivors(0, 0, func(frame frame) error {
		o, err := f.fasten(frame.record(1))
		if o != nil && f.Log.Find(o.ID) != 0 {
			return nil
		}
		if isAllBack = false; o != nil {
			return f.Take(o)
		}
		return err
	})
	return isAllBack && len(sectors.bad) == 0, cmp.Or(err, f.Log.Err())
}

// fasten returns the operation of a loose record, or nil. A record that no arrival can help does not count as waiting.
func (f *Fastener) fasten(b []byte) (*op.Op, error) {
	r, record, err := decodeLoose(b)
	if err != nil || r.stamp == (local.Stamp{}) || slices.Contains(r.parents, op.ID{}) {
		return nil, nil
	}
	padded := r.stamp.PaddedID()
	for i := range r.parents {
		if r.parents[i], err = f.complete(r.parents[i]); err != nil {
			return nil, err
		}
		if r.parents[i] == (op.ID{}) {
			f.ids[padded] = op.ID{}
			f.noteWaiting(&r)
			return nil, nil
		}
	}
	if o := f.assemble(&r, &record); o != nil {
		f.ids[padded] = o.ID
		return o, nil
	}
	// Its key or its context has yet to come back, unless the record is not the one that was saved at its position.
	id, err := f.complete(padded)
	if id == (op.ID{}) {
		f.noteWaiting(&r)
	}
	return nil, err
}

func (f *Fastener) noteWaiting(r *looseRecord) {
	f.loose.Waiting++
	if group := r.context.partition; group != "" && !slices.Contains(f.loose.Groups, group) {
		f.loose.Groups = append(f.loose.Groups, group)
	}
}

// complete returns the whole of an id that may be padded, or zero if its operation is not back.
func (f *Fastener) complete(id op.ID) (whole op.ID, err error) {
	if !isPadded(id) {
		return id, nil
	}
	whole, isKnown := f.ids[id]
	if !isKnown {
		whole, err = f.Find(hex.EncodeToString(id[:local.IDPrefixBytes]))
		f.ids[id] = whole
	}
	return whole, err
}

// assemble tries the keys and the contexts that the record may have, until the operation fits its stamp.
func (f *Fastener) assemble(r *looseRecord, record *stored) *op.Op {
	keys := []op.Key{r.key}
	if !r.stamp.FitsKey(r.key) {
		keys = nil
		for a := range Author(f.Log.Authors()) {
			if key := f.Log.KeyOf(a); r.stamp.FitsKey(key) && !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	parents, rest := op.AppendSorted(nil, r.parents), slices.Clone(record.Rest)
	likely := []context{cmp.Or(f.contexts[record.Context], r.context)}
	for _, contexts := range [][]context{likely, f.Log.contexts} {
		for _, c := range contexts {
			for _, key := range keys {
				o, err := op.Assemble(record.header(f.Log.DB(), key, c), parents, rest)
				if err == nil && local.StampOf(key, o.ID) == r.stamp {
					f.contexts[record.Context] = c
					return o
				}
			}
		}
	}
	return nil
}
