package fetch

import (
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/ring"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A pipeline is the pulls that a link has not answered, and how quickly it answers.
type pipeline struct {
	owed  ring.Ring[request]
	bytes int // the sum of their weights
	// needless is a number in owed, before which every operation has been settled by another link.
	needless uint64

	// answerTime is the time from a pull to its answer, smoothed.
	answerTime time.Duration
	// quickest is the least such time. It sizes the pipeline, since a smoothed time would grow with
	// the very queue that a larger pipeline allows.
	quickest time.Duration
	// delivered is the weight of the answers in about the last quickest.
	delivered  float64
	answeredAt time.Time
}

type request struct {
	entry  uint64
	op     *missing.Op
	at     time.Time
	weight int32
	full   bool
}

const (
	// firstAnswerTime is assumed of a link that has not answered yet.
	firstAnswerTime = 200 * time.Millisecond
	// leastAnswerTime is allowed to any link, since each side may wait for its next step.
	leastAnswerTime = 40 * time.Millisecond
	// parentsBytes is what a record's parents are assumed to take, and fullParentsBytes a full form's.
	parentsBytes, fullParentsBytes = 128, 4096
)

// weightOf is about how many bytes an answer will take, on the link and then in memory.
func weightOf(class wire.Class, full bool) int {
	if full {
		return class.Bytes() + fullParentsBytes
	}
	return class.Bytes() + parentsBytes
}

// allows reports whether the link may be asked for that much more.
func (d *pipeline) allows(weight int) bool {
	if d.owed.Len() == wire.MaxWindow {
		return false
	}
	return d.bytes == 0 || float64(d.bytes+weight) <= limit.OwedBytes+limit.OwedFactor*d.delivered
}

// waited is how long the oldest pull has gone unanswered.
func (d *pipeline) waited(now time.Time) time.Duration {
	if d.owed.Len() == 0 {
		return 0
	}
	return now.Sub(d.owed.Front().at)
}

// silence is how long the link has owed something and answered nothing.
func (d *pipeline) silence(now time.Time) time.Duration {
	return min(d.waited(now), now.Sub(d.answeredAt))
}

// expected is how long an answer is likely to take.
func (d *pipeline) expected(now time.Time) time.Duration {
	return max(d.answerTime, d.waited(now), leastAnswerTime)
}

// matters reports whether the link owes something that has not come another way.
func (d *pipeline) matters() bool {
	d.needless = max(d.needless, d.owed.First())
	for d.needless < d.owed.End() && d.owed.At(d.needless).op.Settled() {
		d.needless++
	}
	return d.needless < d.owed.End()
}

func (d *pipeline) oldestIsIn(from, to uint64) bool {
	return d.owed.Len() > 0 && from <= d.owed.Front().entry && d.owed.Front().entry < to
}

func (d *pipeline) decay(elapsed time.Duration) {
	span := max(d.quickest, leastAnswerTime)
	d.delivered *= float64(span) / float64(span+elapsed)
}

func (d *pipeline) pop(link missing.Link) request {
	oldest := d.owed.Pop()
	oldest.op.Owed.Remove(link)
	d.bytes -= int(oldest.weight)
	return oldest
}

func (d *pipeline) forgive(link missing.Link) {
	for d.owed.Len() > 0 {
		d.pop(link)
	}
}

// Unanswered is how long the link's oldest pull has waited.
func (l *List) Unanswered(now time.Time) time.Duration { return l.pipeline.waited(now) }

// A Delivery is an entry whose bytes have come. It is zero if they are no longer needed.
type Delivery struct {
	Number uint64
	wire.Entry
	Op *missing.Op
}

func (l *List) delivery(entry uint64) Delivery {
	if l.cells.Has(entry) {
		if c := l.cells.At(entry); c.op != nil && !c.op.Settled() {
			return Delivery{entry, c.Entry, c.op}
		}
	}
	l.reader.Duplicates++
	return Delivery{}
}

// OnAnswer takes the oldest pull as answered, with a record or else with a full form.
func (l *List) OnAnswer(now time.Time, full bool) (Delivery, error) {
	d := &l.pipeline
	if d.owed.Len() == 0 || d.owed.Front().full != full {
		return Delivery{}, errors.New("an answer that was not asked for")
	}
	answered := d.pop(l.link)
	took := now.Sub(answered.at)
	d.answerTime += (took - d.answerTime) / 16
	d.quickest = min(d.quickest, took)
	d.delivered += float64(answered.weight)
	d.answeredAt = now
	if l.lacks(answered.entry) {
		l.reader.pulled++
	}
	delivery := l.delivery(answered.entry)
	l.noteFirstCopy(delivery, false)
	l.noteAnswer(now, delivery)
	return delivery, nil
}

// OnSkip takes that many pulls as answered with nothing.
func (l *List) OnSkip(now time.Time, count uint64) error {
	d := &l.pipeline
	// A link that is always too late to matter must not keep the answer time that it once had.
	d.answerTime += max(d.waited(now)-d.answerTime, 0) / 16
	for range count {
		if !d.oldestIsIn(0, l.credit.last.Done) {
			return errors.New("a pull that was still needed was skipped")
		}
		d.pop(l.link)
	}
	return nil
}

// OnPush takes in a record that was not asked for.
func (l *List) OnPush(m *wire.Push) (Delivery, error) {
	if l.view == nil || m.Back > l.cells.End()-l.first {
		return Delivery{}, errors.New("a push of no entry")
	}
	l.credit.pushed += uint64(len(m.Record))
	if l.credit.pushed > l.credit.last.Allowance {
		return Delivery{}, errors.New("a push beyond the allowance")
	}
	entry := l.cells.End() - m.Back
	if entry < l.credit.nextPush {
		return Delivery{}, errors.New("a push that is repeated, or out of order")
	}
	l.credit.nextPush = entry + 1
	if m.Hops == 1 {
		l.credit.awaited = entry + 1
	}
	l.pushed++
	if m.Hops <= directHops {
		l.reader.direct++
	}
	l.noteCopy(entry, m.Hops)
	delivery := l.delivery(entry)
	l.noteFirstCopy(delivery, true)
	return delivery, nil
}
