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

const (
	// pollPatience is how long CountOrphansOf waits for the peers' answers.
	pollPatience = 3 * time.Second
	// The numbers of a poll's messages are above firstPoll, and so are none of an audit's.
	firstPoll = 1 << 32
)

// CountOrphansOf counts the named orphans of which a member may have the last copy: neither this device nor another linked member keeps them,
// and that member does not deny holding them. MayRead says which groups the member may read.
func (k *Keeper) CountOrphansOf(ctx context.Context, member op.Key, mayRead func(group string) bool) (int, error) {
	if err := k.ReviewAll(ctx); err != nil {
		return 0, err
	}
	byGroup, atRisk := k.listOrphans(member), map[value.Handle]bool{}
	maps.DeleteFunc(byGroup, func(group string, _ []value.Handle) bool { return !mayRead(group) })
	for _, orphans := range byGroup {
		for _, h := range orphans {
			atRisk[h] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	var polls sync.WaitGroup
	var counting sync.Mutex
	for _, s := range *k.sessions.Load() {
		polls.Go(func() {
			peer := s.currentPeer()
			words := s.poll(ctx, peer, byGroup)
			counting.Lock()
			defer counting.Unlock()
			for h, w := range words {
				if isOther := peer.Key != member; isOther && w == keeps || !isOther && w != keeps && w != holds {
					delete(atRisk, h)
				}
			}
		})
	}
	polls.Wait()
	return len(atRisk), nil
}

// listOrphans lists, by group, the named orphans that this device does not keep. It leaves out those of one author.
func (k *Keeper) listOrphans(except op.Key) map[string][]value.Handle {
	k.mu.Lock()
	unkept := maps.Clone(k.named)
	k.mu.Unlock()
	isRevoked, orphans := map[op.Key]bool{except: false}, map[string][]value.Handle{}
	for h, n := range unkept {
		if e, _ := k.vault.Entry(h); e.IsWhole && !e.IsCached {
			continue
		}
		if _, isKnown := isRevoked[n.Author]; !isKnown {
			isRevoked[n.Author] = k.host.IsRevoked(n.Author)
		}
		if isRevoked[n.Author] {
			orphans[n.Group] = append(orphans[n.Group], h)
		}
	}
	return orphans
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
