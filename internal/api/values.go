package api

import (
	"bytes"
	"io"
	"net/http"
	"strconv"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/value"
)

var errManyValues = errorf(tidewatch.ErrOverloaded, "too many large values are being sent; try again")

// A StoredValue is the answer to POST /v1/values.
type StoredValue struct {
	Handle string `json:"handle"`
}

func (s *server) putValue(w http.ResponseWriter, r *http.Request) error {
	if r.ContentLength > value.MaxBytes {
		return errorf(tidewatch.ErrTooLarge, "%v", value.ErrTooLarge)
	}
	share := s.writers.answers.Share()
	defer share.Release()
	var contents bytes.Buffer
	for isWhole := false; !isWhole && contents.Len() <= value.MaxBytes; {
		if !share.Hold(contents.Cap()) { // An upload pays for what has come, so one that stalls holds little.
			return errManyValues
		}
		_, err := io.CopyN(&contents, r.Body, pieceBytes)
		isWhole = err == io.EOF
		if err != nil && !isWhole {
			return badRequest("reading the value: %v", err)
		}
	}
	query := r.URL.Query()
	handle, err := s.db.PutValueFor(r.Context(), query.Get("group"), query.Get("role"), contents.Bytes())
	return answer(w, StoredValue{handle}, err)
}

// getValue sends bytes that any member may have chosen, so its headers keep a browser from running them as a page or a script.
func (s *server) getValue(w http.ResponseWriter, r *http.Request) error {
	share := s.clienteleOf(r).answers.Share()
	defer share.Release()
	if h, ok := value.Parse(r.PathValue("handle")); ok && !share.Hold(h.Size) {
		return errManyValues
	}
	contents, err := s.db.GetValue(r.Context(), r.PathValue("handle"))
	if err != nil {
		return err
	}
	header := w.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(contents)))
	header.Set("Content-Disposition", "attachment")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
	header.Set("Cache-Control", "no-store") // Erasure cannot reach a browser's cache.
	_, _ = w.Write(contents)                // This fails only if the client has gone.
	return nil
}

func (s *server) valueInfo(r *http.Request) (any, error) {
	return s.db.ValueInfo(r.Context(), r.PathValue("handle"))
}

func (s *server) evictValue(r *http.Request) (any, error) {
	return struct{}{}, s.db.EvictValue(r.Context(), r.PathValue("handle"))
}
