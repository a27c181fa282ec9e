package oplog

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func sampleFile(f *testing.F, name string) []byte {
	h, folder := newHistory(1, 3), disktest.New()
	l := mustOpen(f, folder, tiny)
	for range 3 {
		h.stage(f, l, 3)
		check(f, h.sync(l))
	}
	check(f, l.Close())
	b, err := disk.ReadFile(folder, name)
	check(f, err)
	return b
}

// Whatever the file holds, the log opens, and all that it shows can be read.
func FuzzLogFile(f *testing.F) {
	f.Add(sampleFile(f, logFile)[logHeader:], true)
	f.Fuzz(func(t *testing.T, frames []byte, mendChecksums bool) {
		b := append(appendChecksum([]byte(logMagic), 0, 0), frames...)
		for at := logHeader; mendChecksums && at+frameHeader <= int64(len(b)); {
			fr := frame(b[at:])
			if !fr.plausible() || fr.size() > int64(len(fr)) {
				break
			}
			fr.seal(at, fr.received(), fr.isLast())
			at += fr.size()
		}
		folder := disktest.New()
		check(t, disk.WriteFile(folder, logFile, b))
		l := mustOpen(t, folder, tiny)
		for p, record := range l.Scan(1, l.Len()) {
			_, err := l.Assemble(p, record)
			check(t, err)
		}
		check(t, l.Err())
		expectLen(t, tiny, folder.Crash(nil), l.Len())
	})
}

func FuzzParents(f *testing.F) {
	f.Add([]byte{0x10, 0x9f, 0x03}, uint32(5000), uint8(3))
	f.Fuzz(func(t *testing.T, b []byte, p uint32, n uint8) {
		parents := make([]Pos, n%128)
		if !decodeParents(parents, b, Pos(p)) {
			return
		}
		backward := slices.Clone(parents)
		slices.Reverse(backward)
		equalLists(t, "Sort", p, new(bitmap.Sorter[Pos]).Sort(backward, Pos(p)).AppendTo(nil), parents)
		gaps := gapsOf(Pos(p), parents)
		if size, ok := sizeOfGaps(append(gaps, b...), len(parents)); !ok || size != len(gaps) {
			t.Fatalf("gaps of %d bytes are taken for %d", len(gaps), size)
		}
		decodeParents(backward, gaps, Pos(p))
		equalLists(t, "decodeParents", p, backward, parents)
	})
}

func FuzzCheckpoint(f *testing.F) {
	b := sampleFile(f, checkpointFile)
	f.Add(b[:len(b)-4])
	f.Fuzz(func(t *testing.T, b []byte) { decodeCheckpoint(appendChecksum(slices.Clip(b), 0, 0)) })
}
