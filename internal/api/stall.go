package api

import (
	"io"
	"net/http"
	"slices"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// withDeadlines makes a call's body and its answer fail if the client stalls, so that no client holds a share of memory for ever.
// A caller within this process has no deadlines, and needs none.
func withDeadlines(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request) {
	control := http.NewResponseController(w)
	if r.Body != nil && r.Body != http.NoBody {
		r = r.WithContext(r.Context()) // The server keeps the original, to finish with its body.
		r.Body = impatientBody{r.Body, control}
	}
	return impatientAnswer{w, control}, r
}

type impatientBody struct {
	io.ReadCloser
	control *http.ResponseController
}

func (b impatientBody) Read(p []byte) (int, error) {
	b.control.SetReadDeadline(time.Now().Add(limit.ClientStall))
	n, err := b.ReadCloser.Read(p)
	// After a stall the deadline stays, or the server would wait for the rest of the body before it answered.
	if err == nil || err == io.EOF {
		b.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

type impatientAnswer struct {
	http.ResponseWriter
	control *http.ResponseController
}

// pieceBytes is how much of an answer a client must take within limit.ClientStall.
const pieceBytes = 64 << 10

func (a impatientAnswer) Write(b []byte) (n int, err error) {
	defer a.control.SetWriteDeadline(time.Time{})
	for piece := range slices.Chunk(b, pieceBytes) {
		a.control.SetWriteDeadline(time.Now().Add(limit.ClientStall))
		written, err := a.ResponseWriter.Write(piece)
		n += written
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

// FlushError is for [http.ResponseController].
func (a impatientAnswer) FlushError() error {
	a.control.SetWriteDeadline(time.Now().Add(limit.ClientStall))
	defer a.control.SetWriteDeadline(time.Time{})
	return a.control.Flush()
}

// Unwrap is for [http.ResponseController].
func (a impatientAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// FailLate implements [LateFailer].
func (a impatientAnswer) FailLate(err *tidewatch.Error) {
	if w, ok := a.ResponseWriter.(LateFailer); ok {
		w.FailLate(err)
	}
}
