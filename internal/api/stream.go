package api

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
)

const (
	jsonLines   = "application/x-ndjson"
	eventStream = "text/event-stream"
)

// A stream is an answer sent piece by piece. Until the first piece, a failure
// can still be an ordinary error with its own status.
type stream struct {
	w           http.ResponseWriter
	control     *http.ResponseController
	contentType string
	begun       atomic.Bool
	writing     sync.Mutex // keeps each piece whole
	stopBeating func()     // nil if the stream has no heartbeat
}

func newStream(w http.ResponseWriter, contentType string) *stream {
	return &stream{w: w, control: http.NewResponseController(w), contentType: contentType}
}

// Write sends b at once. It fails if the client stops reading for long.
func (s *stream) Write(b []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write(b)
}

// write is Write for a caller who holds s.writing.
func (s *stream) write(b []byte) (int, error) {
	if !s.begun.Swap(true) {
		s.w.Header().Set("Content-Type", s.contentType)
		s.w.Header().Set("Cache-Control", "no-store")
		s.w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the lines back
	}
	n, err := s.w.Write(b)
	if err == nil {
		err = s.control.Flush()
	}
	return n, err
}

// line sends v as one line of JSON.
func (s *stream) line(v any) error { return json.NewEncoder(s).Encode(v) }

// event sends v as a server-sent event.
func (s *stream) event(name string, v any) error {
	data, err := json.Marshal(v)
	if err == nil {
		_, err = fmt.Fprintf(s, "event: %s\ndata: %s\n\n", name, data)
	}
	return err
}

// hasBegun reports whether the status has been sent, for a handler that is about to end. It stops the heartbeat, which could send that at any time.
func (s *stream) hasBegun() bool {
	if s.stopBeating != nil {
		s.stopBeating()
	}
	return s.begun.Load()
}

// A LateFailer is an [http.ResponseWriter] within this process. Unlike a client's connection, it can be told
// that a call has failed after the call's status was sent.
type LateFailer interface{ FailLate(*tidewatch.Error) }

// fail gives what a handler returns when its stream has failed. If the stream has begun, the
// handler must first send the failure in the stream's own form, where there is one.
func (s *stream) fail(err error) error {
	if !s.hasBegun() {
		return err
	}
	if w, ok := s.w.(LateFailer); ok {
		w.FailLate(failure(err).Error)
	}
	return nil
}

// A changeEvent leads from a live query's last answer to its next one, and says what that covers.
type changeEvent struct {
	Added   [][]tidewatch.Value `json:"added"`
	Removed [][]tidewatch.Value `json:"removed"`
	// Order is the new answer, as runs of [start, length] in the old rows followed by the added ones.
	Order    [][2]int `json:"order"`
	Position int64    `json:"position"`

	Synced         bool     `json:"synced"`
	Groups         []string `json:"groups,omitzero"`
	UnsyncedGroups []string `json:"unsynced_groups,omitempty"`
}

func changeEventOf(u tidewatch.Update) changeEvent {
	return changeEvent{
		Added: u.Added, Removed: u.Removed, Order: u.Order, Position: u.Answer.Position,
		Synced: u.Answer.Synced, Groups: u.Answer.Groups, UnsyncedGroups: u.Answer.UnsyncedGroups,
	}
}

func (s *server) subscribe(w http.ResponseWriter, r *http.Request) error {
	var in queryRequest
	if err := decode(w, r, &in); err != nil {
		return err
	}
	ctx, q, err := s.resolveQuery(r.Context(), in)
	if err != nil {
		return err
	}
	out := newStream(w, eventStream)
	defer out.beat(r)()
	err = stopping(r, s.followQuery(ctx, q, func(name string, data any) error {
		defer receipt.Retire(ctx)
		return out.event(name, data)
	}))
	if out.hasBegun() {
		out.event("error", failure(err))
	}
	return out.fail(err)
}

// An emitter sends one event to a client.
type emitter func(name string, data any) error

// followQuery emits a live query's events until either fails.
func (s *server) followQuery(ctx context.Context, q tidewatch.Query, emit emitter) error {
	for u, err := range s.db.Subscribe(ctx, q) {
		switch {
		case err != nil:
		case u.Reset:
			err = emit("rows", u.Answer)
		default:
			err = emit("change", changeEventOf(u))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ResumeHeader has the bookmark at which a stream of changes begins, for a client that gets no line before it breaks.
const ResumeHeader = "Tidewatch-Resume"

// bookmark reads where a stream is to begin: a bookmark, a position, or nothing for now.
func (s *server) bookmark(ctx context.Context, after string) (bookmark tidewatch.Bookmark, err error) {
	if after == "" {
		return s.db.Bookmark(ctx, tidewatch.Now)
	}
	if position, err := strconv.ParseUint(after, 10, 63); err == nil {
		return s.db.Bookmark(ctx, int64(position))
	}
	if bookmark.UnmarshalText([]byte(after)) != nil {
		return bookmark, badRequest(`after=%.40q is neither a whole number of 0 or more nor a "resume" from this stream`, after)
	}
	return bookmark, nil
}

func (s *server) changes(w http.ResponseWriter, r *http.Request) error {
	after, err := s.bookmark(r.Context(), r.URL.Query().Get("after"))
	if err != nil {
		return err
	}
	start, _ := after.MarshalText()
	w.Header().Set(ResumeHeader, string(start))
	out := newStream(w, jsonLines)
	defer out.beat(r)()
	var buf []byte
	for batch, err := range s.db.ChangesFrom(r.Context(), after) {
		if err != nil {
			return out.fail(err) // Every line is a change, so a client over HTTP learns why when it reconnects.
		}
		buf = buf[:0]
		for i := range batch {
			buf = appendChange(buf, &batch[i])
		}
		if _, err := out.Write(buf); err != nil {
			break
		}
		receipt.Retire(r.Context())
	}
	return nil
}

// appendChange is written by hand, as every operation passes through it.
func appendChange(b []byte, c *tidewatch.Change) []byte {
	b = strconv.AppendInt(append(b, `{"position":`...), c.Position, 10)
	b = hex.AppendEncode(append(b, `,"op":"`...), c.Op[:])
	b = hex.AppendEncode(append(b, `","author":"`...), c.Author[:])
	b = append(append(b, `","status":"`...), c.Status...)
	if c.Overwritten {
		b = hex.AppendEncode(append(b, `","overwritten":true,"by":"`...), c.By[:])
	}
	if c.Conflict != "" {
		b = append(append(b, `","conflict":"`...), c.Conflict...)
		b = append(append(b, `","kind":"`...), c.Kind...)
	}
	b, _ = c.Resume.AppendText(append(b, `","resume":"`...))
	return append(b, "\"}\n"...)
}

// number reads a count from the URL's query.
func number(r *http.Request, name string) (int64, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return 0, nil
	}
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, badRequest("%s=%.40q is not a whole number of 0 or more", name, text)
	}
	return int64(n), nil
}

// flag reads a boolean from the URL's query.
func flag(r *http.Request, name string) (bool, error) {
	if !r.URL.Query().Has(name) {
		return false, nil
	}
	set, err := strconv.ParseBool(r.URL.Query().Get(name))
	if err != nil {
		return false, badRequest("%s is true or false", name)
	}
	return set, nil
}
