package local

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var stories = flag.Uint64("stories", long.Count[uint64](60, 10), "how many seeded stories of faults the journal goes through")

const logName = "log"

var small = Options{LapBytes: 10 << 10, Answers: 12}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// contents is all that a journal should say, kept in the obvious way.
type contents struct {
	log      []byte
	length   uint64
	had      []Had
	answers  []Answer // the oldest first
	facts    map[string][]byte
	received map[op.ID]int64
	rewound  []op.ID // the operations that were saved before the last Rewind
}

func (c contents) clone() contents {
	return contents{slices.Clone(c.log), c.length, slices.Clone(c.had), slices.Clone(c.answers), maps.Clone(c.facts), maps.Clone(c.received), c.rewound}
}

// A story is a journal and its log, with random commits.
type story struct {
	t       *testing.T
	rng     *rand.Rand
	folder  *disktest.FS
	journal *Journal
	log     disk.File
	// saved is what has been committed. Tried is that and the last commit, which is running or has failed.
	saved, tried contents
	isDirty      bool // the log must be truncated
}

func newStory(t *testing.T, seed uint64) *story {
	s := &story{t: t, rng: rand.New(rand.NewPCG(seed, 7))}
	s.saved = contents{facts: map[string][]byte{}, received: map[op.ID]int64{}}
	s.tried = s.saved
	folder := disktest.New()
	must(0, disk.WriteFile(folder, logName, nil))
	s.open(folder)
	return s
}

func openWithLog(folder disk.FS) (*Journal, disk.File) {
	j := must(Open(folder, small))
	return j, j.Guard(must(folder.Open(logName)))
}

// open goes on from what a fault has left, in which the last commit may or may not count.
func (s *story) open(folder *disktest.FS) {
	s.t.Helper()
	s.folder = folder
	s.journal, s.log = openWithLog(folder)
	s.saved = s.expectEither(s.journal, s.log)
	s.tried, s.isDirty = s.saved, true
}

func (s *story) bytes(most int) []byte {
	b := make([]byte, 1+s.rng.IntN(1+s.rng.IntN(most)))
	for i := range b {
		b[i] = byte(s.rng.Uint32())
	}
	return b
}

// commit makes one random commit, which may fail.
func (s *story) commit() error {
	if s.isDirty {
		if err := s.log.Truncate(int64(len(s.saved.log))); err != nil {
			return err
		}
		s.tried = s.saved
		if err := s.log.Sync(); err != nil {
			return err
		}
		s.isDirty = false
	}
	s.tried = s.saved.clone()
	err := []func() error{s.save, s.save, s.save, s.save, s.save, s.put, s.put, s.markDropped, s.rewind}[s.rng.IntN(9)]()
	if err == nil {
		s.saved = s.tried
	}
	s.isDirty = s.isDirty || err != nil
	return err
}

func (s *story) save() error {
	c := &s.tried
	save := Save{Frames: s.bytes(3000)}
	c.log = append(c.log, save.Frames...)
	c.had = slices.DeleteFunc(c.had, func(Had) bool { return s.rng.IntN(2) == 0 })
	for range 1 + s.rng.IntN(3) {
		id, now := op.ID(append(s.bytes(1), append(fmt.Appendf(nil, "%07d", len(c.received)), make([]byte, 24)...)...)), s.rng.Int64N(1000)
		c.length++
		c.received[id] = now
		c.had = append(c.had, Had{Position: c.length, Partition: "north", ID: id, IsOwn: s.rng.IntN(2) == 0})
		save.Arrivals = AppendArrival(save.Arrivals, now, op.Key{}, id)
		if s.rng.IntN(2) == 0 {
			a := Answer{Key: RequestKey{byte(s.rng.IntN(30))}, Witness: id, Wrote: true, Outcome: s.rng.Uint32(), Warning: "w", Results: s.bytes(1 << s.rng.IntN(15))}
			save.Answers, c.answers = append(save.Answers, a), append(c.answers, a)
		}
	}
	save.Extent, save.Had = Extent{c.length, int64(len(c.log))}, c.had
	return s.journal.Save(save)
}

func (s *story) put() error {
	name, value := fmt.Sprint(s.rng.IntN(3)), s.bytes(1<<s.rng.IntN(15))
	if s.rng.IntN(4) == 0 {
		value = nil
	}
	s.tried.facts[name] = value
	return s.journal.Put(name, value)
}

func (s *story) markDropped() error {
	key := RequestKey{byte(s.rng.IntN(30))}
	for i := range s.tried.answers {
		s.tried.answers[i].IsDropped = s.tried.answers[i].IsDropped || s.tried.answers[i].Key == key
	}
	return s.journal.MarkDropped([]RequestKey{key})
}

func (s *story) rewind() error {
	c := &s.tried
	c.log, c.length, c.had, c.rewound = nil, 0, nil, slices.Collect(maps.Keys(c.received))
	s.isDirty = true
	return s.journal.Rewind(Rewind{})
}

// difference says how a journal differs from some contents, or is empty.
func (c contents) difference(j *Journal, log disk.File) string {
	got := make([]byte, len(c.log))
	if n, _ := log.ReadAt(got, 0); n < len(got) || !bytes.Equal(got, c.log) {
		return "the log's bytes differ"
	}
	if j.Extent() != (Extent{c.length, int64(len(c.log))}) || !slices.Equal(j.Had(), c.had) {
		return fmt.Sprintf("the extent is %v, and it had %v", j.Extent(), j.Had())
	}
	for _, name := range []string{"0", "1", "2"} {
		if !bytes.Equal(j.Get(name), c.facts[name]) {
			return "the fact " + name + " differs"
		}
	}
	isSeen := map[RequestKey]bool{}
	for i, want := range slices.Backward(c.answers) {
		got, isKnown := j.Answer(want.Key)
		mayBeForgotten := i < len(c.answers)-small.Answers
		if !isSeen[want.Key] && (isKnown || !mayBeForgotten) && !reflect.DeepEqual(got, want) {
			return fmt.Sprintf("answer %d of %d differs; it is known: %t", i, len(c.answers), isKnown)
		}
		isSeen[want.Key] = true
	}
	for key := range j.Witnesses() {
		if !isSeen[key] {
			return "it has an answer that was never given"
		}
	}
	times := must(j.FirstReceived(op.Key{}))
	for _, id := range c.rewound {
		if times.Of(id, 5000) != c.received[id] || times.IsInDoubt(c.received[id]) {
			return "a time of receipt is lost"
		}
	}
	if j.IsIncomplete() {
		return "it says that it is incomplete"
	}
	return ""
}

func (s *story) expectEither(j *Journal, log disk.File) contents {
	s.t.Helper()
	fromSaved := s.saved.difference(j, log)
	if fromSaved == "" {
		return s.saved
	}
	if fromTried := s.tried.difference(j, log); fromTried != "" {
		s.t.Fatalf("without the last commit, %s; with it, %s", fromSaved, fromTried)
	}
	return s.tried
}

func (s *story) expectSaved(folder disk.FS, after any) {
	s.t.Helper()
	if difference := s.saved.difference(openWithLog(folder)); difference != "" {
		s.t.Fatalf("after %v, %s", after, difference)
	}
}

func (s *story) commitSome(count int) {
	for range count {
		must(0, s.commit())
	}
}

func TestACrashAtAnyCallKeepsEveryCommitWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	s, rng := newStory(t, 1), rand.New(rand.NewPCG(1, 2))
	s.folder.SetHook(func(c disktest.Call) error {
		if c.Kind != disktest.Read {
			for _, left := range []*disktest.FS{s.folder.Crash(nil), s.folder.Crash(rng), s.folder.Crash(rng), s.folder.Kill()} {
				s.expectEither(openWithLog(left))
			}
		}
		return nil
	})
	s.commitSome(60)
	must(0, s.journal.Close())
}

// Calls fail, the disk fills, and the process is killed or the power cut at any call, over and over.
func TestNoCommitIsLostInARunOfFaults(t *testing.T) {
	t.Parallel()
	for seed := range *stories {
		s := newStory(t, seed)
		for range 25 {
			s.commitThroughAFault()
		}
	}
}

func (s *story) commitThroughAFault() {
	folder, failsOneIn, callsLeft := s.folder, 1+s.rng.IntN(60), s.rng.IntN(80)
	var left *disktest.FS
	var saved, tried contents
	if s.rng.IntN(4) == 0 {
		folder.SetLimit(folder.Used() + s.rng.Int64N(8000))
	}
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Read {
			return nil
		}
		if callsLeft--; callsLeft == -1 {
			left, saved, tried = []*disktest.FS{folder.Kill(), folder.Crash(s.rng)}[s.rng.IntN(2)], s.saved, s.tried
		}
		if s.rng.IntN(failsOneIn) == 0 {
			return disktest.ErrInjected
		}
		return nil
	})
	for left == nil {
		if s.commit() == nil && left == nil {
			s.expectSaved(folder.Crash(s.rng), "a power cut")
		}
	}
	s.saved, s.tried = saved, tried
	s.open(left)
	s.expectSaved(left.Crash(nil), "a start and a power cut")
}

func TestNoOneBadSectorLosesAnything(t *testing.T) {
	t.Parallel()
	const sector = 512
	for seed := range uint64(4) {
		s := newStory(t, seed)
		s.commitSome(40)
		for _, name := range must(s.folder.List()) {
			size := len(must(disk.ReadFile(s.folder, name)))
			for at := 0; at < size && name != logName; at += sector {
				folder := s.folder.Crash(nil)
				file := must(folder.Open(name))
				must(file.WriteAt(bytes.Repeat([]byte{byte(seed)}, min(sector, size-at)), int64(at)))
				must(0, file.Sync())
				s.expectSaved(folder, fmt.Sprint("a bad sector in ", name, " at ", at))
			}
		}
	}
}

// Each start mends the copy of the facts that is lost, so that it can stand in for the other.
func TestEachCopyOfTheFactsMayBeLostInTurn(t *testing.T) {
	s := newStory(t, 2)
	for _, name := range slices.Repeat([]string{"journal.facts", "journal.facts.copy"}, 2) {
		s.commitSome(20)
		folder := s.folder.Kill()
		must(0, folder.Remove(name))
		s.open(folder)
	}
}

// An unreadableFS fails every read of the files whose names it is told of.
type unreadableFS struct {
	disk.FS
	isBad func(name string) bool
}

type unreadableFile struct{ disk.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, disktest.ErrInjected }

func (f unreadableFS) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	if f.isBad(name) {
		file = unreadableFile{file}
	}
	return file, err
}

func TestTheLossOfBothCopiesIsNeverSilent(t *testing.T) {
	s := newStory(t, 3)
	s.commitSome(40)
	must(0, errors.Join(s.journal.Put("a", isSet), s.journal.Put("b", []byte("lost")), s.journal.Put("c", isSet)))
	flip := func(folder *disktest.FS, name string, find func([]byte, []byte) int, text []byte) {
		folder.Flip(name, int64(find(must(disk.ReadFile(folder, name)), text)), 0)
	}
	for name, damage := range map[string]func(*disktest.FS) disk.FS{
		"the recent file is removed": func(f *disktest.FS) disk.FS { return must(f, f.Remove(RecentFile)) },
		"the recent file is unreadable": func(f *disktest.FS) disk.FS {
			return unreadableFS{f, func(name string) bool { return name == RecentFile }}
		},
		"a recent commit decays": func(f *disktest.FS) disk.FS {
			flip(f, RecentFile, bytes.Index, []byte("lost"))
			flip(f, RecentFile, bytes.LastIndex, []byte("lost"))
			return f
		},
		"the facts are removed": func(f *disktest.FS) disk.FS {
			return must(f, errors.Join(f.Remove("journal.facts"), f.Remove("journal.facts.copy")))
		},
		"a checkpoint decays": func(f *disktest.FS) disk.FS {
			flip(f, "journal.facts", bytes.Index, []byte("north"))
			flip(f, "journal.facts.copy", bytes.Index, []byte("north"))
			return f
		},
	} {
		folder := s.folder.Kill()
		j, _ := openWithLog(damage(folder))
		folder.SetHook(func(c disktest.Call) error {
			if name == "the recent file is unreadable" || c.Kind == disktest.Read {
				return nil
			}
			if cut, _ := openWithLog(folder.Kill()); !cut.IsIncomplete() {
				t.Errorf("when %s, a kill at %v hides the loss", name, c)
			}
			return nil
		})
		must(0, j.Put("later", isSet))
		if again, _ := openWithLog(folder.Crash(nil)); !j.IsIncomplete() || !again.IsIncomplete() || again.Get("later") == nil {
			t.Errorf("when %s, the journal does not say so, or does not go on", name)
		}
	}
}

func TestADiskThatReadsNothingIsNotTakenForALoss(t *testing.T) {
	s := newStory(t, 4)
	s.commitSome(20)
	if _, err := Open(unreadableFS{s.folder.Kill(), func(string) bool { return true }}, small); err == nil {
		t.Error("the journal opens")
	}
}

// The power fails before the log has had an fsync, and the disk is then too full to take those bytes again.
func TestAFullDiskHidesNoSave(t *testing.T) {
	s := newStory(t, 5)
	for len(s.journal.log.patches) == 0 {
		s.commitSome(1)
	}
	folder := s.folder.Crash(nil)
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write || c.Kind == disktest.Truncate {
			return disk.ErrFull
		}
		return nil
	})
	s.open(folder)
	if err := s.commit(); !disk.IsFull(err) || must(s.log.Size()) != int64(len(s.saved.log)) {
		t.Fatalf("a commit gave %v, and the log has %d of %d bytes", err, must(s.log.Size()), len(s.saved.log))
	}
	folder.SetHook(nil)
	s.commitSome(1)
	s.expectSaved(folder.Crash(nil), "the disk has room again")
}

func TestAnswersAreBounded(t *testing.T) {
	folder := disktest.New()
	j, _ := openWithLog(folder)
	for i := range 3000 {
		must(0, j.Save(Save{Answers: []Answer{{Key: RequestKey{byte(i), byte(i >> 8)}, Results: []byte(strings.Repeat("x", 200))}}}))
	}
	must(0, j.Close())
	j, _ = openWithLog(folder)
	if known := len(maps.Collect(j.Witnesses())); known != small.Answers || folder.Used() > 8*small.LapBytes {
		t.Errorf("it remembers %d answers in %d bytes", known, folder.Used())
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(appendFact(Answer{Warning: "w"}.appendEntry(appendHadChanges(nil, nil, []Had{{Position: 1}})), "name", isSet))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newState(4)
		s.applyCommit(payload)
		s.applyStored(record{payload: payload})
		(&FirstReceived{byStamp: map[Stamp]int64{}}).take(payload)
		if s.stored.Len() > 4 {
			t.Fatalf("it remembers %d answers of 4", s.stored.Len())
		}
	})
}
