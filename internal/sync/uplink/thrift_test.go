package uplink

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestOnlyAStandingQueueMakesALinkQueued(t *testing.T) {
	const gap = 50 * time.Millisecond
	var q queue
	now := time.Unix(1e9, 0)
	receipts := func(count int, delay time.Duration) {
		for range count {
			now = now.Add(gap)
			q.onReceipt(now, delay)
		}
	}
	for range 10 { // Each lost packet makes three receipts late, and a busy link may lose four in a row.
		receipts(12, 2*limit.LinkQueue)
		receipts(1, 0)
	}
	if q.Queued(now) {
		t.Error("lost packets were taken for a queue")
	}
	receipts(int(limit.LinkQueueTime/gap)+1, 2*limit.LinkQueue)
	if !q.Queued(now) || q.Queued(now.Add(limit.QueuedRest)) {
		t.Error("a queue was missed, or is never forgotten")
	}
}

func TestThriftLastsLongerWhileQueuesKeepComingBack(t *testing.T) {
	var th thrift
	now := time.Unix(1e9, 0)
	for _, round := range []struct{ after, want time.Duration }{
		{0, limit.ThriftyTime}, {time.Second, 4 * limit.ThriftyTime}, {time.Minute, limit.ThriftyTime},
	} {
		now = now.Add(round.after)
		th.beThrifty(now, limit.ThriftyTime)
		if now = now.Add(round.want); !th.Thrifty(now.Add(-1)) || th.Thrifty(now) {
			t.Errorf("a spell that began %v after the last took %v, want %v", round.after, th.spell, round.want)
		}
	}
}

func TestABusyPhoneJudgesReceiptsByItsNearestLink(t *testing.T) {
	u, now := Uplink{Busy: true}, time.Unix(1e9, 0)
	near, quiet, far := u.Add(), u.Add(), u.Add()
	near.quickest, quiet.quickest, far.quickest = 100*time.Millisecond, 200*time.Millisecond, 600*time.Millisecond
	if got := u.promptWithin(now, quiet); got != near.quickest+limit.UplinkQueue {
		t.Errorf("a quiet link's receipt is prompt within %v", got)
	}
	if got := u.promptWithin(now, far); got <= far.quickest {
		t.Errorf("a far link's receipt must come within %v, so none is ever prompt", got)
	}
	u.Received(now, 2*limit.NarrowBytes)
	if got := u.promptWithin(now, quiet); got != quiet.quickest+limit.UplinkQueue {
		t.Errorf("on a broad line, the quiet link's receipt is prompt within %v", got)
	}
}

func TestSlowStepsAreNotTakenForAQueue(t *testing.T) {
	const roundTrip, late = 100 * time.Millisecond, 2 * limit.LinkQueue
	for stepDelay, want := range map[time.Duration]bool{0: true, late: false} {
		u, now := Uplink{StepDelay: stepDelay}, time.Unix(1e9, 0)
		link := u.Add()
		for nonce := range uint32(10) {
			u.Pinged(now, link, nonce)
			now = now.Add(roundTrip + time.Duration(min(nonce, 1))*late)
			u.OnPong(now, link, nonce)
		}
		if link.Queued(now) != want {
			t.Errorf("with steps that take %v longer, queued is %t", stepDelay, !want)
		}
	}
}
