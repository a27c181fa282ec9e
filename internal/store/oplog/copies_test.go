package oplog

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// smallSaves saves 60 small operations, in saves that the journal copies, and gives each position's offset.
func smallSaves(t *testing.T, h *history, l *Log) (offsets map[Pos]int64) {
	offsets = map[Pos]int64{}
	for range 60 {
		it := h.add(h.signers[h.rng.IntN(len(h.signers))], 0, []Pos{h.len()}, row(20))
		l.Append(it.v, it.parents, it.mark, it.note)
		check(t, h.sync(l))
		offsets[h.len()], _ = l.frameOf(h.len())
	}
	return offsets
}

func TestDamageInTheLatestSavesLosesNothingAfterACleanStop(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(1, 3), disktest.New()
	l := mustOpen(t, folder, tiny)
	offsets := smallSaves(t, h, l)
	check(t, l.Close())
	for p, offset := range offsets {
		for name, spoil := range map[string]func(*disktest.FS){
			"a bad bit": func(f *disktest.FS) { f.Flip(logFile, offset+h.rng.Int64N(frameHeader+20), 0) },
			"zeros": func(f *disktest.FS) {
				file, _ := f.Open(logFile)
				_, err := file.WriteAt(make([]byte, sectorBytes), offset)
				check(t, errors.Join(err, file.Close()))
			},
			"a lost end": func(f *disktest.FS) {
				file, _ := f.Open(logFile)
				check(t, errors.Join(file.Truncate(offset), file.Close()))
			},
		} {
			damaged := folder.Kill()
			spoil(damaged)
			after := mustOpen(t, damaged, tiny)
			equal(t, "the operations kept and salvaged after "+name, p, int(after.Len())+len(salvaged(t, damaged)), int(h.len()))
		}
	}
}

func TestDamageThatARunningLogFindsIsMendedFromTheJournal(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(2, 3), disktest.New()
	l := mustOpen(t, folder, tiny)
	folder.Flip(logFile, smallSaves(t, h, l)[20]+frameHeader, 0)
	if _, err := l.Snapshot().Scrub(1, 100); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the scrub gave %v", err)
	}
	check(t, l.Close())
	l = mustOpen(t, folder, tiny)
	equal(t, "the damage", "", l.Damage(), (*Damage)(nil))
	h.compare(t, l)
}
