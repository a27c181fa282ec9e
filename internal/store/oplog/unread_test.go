package oplog

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A badPart is a disk that cannot read one sector of one file of the log, under any name that it is given.
type badPart struct {
	disk.FS
	name   string
	sector int64
}

func (d *badPart) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && name == d.name {
		f = badFile{f, &badDisk{d.FS, d.sector, d.sector + sectorBytes}}
	}
	return f, err
}

func (d *badPart) Rename(from, to string) error {
	err := d.FS.Rename(from, to)
	if err == nil && from == d.name {
		d.name = to
	}
	return err
}

// Each sector in turn is unreadable for one run. Some frames begin in one file and end in the next.
func TestAnUnreadableSectorOfALogInPartsLosesNoOwnOperation(t *testing.T) {
	t.Parallel()
	options := tiny
	options.partBytes = sectorBytes
	h, whole := newHistory(1, 2), disktest.New()
	options.Own = h.signers[0].Key()
	l := mustOpen(t, whole, options)
	h.grow(t, l, 10)
	check(t, l.Close())
	for part := range l.end/sectorBytes + 1 {
		folder := whole.Kill()
		check(t, mustOpen(t, &badPart{folder, l.parts.partName(part), 0}, options).Close())
		kept := mustOpen(t, folder, options).Len()
		for _, p := range h.where(func(p Pos) bool { return p > kept && h.op(p).Author == options.Own }) {
			if !slices.Contains(salvaged(t, folder), h.op(p).ID) {
				t.Fatalf("part %d was unreadable for a while, and operation %d is lost", part, p)
			}
		}
		names, _ := folder.List()
		if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, ".unread.") }) {
			t.Fatalf("the folder still has %q", names)
		}
	}
}

// A sector is unreadable for a run, and other reads of the log's files fail at random, then and later.
func TestFlakyReadsAroundAnUnreadableSectorLoseNothing(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 8)
	for seed := range uint64(60) {
		folder, rng := s.folder.Kill(), rand.New(rand.NewPCG(seed, 0))
		removeCaches(t, folder)
		oneIn := 2 << rng.IntN(6)
		folder.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Read && rng.IntN(oneIn) == 0 {
				return disktest.ErrInjected
			}
			return nil
		})
		bad := &badPart{folder, logFile, rng.Int64N(s.frames[s.len()]/sectorBytes) * sectorBytes}
		for _, faulty := range []disk.FS{bad, bad, folder, folder} {
			if l, err := Open(faulty, tiny); err == nil {
				l.Close()
			}
		}
		folder.SetHook(nil)
		l := mustOpen(t, folder, tiny)
		s.prefix(l.Len()).compare(t, l)
		if l.Len() < s.len() {
			expectAmong(t, salvaged(t, folder), s.survivors(l.Len(), all))
		}
	}
}

func TestALogOfOneUnreadableSectorOpens(t *testing.T) {
	h, folder := newHistory(1, 2), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.stage(t, l, 1)
	check(t, h.sync(l))
	check(t, l.Close())
	overwriteCopies(t, folder)

	l = mustOpen(t, &badPart{folder, logFile, 0}, tiny)
	equal(t, "whether it is damaged", "", l.Damage() != nil, true)
	check(t, l.Close())
	mustOpen(t, folder, tiny)
	equal(t, "the operations salvaged once it can be read", "", len(salvaged(t, folder)), 1)
}

func TestAnUnreadLogOfAnotherVersionIsKept(t *testing.T) {
	folder := disktest.New()
	check(t, disk.WriteFile(folder, logFile, append(headerOf(earlierMagics[0]), make([]byte, 2*sectorBytes)...)))
	check(t, mustOpen(t, &badPart{folder, logFile, 0}, tiny).Close())
	mustOpen(t, folder, tiny)
	files, _ := listUnread(folder)
	equal(t, "the files that are set aside", "", len(files), 1)
}

// A sector begins to fail in the middle of a start, perhaps when some of it has been replayed, and is sound again later.
func TestASectorThatFailsAfterItWasReadLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 8)
	for sector := int64(0); sector < 4*sectorBytes; sector += sectorBytes {
		for first := 1; first <= 6; first++ {
			folder, reads := s.folder.Kill(), 0
			removeCaches(t, folder)
			faulty := &badDisk{FS: folder}
			folder.SetHook(func(c disktest.Call) error {
				if c != (disktest.Call{Kind: disktest.Read, Name: logFile}) {
					return nil
				}
				reads++
				if reads == first {
					faulty.from, faulty.to = sector, sector+sectorBytes
				}
				return nil
			})
			if l, err := Open(faulty, tiny); err == nil {
				l.Close()
			}
			folder.SetHook(nil)
			if l := mustOpen(t, folder, tiny); l.Len() < s.len() {
				expectAmong(t, salvaged(t, folder), s.survivors(l.Len(), all))
			}
		}
	}
}
