package node

import (
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transfer"
)

// A seeker brings back what no list will. It asks the peers for the floor's missing entries by their ids,
// since no list offers a cancelled operation, and it drives the repair of a log that was cut.
type seeker struct {
	node *Node
	news chan struct{} // holds a token if a round may get further than the last

	// The step's lock guards these.
	repair *repair // nil unless the folder has a salvage file
	seen   outlook // at the last review
	// delivering has the members whose doubts are not sought, since their lists are bringing those operations.
	delivering []op.Key
	// hasSought is set once a round has ended that began when the replica was sure, and level with a member.
	hasSought bool

	// Only the seeker's goroutine uses the rest.
	search  *engine.Question // the last that was put to the peers
	sought  []op.ID          // what that asks for
	hearsay hearsayWait
	// patience is how long the answers to a question are waited for. It doubles when some are late, since
	// a descent begins afresh in each round, and so could never end on a link that is slower than that.
	patience time.Duration
}

// An outlook is what decides how far a round can get.
type outlook struct {
	// isSwamped is set while the replica has no time for what the lists bring, which would most likely settle its doubts.
	isSwamped bool
	// levelLinks is the sum of the ids of the links to members with which the replica is level, plus one
	// for each. It is zero while a list may yet bring what is missing.
	levelLinks engine.LinkID
	isSure     bool
	revision   uint64 // the floor's
}

// seekGap is the least pause between two rounds. The pause doubles while nothing changes.
const seekGap = 100 * time.Millisecond

func newSeeker(n *Node, r *repair) *seeker {
	return &seeker{node: n, news: make(chan struct{}, 1), repair: r, patience: limit.CatchUpPatience}
}

func (s *seeker) isRepairing() bool { return s.repair != nil }
func (s *seeker) awaitsRoom() bool  { return s.repair != nil && s.repair.needs > 0 }

// hasTriedSalvage reports whether the log has all that the salvage file could give at the start.
func (s *seeker) hasTriedSalvage() bool { return s.repair == nil || s.repair.isTried }

// strandedOwn counts the device's own operations that wait in the salvage file, and reports whether that file has lost any.
func (s *seeker) strandedOwn() (count int, isSpoilt bool) {
	r := s.repair
	if r == nil {
		return 0, false
	}
	// A peer may have brought them all since the file was last tried.
	isAbsent := func(id op.ID) bool { return !s.node.floor.Has(id) }
	if len(r.strandedOwn) == r.stranded.Own && !slices.ContainsFunc(r.strandedOwn, isAbsent) {
		return 0, r.isSpoilt
	}
	return r.stranded.Own, r.isSpoilt
}

func (s *seeker) wake() { nudge(s.news) }

// review has a round made if the outlook has changed, and there is something to seek.
func (s *seeker) review(peers []engine.PeerStatus, delivering []op.Key, isQuiet, isSure bool) {
	next := outlook{isSure: isSure, revision: s.node.floor.Revision(), isSwamped: s.node.history.IsSwamped(time.Now())}
	for _, p := range peers {
		if isQuiet && p.Member && isLevel(p) {
			next.levelLinks += 1 + p.Link
		}
	}
	isNews := next != s.seen || !slices.Equal(delivering, s.delivering)
	if isNews && (s.repair != nil || next.levelLinks != 0 && s.node.floor.MissesAny()) {
		s.wake()
	}
	s.seen, s.delivering = next, delivering
}

func (s *seeker) run() {
	n := s.node
	if s.awaitsRoom() {
		s.repair.awaitRoom()
		return
	}
	for pause := seekGap; ; pause = min(2*pause, time.Minute) {
		isDone, err := s.round()
		if replica.IsDamage(err) {
			n.fail(err)
		} else if err != nil && n.life.Err() == nil {
			n.logger.Warn("cannot bring back what the log lacks; will try again", "error", err)
		}
		var retry <-chan time.Time // An idle replica does not wake.
		if !isDone {
			if !sleep(n.life, seekGap) {
				return
			}
			retry = time.After(pause - seekGap)
		}
		select {
		case <-s.news:
			pause = seekGap
		case <-retry:
		case <-n.life.Done():
			return
		}
	}
}

// round brings back what it can, and reports whether only news could make another round worth while.
func (s *seeker) round() (isDone bool, err error) {
	n := s.node
	n.mu.Lock()
	began, r := s.seen, s.repair
	n.mu.Unlock()
	isAsking := false
	for again := true; again && err == nil; {
		var owed []op.ID
		if r != nil {
			err = r.importSalvage()
			owed = r.stranded.Missing
		}
		if again = false; err == nil && began.levelLinks != 0 {
			again, isAsking, err = s.ask(owed)
		}
	}
	isOver := r == nil
	if r != nil && err == nil {
		isOver, err = r.tidy()
	}
	if r == nil && began.levelLinks == 0 {
		return true, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	s.hasSought = s.hasSought || began.levelLinks != 0 && began.isSure
	if r != nil && !r.isTried {
		r.isTried = true
		close(r.tried)
	}
	if r != nil && isOver {
		s.repair = nil
		n.logger.Info("the log is repaired", "position", n.history.Logged())
	}
	n.peers.changed = true
	n.inbox.Wake()
	return isOver && !isAsking && err == nil, err
}

// ask seeks the floor's missing entries, and some other operations that are to be saved in any case.
// It reports whether it has got any further, and whether there was anything to seek.
func (s *seeker) ask(owed []op.ID) (isFurther, isAsking bool, err error) {
	n := s.node
	told := map[op.ID]string{}
	owed = slices.Clone(owed)
	n.mu.Lock()
	for _, partition := range slices.Concat(n.floor.following.Partitions(), n.replica.Ledger.Lingering()) {
		delivering := s.delivering
		if s.seen.isSwamped {
			delivering = n.floor.Doubters(partition)
		}
		for _, wanted := range n.floor.Wants(partition, delivering...) {
			if wanted.IsOwed {
				owed = append(owed, wanted.ID)
			} else if n.history.Find(wanted.ID) == 0 { // What is admitted is saved in its turn.
				told[wanted.ID] = partition
			}
		}
	}
	isAsking = len(owed)+len(told) > 0
	if n.engine.Cadence().IsThrifty && n.floor.IsOpen() && s.repair == nil {
		s.hearsay.putOff(time.Now(), n.history.Len(), told)
	}
	n.mu.Unlock()
	live, isFurther := s.sift(told)
	hasSaved, err := s.fetch(owed, nil)
	if err != nil {
		return isFurther || hasSaved, isAsking, err
	}
	hasSavedLive, err := s.fetchTold(live)
	return isFurther || hasSaved || hasSavedLive, isAsking, err
}

// sift asks for operations that only others have named, and saves none. It has the floor put the parents of the
// cancelled ones in their place, reports whether there were any, and returns those that are live by their grants.
func (s *seeker) sift(told map[op.ID]string) (live []op.ID, hasCancelled bool) {
	n := s.node
	found := map[op.ID]*op.Op{}
	look := func(ids []op.ID) {
		slices.SortFunc(ids, op.ID.Compare)
		for some := range slices.Chunk(slices.Compact(ids), wire.MaxWanted) {
			for answer := range s.answersFor(some) {
				for _, o := range replica.CheckAncestors(some, answer).WellSigned() {
					found[o.ID] = o
				}
			}
		}
	}
	ids := slices.Collect(maps.Keys(told))
	// An operation can be judged only with those that made its grants, and a thief's may be cancelled too.
	const mostMakers = 8
	for range mostMakers {
		look(ids)
		ids, _ = locked(n, func() (makers []op.ID, _ error) {
			for id := range told {
				if _, unknown := s.judge(id, found); unknown != id && unknown != (op.ID{}) {
					makers = append(makers, unknown)
				}
			}
			return makers, nil
		})
		if len(ids) == 0 {
			break
		}
	}
	locked(n, func() (any, error) {
		for queue := slices.Collect(maps.Keys(told)); len(queue) > 0; queue = queue[1:] {
			id := queue[0]
			switch isCancelled, unknown := s.judge(id, found); {
			case unknown != op.ID{} || n.floor.Has(id):
			case !isCancelled:
				live = append(live, id)
			case n.floor.NoteCancelled(told[id], id, found[id].Parents):
				hasCancelled = true
				for _, parent := range found[id].Parents {
					told[parent], queue = told[id], append(queue, parent)
				}
			}
		}
		return nil, nil
	})
	return live, hasCancelled
}

// judge reports whether a fetched operation would be cancelled here by its grants. If the verdict cannot be told yet, judge returns
// the operation that has to be fetched first. The caller holds both locks.
func (s *seeker) judge(id op.ID, found map[op.ID]*op.Op) (isCancelled bool, unknown op.ID) {
	o, l := found[id], s.node.replica.Ledger
	if o == nil || l.CheckSigners(o) != nil {
		return false, id
	}
	for _, ref := range o.Uses {
		if !s.node.floor.Has(ref.Op) {
			// A grant whose maker is live is fetched with the operation, as its ancestor.
			if isCancelled, unknown = s.judge(ref.Op, found); isCancelled && l.HasMarkOf(o) {
				return false, op.ID{}
			}
			return isCancelled, unknown
		}
	}
	return !l.Wanted(o), op.ID{}
}

// fetchTold is fetch for what only others have named. It saves only live work, which its author's allowance bounds.
// Cancelled ancestors come by a list, under the quota on loans.
func (s *seeker) fetchTold(ids []op.ID) (saved bool, err error) {
	return s.fetch(ids, s.node.history.Wanted)
}

// fetch imports from the peers some missing operations and their ancestors, and reports whether it saved any. IsWanted is as in a replica.Importer.
func (s *seeker) fetch(missing []op.ID, isWanted func(*op.Op) bool) (saved bool, err error) {
	newImporter := func() *replica.Importer {
		im := s.node.replica.NewImporter()
		im.IsWanted = isWanted
		return im
	}
	for ids := range slices.Chunk(missing, wire.MaxWanted) {
		im := newImporter()
		for len(ids) > 0 && err == nil {
			if im.IsCrowded() { // What waits is fetched again, once the ancestors below it are in.
				im = newImporter()
			}
			ids, err = s.descend(im, ids[:min(len(ids), wire.MaxWanted)])
		}
		saved = saved || im.Finish().Imported > 0
	}
	return saved, err
}

// descend imports the peers' answers for some operations, until one of them helps. It
// returns the ancestors that are then missing, or none if no answer has helped.
func (s *seeker) descend(im *replica.Importer, ids []op.ID) (below []op.ID, err error) {
	n := s.node
	waiting := im.Stranded().Count
	for answer := range s.answersFor(ids) {
		c := transfer.Chunk{Checked: replica.CheckAncestors(ids, answer), Err: io.EOF}
		if c.Len() == 0 {
			continue
		}
		if err := n.importChunk(n.life, im, c); err != nil {
			return nil, err
		}
		if im.IsWanted != nil && im.HasRefused() {
			return nil, nil
		}
		stranded := im.Stranded()
		isDeeper := stranded.Count != waiting && !slices.Equal(stranded.Missing, ids)
		isAbsent := func(id op.ID) bool { return !n.floor.Has(id) }
		lacksSome, err := locked(n, func() (bool, error) { return slices.ContainsFunc(ids, isAbsent), n.replica.Log.Err() })
		if err != nil {
			return nil, err
		}
		if isDeeper || !lacksSome {
			return stranded.Missing, nil
		}
	}
	return nil, nil
}

// answersFor asks the peers for some operations, and yields each answer that comes in time.
// One that comes later is there for the next call about the same operations.
func (s *seeker) answersFor(ids []op.ID) iter.Seq[[][]byte] {
	n := s.node
	return func(yield func([][]byte) bool) {
		if !slices.Equal(ids, s.sought) {
			s.search, s.sought = engine.Search(ids), ids
		}
		n.ask(s.search)
		for until := time.Now().Add(s.patience); sleep(n.life, answerGap) && time.Now().Before(until); {
			n.mu.Lock()
			n.engine.AskRest(time.Now(), s.search)
			n.inbox.Wake()
			answers, open := s.search.Answers, s.search.Open+s.search.Unasked
			s.search.Answers = nil
			n.mu.Unlock()
			for _, answer := range answers {
				if !yield(answer) {
					return
				}
			}
			if open == 0 {
				return
			}
		}
		s.patience = min(2*s.patience, mostPatience)
	}
}

// mostPatience bounds what a peer that never answers adds to a round.
const mostPatience = 5 * time.Minute

// answerGap is the pause between two looks at the peers' answers to a question.
const answerGap = 20 * time.Millisecond

// ask puts a question to the linked peers.
func (n *Node) ask(q *engine.Question) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.engine.Ask(time.Now(), q)
	n.inbox.Wake()
}
