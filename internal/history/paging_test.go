package history

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// holdBack has a writer build on a write that is held, and so on nothing that shows, so many times.
// It returns those writes, each of which also names an earlier one.
func (c crowd) holdBack(count int) (writes []op.Verified) {
	_, held := c.split()
	last := held[0]
	for n := range count {
		author := c.others[1+n%2]
		writes = append(writes, author.Next(report(), last))
		last = writes[n]
		c.admit(last)
		if n%limit.PaceOps == 0 {
			c.wantSaved(50*time.Millisecond, true)
		}
	}
	return writes
}

// pagedCount is enough for half to be paged out.
const pagedCount = 2 * limit.HeldResidentBytes / 1200

func TestABacklogOfHeldOperationsDoesNotFillTheWindow(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, op.Key{})
	c.stayInBacklog()
	writes := c.holdBack(140_000) // as twenty seconds at four times the peak rate leave
	if c.IsSaved(c.Find(writes[0].Op().ID)) {
		t.Fatal("the window has given way")
	}
	c.wantHeads(fewHeads)
	if _, bytes := c.Waiting(); bytes > limit.HoldingFactor*limit.WindowBytes/2 {
		t.Errorf("%d bytes are waiting", bytes)
	}
}

func TestWhatIsPagedOutIsServedAndShownAsBefore(t *testing.T) {
	c := newCrowd(t, op.Key{})
	writes := c.holdBack(pagedCount)
	first := c.Find(writes[0].Op().ID)
	if c.window.pagedAt(first) == nil {
		t.Fatal("nothing is paged out")
	}
	for _, v := range writes[:100] {
		i := c.Find(v.Op().ID)
		o, err := c.Op(i)
		if err != nil || !bytes.Equal(o.Encode(), v.Op().Encode()) {
			t.Fatalf("operation %d differs: %v", i, err)
		}
		r, err := c.Record(i)
		if err != nil || !bytes.Equal(r.Rest, o.Rest()) || r.Catalog != o.Catalog || !slices.Equal(op.AppendSorted(nil, c.AppendIDs(nil, r.Parents.AppendTo(nil))), o.Parents) {
			t.Fatalf("the record of operation %d differs: %v", i, err)
		}
		if slices.Contains(c.Heads(), i) {
			t.Fatalf("operation %d passes for a head", i)
		}
	}

	// A save that fails has them checked again.
	c.Hurry(c.Len())
	c.replica.FS.FailAt(1, errors.New("the disk is full"))
	if err := c.Stage(c.now); err != nil {
		t.Fatal(err)
	}
	c.replica.Abort()
	c.Settle()
	c.replica.FS.SetHook(nil)
	c.fixture.wantSaved(2*time.Second, true, first, c.Len())
	if ops, bytes := c.Waiting(); ops != 0 || bytes != 0 || c.window.paged.count != 0 || c.pager.end != 0 {
		t.Errorf("%d operations of %d bytes are left, and %d bytes in the file", ops, bytes, c.pager.end)
	}
}

// A chain's last operation may be paged out when its next comes, or an import of the chain.
func TestAChainGoesOnFromWhatIsPagedOut(t *testing.T) {
	c := newCrowd(t, op.Key{})
	_, held := c.split()
	early := c.others[3].Next(report(), held[0])
	c.admit(early)
	c.holdBack(pagedCount)
	if c.window.pagedAt(c.Find(early.Op().ID)) == nil {
		t.Fatal("it is not paged out")
	}
	next := c.admit(c.others[3].Next(report(), held[1]))
	if err := c.StageBefore(early.Op()); err != nil {
		t.Fatal(err)
	}
	c.wantSaved(0, true, next)
}

func TestAForkWaitsUntilWhatIsPagedOutHasBeenSavedInSlices(t *testing.T) {
	c := newCrowd(t, op.Key{})
	twin := *c.others[1]
	twin.Time++
	c.holdBack(pagedCount)
	fork := twin.Next(op.Merge{})
	c.Appending(func() {
		if _, err := c.offer(fork, Arrival{}); !errors.Is(err, ErrLater) || len(c.window.staged) > 0 {
			t.Fatalf("%d operations are staged at once: %v", len(c.window.staged), err)
		}
	})
	c.wantSaved(0, true, c.Len())
	c.Appending(func() { c.admit(fork) })
}

func TestHeldOperationsStayInMemoryIfTheyCannotBePagedOut(t *testing.T) {
	c := newCrowd(t, op.Key{})
	c.replica.FS.SetHook(func(call disktest.Call) error {
		if call.Name == heldFile {
			return disk.ErrFull
		}
		return nil
	})
	c.holdBack(pagedCount)
	c.fixture.wantSaved(2*time.Second, true, c.Len())
}

func TestADamagedPageIsAnErrorAndIsNotShown(t *testing.T) {
	c := newCrowd(t, op.Key{})
	first := c.Find(c.holdBack(pagedCount)[0].Op().ID)
	at := c.window.pagedAt(first).page
	if _, err := c.pager.file.WriteAt([]byte("damage"), int64(at.offset+at.length/2)); err != nil {
		t.Fatal(err)
	}
	c.Hurry(c.Len())
	if err := c.Stage(c.now); !errors.Is(err, oplog.ErrDamaged) || c.position(first) != 0 {
		t.Errorf("staging gave %v", err)
	}
}

// The lag of a backlog says nothing once that has ended.
func TestTheFrontierWidensSoonAfterABacklog(t *testing.T) {
	f := newFixture(t)
	indexes := f.admitRounds(8, 2*limit.ShownHeads, time.Minute)
	f.wantSaved(2*limit.LongestRest, true, indexes[len(indexes)-1]...)
}

// The log needs less room for the held operations than their pages take.
func TestTheScratchFileGivesWayToTheLogOnAFullDisk(t *testing.T) {
	c := newCrowd(t, op.Key{})
	c.holdBack(3 * pagedCount)
	c.replica.FS.SetLimit(c.replica.FS.Used() + 1)
	c.Hurry(c.Len())
	if c.save() == nil {
		t.Fatal("the disk is not full")
	}
	if left, _ := disk.ReadFile(c.replica.FS, heldFile); len(left) > 0 {
		t.Fatalf("%s keeps %d bytes that the log needs", heldFile, len(left))
	}
	c.replica.FS.SetLimit(0)
	c.wantSaved(0, true, c.Len())
	if ops, bytes := c.Waiting(); ops != 0 || bytes != 0 || c.window.paged.count != 0 {
		t.Errorf("%d operations of %d bytes are left", ops, bytes)
	}
}

func TestAFailedSaveLeavesALongBacklogPagedOut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCrowd(t, op.Key{})
	c.stayInBacklog()
	writes := c.holdBack(limit.WindowOps + limit.PagedInOps + pagedCount)
	const bytesEach = 2 << 10 // of those that the failed save has paged in
	_, before := c.Waiting()
	c.Hurry(c.Len())
	for slice := 0; slice == 0 || c.Stuck(); slice++ {
		c.replica.FS.SetLimit(0)
		isToFail := slice == 0 || slice == 2
		if isToFail {
			c.replica.FS.SetLimit(c.replica.FS.Used() + 1)
		}
		if _, err := c.StageUpTo(c.now, limit.WindowOps); err != nil {
			t.Fatal(err)
		}
		_, err := c.replica.Commit(c.now.UnixMilli())
		c.Settle()
		if (err != nil) != isToFail {
			t.Fatalf("save %d ended with %v", slice, err)
		}
		if _, bytes := c.Waiting(); slice == 0 && bytes > before+limit.PagedInOps*bytesEach {
			t.Fatalf("%d bytes wait after a failed save, and %d did before", bytes, before)
		}
	}
	for _, v := range writes {
		if !c.IsSaved(c.Find(v.Op().ID)) {
			t.Fatalf("%s is not saved", v.Op().ID.Short())
		}
	}
}

func TestAStartRemovesThePagesThatACrashLeft(t *testing.T) {
	c := newCrowd(t, op.Key{})
	c.holdBack(pagedCount)
	c.replica.Crash()
	if err := disk.WriteFile(c.replica.FS, heldFile, []byte("pages that reached the disk")); err != nil {
		t.Fatal(err)
	}
	New(c.replica.Ledger, op.Key{}, c.replica.FS)
	if left, _ := disk.ReadFile(c.replica.FS, heldFile); len(left) > 0 {
		t.Errorf("%s still has %d bytes", heldFile, len(left))
	}
}

// A child is judged without its parents' pages, so a failure to read cannot pass for a verdict, for which the peer would be blamed.
func TestAChildOfAnUnreadablePageIsNotInvalid(t *testing.T) {
	c := newCrowd(t, op.Key{})
	_, held := c.split()
	c.admit(c.others[3].Next(report(), held[0]))
	c.holdBack(pagedCount)
	c.replica.FS.SetHook(func(call disktest.Call) error {
		if call.Name == heldFile {
			return disktest.ErrInjected
		}
		return nil
	})
	child := c.admit(c.others[3].Next(report()))
	c.Hurry(child)
	if err := c.Stage(c.now); !errors.Is(err, oplog.ErrDamaged) || errors.Is(err, ledger.ErrInvalid) || c.position(child) != 0 {
		t.Errorf("staging gave %v", err)
	}
}
