package api

import (
	"bytes"
	"io"
	"net/http"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/hrana"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A clientele is the holders of one token. Each has its own room, so that those who may
// only read cannot use up what a write needs.
type clientele struct {
	answers *budget.Budget // for those that are being sent
	hrana   *hrana.Server
}

func newClientele(db *tidewatch.DB) clientele {
	answers := new(budget.Budget)
	return clientele{answers, hrana.NewServer(db, answers)}
}

// clienteleOf is for a request that has been authorized.
func (s *server) clienteleOf(r *http.Request) clientele {
	if bears(r, s.Token) {
		return s.writers
	}
	return s.readers
}

// These are about the most memory that a byte of JSON, and a value in it, take until their request is answered.
const (
	decodedByteBytes  = 8
	decodedValueBytes = 256
)

// A chargedBody is a request's body that pays, as it is read, for what it may be decoded into.
type chargedBody struct {
	io.ReadCloser
	share budget.Share
	bytes int
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	values := bytes.Count(p[:n], []byte(",")) + bytes.Count(p[:n], []byte("{"))
	b.bytes += n*decodedByteBytes + values*decodedValueBytes
	switch {
	case b.bytes > limit.HeldBytes:
		return 0, errorf(tidewatch.ErrTooLarge, "the request has too many values for the read-only token; split it")
	case !b.share.Hold(b.bytes):
		return 0, errorf(tidewatch.ErrOverloaded, "too many large requests are in progress; try again")
	}
	return n, err
}

// chargingReaders bounds the memory that all requests with the read-only token take together.
func (s *server) chargingReaders(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if bears(r, s.Token) || r.Body == nil {
			return next(w, r)
		}
		body := &chargedBody{ReadCloser: r.Body, share: s.readersRequests.Share()}
		defer body.share.Release()
		charged := r.WithContext(r.Context()) // The server keeps the original, to finish with its body.
		charged.Body = body
		return next(w, charged)
	}
}
