package catchup_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstStart = flag.Uint64("first-start", 0, "the first seed of TestRandomStarts")
	starts     = flag.Uint64("starts", long.Count[uint64](4, 1), "how many seeds TestRandomStarts tries")
)

// A diskKind is the state of the folder from which a device starts.
type diskKind string

const (
	wholeDisk    diskKind = "whole"
	narrowedDisk diskKind = "whole, and narrowed to the south"
	newDisk      diskKind = "new"
	halfDisk     diskKind = "half filled"
	copiedDisk   diskKind = "an old copy"
	keyOnlyDisk  diskKind = "the key alone"

	staleLeaverDisk diskKind = "narrowed to the south before the bulk"
	importedDisk    diskKind = "imported from the hub"
	southernDisk    diskKind = "imported from a member of the south"
	cutImportDisk   diskKind = "imported from a file that is cut short"
)

// A past is what has happened to a database before its devices start.
type past struct {
	kinds []diskKind // of which each device draws one
	// The founder has been restored from its key while the north was empty, so that has no final source.
	founderIsRestored bool
	// An old copy of the founder runs for a moment beside the whole disks, and stops while it is still waiting.
	founderPasses bool
}

var (
	plainKinds = []diskKind{wholeDisk, narrowedDisk, newDisk, newDisk, halfDisk, halfDisk, copiedDisk, keyOnlyDisk}
	widerKinds = append([]diskKind{staleLeaverDisk, importedDisk, southernDisk, cutImportDisk, halfDisk}, plainKinds...)
)

// A starter is one device of a random start.
type starter struct {
	id     int // also of its own row, beyond the bulk
	kind   diskKind
	groups []string
	dir    string
	db     *tidewatch.DB
	peers  []*starter
}

func (s *starter) String() string {
	return fmt.Sprintf("device %d (%s, in %v)", s.id, s.kind, s.groups)
}

func (s *starter) isWhole() bool {
	return s.kind == wholeDisk || s.kind == narrowedDisk || s.kind == importedDisk
}
func (s *starter) isHalf() bool     { return s.kind == halfDisk || s.kind == cutImportDisk }
func (s *starter) isNarrowed() bool { return s.kind == narrowedDisk || s.kind == staleLeaverDisk }
func (s *starter) isRestored() bool { return s.kind == copiedDisk || s.kind == keyOnlyDisk }

func (s *starter) follows(group string) bool {
	return s.hasGrant(group) && (!s.isNarrowed() || group == "south")
}

func (s *starter) hasGrant(group string) bool {
	return slices.Contains(s.groups, group) || s.groups[0] == "*"
}

// ownGroup is where a restored device has written.
func (s *starter) ownGroup() string {
	if s.hasGrant("north") {
		return "north"
	}
	return "south"
}

// keeps reports whether a device has the write that a restored one has lost, and says so.
func (s *starter) keeps(restored *starter) bool { return s.isWhole() && s.follows(restored.ownGroup()) }

// Devices start from folders of every kind while the hub is away, and link at random. None may answer from a part of
// the north as if that were all, or without a write of its own that a peer has. One that is linked to a whole
// disk must answer, unless it has reason to wait for the hub, and all must once the hub is back.
func TestRandomStarts(t *testing.T) {
	t.Parallel()
	for seed := *firstStart; seed < *firstStart+*starts; seed++ {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) { startAtRandom(t, rand.New(rand.NewPCG(seed, 0)), past{kinds: plainKinds}) })
		fakeclock.Run(t, fmt.Sprint(seed, "-wider"), func(t *testing.T) {
			startAtRandom(t, rand.New(rand.NewPCG(seed, 1)), past{widerKinds, seed&1 != 0, seed&2 != 0})
		})
	}
}

func startAtRandom(t *testing.T, random *rand.Rand, p past) {
	c := newHub(t, clerksTasks)
	devices, oldFounder, absent := prepareStarters(c, random, p)
	must(0, c.Hub.Pause())
	for i, s := range devices {
		if p.founderPasses && !s.isWhole() && devices[i-1].isWhole() {
			var whole []*tidewatch.DB
			for _, s := range devices[:i] {
				whole = append(whole, s.db)
			}
			passBy(c, oldFounder, whole...)
		}
		launch(c, s, devices[:i], random)
		time.Sleep(time.Duration(random.IntN(2)*random.IntN(3000)) * time.Millisecond)
	}
	for until := time.Now().Add(3*limit.CatchUpPatience + 2*time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		for _, s := range devices {
			s.wantNoWrongAnswer(t, !s.isHalf())
		}
	}
	for _, s := range devices {
		s.wantNoWrongAnswer(t, false)
		hasAll := func(peer *starter) bool { return peer.isWhole() && peer.hasGrant("north") }
		if s.isWhole() || !s.isRestored() && s.groups[0] == "north" && slices.ContainsFunc(s.peers, hasAll) {
			t.Logf("%v must answer without the hub", s)
			wantAnswer(t, s.db)
		}
	}

	must(0, c.Hub.Resume())
	for _, s := range devices {
		must(0, s.db.AddPeer(must(c.Hub.Status()).Addrs[0]))
	}
	for _, s := range devices {
		t.Logf("%v must answer with the hub", s)
		wantAnswer(t, s.db)
		s.wantNoWrongAnswer(t, !s.isHalf())
	}
	if p.founderIsRestored {
		for _, s := range devices {
			Eventually(t, "it has everything, and doubts only the north", func() bool {
				bulk, own, unsynced, answers := s.count(t)
				isSure := len(unsynced) == 0 || slices.Equal(unsynced, []string{"north"})
				return answers && isSure && (bulk == bulkNotes) == s.follows("north") && (own == 1) == s.isRestored()
			})
		}
		bringBackTheNorth(c, devices, absent)
	}
	for _, s := range devices {
		Eventually(t, "it has everything, and says so", func() bool {
			bulk, own, unsynced, _ := s.count(t)
			return len(unsynced) == 0 && (bulk == bulkNotes) == s.follows("north") && (own == 1) == s.isRestored()
		})
	}
}

// bringBackTheNorth has every member of the north follow it at the hub. Any of them might have had more from the founder's lost disk.
func bringBackTheNorth(c *County, devices []*starter, absent string) {
	atHub := tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}
	c.Open(absent, atHub)
	for _, s := range devices {
		if s.isNarrowed() {
			must(0, s.db.Close())
			s.kind, s.db = wholeDisk, c.Open(s.dir, atHub)
		}
	}
}

// prepareStarters makes the folders of five devices, with the whole ones first, an old copy of the founder's if that is to pass, and that of a member who stays away.
func prepareStarters(c *County, random *rand.Rand, p past) (devices []*starter, oldFounder, absent string) {
	t, kinds := c.T, p.kinds
	grants := [][]string{{"north"}, {"north"}, {"north", "south"}, {"*"}, {"south"}}
	absent = newClerk(c, "north", "south")
	for id := range 5 {
		s := &starter{id: id, kind: kinds[random.IntN(len(kinds))], groups: grants[random.IntN(len(grants))]}
		switch {
		case id == 0: // Somebody has the root.
			s.kind, s.groups = wholeDisk, []string{"south"}
		case s.isNarrowed():
			s.groups = []string{"north", "south"}
		case s.isHalf() && !s.hasGrant("north"):
			s.kind = newDisk
		}
		s.dir = newClerk(c, s.groups...)
		devices = append(devices, s)
	}
	var southern []byte
	if slices.Contains(kinds, southernDisk) {
		outsider, _ := c.Enrol("clerk", "south")
		southern = exportOf(t, outsider)
		must(0, c.Hub.Close())
		oldFounder = BackUp(t, c.Dir)
		if p.founderIsRestored {
			c.Dir = keyOnly(t, c.Dir)
		}
		// A restored key writes in a group only once it has met a follower, or its owner has said so.
		c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(outsider.Status()).Addrs, AcceptOldDisk: p.founderIsRestored})
		wantAnswer(t, c.Hub)
		must(0, outsider.Close())
		must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, '')`, 2*bulkNotes))
	}
	visit := func(s *starter, write bool) {
		db := c.Open(s.dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
		wantAnswer(t, db)
		if write {
			Await(t, c.Hub, must(db.Exec(t.Context(), `INSERT INTO tasks VALUES (?, ?, '')`, s.ownGroup(), bulkNotes+s.id)))
		}
		must(0, db.Close())
	}
	for _, s := range devices {
		if s.kind == staleLeaverDisk {
			visit(s, false)
		}
	}
	addNorthernBulk(c)
	for _, s := range devices {
		switch s.kind {
		case southernDisk:
			must(0, importInto(c, s.dir, southern))
		case cutImportDisk:
			file := exportOf(t, c.Hub)
			wantCutShort(t, importInto(c, s.dir, file[:len(file)/2]))
		case halfDisk:
			must(0, halfFill(c, s.dir).Close())
		case copiedDisk:
			visit(s, false)
			backup := BackUp(t, s.dir)
			visit(s, true)
			s.dir = backup
		case keyOnlyDisk:
			visit(s, true)
			s.dir = keyOnly(t, s.dir)
		}
	}
	var whole, others []*starter
	for _, s := range devices {
		switch {
		case s.kind == importedDisk:
			must(0, importInto(c, s.dir, exportOf(t, c.Hub)))
			whole = append(whole, s)
		case s.isWhole():
			visit(s, false)
			whole = append(whole, s)
		default:
			others = append(others, s)
		}
	}
	return append(whole, others...), oldFounder, absent
}

// launch starts a device, which dials some of those that have started.
func launch(c *County, s *starter, started []*starter, random *rand.Rand) {
	options := tidewatch.Options{Copied: s.kind == copiedDisk}
	if s.isNarrowed() {
		options.Follow = []string{"south"}
	}
	surely := random.IntN(max(len(started), 1))
	for i, peer := range started {
		if i == surely || random.IntN(2) == 0 {
			s.peers = append(s.peers, peer)
			options.Peers = append(options.Peers, must(peer.db.Status()).Addrs[0])
		}
	}
	c.T.Logf("%v dials %v", s, s.peers)
	s.db = c.Open(s.dir, options)
}

// count asks a device how much it has of the bulk, and of its own rows.
func (s *starter) count(t *testing.T) (bulk, own int64, unsynced []string, answers bool) {
	const sql = `SELECT count(*) FILTER (WHERE org = 'north' AND id < ?), count(*) FILTER (WHERE id = ?) FROM tasks`
	answer, err := s.db.Query(t.Context(), sql, bulkNotes, bulkNotes+s.id)
	if errors.Is(err, tidewatch.ErrCatchingUp) {
		return 0, 0, nil, false
	}
	must(0, err)
	return answer.Rows[0][0].Int(), answer.Rows[0][1].Int(), answer.UnsyncedGroups, true
}

// wantNoWrongAnswer lets a device that had given up on the north answer while that is arriving, and from a part of it if it says so.
func (s *starter) wantNoWrongAnswer(t *testing.T, mayBeArriving bool) {
	t.Helper()
	bulk, own, unsynced, answers := s.count(t)
	if !answers {
		return
	}
	isExcused := mayBeArriving || !s.isHalf() && slices.Contains(unsynced, "north")
	if 0 < bulk && bulk < bulkNotes && !isExcused {
		t.Fatalf("%v answers with %d of the north's rows, and names %v as unsynced", s, bulk, unsynced)
	}
	if s.isRestored() && own == 0 && slices.ContainsFunc(s.peers, func(peer *starter) bool { return peer.keeps(s) }) {
		t.Fatalf("%v answers without its own write", s)
	}
}
