package api

import (
	"io"
	"net/http"
	"strconv"

	"tidewatch.example/tidewatch"
)

// WithheldHeader has [tidewatch.DB.Withheld], in the answer to an export.
const WithheldHeader = "Tidewatch-Withheld"

// Anyone takes the place of a key, for an export that may have every group.
const Anyone = "anyone"

func (s *server) holdings(*http.Request) (any, error) { return s.db.Holdings() }

// export takes the owner's words from the URL's query, since the body may come from another device.
func (s *server) export(w http.ResponseWriter, r *http.Request) error {
	var except tidewatch.Holdings
	if err := decode(w, r, &except); err != nil {
		return err
	}
	if query := r.URL.Query(); query.Get("for") == Anyone {
		except.ForAnyone = true
	} else if query.Has("for") {
		reader, err := s.db.FindKey(query.Get("for"))
		if err != nil {
			return err
		}
		except.Key = &reader
	}
	isConfidential, err := flag(r, "confidential")
	if err != nil {
		return err
	}
	withheld, err := s.db.Withheld(r.Context(), except)
	if err != nil {
		return err
	}
	w.Header().Set(WithheldHeader, strconv.Itoa(withheld))
	export := s.db.Export
	if isConfidential {
		export = s.db.ExportConfidential
	}
	return s.sendFile(w, r, func(out io.Writer) error { return export(r.Context(), out, except) })
}

func (s *server) exportSQLite(w http.ResponseWriter, r *http.Request) error {
	return s.sendFile(w, r, func(out io.Writer) error { return s.db.ExportSQLite(r.Context(), out) })
}

// sendFile sends a file whose length is not known beforehand. Only the last chunk tells the client that the file is whole, and HTTP/1.0 has no chunks.
func (s *server) sendFile(w http.ResponseWriter, r *http.Request, write func(io.Writer) error) error {
	if !r.ProtoAtLeast(1, 1) {
		return badRequest("over HTTP/1.0, a part of an export would pass for the whole; have the client or the proxy speak HTTP/1.1, as with nginx's proxy_http_version 1.1")
	}
	out := newStream(w, "application/octet-stream")
	err := write(out)
	if err != nil && out.begun.Load() {
		s.Logger.Warn("an export broke off", "error", err)
		panic(http.ErrAbortHandler) // so that the client cannot take the file for whole
	}
	return err
}
