package values

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

const (
	// inboxMessages bounds the requests and announcements that wait for a session.
	inboxMessages = 512
	// A session answers nothing while its link has a queue, and looks again so often. So no peer can put values ahead of operations.
	queueGap = 2 * time.Millisecond
	// retryGap is the least pause before a session asks a peer for its values again.
	retryGap = 100 * time.Millisecond
	// A session handles messagesInSecond at most, since a short request can cost a read and a hash of 64 KiB.
	// A message that may take the step's lock counts as several.
	messagesInSecond, dearMessage = 4000, 16
)

// A Link carries messages to one peer, in order. None of its methods blocks.
type Link interface {
	SendValues(message []byte)
	// Queued is the number of bytes that wait to be sent.
	Queued() int
	// Earn says that so many of the bytes received were of use.
	Earn(n int)
}

// A Peer is a member or a former member at the other end of a link.
type Peer struct {
	Link Link
	Key  op.Key
	// Reads is the groups that both ends follow, of those that the peer may read.
	Reads wire.Scope
	// MayRead is the groups in which the peer is known to have a live grant, whether or not this replica follows them.
	MayRead wire.Scope
	// Clearance says which of those groups' confidential values the peer may read.
	Clearance value.Clearance
	// IsFormer says that the peer has lost its last grant. It may still hand over values, but reads none, and its word counts for nothing.
	IsFormer bool
	// Generation is the host's, from before it worked out those rights.
	Generation uint64
}

// reads and mayRead ask for membership, since even an empty scope has the root.
func (p *Peer) reads(group string) bool { return p.isMember() && p.Reads.Has(group) }

func (p *Peer) mayRead(group string) bool {
	return p.reads(group) || p.isMember() && p.MayRead.Has(group)
}

// mayHave is true of those who may be given a value's bytes. The group is that of the value's label, which may be damaged.
func (p *Peer) mayHave(h value.Handle, group string) bool {
	return h.IsOf(group) && p.mayRead(group) && p.Clearance.Admits(h)
}

func (p *Peer) isMember() bool { return p.Link != nil && !p.IsFormer }

// mayBeAsked is true of those who may learn a value's handle, or who wrote it.
func (p *Peer) mayBeAsked(w *want) bool {
	return p.reads(w.label.Group) || p.Link != nil && p.Key == w.label.Author
}

// A session is the trade in values on one link. One of its goroutines answers the peer, one pulls, and one inspects.
type session struct {
	keeper *Keeper
	link   Link
	// life lasts until end is called, when the link has ended or the host no longer describes it.
	life  context.Context
	end   context.CancelFunc
	began time.Time
	// peer is as the host last described it, and told as it was at the last kindOpen. Only reviewPeers uses told.
	peer atomic.Pointer[Peer]
	told Peer
	// errands counts those that are being run for the peer.
	errands atomic.Int32

	// replies has the messages of kindData, and inbox the others.
	inbox   chan message
	replies chan reply
	// hasDropped is set when a message finds the inbox full, until the peer is asked for everything again.
	hasDropped atomic.Bool
	// reminded holds a token if the audit is to be resumed.
	reminded chan struct{}
	// asksTime is set if the peer's running time is to be asked for then.
	asksTime atomic.Bool
	// opened is closed once the peer has said that it listens.
	opened chan struct{}
	audit  audit
	// The peer's questions pass from answer to inspect through audits and offers, and back through inspected.
	audits, offers, inspected chan inspection
	offering                  offering
	leaving                   leaving
	// served counts the bytes of values that the peer has been given.
	served atomic.Int64
	// refused has the whole values that the peer has asked for and not got. Only answer uses it.
	refused map[value.Handle]bool
	// handedBack has the device's own values that the peer has handed back, and has not asked for since.
	// An announcement of such a value may be older than the offer, and so does not count. Only answer uses it.
	handedBack map[value.Handle]bool

	// queue has the values to ask the peer for. Keeper.mu guards it, and words.
	queue queue
	// words has what the peer has said on this link about the device's own values, and about those that the device offers.
	words map[value.Handle]word
}

// reviewPeers starts and ends sessions, and tells each peer whose rights have changed.
func (k *Keeper) reviewPeers(ctx context.Context, running *sync.WaitGroup) {
	k.reviewClearance()
	before, now := *k.sessions.Load(), map[Link]*session{}
	var changed []*session
	for _, p := range k.host.Peers() {
		s := before[p.Link]
		isNew := s == nil
		if isNew {
			s = &session{
				keeper: k, link: p.Link, inbox: make(chan message, inboxMessages), replies: make(chan reply, mostRequests),
				reminded: make(chan struct{}, 1), opened: make(chan struct{}), words: map[value.Handle]word{}, refused: map[value.Handle]bool{},
				queue: newQueue(), began: time.Now(), audits: make(chan inspection, 1), offers: make(chan inspection, 1),
				inspected: make(chan inspection), offering: newOffering(), handedBack: map[value.Handle]bool{},
			}
			s.life, s.end = context.WithCancel(ctx)
		}
		s.peer.Store(&p)
		if isNew {
			s.askForAll() // So whoever sees the session sees what is sought from it.
			running.Go(func() { s.answer(s.life) })
			running.Go(func() { s.inspect(s.life) })
			running.Go(func() { (&puller{session: s}).run(s.life) })
		}
		if isNew || !s.told.Reads.Equal(p.Reads) || !s.told.MayRead.Equal(p.MayRead) || !s.told.Clearance.Equal(p.Clearance) {
			changed = append(changed, s)
		}
		now[p.Link], s.told = s, p
	}
	k.sessions.Store(&now)
	for link, s := range before {
		if now[link] == nil {
			s.end()
		}
	}
	for _, s := range changed {
		s.askForAll()
		if before[s.link] != nil { // The peer may now be asked about other groups.
			s.forgetUncleared()
			s.restartAudit()
		}
		s.send(message{kind: kindOpen})
	}
	k.checkKeepers()
}

// currentPeer has the peer's rights as they are now, and not at the last review. A former member has none.
// Whatever gives away a value or its handle goes by these, since the value may have come after a revocation.
func (s *session) currentPeer() *Peer {
	current := Peer{Generation: s.keeper.host.Generation()}
	if last := s.peer.Load(); last.Generation == current.Generation {
		return last
	}
	sessions := *s.keeper.sessions.Load()
	for _, p := range s.keeper.host.Peers() {
		if p.Link == s.link {
			current = p
		} else if other := sessions[p.Link]; other != nil { // Or each session of a hub would have every link described again.
			other.peer.Store(&p)
		}
	}
	s.peer.Store(&current)
	return &current
}

// Receive takes in a message from a link, and may keep it. It does not block.
func (k *Keeper) Receive(link Link, encoded []byte) {
	s := (*k.sessions.Load())[link]
	m, ok := decode(encoded)
	switch {
	case s == nil || !ok:
	case m.kind == kindData:
		select {
		case s.replies <- reply{m, time.Now()}:
		default: // It was not asked for.
		}
	default:
		select {
		case s.inbox <- m:
		default:
			s.hasDropped.Store(true)
		}
	}
}

func (s *session) send(m message) { s.link.SendValues(m.encode()) }

// announce tells the peer that a value is here.
func (s *session) announce(h value.Handle, label vault.Label) {
	m := message{kind: kindHave, handle: h}
	if !s.keeper.wouldKeep(h, label) {
		m.number = mayEvict
	}
	s.send(m)
}

// announceRefused has the peer ask again for what could not be read, or not be given yet. It asks only once for each announcement.
func (s *session) announceRefused() {
	for h := range s.refused {
		e, _ := s.keeper.vault.Entry(h)
		isReadable := e.IsWhole && s.currentPeer().mayHave(h, e.Group)
		if isReadable {
			s.announce(h, e.Label)
		}
		if isReadable || !e.IsWhole {
			delete(s.refused, h)
		}
	}
}

// askForAll queues every value that the peer may have.
func (s *session) askForAll() {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	for _, w := range s.keeper.wants {
		if s.peer.Load().mayBeAsked(w) {
			s.queue.add(w)
		}
	}
}

// remind has the audit resumed, and may ask for the peer's running time.
func (s *session) remind(asksTime bool) {
	if asksTime {
		s.asksTime.Store(true)
	}
	signal(s.reminded)
}

// answer handles the peer's requests and announcements, and audits the peer.
func (s *session) answer(ctx context.Context) {
	allowance := rate.NewLimiter(messagesInSecond, mostRequests)
	auditDue := time.Tick(auditGap)
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-s.inbox:
			cost := dearMessage
			if m.kind == kindGet || m.kind == kindHave {
				cost = 1
			}
			for s.link.Queued() > 0 && sleep(ctx, queueGap) {
			}
			if allowance.WaitN(ctx, cost) == nil {
				s.handle(m)
			}
			if m.kind == kindOpen || len(s.inbox) == 0 && s.hasDropped.Swap(false) {
				s.askForAll()
				sleep(ctx, retryGap) // That costs as much as there are wants, so a peer may not cause it often.
			}
		case <-s.reminded:
			s.resumeAudit()
			s.announceRefused()
			if s.isOpen() && s.asksTime.Swap(false) {
				s.send(message{kind: kindAskTime})
			}
		case in := <-s.inspected:
			s.answerInspection(in)
		case <-auditDue:
			s.askAgain()
		case <-s.audit.overdue:
			s.sendAudit()
		}
	}
}

func (s *session) handle(m message) {
	k, h := s.keeper, m.handle
	e, _ := k.vault.Entry(h)
	peer := s.currentPeer()
	isReadable := e.IsWhole && peer.mayHave(h, e.Group)
	switch m.kind {
	case kindOpen:
		s.hearOpen(m.number)
	case kindGet:
		s.hearRequest(h)
		var data []byte
		if isReadable && 0 < m.length && m.length <= mostSliceBytes && m.offset+m.length <= h.BodyBytes() {
			data, _ = k.read(h, m.offset, m.offset+m.length)
		}
		if data != nil && e.Author == k.self && !e.IsShared {
			k.mu.Lock()
			k.sent[h] = max(k.sent[h], m.offset+m.length-h.ManifestBytes())
			k.mu.Unlock()
		}
		if data == nil && e.IsWhole {
			s.refused[h] = true
		}
		k.traffic.Add(int64(len(data)))
		s.served.Add(int64(len(data)))
		s.send(message{kind: kindData, number: m.number, data: data})
	case kindHave:
		s.askFor(h)
		s.hearHave(m, isReadable)
	case kindFetch:
		s.runErrand(h)
	case kindFetched:
		s.endErrand(h)
	case kindAudit, kindOffer:
		s.queueInspection(m)
	case kindAudited:
		if m.number > firstOffer {
			s.offering.hear(m)
		} else {
			s.hearAudit(m)
		}
	case kindLeave:
		if peer.isMember() {
			s.answerLeave(m)
		}
	case kindLeft:
		s.leaving.heard.Store(&m)
	case kindAskTime:
		if peer.isMember() {
			s.send(message{kind: kindTime, number: uint64(k.now().Running.Milliseconds())})
		}
	case kindTime:
		if peer.isMember() {
			k.hearTime(peer.Key, time.Duration(m.number)*time.Millisecond)
		}
	}
}

// hearOpen takes in that the peer listens. The peer may have begun a new session on this link, or may follow other groups,
// so it is told again that this end listens, and all that it has said is asked again.
func (s *session) hearOpen(flags uint64) {
	if !s.isOpen() {
		close(s.opened)
		s.send(message{kind: kindAskTime})
	} else if flags&answersOpen != 0 { // Nothing has changed there.
		return
	}
	if flags&answersOpen == 0 {
		s.send(message{kind: kindOpen, number: answersOpen})
	}
	s.askAgain()
}

func (s *session) isOpen() bool {
	select {
	case <-s.opened:
		return true
	default:
		return false
	}
}

// askFor queues a value that the peer says it has, if that is wanted.
func (s *session) askFor(h value.Handle) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	if w := s.keeper.wants[h]; w != nil {
		s.queue.add(w)
	}
}
