package values

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// A value is an orphan once its author is revoked. No author then sees to it that a member keeps the value, so whoever revokes a keeper must.

// The numbers of a poll's messages are above firstPoll, and so are none of an audit's.
const firstPoll = 1 << 32

// LastCopiesOf lists the named values that may be lost if a member is revoked and wiped: neither this device nor another linked member
// keeps them, and the member says that it has a copy. For orphans and the member's own values, silence counts as that word.
// MayRead says which groups the member may read. Peers have until the end of patience to answer, and to send what this device is fetching.
func (k *Keeper) LastCopiesOf(ctx context.Context, member op.Key, mayRead func(group string) bool, patience time.Duration) ([]value.Handle, error) {
	if err := k.ReviewAll(ctx); err != nil {
		return nil, err
	}
	k.mu.Lock()
	atRisk := maps.Clone(k.named)
	k.mu.Unlock()
	maps.DeleteFunc(atRisk, func(_ value.Handle, n Naming) bool { return !mayRead(n.Group) })
	asking, stop := context.WithTimeout(ctx, patience)
	defer stop()
	reading, stop := context.WithTimeout(asking, patience/3)
	defer stop()
	k.readOrphans(reading, member, atRisk)
	maps.DeleteFunc(atRisk, func(h value.Handle, _ Naming) bool { return k.hasLastingCopy(h) })
	for len(atRisk) > 0 && k.awaitsSession() && sleep(asking, leastRest) {
	}
	askingMember, stop := context.WithTimeout(asking, patience/2)
	defer stop()
	k.strikeUnheld(askingMember, member, atRisk)
	k.strikeKept(asking, member, atRisk)
	for h := range atRisk {
		k.mu.Lock()
		w := k.wants[h]
		k.mu.Unlock()
		if w != nil && k.isSought(w) {
			_ = k.await(asking, w, 0) // A value that does not come stays at risk.
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(atRisk)), k.hasLastingCopy), ctx.Err()
}

// readOrphans looks for damage in this device's copies of a member's values, and then of former members', until ctx ends.
func (k *Keeper) readOrphans(ctx context.Context, member op.Key, named map[value.Handle]Naming) {
	byAuthor := map[op.Key][]value.Handle{}
	for h, n := range named {
		byAuthor[n.Author] = append(byAuthor[n.Author], h)
	}
	read := func(handles []value.Handle) {
		for _, h := range handles {
			if ctx.Err() == nil {
				_, _ = k.read(h, 0, h.BodyBytes()) // A damaged copy is whole no longer.
			}
		}
	}
	read(byAuthor[member])
	for author, handles := range byAuthor {
		if ctx.Err() == nil && k.host.IsRevoked(author) {
			read(handles)
		}
	}
}

func (k *Keeper) hasLastingCopy(h value.Handle) bool {
	e, _ := k.vault.Entry(h)
	return e.IsWhole && !e.IsCached
}

// strikeUnheld removes the values of which a member is taken to have no copy.
func (k *Keeper) strikeUnheld(ctx context.Context, member op.Key, atRisk map[value.Handle]Naming) {
	words := map[value.Handle]word{}
	for _, s := range *k.sessions.Load() {
		if peer := s.currentPeer(); peer.Key == member {
			maps.Copy(words, s.poll(ctx, peer, listNamedByGroup(atRisk)))
		}
	}
	isRevoked := map[op.Key]bool{member: true}
	maps.DeleteFunc(atRisk, func(h value.Handle, n Naming) bool {
		if w, isAnswered := words[h]; isAnswered {
			return w != keeps && w != holds
		}
		if _, isKnown := isRevoked[n.Author]; !isKnown {
			isRevoked[n.Author] = k.host.IsRevoked(n.Author)
		}
		return !isRevoked[n.Author]
	})
}

// strikeKept removes the values that a linked member keeps, other than the member that is leaving.
func (k *Keeper) strikeKept(ctx context.Context, leaver op.Key, atRisk map[value.Handle]Naming) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	byGroup := listNamedByGroup(atRisk)
	var polls sync.WaitGroup
	var striking sync.Mutex
	for _, s := range *k.sessions.Load() {
		peer := s.currentPeer()
		if peer.Key == leaver {
			continue
		}
		polls.Go(func() {
			words := s.poll(ctx, peer, byGroup)
			striking.Lock()
			defer striking.Unlock()
			maps.DeleteFunc(atRisk, func(h value.Handle, _ Naming) bool { return words[h] == keeps })
			if len(atRisk) == 0 {
				stop()
			}
		})
	}
	polls.Wait()
}

func listNamedByGroup(named map[value.Handle]Naming) map[string][]value.Handle {
	byGroup := map[string][]value.Handle{}
	for h, n := range named {
		byGroup[n.Group] = append(byGroup[n.Group], h)
	}
	return byGroup
}

// poll asks the peer about those of some values that it may read. It returns the answers that have come by the end of ctx.
func (s *session) poll(ctx context.Context, peer *Peer, byGroup map[string][]value.Handle) map[value.Handle]word {
	words := map[value.Handle]word{}
	for group, handles := range byGroup {
		if !peer.mayRead(group) {
			continue
		}
		for some := range slices.Chunk(handles, auditedAtOnce) {
			answer := s.ask(ctx, group, some)
			if len(answer) != len(some) {
				return words
			}
			for i, h := range some {
				words[h] = word(answer[i])
			}
		}
	}
	return words
}

// ask returns the data of the answer to one kindAudit, or nil.
func (s *session) ask(ctx context.Context, group string, handles []value.Handle) []byte {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	for !s.isOpen() && sleep(ctx, leastRest) {
	}
	number, answer := firstPoll+s.pollCount.Add(1), make(chan []byte, 1)
	s.polls.Store(number, answer)
	defer s.polls.Delete(number)
	s.send(auditMessage(number, group, handles))
	select {
	case data := <-answer:
		return data
	case <-ctx.Done():
		return nil
	}
}
