package mobile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
)

// A LineListener hears a stream. Its calls come one at a time, on a background thread.
type LineListener interface {
	OnLine(line string)
	// OnEnd says that the stream is over, unless it was cancelled. The code is ""
	// if there was no error.
	OnEnd(code, message string)
}

// Stream is Call for an answer that goes on, such as that of GET /v1/changes, which
// tells when one of this device's writes is overwritten or cancelled. It returns at once.
//
// A stream of changes or of a live query waits for a replica that is catching up, and lasts through repairs. A change may then come
// twice. If the log has been cut or a group has been dropped, the changes begin again from the start of the log.
func (r *Replica) Stream(method, path, body string, listener LineListener) (*Subscription, error) {
	if listener == nil {
		return nil, badRequest("the listener is null")
	}
	ctx, cancel := context.WithCancel(r.life)
	go func() {
		defer cancel()
		err := r.stream(ctx, method, path, body, listener)
		switch {
		case r.life.Err() != nil:
			listener.OnEnd(string(tidewatch.ErrClosed), "the database is closed")
		case ctx.Err() != nil:
		case err != nil:
			listener.OnEnd(string(codeOf(err)), err.Error())
		default:
			listener.OnEnd("", "")
		}
	}()
	return &Subscription{cancel}, nil
}

const (
	changesPath   = "/v1/changes"
	subscribePath = "/v1/subscribe"
	// reopenGap is the rest before a broken stream is opened again.
	reopenGap = 200 * time.Millisecond
)

// stream makes a call, and makes it again for as long as the call can go on where it broke off.
func (r *Replica) stream(ctx context.Context, method, path, body string, listener LineListener) error {
	route, _, _ := strings.Cut(path, "?")
	hasBegun := false
	for {
		lines := &lineWriter{listener: listener}
		answer := newResponse(lines)
		err := r.call(ctx, r.api, method, path, body, answer)
		if route == changesPath && answer.refusal == nil {
			hasBegun = true
			var last struct{ Resume string }
			_ = json.Unmarshal([]byte(lines.last), &last) // There may have been no line.
			path = changesPath + "?after=" + url.QueryEscape(cmp.Or(last.Resume, answer.header.Get(api.ResumeHeader)))
		}
		isOfAnotherLog := hasBegun && errors.Is(err, tidewatch.ErrNotFound)
		canGoOn := (route == changesPath || route == subscribePath) && errors.Is(err, tidewatch.ErrCatchingUp)
		if isOfAnotherLog {
			path = changesPath + "?after=0"
		} else if !canGoOn {
			return err
		}
		if err := rest(ctx); err != nil {
			return err
		}
	}
}

// rest waits before a stream is opened again.
func rest(ctx context.Context) error {
	select {
	case <-time.After(reopenGap):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A lineWriter hands a listener each whole line that is not empty.
type lineWriter struct {
	listener LineListener
	begun    []byte
	last     string // the latest line that the listener has had
}

func (w *lineWriter) Write(b []byte) (int, error) {
	w.begun = append(w.begun, b...)
	for {
		line, rest, whole := bytes.Cut(w.begun, []byte("\n"))
		if !whole {
			return len(b), nil
		}
		if len(line) > 0 {
			w.last = string(line)
			w.listener.OnLine(w.last)
		}
		w.begun = rest
	}
}
