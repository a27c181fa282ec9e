package values

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// A device releases a lasting copy only when its owner says so. It first stops vouching for the copy. A keeper that the owner trusts
// then reads its own copy and vouches, or says that it has erased the value. Of two holders that leave together, the later to stop
// vouching therefore finds nobody, and keeps its copy.

const (
	// A hand-over gives up once nothing has moved for stallTime, or for linkTime if no trusted keeper is fetching anything.
	stallTime, linkTime = 2 * answerTime, 5 * time.Second
	// offeredBytes bounds the values of one offer, so that the keeper can read them within answerTime.
	offeredBytes = value.MaxBytes
	// The numbers of offers are above firstOffer, and so are none of an audit's.
	firstOffer = 1 << 32
)

// A selection is the copies that the device has stopped vouching for. It is immutable.
type selection struct {
	isAll   bool // The device is being wiped.
	entries map[value.Handle]vault.Entry
}

func (k *Keeper) isReleasing(h value.Handle) bool {
	s := k.released.Load()
	if s == nil {
		return false
	}
	_, isSelected := s.entries[h]
	return s.isAll || isSelected
}

// refuseIfLeaving is for a caller that has just stored a value. If it does not fail, any later wipe hands that value over.
func (k *Keeper) refuseIfLeaving() error {
	if s := k.released.Load(); s != nil && s.isAll {
		return ErrLeaving
	}
	return nil
}

// Terms are the owner's, for one release.
type Terms struct {
	// Keepers are the devices whose word the owner trusts.
	Keepers []op.Key
	// Abandons lets copies go without asking anybody.
	Abandons bool
}

// Release deletes the copies, in some groups, for which the device is no lasting home: those in groups that it has left, those for a role
// that it lacks, and those that it would now fetch only on demand. It keeps a lasting copy unless a trusted keeper confirms it.
func (k *Keeper) Release(ctx context.Context, isChosen func(group string) bool, t Terms) (done apitype.Released, err error) {
	if err := k.releasing.Acquire(ctx, 1); err != nil {
		return done, err
	}
	defer k.releasing.Release(1)
	k.reviewClearance()
	chosen := k.vault.Entries()
	maps.DeleteFunc(chosen, func(h value.Handle, e vault.Entry) bool {
		hasLeft := !k.host.Follows(e.Group)
		isBeyondCache := k.isCached(h, e.Label) && isLasting(e)
		return !isSound(h, e.Label) || !isChosen(e.Group) || !hasLeft && !isBeyondCache && k.isCleared(h)
	})
	k.released.Store(&selection{entries: chosen})
	defer k.released.Store(nil)
	unconfirmed, err := k.handOver(ctx, slices.Collect(maps.Keys(chosen)), t, nil)
	if err != nil {
		return done, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	var released []value.Handle
	for h, before := range chosen {
		e, _ := k.vault.Entry(h)
		hasBecomeLasting := isLasting(e) && !isLasting(before) && !t.Abandons
		if unconfirmed[h] || hasBecomeLasting {
			done.Kept++
		} else {
			released = append(released, h)
		}
	}
	done.Released = len(released)
	err = k.remove(released...)
	k.recount()
	return done, err
}

// Leave hands over every lasting copy, and counts those that no trusted keeper has confirmed. If there are none, the folder may be deleted.
// Until stay is called the device vouches for nothing, and stores no new value. Stay is nil after an error.
func (k *Keeper) Leave(ctx context.Context, t Terms) (left int, stay func(), err error) {
	if err := k.releasing.Acquire(ctx, 1); err != nil {
		return 0, nil, err
	}
	k.released.Store(&selection{isAll: true})
	stay = func() {
		k.released.Store(nil)
		k.releasing.Release(1)
		for _, s := range *k.sessions.Load() {
			if slices.Contains(t.Keepers, s.peer.Load().Key) {
				s.send(message{kind: kindOpen}) // A keeper that has taken back its own values then asks about them again.
			}
		}
	}
	unconfirmed, err := k.handOver(ctx, slices.Collect(maps.Keys(k.vault.Entries())), t, nil)
	if err != nil {
		stay()
		return 0, nil, err
	}
	return len(unconfirmed), stay, nil
}

// handOver offers the lasting copies among some values to the trusted keepers, for as long as that gets anywhere. It returns those that
// none has confirmed, and meanwhile tells their count to progress, which may be nil. The device must have stopped vouching for them.
func (k *Keeper) handOver(ctx context.Context, handles []value.Handle, t Terms, progress func(left int)) (unconfirmed map[value.Handle]bool, err error) {
	if t.Abandons {
		return nil, nil
	}
	if err := k.ReviewAll(ctx); err != nil {
		return nil, err
	}
	o := handOver{keeper: k, trusted: t.Keepers, unconfirmed: map[value.Handle]bool{}, served: map[*session]int64{}}
	for _, h := range handles {
		o.unconfirmed[h] = true
		o.credit += 2 * int64(h.BodyBytes())
	}
	for movedAt := time.Now(); ; {
		began := time.Now()
		hasMoved, isAwaited := o.offerToAll(ctx)
		if progress != nil {
			progress(len(o.unconfirmed))
		}
		if hasMoved {
			movedAt = time.Now()
		}
		patience := linkTime
		if isAwaited {
			patience = stallTime
		}
		if len(o.unconfirmed) == 0 || len(t.Keepers) == 0 || time.Since(movedAt) > patience {
			return o.unconfirmed, ctx.Err()
		}
		// The pause leaves most of a slow link to the values.
		if !sleep(ctx, max(retryGap, min(4*time.Since(began), linkTime))) {
			return nil, ctx.Err()
		}
	}
}

// A handOver is the state of one call of Keeper.handOver.
type handOver struct {
	keeper      *Keeper
	trusted     []op.Key
	unconfirmed map[value.Handle]bool
	// served has each trusted keeper's count of fetched bytes, as of the last round.
	served map[*session]int64
	// credit is how many more of those bytes count as progress, since a keeper that cannot store a value may fetch it for ever.
	credit int64
}

// offerToAll asks each trusted keeper that is linked, once. It reports whether anything has moved, and whether a keeper is to fetch a value.
func (o *handOver) offerToAll(ctx context.Context) (hasMoved, isAwaited bool) {
	k, before := o.keeper, len(o.unconfirmed)
	hearsOfDeletions := !k.host.IsRevoked(k.self)
	maps.DeleteFunc(o.unconfirmed, func(h value.Handle, _ bool) bool {
		k.reread(h)
		e, _ := k.vault.Entry(h) // The copy may have been erased.
		return !isLasting(e)
	})
	for _, s := range *k.sessions.Load() {
		peer := s.currentPeer()
		if !peer.isMember() || !slices.Contains(o.trusted, peer.Key) || !s.isOpen() {
			continue
		}
		for h, w := range s.offerAll(ctx, peer, o.unconfirmed) {
			_, isNamed := k.naming(h) // The keeper may have yet to hear that the row is back.
			if w == keeps || w == hasErased && !(isNamed && hearsOfDeletions) {
				delete(o.unconfirmed, h)
			}
			isAwaited = isAwaited || w == awaits
		}
		served := s.served.Load()
		if last, isKnown := o.served[s]; isKnown && served > last && o.credit > 0 {
			o.credit, hasMoved = o.credit-(served-last), true
		}
		o.served[s] = served
	}
	return hasMoved || len(o.unconfirmed) < before, isAwaited
}

// An offering is a session's part in hand-overs.
type offering struct {
	// turn is held from an offer to its answer, since the peer answers only the last. It guards number, which is that of the last offer.
	turn   *semaphore.Weighted
	number uint64
	// answers has the latest kindAudited that answers an offer.
	answers chan message
}

func newOffering() offering {
	// A peer may answer an earlier session's offer on the same link, so no two sessions use the same numbers.
	return offering{turn: semaphore.NewWeighted(1), number: firstOffer + rand.Uint64N(1<<62), answers: make(chan message, 1)}
}

// hear is called by the session's answer alone.
func (o *offering) hear(m message) {
	select {
	case <-o.answers:
	default:
	}
	o.answers <- m
}

// offerAll offers the peer those of some values that it may read. It returns the peer's words, up to the first offer that gets no answer.
func (s *session) offerAll(ctx context.Context, peer *Peer, handles map[value.Handle]bool) map[value.Handle]word {
	byGroup, words := map[string][]value.Handle{}, map[value.Handle]word{}
	for h := range handles {
		e, _ := s.keeper.vault.Entry(h)
		if hasLostGroup(h, e) {
			e.Group, _ = s.keeper.host.GroupOf(h)
		}
		if peer.mayRead(e.Group) && peer.Clearance.Admits(h) {
			byGroup[e.Group] = append(byGroup[e.Group], h)
		}
	}
	for group, rest := range byGroup {
		for len(rest) > 0 {
			count, bytes := 1, rest[0].Size
			for ; count < min(len(rest), auditedAtOnce) && bytes+rest[count].Size <= offeredBytes; count++ {
				bytes += rest[count].Size
			}
			answer := s.offer(ctx, group, rest[:count])
			if len(answer) != count {
				return words
			}
			for i, h := range rest[:count] {
				words[h] = word(answer[i] & wordBits)
			}
			rest = rest[count:]
		}
	}
	return words
}

// offer returns the data of the answer to one kindOffer, or nil.
func (s *session) offer(ctx context.Context, group string, handles []value.Handle) []byte {
	o := &s.offering
	if o.turn.Acquire(ctx, 1) != nil {
		return nil
	}
	defer o.turn.Release(1)
	o.number++
	s.send(question(kindOffer, o.number, group, handles))
	for timeout := time.After(answerTime); ; {
		select {
		case m := <-o.answers:
			if m.number == o.number {
				return m.data
			}
		case <-timeout:
			return nil
		case <-s.life.Done():
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}
