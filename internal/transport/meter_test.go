package transport

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestLinkOwesWhatItHasNotEarned(t *testing.T) {
	var l Link
	now, burst, rate := time.Unix(1e9, 0), int(limit.FreeBytes.Burst), int(limit.FreeBytes.PerSecond)
	owes := func(read, want int) {
		t.Helper()
		if owed := l.meter.pay(now, read); owed != want {
			t.Errorf("owes %d of %d bytes, not %d", owed, read, want)
		}
	}
	owes(burst+10, 10)
	now = now.Add(time.Second)
	l.Earn(100)
	owes(rate+150, 50)
	l.Earn(limit.EarnedBytes)
	l.Earn(limit.EarnedBytes)
	now = now.Add(time.Hour)
	owes(burst+limit.EarnedBytes+1, 1)
}

func TestLinksThatEndWhileTheyWaitLeaveNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const second = 1000
		a := newAllowance(limit.Rate{Burst: second, PerSecond: second})
		a.wait(t.Context(), second)
		var waiting sync.WaitGroup
		var ends []context.CancelFunc
		for range 100 {
			ctx, end := context.WithCancel(t.Context())
			ends = append(ends, end)
			waiting.Go(func() { a.wait(ctx, second) })
			synctest.Wait()
		}
		for _, end := range ends {
			end()
			synctest.Wait()
		}
		waiting.Wait()
		began := time.Now()
		a.wait(t.Context(), second)
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("a second's worth took %s on the simulated clock", waited)
		}
	})
}

func TestALinkThatWaitsForItsAllowanceEndsWhenItIsClosed(t *testing.T) {
	r := start(t, Config{Metered: true, Group: func(op.Key) (string, bool) { return "", false }})
	for range 1000 { // a debt of over an hour
		r.strangersAllowance.bucket.ReserveN(time.Now(), int(limit.StrangerBytes.Burst))
	}
	stranger := start(t, Config{Peers: r.Addrs()})
	l := r.await(stranger.key)
	stranger.await(r.key).Send(randomBytes(limit.FrameBytes))
	eventually(t, "a wait for the allowance", l.meter.narrow.Load)
	l.Close(nil)
	eventually(t, "the link's end", func() bool { return r.current(stranger.key) != l })
}

func TestOnlyManyLinksThatDrawTogetherAreACrowd(t *testing.T) {
	a, now := newAllowance(limit.UnearnedBytes), time.Now()
	meters := make([]meter, 2*crowdLinks)
	drawFor := func(length time.Duration, links int) (isCrowd bool) {
		const gap = 100 * time.Millisecond
		for range length / gap {
			now = now.Add(gap)
			for i := range links {
				isCrowd = a.joinsCrowd(now, &meters[i])
			}
		}
		return isCrowd
	}
	if drawFor(10*time.Second, crowdLinks) {
		t.Error("a few links that draw often are taken for a crowd")
	}
	if !drawFor(time.Second, len(meters)) || !drawFor(10*time.Second, len(meters)) {
		t.Error("many links are not")
	}
	if drawFor(3*time.Second, 1) {
		t.Error("the last link is still taken for one")
	}
}
