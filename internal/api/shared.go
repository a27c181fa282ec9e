package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"sync"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A sharedStream carries many subscriptions over one connection, since a browser
// opens only six to a host. Each has a goroutine, which waits while the client
// does not read, so nothing is queued for a slow one.
type sharedStream struct {
	ctx     context.Context // ends with the connection
	end     context.CancelFunc
	running sync.WaitGroup
	out     *stream

	// mu comes after out.writing, so an edit never waits for a client that does not read.
	mu   sync.Mutex
	open map[int64]*context.CancelFunc // by the client's ids; nil once the stream has ended
}

// A sharedLine is one line of a shared stream. The first names the stream, and
// each of the others is an event of one subscription.
type sharedLine struct {
	Stream  string `json:"stream,omitempty"`
	ID      *int64 `json:"id,omitempty"`
	Event   string `json:"event,omitempty"`
	Data    any    `json:"data,omitempty"`
	Session string `json:"session,omitempty"`
}

func (s *server) openShared(w http.ResponseWriter, r *http.Request) error {
	if err := decode(w, r, &struct{}{}); err != nil {
		return err
	}
	shared := &sharedStream{out: newStream(w, jsonLines), open: map[int64]*context.CancelFunc{}}
	shared.ctx, shared.end = context.WithCancel(r.Context())
	id := rand.Text()
	s.shared.Store(id, shared)
	defer s.shared.Delete(id)
	shared.send(shared.ctx, sharedLine{Stream: id}, nil)
	defer shared.out.beat(r)()
	<-shared.ctx.Done()

	shared.mu.Lock()
	shared.open = nil
	shared.mu.Unlock()
	shared.running.Wait()
	return nil
}

// send sends a line unless ctx has ended. So a subscription says nothing after the first line of the next one with its number.
// If it is not nil, first is called just before the line is written.
func (s *sharedStream) send(ctx context.Context, line sharedLine, first func()) error {
	text, err := json.Marshal(line)
	s.out.writing.Lock()
	defer s.out.writing.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if first != nil {
		first()
	}
	if err == nil {
		_, err = s.out.write(append(text, '\n'))
	}
	if err != nil {
		s.end()
	}
	return err
}

var (
	errStreamGone = errorf(tidewatch.ErrNotFound, "that stream has ended; open another with POST /v1/streams")
	// No retry cures this, since only the stream's own client can make room.
	errStreamFull = errorf(tidewatch.ErrTooLarge, "one stream may have %d subscriptions; close some", limit.Streams)
)

// start runs a subscription until it is stopped, or fails with an error event.
// The subscription has a copy of the token of the call that has opened it, and only the error event has that copy as the subscription has left it.
func (s *sharedStream) start(id int64, token *tidewatch.SessionToken, follow func(context.Context, emitter) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.open == nil:
		return errStreamGone
	case s.open[id] != nil:
		return badRequest("this stream has a subscription %d already", id)
	case len(s.open) >= limit.Streams:
		return errStreamFull
	}
	token = token.Clone()
	ctx, cancel := context.WithCancel(tidewatch.WithSession(s.ctx, token))
	s.open[id] = &cancel
	emit := func(name string, data any) error {
		return s.send(ctx, sharedLine{ID: &id, Event: name, Data: data}, nil)
	}
	s.running.Go(func() {
		defer cancel()
		err := follow(ctx, emit)
		s.send(ctx, sharedLine{ID: &id, Event: "error", Data: failure(err), Session: textOf(token)}, func() { s.free(id, &cancel) })
	})
	return nil
}

// refuse ends a subscription that has not started. It waits for the client to read, so refusals do not pile up.
func (s *sharedStream) refuse(id int64, reason error) error {
	s.mu.Lock()
	isOpen := s.open != nil
	if isOpen {
		s.running.Add(1)
		defer s.running.Done()
	}
	s.mu.Unlock()
	if !isOpen || s.send(s.ctx, sharedLine{ID: &id, Event: "error", Data: failure(reason)}, nil) != nil {
		return errStreamGone
	}
	return nil
}

func (s *sharedStream) stop(id int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.open[id]; cancel != nil {
		(*cancel)()
		delete(s.open, id)
	}
}

// free gives up the number of a subscription that has failed, unless another has the number by now.
func (s *sharedStream) free(id int64, owner *context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[id] == owner {
		delete(s.open, id)
	}
}

// A subscription follows either a query, or what becomes of this device's writes.
// Those are decoded only once it has started, so that a fault in one ends no other.
type subscription struct {
	ID    int64            `json:"id"`
	Query *json.RawMessage `json:"query"`
	Fates *json.RawMessage `json:"fates"`
}

type fatesRequest struct {
	After  *int64              `json:"after"`
	Resume *tidewatch.Bookmark `json:"resume"`
}

type editRequest struct {
	Open  []subscription `json:"open"`
	Close []int64        `json:"close"`
}

func (s *server) editShared(r *http.Request, in editRequest) (any, error) {
	found, ok := s.shared.Load(r.PathValue("stream"))
	if !ok {
		return nil, errStreamGone
	}
	shared := found.(*sharedStream)
	for _, id := range in.Close {
		shared.stop(id)
	}
	for _, sub := range in.Open {
		follow := func(ctx context.Context, emit emitter) error { return s.followSubscription(ctx, sub, emit) }
		err := shared.start(sub.ID, tidewatch.SessionOf(r.Context()), follow)
		if err == errStreamFull {
			err = shared.refuse(sub.ID, err)
		}
		if err != nil {
			return nil, err
		}
	}
	return struct{}{}, nil
}

func (s *server) followSubscription(ctx context.Context, sub subscription, emit emitter) error {
	switch {
	case (sub.Query == nil) == (sub.Fates == nil):
		return badRequest(`a subscription has either "query" or "fates"`)
	case sub.Fates != nil:
		from, err := s.resolveFates(ctx, *sub.Fates)
		if err != nil {
			return err
		}
		return s.followFates(ctx, from, emit)
	}
	var in queryRequest
	if err := decodeBytes(*sub.Query, &in); err != nil {
		return err
	}
	ctx, q, err := s.resolveQuery(ctx, in)
	if err != nil {
		return err
	}
	return s.followQuery(ctx, q, emit)
}

// resolveFates gives the place from which a fatesRequest asks to follow.
func (s *server) resolveFates(ctx context.Context, request []byte) (tidewatch.Bookmark, error) {
	var in fatesRequest
	switch err := decodeBytes(request, &in); {
	case err != nil:
		return tidewatch.Bookmark{}, err
	case in.Resume != nil && in.After != nil:
		return tidewatch.Bookmark{}, badRequest(`"fates" has either "after" or "resume"`)
	case in.Resume != nil:
		return *in.Resume, nil
	}
	return s.db.Bookmark(ctx, *cmp.Or(in.After, new(int64(tidewatch.Now))))
}

// A fatesEvent has the changes that concern this device's writes, and the
// place from which to resume, both as a position and as a bookmark.
type fatesEvent struct {
	Changes []tidewatch.Change `json:"changes"`
	After   int64              `json:"after"`
	Resume  tidewatch.Bookmark `json:"resume"`
}

// fatesProgress is how many other changes may pass before the client hears how far they have come.
const fatesProgress = 1000

func (s *server) followFates(ctx context.Context, from tidewatch.Bookmark, emit emitter) error {
	own, after, hasBegun := s.db.Key(), from.Position, false
	for batch, err := range s.db.ChangesFrom(ctx, from) {
		if err == nil && !hasBegun {
			hasBegun = true
			err = emit("fates", fatesEvent{[]tidewatch.Change{}, after, from})
		}
		if err != nil {
			return err
		}
		event := fatesEvent{Changes: []tidewatch.Change{}}
		for _, change := range batch {
			event.After = change.Position - 1 // more lines may share this position
			event.Resume = change.Resume
			if change.Author == own {
				event.Changes = append(event.Changes, change)
			}
		}
		if len(event.Changes) == 0 && event.After < after+fatesProgress {
			continue
		}
		after = event.After
		if err := emit("fates", event); err != nil {
			return err
		}
	}
	return nil
}
