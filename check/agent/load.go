package agent

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
)

const (
	// writers share the rate. The client with this number makes the last write, and each of the clients that app names writes as much as one more.
	writers = 4
	readers = 3
	// patience outlasts the replica's own timeouts.
	patience = 15 * time.Second
	// Convergence is how long replicas may take to agree.
	Convergence = 30 * time.Second
)

// Load runs the clients until ctx ends.
func (a *Agent) Load(ctx context.Context) {
	var clients sync.WaitGroup
	for client := range writers {
		clients.Go(func() { a.write(ctx, client) })
	}
	clients.Go(func() { a.write(ctx, app.DepotClient) })
	clients.Go(func() { a.write(ctx, app.RadioClient) })
	clients.Go(func() { a.writeByLibSQL(ctx) })
	if a.Stock > 0 {
		clients.Go(func() { a.write(ctx, app.StockClient) })
	}
	for client := range readers {
		clients.Go(func() { a.read(ctx, client) })
	}
	clients.Go(func() {
		for _, r := range a.unfinished {
			a.executeWithRetries(ctx, r, "", patience)
		}
		a.readThePast(ctx)
	})
	clients.Wait()
}

// Lie makes attacks at random until ctx ends.
func (a *Agent) Lie(ctx context.Context) {
	attacks := liar.AttacksOn(a.World)
	for rng := a.rand("attacks"); sleep(ctx, time.Duration(rng.IntN(600))*time.Millisecond); {
		attack := attacks[rng.IntN(len(attacks))]
		if rng.IntN(5) == 0 {
			attack = liar.Theft
		}
		if target, ok := a.Target(); ok && !a.Paused.Load() {
			a.Liar.Attack(ctx, target, attack, liar.Deliveries[rng.IntN(len(liar.Deliveries))], false)
		}
	}
}

// session waits for the replica to be up, and is nil if ctx ends first.
func (a *Agent) session(ctx context.Context) *session {
	for ctx.Err() == nil {
		if s := a.current.Load(); s != nil {
			return s
		}
		sleep(ctx, 2*time.Millisecond)
	}
	return nil
}

// within ends with ctx, with the session, or after d.
func (s *session) within(ctx context.Context, d time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(ctx, d)
	stop := context.AfterFunc(s, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// token is what a client names in "after". Only the first of each kind names anything.
func (a *Agent) token(client int, rng *rand.Rand) string {
	if client == 0 && a.Latest != nil && rng.IntN(2) == 0 {
		if op := a.Latest.Load(); op != nil {
			return *op
		}
	}
	return ""
}

// writeGap is the time from one of a client's writes to its next.
func (a *Agent) writeGap(client int, rng *rand.Rand) time.Duration {
	seconds := writers / a.Rate
	if client == app.StockClient {
		seconds = app.StockRows / a.Stock
	}
	return time.Duration(rng.ExpFloat64() * seconds * float64(time.Second))
}

func (a *Agent) awaitUnpaused(ctx context.Context) {
	for a.Paused.Load() && sleep(ctx, 10*time.Millisecond) {
	}
}

func (a *Agent) write(ctx context.Context, client int) {
	rng := a.rand("writer", client)
	r := app.Request{Replica: a.Index, Client: client, Boot: a.Record.Boot}
	var before *session
	for next := time.Now(); sleep(ctx, time.Until(next)); r.N++ {
		next = time.Now().Add(a.writeGap(client, rng))
		a.awaitUnpaused(ctx)
		// An answered request is repeated now and then, and always after a restart.
		if s := a.session(ctx); r.N > 0 && (s != before || rng.IntN(30) == 0) {
			previous := r
			previous.N--
			for a.executeWithRetries(ctx, previous, "", patience) == http.StatusServiceUnavailable && sleep(ctx, 50*time.Millisecond) {
			}
			before = s
		}
		// Some clients give up early, and retry while the first attempt is running.
		timeout := patience
		if rng.IntN(30) == 0 {
			timeout = time.Duration(rng.IntN(2000)) * time.Microsecond
		}
		// A read straight after the answer is the likeliest to miss the write.
		if a.executeWithRetries(ctx, r, a.token(client, rng), timeout) == http.StatusOK && r.N%3 == 0 {
			if s := a.current.Load(); s != nil {
				a.Record.Add(a.query(ctx, s, app.Diary, record.Event{Kind: record.Read}, map[string]any{}))
			}
		}
	}
}

// executeWithRetries sends a request until the answer says whether it was saved, and returns its status.
func (a *Agent) executeWithRetries(ctx context.Context, r app.Request, after string, timeout time.Duration) int {
	request := map[string]any{"statements": a.World.Transaction(r).Statements, "request_id": r.String()}
	if after != "" {
		request["after"] = after
	}
	if r.Client == app.DepotClient {
		request["stale"] = true
	}
	for s := a.session(ctx); s != nil; s = a.session(ctx) {
		event := record.Event{Kind: record.Write, Epoch: s.epoch, Begin: a.Record.Now(), Name: r.String(), After: record.Short(after)}
		call, done := s.within(ctx, timeout)
		answer, err := replica.Call[replica.Op](call, s.API, "POST /v1/execute", request)
		done()
		event.Status = replica.StatusOf(err)
		event.Op = record.Short(answer.Op)
		event.Count = answer.Affected
		if event.Status == http.StatusInternalServerError || event.Status == http.StatusConflict {
			event.Detail = err.Error()
		}
		a.Record.Add(event)
		if answer.Op != "" {
			a.remember(answer.Op)
		}
		if event.Status != 0 && event.Status < 500 || event.Status == http.StatusServiceUnavailable {
			return event.Status
		}
		if timeout == patience {
			sleep(ctx, 50*time.Millisecond)
		}
		timeout = patience
	}
	return 0
}

func (a *Agent) read(ctx context.Context, client int) {
	for rng := a.rand("reader", client); sleep(ctx, time.Duration(rng.IntN(200))*time.Millisecond); {
		if s := a.session(ctx); s != nil {
			event := record.Event{Kind: record.Read, Stale: client == 1}
			request := map[string]any{"stale": client == 1}
			if after := a.token(client, rng); after != "" {
				event.After = record.Short(after)
				request["after"] = after
			}
			a.Record.Add(a.query(ctx, s, app.Diary, event, request))
		}
	}
}

func (a *Agent) readThePast(ctx context.Context) {
	for rng := a.rand("past"); sleep(ctx, time.Duration(500+rng.IntN(8000))*time.Millisecond); {
		s := a.session(ctx)
		saved := a.saved.Load()
		if s != nil && saved != nil {
			op := (*saved)[len(*saved)-1]
			a.Record.Add(a.query(ctx, s, app.Diary, record.Event{Kind: record.Past, Op: record.Short(op)}, map[string]any{"at": op, "from": op}))
		}
	}
}

// query reads the first tables, and fills in event with the answer.
func (a *Agent) query(ctx context.Context, s *session, tables int, event record.Event, request map[string]any) record.Event {
	ctx, done := s.within(ctx, patience)
	defer done()
	request["sql"] = app.Query(tables)
	event.Epoch = s.epoch
	event.Begin = a.Record.Now()
	result, err := replica.Call[replica.Result](ctx, s.API, "POST /v1/query", request)
	event.End = a.Record.Now()
	event.Status = replica.StatusOf(err)
	if err != nil {
		if event.Status != 0 {
			event.Name = err.Error()
		}
		return event
	}
	rows := app.AsRows(result.Rows)
	event.Position = result.Position
	event.Synced = result.Synced
	event.Detail = app.Broken(rows)
	for _, row := range rows {
		event.Digest += row.Digest()
		if a.KeepRows && tables <= app.Diary {
			event.Rows = append(event.Rows, row.String())
		}
	}
	if event.Kind == record.Read && !event.Stale {
		s.served.Store(true)
		s.synced.CompareAndSwap(false, result.Synced)
		a.filling.CompareAndSwap(true, !result.Synced)
	}
	return event
}

// Quiet is called when the faults and the load have ended. It makes one last
// write, to show that the replica can.
func (a *Agent) Quiet(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, Convergence)
	defer cancel()
	event := record.Event{Kind: record.Quiet, Epoch: a.epoch, Begin: a.Record.Now()}
	for a.executeWithRetries(ctx, app.Request{Replica: a.Index, Client: writers, Boot: a.Record.Boot}, "", patience) != http.StatusOK {
		if !sleep(ctx, 100*time.Millisecond) {
			event.Detail = "no write was saved for 30 s after the faults had ended"
			break
		}
	}
	a.Record.Add(event)
}

// Finish reads every table, has the replica verify itself, kills it, and
// records what its disk holds.
func (a *Agent) Finish(ctx context.Context) {
	s := a.session(ctx)
	if s == nil {
		return
	}
	a.keepStatus(ctx, s)
	small := a.query(ctx, s, app.Diary, record.Event{Kind: record.Read}, map[string]any{})
	a.Record.Add(small)
	streams, done := s.within(ctx, patience)
	defer done()
	for (s.live.Load() != small.Digest || s.stream.Load() < int64(small.Position)) && sleep(streams, 10*time.Millisecond) {
	}
	event := a.query(ctx, s, len(app.Tables), record.Event{Kind: record.Final}, map[string]any{})
	if err := a.Verify(ctx); err != nil {
		event.Name = err.Error()
	}
	event.Count = int(s.live.Load())
	a.Record.Add(event)
	a.Stop()
	a.inspect(true)
}
