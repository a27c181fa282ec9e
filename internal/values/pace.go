package values

import (
	"cmp"
	"time"
)

const (
	// Rates are in bytes a second.
	leastRate, firstRate, mostRate = 4 << 10, 16 << 10, 1 << 30
	// A slice takes about sliceTime on its path, which is as long as it can delay an operation. The least fits one packet.
	sliceTime                       = 5 * time.Millisecond
	leastSliceBytes, mostSliceBytes = 1200, 8000
	// overheadBytes is about what a slice takes on the wire beyond its data.
	overheadBytes = 100
	// queueTime is the delay, above the least that the path has shown, that is taken for a queue.
	queueTime = 10 * time.Millisecond
	// lateInARow is how many late answers show a queue. One is late whenever a packet is lost.
	lateInARow = 3
	// leastRound is the least time between two rises of the rate.
	leastRound = 5 * time.Millisecond
	// proofTime is how long one quick answer is taken to show what the path can carry.
	proofTime = 3 * time.Second
)

// A pace spaces a link's requests so that values use only the capacity that operations leave. It watches the delay, as
// LEDBAT (RFC 6817) does, since a socket hides the queues beyond it. If several answers in a row come late, a
// queue stands somewhere, and the rate falls. Otherwise the rate rises with each round trip. The zero pace is that of a new link.
//
// Answers are late too when either end is short of processor time. But a slice that came within some time proves that the path
// carries that much in that time, so the rate does not fall below half of what a recent slice has proved.
type pace struct {
	// rate is zero until it first changes.
	rate float64
	// ceiling is the rate at which a queue was last seen, or zero. The rate rises slowly near it, and steeply elsewhere.
	ceiling float64
	// proved is the highest rate that a slice has proved of late, and provedAt is when that slice came.
	proved   float64
	provedAt time.Time
	// nextAt is when the next request may be sent.
	nextAt time.Time
	// inFlight is the bytes that have been asked for, and not answered.
	inFlight int
	// baseDelay is the least time that an answer has taken, or zero before the first. That answer had baseLength bytes.
	baseDelay  time.Duration
	baseLength int
	// lastDelay is how long the latest answer took, and late counts the late answers up to that one.
	lastDelay time.Duration
	late      int
	// changedAt is when the rate was last reviewed, and cutAt when it last fell. bytes has come since changedAt.
	changedAt, cutAt time.Time
	bytes            int
}

func (p *pace) bytesIn(d time.Duration) int { return int(cmp.Or(p.rate, firstRate) * d.Seconds()) }

func (p *pace) sliceBytes() int {
	return min(max(p.bytesIn(sliceTime), leastSliceBytes), mostSliceBytes)
}

// hasRoom keeps requests from piling up while answers are held back, as behind a lost packet.
func (p *pace) hasRoom() bool {
	return p.inFlight <= p.bytesIn(p.baseDelay+2*queueTime)+leastSliceBytes
}

func (p *pace) asked(now time.Time, length int) {
	p.inFlight += length + overheadBytes
	if earliest := now.Add(-sliceTime); p.nextAt.Before(earliest) {
		p.nextAt = earliest
	}
	p.nextAt = p.nextAt.Add(time.Duration(float64(length+overheadBytes) / cmp.Or(p.rate, firstRate) * float64(time.Second)))
}

// answered takes in the answer to a request. A refusal is short, and so says nothing about the path.
func (p *pace) answered(sentAt, cameAt time.Time, length int, isGiven bool) {
	p.inFlight -= length + overheadBytes
	if !isGiven {
		return
	}
	p.bytes += length + overheadBytes
	rate, delay := cmp.Or(p.rate, firstRate), max(cameAt.Sub(sentAt), time.Microsecond)
	if p.baseDelay == 0 || delay < p.baseDelay {
		p.baseDelay, p.baseLength = delay, length
	}
	proved := float64(length) / delay.Seconds()
	if proved > p.proved || cameAt.Sub(p.provedAt) > proofTime {
		p.proved, p.provedAt = proved, cameAt
	}
	// A rate below what this very slice has proved can have built no queue.
	isHarmless := rate == leastRate || rate < proved
	timeOf := func(bytes int) time.Duration { return time.Duration(float64(bytes) / rate * float64(time.Second)) }
	isLate := delay > p.baseDelay+timeOf(max(length-p.baseLength, 0))+queueTime
	// Behind a lost packet each answer is less late than the one before. In a queue that the rate has built, it is not.
	isDraining := delay < p.lastDelay-timeOf(length)/8
	if p.lastDelay = delay; !isLate || isDraining {
		p.late = 0
	} else if sentAt.After(p.cutAt) {
		p.late++
	}
	switch lasted := cameAt.Sub(p.changedAt); {
	case p.late == lateInARow && isHarmless: // The delay is not ours, so the path has changed.
		p.baseDelay, p.baseLength, p.ceiling, p.late = delay, length, 0, 0
	case p.late == lateInARow:
		if p.changedAt.After(p.cutAt) { // A second cut in a row only drains the queue.
			p.ceiling = rate
		}
		rate, p.cutAt, p.late = rate*0.75, cameAt, 0
	case isLate || lasted < max(leastRound, p.baseDelay) || sentAt.Before(p.cutAt):
		return
	case p.bytes < p.bytesIn(lasted)/2: // A rate that is not used is not proved.
	case p.ceiling*0.8 < rate && rate < p.ceiling*1.2:
		rate *= 1.01
	case p.ceiling > 0:
		rate *= 1.08
	default:
		rate *= 1.2
	}
	p.rate, p.changedAt, p.bytes = min(max(rate, leastRate, p.proved/2), mostRate), cameAt, 0
}

const (
	// A window lets so many bytes and a slice wait for their answers, which is all that they can put ahead of an operation.
	mostWindowBytes = 16 << 10
	// windowDelay is the delay, above the least that the path has shown, beyond which a window shrinks.
	windowDelay = 400 * time.Millisecond
)

// A window bounds the requests for small values. Those are as urgent as their rows, so they do not yield to operations as a pace does,
// which takes the jitter of a busy link for a queue. The zero window is that of a new link.
type window struct {
	// grown is how far the window is above one slice, and inFlight the bytes that have been asked for, and not answered.
	grown, inFlight int
	// baseDelay is the least time that an answer has taken, or zero before the first.
	baseDelay time.Duration
}

func (w *window) sliceBytes() int { return min(leastSliceBytes+w.grown/2, mostSliceBytes) }

func (w *window) hasRoom() bool { return w.inFlight < leastSliceBytes+w.grown }

func (w *window) asked(_ time.Time, length int) { w.inFlight += length + overheadBytes }

func (w *window) answered(sentAt, cameAt time.Time, length int, isGiven bool) {
	change, delay := length+overheadBytes, max(cameAt.Sub(sentAt), time.Microsecond)
	w.inFlight -= change
	w.baseDelay = min(cmp.Or(w.baseDelay, delay), delay)
	if !isGiven {
		change = overheadBytes
	}
	if delay > w.baseDelay+windowDelay {
		change = -change
	}
	w.grown = min(max(w.grown+change, 0), mostWindowBytes-leastSliceBytes)
}

// A limiter is a pace or a window.
type limiter interface {
	sliceBytes() int
	asked(now time.Time, length int)
	answered(sentAt, cameAt time.Time, length int, isGiven bool)
}
