package api

import (
	"io"
	"net/http"

	"tidewatch.example/tidewatch"
)

// A JobLine is one line of a long job's answer. The last has no Progress.
type JobLine[Report any] struct {
	Progress *tidewatch.Progress `json:"progress,omitempty"`
	Result   *Report             `json:"result,omitempty"`
	Error    *tidewatch.Error    `json:"error,omitempty"`
	// The last line has the session's token as the job has left it, since the header is sent with the first line.
	Session string `json:"session,omitempty"`
}

func runJob[Report any](r *http.Request, out *stream, job func(func(tidewatch.Progress)) (Report, error)) error {
	report, err := job(func(p tidewatch.Progress) { out.line(JobLine[Report]{Progress: &p}) })
	last := JobLine[Report]{Result: &report, Session: textOf(tidewatch.SessionOf(r.Context()))}
	if err == nil {
		out.line(last)
		return nil
	}
	last.Error = failure(err).Error
	if out.begun.Load() || hasSaved(report) { // An error's own status would say that nothing was saved.
		out.line(last)
	}
	if hasSaved(report) {
		err = errorf(last.Error.Code, "%s; what came before the failure is saved", last.Error.Message)
	}
	return out.fail(err)
}

func hasSaved(report any) bool {
	switch r := report.(type) {
	case tidewatch.CSVReport:
		return r.Saved > 0
	case tidewatch.ImportReport:
		return r.Imported+r.Values > 0
	}
	return false
}

func (s *server) importFile(w http.ResponseWriter, r *http.Request) error {
	out := newStream(w, jsonLines)
	out.control.EnableFullDuplex() // where it fails, it is on already
	return runJob(r, out, func(progress func(tidewatch.Progress)) (tidewatch.ImportReport, error) {
		report, err := s.db.Import(r.Context(), r.Body, max(r.ContentLength, 0), progress)
		// In full duplex, a body that is left unread breaks the connection's next request.
		// And some clients read no answer until they have sent it all.
		if _, broken := io.Copy(io.Discard, r.Body); broken != nil {
			w.Header().Set("Connection", "close")
		}
		return report, err
	})
}

func (s *server) importCSV(w http.ResponseWriter, r *http.Request) error {
	// tidewatch.CSVOptions.DryRun says what this gains, why it is off and when to turn it on. See journal/apps.md.
	dryRun, err := flag(r, "dry_run")
	if err != nil {
		return err
	}
	// tidewatch.CSVOptions.Update says the same of this. See journal/reading-files.md.
	update, err := flag(r, "update")
	if err != nil {
		return err
	}
	recount, err := flag(r, "recount")
	if err != nil {
		return err
	}
	out := newStream(w, jsonLines)
	return runJob(r, out, func(progress func(tidewatch.Progress)) (tidewatch.CSVReport, error) {
		o := tidewatch.CSVOptions{Table: r.URL.Query().Get("table"), Update: update, Recount: recount, DryRun: dryRun}
		// The first line sends the headers, whose token then lacks the rows. So only a client that asks for lines, and reads the token in the last, gets any.
		if dryRun || wantsHeartbeat(r) {
			o.Progress = progress
		}
		return s.db.ImportCSV(r.Context(), r.Body, o)
	})
}

func (s *server) verify(w http.ResponseWriter, r *http.Request) error {
	return runJob(r, newStream(w, jsonLines), func(progress func(tidewatch.Progress)) (tidewatch.VerifyReport, error) {
		return s.db.Verify(r.Context(), progress)
	})
}
