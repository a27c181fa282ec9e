package oplog

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A specimen is a saved log to damage copies of.
type specimen struct {
	*history
	folder *disktest.FS
	frames []int64 // the offset of each position's frame, and then the end
}

// newSpecimen makes a log whose journal has no copy of any frame.
func newSpecimen(t *testing.T, seed uint64) *specimen {
	s := newFreshSpecimen(t, seed)
	overwriteCopies(t, s.folder)
	return s
}

// overwriteCopies has the journal go through a whole lap, as later saves would.
func overwriteCopies(t *testing.T, folder disk.FS) {
	j, err := local.Open(folder, tiny.Journal)
	check(t, err)
	for range tiny.Journal.LapBytes/64 + 1 {
		check(t, j.Put("filler", make([]byte, 64)))
	}
	check(t, errors.Join(j.Put("filler", nil), j.Close()))
}

// newFreshSpecimen makes a log that has just been closed.
func newFreshSpecimen(t *testing.T, seed uint64) *specimen {
	s := &specimen{history: newHistory(seed, 6), folder: disktest.New(), frames: []int64{0}}
	l := mustOpen(t, s.folder, tiny)
	s.grow(t, l, 14)
	for p := Pos(1); p <= s.len(); p++ {
		offset, _ := l.frameOf(p)
		s.frames = append(s.frames, offset)
	}
	s.frames = append(s.frames, l.end)
	check(t, l.Close())
	return s
}

// flipped is a copy with a bad bit in the frame that holds p.
func (s *specimen) flipped(p Pos) *disktest.FS {
	folder, size := s.folder.Kill(), s.frames[int(p)+slices.IndexFunc(s.frames[p:], func(o int64) bool { return o > s.frames[p] })]-s.frames[p]
	folder.Flip(logFile, s.frames[p]+s.rng.Int64N(min(size, 1<<s.rng.IntN(16))), s.rng.UintN(8))
	return folder
}

// survivors are the ids past kept, outside the frames of hit, that pass keep.
func (s *specimen) survivors(kept Pos, keep func(Pos) bool, hit ...Pos) (ids []op.ID) {
	for p := kept + 1; p <= s.len(); p++ {
		if keep(p) && !slices.ContainsFunc(hit, func(q Pos) bool { return s.frames[p] == s.frames[q] }) {
			ids = append(ids, s.op(p).ID)
		}
	}
	return ids
}

func all(Pos) bool                   { return true }
func (s *specimen) isOwn(p Pos) bool { return s.op(p).Author == tiny.Own }

// expectCut checks that the log was cut at the start of the Sync that held p.
func (s *specimen) expectCut(t *testing.T, l *Log, p Pos) {
	t.Helper()
	kept := Pos(len(s.where(func(q Pos) bool { return s.at(q).received < s.at(p).received })))
	if d := l.Damage(); d == nil || d.Kept != kept || d.Had != s.len() {
		t.Fatalf("damage at %d of %d was reported as: %v", p, s.len(), d)
	}
	s.prefix(kept).compare(t, l)
}

func expectAmong(t *testing.T, got, want []op.ID) {
	t.Helper()
	for _, id := range want {
		if !slices.Contains(got, id) {
			t.Fatalf("operation %s was not salvaged", id.Short())
		}
	}
}

func removeCaches(t *testing.T, folder disk.FS) {
	check(t, errors.Join(folder.Remove(indexFile), folder.Remove(checkpointFile)))
	removeJournal(t, folder)
}

func isJournal(name string) bool { return strings.HasPrefix(name, local.RecentFile) }

func removeJournal(t *testing.T, folder disk.FS) {
	names, err := folder.List()
	check(t, err)
	for _, name := range names {
		if isJournal(name) {
			check(t, folder.Remove(name))
		}
	}
	check(t, folder.Sync())
}

func TestABadBitLosesOnlyItsFrame(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 1)
	for p := Pos(1); p <= s.len(); p += 3 {
		folder := s.flipped(p)
		l := mustOpen(t, folder, tiny)
		s.expectCut(t, l, p)
		equal(t, "the salvage", p, salvaged(t, folder), s.survivors(l.Len(), all, p))
		equal(t, "Salvaged", p, l.Damage().Salvaged, len(s.survivors(l.Len(), all, p)))
		h := s.prefix(l.Len())
		h.grow(t, l, 3)
		expectIntact(t, folder.Crash(s.rng), h, h.len())
	}
}

func TestOwnOperationsAreSalvagedWithoutTheCaches(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 2)
	for p := Pos(1); p <= s.len(); p += 5 {
		folder := s.flipped(p)
		removeCaches(t, folder)
		l := mustOpen(t, folder, tiny)
		s.expectCut(t, l, p)
		for _, own := range s.where(func(q Pos) bool { return q > l.Len() && q != p && s.isOwn(q) }) {
			expectAmong(t, salvaged(t, folder), []op.ID{s.op(own).ID})
		}
	}
}

func TestALogIsNotCutUntilAllOfItsSalvageFits(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 3)
	folder := s.flipped(3)
	folder.SetLimit(folder.Used() + 10)
	before, _ := disk.ReadFile(folder, logFile)
	uncut := mustOpen(t, folder, tiny)
	s.expectCut(t, uncut, 3)
	h := s.prefix(uncut.Len())
	h.stage(t, uncut, 1)
	if err := h.sync(uncut); !disk.IsFull(err) || uncut.Damage().Needs == 0 {
		t.Fatalf("with no room at all, the damage is %v, and a Sync returned %v", uncut.Damage(), err)
	}
	check(t, uncut.Close())
	after, _ := disk.ReadFile(folder, logFile)
	equal(t, "the log is untouched", "", slices.Equal(before, after), true)

	for room := int64(1000); ; room += room / 4 {
		folder.SetLimit(folder.Used() + room)
		l := mustOpen(t, folder, tiny)
		if l.Damage().Needs == 0 {
			equal(t, "the salvage", "", slices.Compact(sortedIDs(salvaged(t, folder))), sortedIDs(s.survivors(l.Len(), all, 3)))
			return
		}
		check(t, l.Close())
		after, _ := disk.ReadFile(folder, logFile)
		equal(t, "the log is untouched", room, slices.Equal(before, after), true)
		equal(t, "the room that it asks for is more", room, l.Damage().Needs-lesserFiles > room, true)
	}
}

func sortedIDs(ids []op.ID) []op.ID { return slices.SortedFunc(slices.Values(ids), op.ID.Compare) }

func TestSalvageSurvivesCrashesAndMoreDamage(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 4)
	late, early := s.len()*2/3, s.len()/3
	folder := s.folder.Kill()
	for _, hit := range [][]Pos{{late}, {early, late}} {
		folder.Flip(logFile, s.frames[hit[0]], 0)
		atEveryWrite(folder, func() {
			for range 2 {
				after := folder.Crash(s.rng)
				l := mustOpen(t, after, tiny)
				s.prefix(l.Len()).compare(t, l)
				expectAmong(t, salvaged(t, after), s.survivors(l.Len(), all, hit...))
			}
		})
		l := mustOpen(t, folder, tiny)
		check(t, l.Close())
		equal(t, "the salvage", hit, salvaged(t, folder), s.survivors(l.Len(), all, hit...))
	}
}

func TestADamagedSalvageFileIsKept(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 5)
	folder := s.flipped(s.len() / 2)
	check(t, disk.WriteFile(folder, SalvageFile, []byte("precious")))
	mustOpen(t, folder, tiny)
	kept, err := disk.ReadFile(folder, SalvageFile+".damaged.1")
	check(t, err)
	equal(t, "the copy", "", string(kept), "precious")
}

func TestAShortenedLogIsReported(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 6)
	for _, p := range []Pos{1, s.len() / 2, s.len()} {
		folder := s.folder.Kill()
		f, err := folder.Open(logFile)
		check(t, errors.Join(err, f.Truncate(s.frames[p])))
		s.expectCut(t, mustOpen(t, folder, tiny), p)
	}
}

func TestCachesAreRebuilt(t *testing.T) {
	t.Parallel()
	s, other := newSpecimen(t, 7), newSpecimen(t, 8)
	if other.len() > s.len() {
		s, other = other, s
	}
	expectWhole := func(folder *disktest.FS) {
		l := mustOpen(t, folder, tiny)
		equal(t, "Damage", "", l.Damage(), nil)
		s.compare(t, l)
	}
	names, _ := s.folder.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == logFile }) {
		contents, _ := disk.ReadFile(s.folder, name)
		for range 15 {
			folder := s.folder.Kill()
			folder.Flip(name, s.rng.Int64N(int64(len(contents))), s.rng.UintN(8))
			expectWhole(folder)
		}
		foreign, _ := disk.ReadFile(other.folder, name)
		replacements := [][]byte{nil, contents[:len(contents)/2], foreign}
		if isJournal(name) { // Another folder's journal is no stale cache, but evidence of operations that this log lacks.
			replacements = replacements[:2]
		}
		for _, replacement := range replacements {
			folder := s.folder.Kill()
			check(t, disk.WriteFile(folder, name, replacement))
			expectWhole(folder)
		}
	}
	folder := s.folder.Kill()
	folder.Flip(logFile, 14, 1) // the header's version
	expectWhole(folder)
}

// In a log too large to check at startup, damage is found when it is read.
func TestDamageFoundLater(t *testing.T) {
	t.Parallel()
	s, large := newSpecimen(t, 9), tiny
	large.CheckBytes = 1
	const p = 3*blockEntries + 1
	names, _ := s.folder.List()
	inLog := func(f *disktest.FS) { f.Flip(logFile, s.frames[p]+frameHeader+20, 0) }
	inIndex := func(f *disktest.FS) { f.Flip(indexFile, int64(3*blockBytes+40), 0) }
	inRun := func(f *disktest.FS) {
		f.Flip(names[slices.IndexFunc(names, func(n string) bool { return strings.HasPrefix(n, runPrefix+"1-") })], 5, 0)
	}
	scrub := func(l *Log) {
		for next, err := Pos(1), error(nil); next <= l.Saved() && err == nil; {
			next, err = l.Snapshot().Scrub(next, 7)
		}
	}
	for name, c := range map[string]struct {
		damage func(*disktest.FS)
		touch  func(*Log)
		cut    bool
	}{
		"read":        {inLog, func(l *Log) { l.Read(p) }, true},
		"scan":        {inLog, func(l *Log) { l.Scan(1, l.Len())(func(q Pos, _ Record) bool { return q < p }) }, true},
		"scrub log":   {inLog, scrub, true},
		"scrub index": {inIndex, scrub, false},
		"entry":       {inIndex, func(l *Log) { equal(t, "Entry", p, l.Entry(p), Entry{}) }, false},
		"find":        {inRun, func(l *Log) { l.FindPrefix("") }, false},
	} {
		folder := s.folder.Kill()
		c.damage(folder)
		l := mustOpen(t, folder, large)
		check(t, l.Err())
		c.touch(l)
		if !errors.Is(l.Err(), ErrDamaged) || !errors.Is(l.Sync(0), ErrDamaged) {
			t.Fatalf("%s: Err is %v", name, l.Err())
		}
		check(t, l.Close())
		l = mustOpen(t, folder, large)
		if c.cut {
			s.expectCut(t, l, p)
		} else {
			s.compare(t, l)
		}
		if marked, _ := disk.Exists(folder, damagedFile); marked {
			t.Fatalf("%s: the log is still marked as damaged", name)
		}
	}
}

// A read that fails may succeed later, so it is no reason to cut anything.
func TestAnUnreadableLogIsNotCut(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 10)
	for n, err := 1, disktest.ErrInjected; err != nil; n++ {
		folder, reads := s.folder.Kill(), 0
		removeCaches(t, folder)
		folder.SetHook(func(c disktest.Call) error {
			if c == (disktest.Call{Kind: disktest.Read, Name: logFile}) {
				reads++
				if reads == n {
					return disktest.ErrInjected
				}
			}
			return nil
		})
		_, err = Open(folder, tiny)
		expectLen(t, tiny, folder.Kill(), s.len())
	}
}

// A badDisk cannot read part of the log until that has been cut off.
type badDisk struct {
	disk.FS
	from, to int64
}

type badFile struct {
	disk.File
	*badDisk
}

func (d *badDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if name == logFile {
		f = badFile{f, d}
	}
	return f, err
}

func (f badFile) Sync() error { return f.File.Sync() }

func (f badFile) ReadAt(b []byte, at int64) (int, error) {
	if at < f.to && at+int64(len(b)) > f.from {
		return 0, disktest.ErrInjected
	}
	return f.File.ReadAt(b, at)
}

func (f badFile) Truncate(size int64) error {
	if size <= f.from {
		f.from, f.to = 0, 0
	}
	return f.File.Truncate(size)
}

func TestAnUnreadableSectorIsDamage(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 8)
	end := s.frames[len(s.frames)-1]
	for from := int64(0); from < end; from += sectorBytes {
		folder := s.folder.Kill()
		if from+sectorBytes >= end {
			removeCaches(t, folder) // so nothing shows that the last Sync was saved
		}
		l, err := Open(&badDisk{folder, from, from + sectorBytes}, tiny)
		check(t, err)
		if l.Damage() == nil || l.end > max(from, logHeader) {
			t.Fatalf("a bad sector at %d of %d was reported as: %v", from, end, l.Damage())
		}
		s.prefix(l.Len()).compare(t, l)
		for _, own := range s.where(func(p Pos) bool { return s.isOwn(p) && s.frames[p] >= from+sectorBytes }) {
			expectAmong(t, salvaged(t, folder), []op.ID{s.op(own).ID})
		}
		expectLen(t, tiny, folder.Crash(nil), l.Len())
	}

	folder := s.folder.Kill()
	if _, err := Open(&badDisk{folder, 0, 1 << 40}, tiny); !errors.Is(err, disktest.ErrInjected) {
		t.Fatalf("with nothing readable, Open returned %v", err)
	}
	expectLen(t, tiny, folder, s.len())
}

// The sector cannot be read for the whole of one run, and is sound.
func TestOperationsInAnUnreadableSectorAreSalvagedOnceItCanBeRead(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 8)
	for from := int64(0); from < s.frames[len(s.frames)-1]; from += sectorBytes {
		folder := s.folder.Kill()
		expectAll := func(after *disktest.FS) {
			l := mustOpen(t, after, tiny)
			s.prefix(l.Len()).compare(t, l)
			if l.Len() < s.len() {
				expectAmong(t, salvaged(t, after), s.survivors(l.Len(), all))
			}
		}
		if from == 2*sectorBytes {
			atEveryWrite(folder, func() { expectAll(folder.Crash(s.rng)) })
		}
		check(t, mustOpen(t, &badDisk{folder, from, from + sectorBytes}, tiny).Close())
		folder.SetHook(nil)
		expectAll(folder)
		if files, _ := listUnread(folder); len(files) > 0 {
			t.Fatalf("%s is still there", files[0].name())
		}
	}
}

// The whole disk fails some reads in a row, and then works again.
func TestAPassingFaultOfTheDiskCutsNothing(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 10)
	for _, failures := range []int{3, 5, 6, 8, 13, 40} {
		for first := 1; first <= 12; first++ {
			folder, reads := s.folder.Kill(), 0
			removeCaches(t, folder)
			folder.SetHook(func(c disktest.Call) error {
				if c != (disktest.Call{Kind: disktest.Read, Name: logFile}) {
					return nil
				}
				reads++
				if first <= reads && reads < first+failures {
					return disktest.ErrInjected
				}
				return nil
			})
			if l, err := Open(folder, tiny); err == nil {
				check(t, l.Close())
			}
			expectLen(t, tiny, folder.Kill(), s.len())
		}
	}
}

// A power cut has taken the last Sync's receipt, and only the journal says that it was saved.
func TestABadBitInALastSyncWithNoReceiptIsNotTakenForATornWrite(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 3)
	lastSync := s.where(func(p Pos) bool { return s.at(p).received == s.at(s.len()).received })
	for _, p := range lastSync {
		for _, offset := range []int64{0, frameHeader - 1, frameHeader + s.rng.Int64N(int64(minRecord))} {
			folder := s.folder.Kill()
			check(t, errors.Join(folder.Remove(indexFile), folder.Remove(checkpointFile)))
			f, err := folder.Open(logFile)
			check(t, errors.Join(err, f.Truncate(s.frames[len(s.frames)-1])))
			folder.Flip(logFile, s.frames[p]+offset, s.rng.UintN(8))
			l := mustOpen(t, folder, tiny)
			if l.Damage() == nil {
				t.Fatalf("with a bad bit in operation %d, the last %d were dropped in silence", p, s.len()-l.Len())
			}
			expectAmong(t, salvaged(t, folder), s.survivors(l.Len(), s.isOwn, p))
		}
	}
}

// Three reads in a row fail just as the good beginning of the file is being copied.
func TestAFailedReadIsNotCopiedAsZerosWhenAFileIsSetAside(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 8)
	folder, failures := s.folder.Kill(), 0
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Truncate && strings.Contains(c.Name, keptSuffix) {
			failures = sectorTries
		}
		if c == (disktest.Call{Kind: disktest.Read, Name: logFile}) && failures > 0 {
			failures--
			return disktest.ErrInjected
		}
		return nil
	})
	if l, err := Open(&badDisk{folder, 4 * sectorBytes, 5 * sectorBytes}, tiny); err == nil {
		check(t, l.Close())
	}
	folder = folder.Kill()
	check(t, folder.Remove(checkpointFile))
	l := mustOpen(t, folder, tiny)
	expectAmong(t, salvaged(t, folder), s.survivors(l.Len(), all))
}

// The last operation's parent is too far back for the cache of ids, and no index is left.
func TestAFailedReadOfTheScratchFileLeavesNothingOutOfTheSalvage(t *testing.T) {
	t.Parallel()
	h, folder, options := newHistory(1, 0), disktest.New(), Options{Inline: true}
	l := mustOpen(t, folder, options)
	add := func(author int, prev Pos) {
		it := h.add(signer(author), prev, nil, op.Merge{})
		l.Append(it.v, it.parents, Mark{}, nil)
	}
	for author := range 3 {
		add(author, 0)
		check(t, h.sync(l))
	}
	add(3, 0)
	for range cachedIDs {
		add(3, h.len())
	}
	add(2, 3)
	check(t, h.sync(l))
	decayed, _ := l.frameOf(2)
	folder = folder.Kill()
	folder.Flip(logFile, decayed, 0)
	removeCaches(t, folder)

	folder.SetHook(func(c disktest.Call) error {
		if c == (disktest.Call{Kind: disktest.Read, Name: salvageIDs}) {
			return disktest.ErrInjected
		}
		return nil
	})
	if _, err := Open(folder, options); err == nil {
		expectAmong(t, salvaged(t, folder), []op.ID{h.op(h.len()).ID})
	}
}
