package gossip

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An author is a key that the log or a peer has mentioned. There is one for
// each key, so pointers compare.
type author struct {
	key    op.Key
	logged bool         // it has a saved operation,
	number oplog.Author // and so this number in the log

	route *route // if any link has offered one or subscribed

	mentions []mention // by feed.slot

	leaves int // its branches in the log, if it has forked
	proven int // its branches by any proof seen, if it has forked
	spread int // its branches by the last proof that we passed on
}

func (a *author) forked() bool { return a.proven > 1 }

type authors struct {
	log      *oplog.Log
	saved    oplog.Author // numbers from here on could yet be rolled back
	byKey    map[op.Key]*author
	byNumber []*author // filled on demand
	unlogged int       // made since the last sweep
	tipIDs   []tipID   // by number; spares a reconciliation one read for each author
}

type tipID struct {
	pos        pos
	id         op.ID
	seq, depth uint32
}

func (t *tipID) entry() oplog.Entry { return oplog.Entry{ID: t.id, Seq: t.seq, Depth: t.depth} }

func newAuthors(log *oplog.Log) authors {
	return authors{log: log, saved: oplog.Author(log.Authors()), byKey: map[op.Key]*author{}}
}

func (s *authors) named(k op.Key) *author {
	a := s.byKey[k]
	if a == nil {
		a = &author{key: k}
		s.byKey[k] = a
		if a.number, a.logged = s.log.AuthorOf(k); !a.logged || a.number >= s.saved {
			a.logged = false
			s.unlogged++
		}
	}
	return a
}

// of returns the author of a saved operation.
func (s *authors) of(n oplog.Author) *author {
	if int(n) >= len(s.byNumber) {
		s.byNumber = append(s.byNumber, make([]*author, int(n)+1-len(s.byNumber))...)
	}
	if s.byNumber[n] == nil {
		a := s.named(s.log.KeyOf(n))
		a.number, a.logged, s.byNumber[n] = n, true, a
	}
	return s.byNumber[n]
}

// tipID is log.ID(p), for a tip p of author n.
func (s *authors) tipID(n oplog.Author, p pos) *op.ID { return &s.tip(n, p).id }

func (s *authors) tip(n oplog.Author, p pos) *tipID {
	if int(n) >= len(s.tipIDs) {
		s.tipIDs = append(s.tipIDs, make([]tipID, s.log.Authors()-len(s.tipIDs))...)
	}
	if s.tipIDs[n].pos != p {
		e := s.log.Entry(p)
		s.tipIDs[n] = tipID{p, e.ID, e.Seq, e.Depth}
	}
	return &s.tipIDs[n]
}

// sweep forgets keys that only closed links mentioned.
func (s *authors) sweep(links []*link) {
	if s.unlogged < 1024 {
		return
	}
	kept := map[op.Key]*author{}
	for k, a := range s.byKey {
		if a.logged || a.forked() || a.route != nil {
			kept[k] = a
		}
	}
	for _, l := range links {
		for _, m := range l.source.numbered {
			kept[m.author.key] = m.author
		}
		for _, a := range l.feed.numbered {
			kept[a.key] = a
		}
	}
	s.byKey, s.unlogged = kept, 0
}
