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
	err := r.call(r.life, r.api, method, path, string(body), newResponse(&answer))
	return answer.Bytes(), coded(err)
}

func (r *Replica) call(ctx context.Context, handler http.Handler, method, path, body string, w *response) (err error) {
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
	handler.ServeHTTP(w, request)
	if w.refusal == nil {
		return w.lateFailure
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
	// lateFailure is why an answer that had begun well did not end so, or nil.
	lateFailure error
}

func newResponse(out io.Writer) *response { return &response{header: http.Header{}, out: out} }

// FailLate implements [api.LateFailer].
func (w *response) FailLate(err *tidewatch.Error) { w.lateFailure = err }

func (w *response) Header() http.Header         { return w.header }
func (w *response) Write(b []byte) (int, error) { return w.out.Write(b) }
func (w *response) Flush()                      {}

func (w *response) WriteHeader(status int) {
	if status != http.StatusOK {
		w.refusal = new(bytes.Buffer)
		w.out = w.refusal
	}
}
