package values

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/vault"
)

const (
	// mostRequests bounds the requests on one link that have no answer yet.
	mostRequests = 64
	// mostSaves bounds the values of one link that wait for an fsync. The file system commits them together.
	mostSaves = 16
	// answerTime is how long a peer may take over a request before its values are sought elsewhere.
	answerTime = 8 * time.Second
	// turnTime is how long one peer may keep a value from others that have yet to be asked.
	turnTime = 10 * time.Second
	// After a silence, a wrong answer or a failure of the disk, a peer is asked nothing for so long. Each further one doubles that.
	leastPause, mostPause = time.Second, time.Minute
)

var errSilent = errors.New("the peer does not answer")

// A queue has the values to ask one peer for. It serves its lanes in turn, so that
// neither one sponsor's values nor large ones can hold up the rest.
type queue struct {
	lanes map[lane][]*want
	// turns has each lane that is not empty, by class, in the order in which they are served.
	turns [classes][]lane
	has   map[*want]bool
	// added holds a token if the queue may have grown.
	added chan struct{}
}

// A link fetches one value of each class at a time.
const (
	classDemanded = iota
	classSmall
	classLarge
	classes
)

type lane struct {
	class   int
	sponsor op.Key
}

func newQueue() queue {
	return queue{lanes: map[lane][]*want{}, has: map[*want]bool{}, added: make(chan struct{}, 1)}
}

func (q *queue) add(w *want) {
	l := lane{classLarge, w.label.Sponsor}
	switch {
	case w.getters > 0 && !slices.Contains(q.lanes[lane{}], w):
		l = lane{class: classDemanded}
	case q.has[w]:
		return
	case w.handle.IsSmall():
		l.class = classSmall
	}
	if len(q.lanes[l]) == 0 {
		q.turns[l.class] = append(q.turns[l.class], l)
	}
	q.lanes[l], q.has[w] = append(q.lanes[l], w), true
	signal(q.added)
}

// next returns nil if the class has nothing.
func (q *queue) next(class int) *want {
	for len(q.turns[class]) > 0 {
		l := q.turns[class][0]
		w, rest := q.lanes[l][0], q.lanes[l][1:]
		q.turns[class] = q.turns[class][1:]
		if delete(q.lanes, l); len(rest) > 0 {
			q.lanes[l], q.turns[class] = rest, append(q.turns[class], l)
		}
		if q.has[w] {
			delete(q.has, w)
			return w
		}
	}
	return nil
}

// A puller fetches values from one peer, in slices. A peer that lacks a value is not asked
// for it again, since it announces each value that it gets.
type puller struct {
	*session
	// window bounds the requests for the class of small values, and pace the others.
	window window
	pace   pace
	// asking has the transfer of each class that has slices left to ask for, or nil.
	asking [classes]*transfer
	// lastClass is the class of the latest request.
	lastClass int
	// requests have no answer yet. They are in the order in which they were sent, and so will be answered.
	requests []request
	// sent counts the requests, and so numbers them.
	sent uint64
	// pause is how long the next failure stops the puller for, or zero for the least.
	pause time.Duration
	// saving has the goroutines that make complete values durable, and saveErr the failure of one, until the puller has paused for it.
	saving  errgroup.Group
	saveErr atomic.Pointer[error]
}

// A transfer is a claim on a value, for as long as it comes from one peer.
type transfer struct {
	*want
	began time.Time
	// writer is nil until some of the value is here, so that a handle which names nothing makes no file.
	writer *vault.Writer
	// asked is the offset in the body up to which requests have been sent.
	asked    int
	hasEnded bool
}

type request struct {
	*transfer
	by     limiter
	number uint64
	length int
	sentAt time.Time
}

type reply struct {
	message
	cameAt time.Time
}

func (p *puller) run(ctx context.Context) {
	select {
	case <-p.opened:
	case <-ctx.Done():
	}
	p.saving.SetLimit(mostSaves)
	defer p.saving.Wait()
	defer p.endAll()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		wait, err := p.askWhatIsDue()
		if timer.Reset(wait); err == nil {
			select {
			case <-ctx.Done():
			case <-p.queue.added:
			case r := <-p.replies:
				err = p.take(r)
			case <-timer.C:
			}
		}
		if err == nil && len(p.requests) > 0 && time.Since(p.requests[0].sentAt) > answerTime {
			err = errSilent
		}
		if failure := p.saveErr.Swap(nil); failure != nil {
			err = *failure
		}
		if err != nil {
			p.keeper.logger.Info("cannot fetch a value; will try again", "peer", p.peer.Load().Key, "error", err)
			p.endAll()
			p.pace, p.window, p.pause = pace{}, window{}, min(max(2*p.pause, leastPause), mostPause)
			sleep(ctx, p.pause)
		}
	}
}

// askWhatIsDue sends as many requests as the pace allows, and says how long to wait if nothing happens.
func (p *puller) askWhatIsDue() (wait time.Duration, err error) {
	for {
		now := time.Now()
		t, err := p.nextTransfer(now)
		if err != nil {
			return 0, err
		} else if t == nil {
			return p.idleTime(now), nil
		}
		p.sent++
		var by limiter = &p.pace
		if p.lastClass == classSmall {
			by = &p.window
		}
		length := min(by.sliceBytes(), t.handle.BodyBytes()-t.asked)
		p.send(message{kind: kindGet, number: p.sent, handle: t.handle, offset: t.asked, length: length})
		p.requests = append(p.requests, request{t, by, p.sent, length, time.Now()})
		by.asked(now, length)
		t.asked += length
	}
}

func (p *puller) idleTime(now time.Time) time.Duration {
	if p.pace.nextAt.After(now) {
		return p.pace.nextAt.Sub(now)
	} else if len(p.requests) == 0 {
		return time.Hour
	}
	return answerTime / 8
}

func (p *puller) mayAsk(class int, now time.Time) bool {
	if len(p.requests) == mostRequests {
		return false
	} else if class == classSmall {
		return p.window.hasRoom()
	}
	return p.pace.hasRoom() && !p.pace.nextAt.After(now)
}

// nextTransfer takes the classes in turn. It returns nil if there is nothing to ask for now.
func (p *puller) nextTransfer(now time.Time) (*transfer, error) {
	for range classes {
		p.lastClass = (p.lastClass + 1) % classes
		if !p.mayAsk(p.lastClass, now) {
			continue
		}
		t := p.asking[p.lastClass]
		for t == nil || t.hasEnded || t.asked == t.handle.BodyBytes() {
			t = p.claim(p.lastClass)
			if p.asking[p.lastClass] = t; t == nil {
				break
			}
			if _, isBegun := p.keeper.vault.Entry(t.handle); isBegun {
				if err := p.write(t, nil); err != nil {
					return nil, err
				}
				t.asked = int(t.received.Load())
			}
		}
		if t != nil {
			return t, nil
		}
	}
	return nil, nil
}

// claim takes the next value of a class that nobody else is writing, or returns nil.
func (p *puller) claim(class int) *transfer {
	p.keeper.mu.Lock()
	defer p.keeper.mu.Unlock()
	for {
		switch w := p.queue.next(class); {
		case w == nil:
			return nil
		case p.keeper.wants[w.handle] != w:
		case !w.isClaimed:
			w.isClaimed = true
			return &transfer{want: w, began: time.Now()}
		case w.waiters == nil:
			w.waiters = map[*session]bool{p.session: true}
		default:
			w.waiters[p.session] = true
		}
	}
}

// take handles the answer to the oldest request, and ignores any other.
func (p *puller) take(r reply) error {
	if len(p.requests) == 0 || r.number != p.requests[0].number {
		return nil
	}
	asked := p.requests[0]
	asked.by.answered(asked.sentAt, r.cameAt, asked.length, len(r.data) == asked.length)
	p.link.Earn(min(len(r.data), asked.length) + overheadBytes)
	switch t := asked.transfer; {
	case t.hasEnded:
	case len(r.data) != asked.length:
		p.end(t)
	default:
		if err := p.write(t, r.data); err != nil {
			return err
		}
		if !t.hasEnded && p.shouldYield(t) {
			p.end(t)
		}
	}
	p.requests = p.requests[1:]
	return nil
}

// shouldYield reports whether a transfer is to stop, since the value is not wanted any more, or since
// it is another peer's turn. This peer then comes to the value again, after the others have had time to claim it.
func (p *puller) shouldYield(t *transfer) bool {
	p.keeper.mu.Lock()
	defer p.keeper.mu.Unlock()
	p.keeper.pulled[t.handle] = true
	delete(t.waiters, p.session)
	if len(t.waiters) > 0 && time.Since(t.began) > turnTime {
		time.AfterFunc(retryGap, func() { p.askFor(t.handle) })
		return true
	}
	return !p.keeper.isStillWanted(t.want)
}

// write adds a slice to a value, and ends the transfer once the value is whole.
func (p *puller) write(t *transfer, slice []byte) (err error) {
	if t.writer == nil {
		if t.writer, err = p.keeper.vault.Resume(t.handle, t.label); err != nil {
			return err
		}
	}
	if _, err := t.writer.Write(slice); err != nil {
		return err
	}
	p.keeper.traffic.Add(int64(len(slice)))
	t.received.Store(int64(t.writer.Offset()))
	if !t.writer.IsComplete() {
		return nil
	}
	t.hasEnded = true
	p.pause /= 2
	p.saving.Go(func() error {
		p.save(t)
		return nil
	})
	return nil
}

// save makes a complete value durable, and gives up its claim. It is safe on any goroutine.
func (p *puller) save(t *transfer) {
	err := t.writer.Close()
	p.keeper.release(t.want)
	if err != nil {
		p.saveErr.Store(&err)
		p.askFor(t.handle)
	} else if !t.label.IsShared {
		p.remind(false)
	} else if !p.peer.Load().reads(t.label.Group) { // The peer has left the group, and hears no announcements.
		p.announce(t.handle, t.label)
	}
}

// end gives up the claim of a transfer that is not complete.
func (p *puller) end(t *transfer) {
	if t.writer != nil {
		_ = t.writer.Close() // The next transfer verifies whatever the file has.
	}
	t.hasEnded = true
	p.keeper.release(t.want)
}

// endAll ends every transfer, and queues its value again.
func (p *puller) endAll() {
	transfers := p.asking[:]
	for _, r := range p.requests {
		transfers = append(transfers, r.transfer)
	}
	for _, t := range transfers {
		if t != nil && !t.hasEnded {
			p.end(t)
			p.askFor(t.handle)
		}
	}
	p.requests = nil
}
