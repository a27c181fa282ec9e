package mobile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
)

// Call makes any call of the HTTP API, within this process, and returns its answer.
// For example: Call("POST", "/v1/revocations", `{"key": "9c41", "keep_all": true, "dry_run": true}`).
func (r *Replica) Call(method, path, body string) (string, error) {
	answer, err := r.CallBytes(method, path, []byte(body))
	if err == nil && !utf8.Valid(answer) { // The bindings would replace what is not UTF-8.
		return "", badRequest("the answer is a file, and no text; use CallBytes")
	}
	return string(answer), err
}

// CallBytes is Call for a body or an answer that is a file, as those of /v1/import and /v1/export are.
func (r *Replica) CallBytes(method, path string, body []byte) ([]byte, error) {
	var answer bytes.Buffer
	err := r.call(r.life, r.api, method, path, string(body), &answer)
	return answer.Bytes(), coded(err)
}

// A LineListener hears a stream. Its calls come one at a time, on a background thread.
type LineListener interface {
	OnLine(line string)
	// OnEnd says that the stream is over, unless it was cancelled. The code is ""
	// if there was no error.
	OnEnd(code, message string)
}

// Stream is Call for an answer that goes on, such as that of GET /v1/changes, which
// tells when one of this device's writes is overwritten or cancelled. It returns at once.
func (r *Replica) Stream(method, path, body string, listener LineListener) (*Subscription, error) {
	if listener == nil {
		return nil, badRequest("the listener is null")
	}
	ctx, cancel := context.WithCancel(r.life)
	go func() {
		defer cancel()
		err := r.call(ctx, r.api, method, path, body, &lineWriter{listener: listener})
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

// A lineWriter hands a listener each whole line that is not empty.
type lineWriter struct {
	listener LineListener
	begun    []byte
}

func (w *lineWriter) Write(b []byte) (int, error) {
	w.begun = append(w.begun, b...)
	for {
		line, rest, whole := bytes.Cut(w.begun, []byte("\n"))
		if !whole {
			return len(b), nil
		}
		if len(line) > 0 {
			w.listener.OnLine(string(line))
		}
		w.begun = rest
	}
}

func (r *Replica) call(ctx context.Context, handler http.Handler, method, path, body string, out io.Writer) (err error) {
	noSuchCall := &tidewatch.Error{Code: tidewatch.ErrBadRequest, Message: method + " " + path + " is not a call of the API"}
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, strings.NewReader(body))
	if err != nil {
		return noSuchCall
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler {
			err = errors.New("the answer broke off")
		} else if cause != nil {
			panic(cause)
		}
	}()
	w := &response{header: http.Header{}, out: out}
	handler.ServeHTTP(w, request)
	if w.refusal == nil {
		return nil
	}
	var failure api.Failure
	if json.Unmarshal(w.refusal.Bytes(), &failure) != nil || failure.Error == nil {
		return noSuchCall
	}
	return failure.Error
}

// A response passes a successful answer on, and keeps any other.
type response struct {
	header  http.Header
	out     io.Writer
	refusal *bytes.Buffer
}

func (w *response) Header() http.Header         { return w.header }
func (w *response) Write(b []byte) (int, error) { return w.out.Write(b) }
func (w *response) Flush()                      {}

func (w *response) WriteHeader(status int) {
	if status != http.StatusOK {
		w.refusal = new(bytes.Buffer)
		w.out = w.refusal
	}
}
