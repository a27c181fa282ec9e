package reconcile_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/reconcile"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

var now = time.Unix(1e9, 0)

func sampler(ops ...[]op.Verified) reconcile.Sampler {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(slices.Concat(ops...)...)
	return reconcile.Sampler{History: h, View: names.NewDirectory(h).Within(wire.Everything), Salt: &wire.Salt{1, 2, 3, 4}}
}

// open plays a round of requests. It returns the operations that the sender would list, the
// round trips until that starts, and the bytes that they took.
func open(t *testing.T, opener *reconcile.Opener, reader, sender reconcile.Sampler) (listed []dag.Index, trips, bytes int) {
	end, held := sender.History.Len(), reconcile.NewHoldings(sender.History)
	var from dag.Index
	for ; from == 0; trips++ {
		request := opener.Append(nil, now, reader)
		if len(request) == 0 {
			t.Fatal("the reader asks nothing")
		}
		bytes += len(request)
		for m := range new(wire.Decoder).Messages(request) {
			switch m := m.(type) {
			case *wire.Locate:
				answer := sender.Checkpoints(m, end)
				bytes += len(wire.Frame(answer))
				if err := opener.OnCheckpoints(reader, answer); err != nil {
					t.Fatal(err)
				}
			case *wire.Open:
				from = reconcile.StartFor(sender.History, m.Position, end)
			case *wire.Tips:
				held.Add(sender, m.Samples)
				from = held.First(sender)
			}
		}
	}
	if _, err := opener.OnStart(); err != nil {
		t.Fatal(err)
	}
	for i := from; i <= end; i++ {
		if e := sender.History.Entry(i); !held.Has(i, &e) {
			listed = append(listed, i)
		}
	}
	return listed, trips, bytes
}

func TestCheckpointsFindWhereTwoHistoriesPart(t *testing.T) {
	shared := syncnet.Weave(syncnet.Authors("member", 2*limit.ExactChains), 10_000)
	ours := syncnet.Weave(syncnet.Authors("ours", 10), 20_000, shared...)
	theirs := syncnet.Weave(syncnet.Authors("theirs", 10), 20_000, shared...)
	for _, apart := range [][2]int{{0, 10}, {10, 10}, {20_000, 20_000}, {0, 20_000}, {20_000, 300}} {
		var opener reconcile.Opener
		opener.Open()
		listed, trips, bytes := open(t, &opener, sampler(shared, ours[:apart[0]]), sampler(shared, theirs[:apart[1]]))
		if extra := len(listed) - apart[1]; extra < 0 || extra > limit.LocateGap+100 || trips > 3 || bytes > 4000 {
			t.Errorf("%v apart: %d entries too many, after %d round trips and %d bytes", apart, extra, trips, bytes)
		}
	}
}

func TestTipsLeaveOutExactlyWhatIsHeld(t *testing.T) {
	north, south := syncnet.Weave(syncnet.Authors("north", 5), 50), syncnet.Weave(syncnet.Authors("south", 5), 50)
	forker := syncnet.NewAuthor("forker")
	left, right := syncnet.Weave([]*syncnet.Author{forker.Fork()}, 5), syncnet.Weave([]*syncnet.Author{forker}, 5)
	for name, c := range map[string]struct {
		reader, sender reconcile.Sampler
		want           int
	}{
		"behind on some, ahead on others": {sampler(north, south[:20]), sampler(south, north[:30]), 30},
		"on one branch of two":            {sampler(left[:3]), sampler(right, left), 7},
		"on a branch that is unknown":     {sampler(left[:3]), sampler(right), 5},
	} {
		var opener reconcile.Opener
		opener.Open()
		listed, trips, _ := open(t, &opener, c.reader, c.sender)
		held := func(i dag.Index) bool { return c.reader.History.Find(c.sender.History.ID(i)) != 0 }
		if len(listed) != c.want || slices.ContainsFunc(listed, held) || trips != 1 {
			t.Errorf("%s: %v, after %d round trips", name, listed, trips)
		}
	}
}

func TestAReaderAsksOnlySoOften(t *testing.T) {
	var opener reconcile.Opener
	rounds := 0
	for range 100 {
		opener.Open()
		if len(opener.Append(nil, now, sampler())) > 0 {
			rounds++
			opener.OnRefuse()
		}
	}
	if rounds > int(limit.Openings.Burst)+1 {
		t.Errorf("it asked %d times at once", rounds)
	}
}

func TestStrictTipsDoNotPassForBeingAhead(t *testing.T) {
	author := syncnet.NewAuthor("restored")
	short, long := syncnet.Weave([]*syncnet.Author{author.Fork()}, 2), syncnet.Weave([]*syncnet.Author{author}, 5)
	var usual, strict reconcile.Opener
	usual.OpenExactly()
	strict.OpenStrictly()
	for want, opener := range map[int]*reconcile.Opener{0: &usual, len(short): &strict} {
		if listed, _, _ := open(t, opener, sampler(long), sampler(short)); len(listed) != want {
			t.Errorf("%d operations are listed, want %d", len(listed), want)
		}
	}
}
