package oplog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// SalvageFile is the export file in which Open puts the operations that it cuts from a damaged log. The file exists from before the
// cut, even if empty, and further damage only adds operations, perhaps twice. The log's owner imports the file once the lost parents
// are back, and then removes it.
const SalvageFile = "salvage"

// salvageIDs is scratch space: the ids of the rebuilt operations, by position.
const salvageIDs = "salvage.ids"

// Damage is what Open found when saved operations were missing or corrupt.
type Damage struct {
	Offset   int64 // where the file was cut
	Kept     Pos   // how many operations the log still has
	Had      Pos   // how many it had saved, at least
	Salvaged int   // how many of those cut are in SalvageFile
	// Needs is zero, unless the disk was too full for the cut. The log then saves nothing,
	// and must be opened again once about that many bytes are free.
	Needs int64
}

func (d *Damage) String() string {
	if d.Needs > 0 {
		return fmt.Sprintf("%s is damaged at byte %d, after %d of at least %d operations, and its repair needs %d free bytes",
			logFile, d.Offset, d.Kept, d.Had, d.Needs)
	}
	return fmt.Sprintf("%s was damaged and has been cut at byte %d: of at least %d operations, %d were kept and %d salvaged",
		logFile, d.Offset, d.Had, d.Kept, d.Salvaged)
}

// Damage is what Open had to cut from the log, or nil.
func (l *Log) Damage() *Damage { return l.damage }

// salvage durably saves all that is sound beyond the end of the replay. No peer need have any of it, so a full disk is a failure.
func (r *recovery) salvage() error {
	s := r.newSalvager(r.framesBeyondDamage)
	s.had = r.damage.Had
	if err := s.save(); err != nil {
		return fmt.Errorf("%s is damaged after operation %d, and what follows could not be set aside: %w", logFile, r.saved, err)
	}
	r.damage.Salvaged = s.count
	return nil
}

// lesserFiles is room for what a cut writes beside the salvage.
const lesserFiles = 2 << 20

// roomToCut is a little more than the salvage takes, with all else that a cut writes.
func (r *recovery) roomToCut() int64 {
	const perRecord = 256 // for the header of its operation, its frame and its place in salvageIDs
	room := int64(lesserFiles)
	if r.sectors.hides(r.end) {
		room += r.end % r.opts.partBytes
	}
	// A failure only makes the estimate low.
	if found, _ := disk.Exists(r.fs, SalvageFile); found {
		_ = readSalvage(r.fs, func(earlier *disk.SectorReader) error {
			size, err := io.Copy(io.Discard, earlier)
			room += size
			return err
		})
	}
	_ = r.framesBeyondDamage(func(f frame) error {
		for p, b := range f.records() {
			record, _ := skimRecord(b, p, 0)
			room += int64(len(b) + record.ParentCount*idBytes + perRecord)
		}
		return nil
	})
	return room
}

// A salvager rebuilds operations from the good frames beyond damage.
type salvager struct {
	*recovery
	frames      func(visit func(frame) error) error
	before      Pos // the log supplies the ids up to this position, and the frames the rest
	from        Pos // the frames' operations before this one are in the log, and only supply their ids
	db          op.ID
	newKeys     map[Author]op.Key
	newContexts map[Context]context
	idFile      disk.File  // nil if only the device's own operations are rebuilt
	idCache     []cachedID // by position, modulo the length
	idErr       error      // a read of idFile has failed, so operations have been passed over

	out   io.Writer
	w     *opfile.Writer // made with the first operation, which tells the database
	loose *looseWriter   // made with the first loose record
	count int
	own   CutOwn
	had   Pos // how long the log has been, at least
	next  Pos // the operations before this one are salvaged, or noted as lost
}

// cachedIDs is the length of a salvager's idCache.
const cachedIDs = 1 << 14

type cachedID struct {
	id  op.ID
	pos Pos
}

func (r *recovery) newSalvager(frames func(visit func(frame) error) error) *salvager {
	s := &salvager{recovery: r, frames: frames, newKeys: map[Author]op.Key{}, newContexts: map[Context]context{}}
	s.had, s.next = r.saved, r.saved+1
	s.db, s.before = r.db, r.saved
	if r.saved == 0 {
		s.db = s.indexed(1).ID
	}
	return s
}

// save writes the salvage file, and before that is in place, the loose records and the record of which operations are the device's.
func (s *salvager) save() (err error) {
	if s.idFile, err = s.fs.Open(salvageIDs); err != nil {
		return err
	}
	defer s.fs.Remove(salvageIDs)
	defer s.idFile.Close()
	if err := s.idFile.Truncate(0); err != nil {
		return err
	}
	s.idCache = make([]cachedID, cachedIDs)
	return disk.Replace(s.fs, SalvageFile, func(out io.Writer) error {
		if err := s.fill(out); err != nil {
			return err
		}
		return s.addCutOwn(s.own)
	})
}

func (s *salvager) fill(out io.Writer) error {
	s.out = out
	// What an earlier salvage holds may descend from these, but not the reverse.
	err := s.frames(s.rescue)
	if err := s.endLoose(cmp.Or(err, s.idErr, s.Err())); err != nil {
		return err
	}
	s.noteLost(s.had + 1)
	if err := s.keepEarlier(); err != nil {
		return err
	}
	return cmp.Or(s.idErr, s.Err(), s.writer().Close())
}

// noteLost looks for the device's own among the operations that have been passed over before a position.
func (s *salvager) noteLost(end Pos) {
	for ; s.next < min(end, s.had+1); s.next++ {
		e, had := s.indexed(s.next), s.hadAt(s.next)
		switch {
		case had.IsOwn && had.ID != e.ID:
			s.own.Branch = appendLatest(s.own.Branch, had.ID) // Its mark is lost.
		case had.IsOwn || e.ID != (op.ID{}) && s.keyOf(e.Author) == s.opts.Own:
			s.noteBranch(e.ID, e.Mark)
		}
	}
}

// noteBranch is told of each operation of the device's that is cut.
func (s *salvager) noteBranch(id op.ID, mark Mark) {
	if s.opts.IsOnOwnBranch != nil && s.opts.IsOnOwnBranch(mark) {
		s.own.Branch = appendLatest(s.own.Branch, id)
	}
}

func (s *salvager) writer() *opfile.Writer {
	if s.w == nil {
		s.w = opfile.NewWriter(s.out, s.db)
	}
	return s.w
}

func (s *salvager) write(o *op.Op) error {
	s.db = cmp.Or(o.DB, o.ID)
	return s.writer().Write(o)
}

func (s *salvager) rescue(f frame) error {
	if f.count() > 0 {
		s.noteLost(f.first())
	}
	for p, b := range f.records() {
		o := s.rebuild(b, p)
		if o == nil {
			s.noteLost(p + 1)
			if err := s.keepLoose(b, p); err != nil {
				return err
			}
			continue
		}
		s.next = max(s.next, p+1)
		s.idCache[int(p)%len(s.idCache)] = cachedID{o.ID, p}
		if _, err := s.idFile.WriteAt(o.ID[:], s.idOffset(p)); err != nil {
			return err
		}
		if p < s.from {
			s.db = cmp.Or(o.DB, o.ID)
			continue
		}
		if err := s.write(o); err != nil {
			return err
		}
		s.count++
	}
	return nil
}

// rebuild returns the record's operation, or nil if too much of it is lost.
func (s *salvager) rebuild(b []byte, p Pos) *op.Op {
	record, err := decodeRecord(b, p, 0)
	if err != nil {
		return nil
	}
	if record.key != nil {
		s.newKeys[record.Author] = op.Key(record.key)
	}
	if record.spelt != nil {
		s.newContexts[record.Context] = *record.spelt
	}
	if record.isStandalone() {
		return s.rebuildOwn(&record, p)
	}
	key := s.keyOf(record.Author)
	if s.idFile == nil || key == (op.Key{}) || slices.ContainsFunc(record.Parents, func(p Pos) bool { return s.idOf(p) == op.ID{} }) {
		return nil
	}
	o, err := record.assemble(record.header(s.db, key, s.contextOf(record.Context)), s.idOf)
	if err != nil {
		return nil
	}
	// The old caches may be another log's, and then the id comes out wrong.
	if s.indexed(p).ID != o.ID {
		if _, err := op.Verify(o); err != nil {
			return nil
		}
	}
	return o
}

// rebuildOwn is rebuild for a record that depends on no other. That may be no record at all, but
// a value inside a torn one, so it must prove to be an operation of this database.
func (s *salvager) rebuildOwn(record *stored, p Pos) *op.Op {
	o, err := record.standalone()
	if err != nil || s.saved > 0 && cmp.Or(o.DB, o.ID) != s.DB() {
		return nil
	}
	if _, err := op.Verify(o); err != nil {
		return nil
	}
	if o.Author == s.opts.Own {
		s.noteBranch(o.ID, record.Mark)
	}
	if o.Author != s.opts.Own && s.wasSubmitted(o, record.Author, p) {
		s.own.Submitted = appendLatest(s.own.Submitted, o.ID)
	}
	return o
}

// wasSubmitted reports whether another file bears out that an operation of another key began
// on this device. A member can put any operation of its own in a value that imitates such a record.
func (s *salvager) wasSubmitted(o *op.Op, chain Author, p Pos) bool {
	if s.from != 0 { // The part was set aside for a bad sector, and the other files have moved on since.
		return true
	}
	known := s.KeyOf(chain)
	isVouchedFor := func(h local.Had) bool {
		isLaterInChain := Author(h.Chain) == chain && Pos(h.Position) > p && (known == o.Author || known == op.Key{})
		return h.IsOwn && (h.ID == o.ID || isLaterInChain)
	}
	return slices.ContainsFunc(s.oldHad, isVouchedFor) || s.indexed(p).ID == o.ID
}

// keyOf returns an author's key, or zero if every mention of it is lost.
func (s *salvager) keyOf(a Author) op.Key {
	key := cmp.Or(s.newKeys[a], s.KeyOf(a))
	if key == (op.Key{}) && s.old != nil && uint64(a) < uint64(s.old.keys.Len()) {
		return s.old.keys.Get(int(a)).key
	}
	return key
}

// contextOf returns a context, or zero if every mention of it is lost. The id then
// comes out wrong, and the record is loose.
func (s *salvager) contextOf(number Context) context {
	if c, known := s.newContexts[number]; known {
		return c
	}
	c, known := s.context(number)
	if !known && s.old != nil && uint64(number) < uint64(len(s.old.contexts)) {
		return s.old.contexts[number]
	}
	return c
}

func (s *salvager) idOffset(p Pos) int64 { return int64(p-s.before-1) * int64(idBytes) }

// idOf returns the id at p, or zero if it is lost.
func (s *salvager) idOf(p Pos) op.ID {
	if p <= s.before {
		return s.ID(p)
	}
	slot := &s.idCache[int(p)%len(s.idCache)]
	if slot.pos != p {
		*slot = cachedID{pos: p}
		n, err := s.idFile.ReadAt(slot.id[:], s.idOffset(p))
		if n < idBytes && !errors.Is(err, io.EOF) {
			s.idErr = err
		}
		if n < idBytes || slot.id == (op.ID{}) {
			slot.id = s.indexed(p).ID
		}
	}
	return slot.id
}

// indexed returns the entry that the old index has at p, or zero.
func (s *salvager) indexed(p Pos) Entry {
	number, place := locate(p)
	var raw rawBlock
	if s.readBlock(&raw, number) == nil {
		return raw.entry(place).Entry
	}
	if s.old != nil {
		if last, _ := locate(s.old.len); last == number {
			return s.old.lastBlock.entries[place].Entry
		}
	}
	return Entry{}
}

// keepEarlier carries over the operations of an earlier salvage file. If that is
// damaged too, it also keeps a copy, for a person to look at. If some of it cannot
// be read, it keeps the file itself, since that may be read another day.
func (s *salvager) keepEarlier() error {
	if found, err := disk.Exists(s.fs, SalvageFile); !found {
		return err
	}
	isSpoilt, isUnread, err := s.copyEarlier()
	if err != nil || !isSpoilt {
		return err
	}
	name, err := nameForDamaged(s.fs)
	if err != nil {
		return err
	}
	if !isUnread {
		return copySalvage(s.fs, name)
	}
	if err := copySalvage(s.fs, SalvageFile+keptSuffix); err != nil {
		return err
	}
	if err := s.fs.Rename(SalvageFile, name); err != nil {
		return err
	}
	if err := finishSettingAside(s.fs); err != nil { // The folder has no salvage file now, so a full disk must end the start too.
		return fmt.Errorf("set %s aside: %v", SalvageFile, err)
	}
	return nil
}

// copyEarlier writes the sound operations of the salvage file, and says what is wrong with the rest.
func (s *salvager) copyEarlier() (isSpoilt, isUnread bool, err error) {
	err = readSalvage(s.fs, func(sectors *disk.SectorReader) error {
		for earlier := opfile.NewSalvageReader(sectors); ; {
			o, err := earlier.Next()
			isSpoilt, isUnread = errors.Is(err, opfile.ErrMalformed), sectors.HasFailed()
			if isSpoilt || errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = s.write(o)
			}
			if err != nil {
				return err
			}
		}
	})
	return isSpoilt, isUnread, err
}

func readSalvage(folder disk.FS, read func(*disk.SectorReader) error) error {
	f, err := folder.Open(SalvageFile)
	if err != nil {
		return err
	}
	defer f.Close()
	sectors, err := disk.NewSectorReader(f)
	if err != nil {
		return err
	}
	return read(sectors)
}

func copySalvage(folder disk.FS, name string) error {
	return readSalvage(folder, func(sectors *disk.SectorReader) error {
		return disk.Replace(folder, name, func(w io.Writer) error {
			_, err := io.Copy(w, sectors)
			return err
		})
	})
}

// nameForDamaged is a name that is free for a damaged salvage file.
func nameForDamaged(folder disk.FS) (string, error) {
	names, err := folder.List()
	for n := 1; ; n++ {
		if name := fmt.Sprintf("%s.damaged.%d", SalvageFile, n); !slices.Contains(names, name) {
			return name, err
		}
	}
}
