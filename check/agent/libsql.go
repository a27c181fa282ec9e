package agent

import (
	"context"
	"net/http"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
)

// writeByLibSQL makes interactive transactions until ctx ends. It tries each once, since a retry could be saved twice.
func (a *Agent) writeByLibSQL(ctx context.Context) {
	rng := a.rand("writer", app.LibSQLClient)
	r := app.Request{Replica: a.Index, Client: app.LibSQLClient, Boot: a.Record.Boot}
	for next := time.Now(); sleep(ctx, time.Until(next)); r.N++ {
		next = time.Now().Add(a.writeGap(app.LibSQLClient, rng))
		a.awaitUnpaused(ctx)
		s := a.session(ctx)
		if s == nil {
			return
		}
		event := record.Event{Kind: record.Write, Epoch: s.epoch, Begin: a.Record.Now(), Name: r.String()}
		// The transaction outlives ctx, so that it is never left open to hold up the last write.
		call, done := s.within(context.WithoutCancel(ctx), patience)
		event.Count, event.Status, event.Detail = a.transact(call, s, r)
		done()
		a.Record.Add(event)
		if event.Status == http.StatusOK && r.N%3 == 0 {
			a.Record.Add(a.query(ctx, s, app.Diary, record.Event{Kind: record.Read}, map[string]any{}))
		}
	}
}

// transact sends a request's statements, and then COMMIT. It gives the outcome as the status that /v1/execute would have.
func (a *Agent) transact(ctx context.Context, s *session, r app.Request) (affected, status int, refusal string) {
	stream := replica.Stream{API: s.API}
	defer stream.Close(ctx)
	begin := []string{"BEGIN", "BEGIN IMMEDIATE"}[r.N%2]
	// BEGIN goes alone. If it failed, the statements after it would each commit.
	err := stream.Run(ctx, begin)
	for _, statement := range a.World.Transaction(r).Statements {
		// So do the statements, since one that fails may end the transaction.
		if err == nil {
			var n int
			n, err = stream.Execute(ctx, replica.Statement(statement))
			affected += n
		}
	}
	committing := err == nil
	if committing {
		err = stream.Run(ctx, "COMMIT")
	}
	switch status := replica.StatusOf(err); {
	case status == http.StatusOK:
		return affected, status, ""
	case status == http.StatusConflict:
		return affected, status, err.Error()
	case committing:
		return 0, 0, "" // It may have been saved.
	default:
		return 0, http.StatusServiceUnavailable, ""
	}
}
