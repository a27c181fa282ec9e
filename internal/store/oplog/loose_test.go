package oplog

import (
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func removeIndex(t *testing.T, folder disk.FS) {
	check(t, errors.Join(folder.Remove(indexFile), folder.Remove(checkpointFile), folder.Sync()))
}

func hasLoose(folder disk.FS) bool {
	names, _ := folder.List()
	return slices.ContainsFunc(names, looseName.MatchString)
}

func fasten(t *testing.T, folder disk.FS, l *Log) (ops []*op.Op, loose Loose) {
	f := Fastener{Log: l.Snapshot(), Take: func(o *op.Op) error { ops = append(ops, o); return nil }}
	f.Find = func(prefix string) (id op.ID, _ error) {
		if found := l.FindPrefix(prefix); len(found) > 0 {
			id = l.ID(found[0])
		}
		return id, l.Err()
	}
	loose, err := f.Run(folder)
	check(t, err)
	return ops, loose
}

// repair has a peer bring only the operations of the damaged frames, each as soon as its parents are back, and the latest first.
// It fails unless the folder then supplies all the others.
func (s *specimen) repair(t *testing.T, folder *disktest.FS, l *Log, hit ...Pos) {
	t.Helper()
	sound, atHand := s.survivors(0, all, hit...), salvaged(t, folder)
	latestFirst := s.where(all)
	slices.Reverse(latestFirst)
	for l.Len() < s.len() {
		ops, _ := fasten(t, folder, l)
		for _, o := range ops {
			atHand = append(atHand, o.ID)
		}
		before := l.Len()
		for _, p := range slices.Concat(latestFirst, s.where(all)) {
			it, o := s.at(p), s.op(p)
			var parents []Pos
			for _, id := range o.Parents {
				parents = append(parents, l.Find(id))
			}
			if (slices.Contains(atHand, o.ID) || !slices.Contains(sound, o.ID)) && l.Find(o.ID) == 0 && !slices.Contains(parents, 0) {
				l.Append(it.v, parents, it.mark, it.note)
			}
		}
		check(t, l.Sync(s.clock))
		if l.Len() == before {
			t.Fatalf("with damage at %v, only %d of %d operations came back", hit, l.Len(), s.len())
		}
	}
	if ops, loose := fasten(t, folder, l); len(ops) > 0 || loose.Waiting > 0 || hasLoose(folder) {
		t.Fatalf("with damage at %v, all is back, and loose records are left: %+v", hit, loose)
	}
	check(t, EndRepair(folder))
}

func TestEverySoundRecordComesBackThoughNoIndexNamesTheDamagedOnes(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 11)
	for p := Pos(1); p <= s.len(); p += 7 {
		folder, hit := s.flipped(p), []Pos{p}
		if other := p + Pos(s.rng.IntN(int(s.len()-p+1))); p%2 == 0 && s.frames[other] != s.frames[p] {
			folder.Flip(logFile, s.frames[other], 0)
			hit = append(hit, other)
		}
		removeIndex(t, folder)
		s.repair(t, folder, mustOpen(t, folder, tiny), hit...)
	}
}

// The first repair has put the operations in another order, and the journal has the stamps of both.
func TestLooseRecordsComeBackAfterAnEarlierRepair(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 12)
	late, early := s.len()*2/3, s.len()/8
	folder := s.flipped(late)
	l := mustOpen(t, folder, tiny)
	s.repair(t, folder, l, late)
	check(t, l.Close())
	overwriteCopies(t, folder)
	folder.Flip(logFile, s.frames[early], 0)
	removeIndex(t, folder)
	s.repair(t, folder, mustOpen(t, folder, tiny), early)
}

func TestLooseRecordsSurviveACrashDuringTheCut(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 13)
	p := s.len() * 2 / 3
	folder := s.flipped(p)
	removeIndex(t, folder)
	atEveryWrite(folder, func() {
		after := folder.Crash(s.rng)
		s.repair(t, after, mustOpen(t, after, tiny), p)
	})
	mustOpen(t, folder, tiny)
	equal(t, "some records are loose", "", hasLoose(folder), true)
}

func TestLooseRecordsThatNothingNamesAreKeptAndNotWaitedFor(t *testing.T) {
	t.Parallel()
	s := newSpecimen(t, 11)
	folder := s.flipped(s.len() / 4)
	removeCaches(t, folder)
	_, loose := fasten(t, folder, mustOpen(t, folder, tiny))
	equal(t, "Waiting", "", loose.Waiting, 0)
	equal(t, "the file is kept", "", hasLoose(folder), true)
}
