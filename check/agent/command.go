package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Command is a write that a scenario has the replica make, and that it must not refuse.
type Command struct {
	ID      string // its request id
	Call    string
	Request map[string]any
	// Subject is the key that it revokes, if nothing but orders does.
	Subject wire.ID
	// Kept and Cancelled are what it is to leave live and cancelled.
	Kept, Cancelled []*wire.Op
}

// with adds an option to the command's call or its body, wherever that goes.
func (o Command) with(option string, value any) (string, any) {
	if strings.HasPrefix(o.Call, "DELETE") {
		return fmt.Sprint(o.Call, "?", option, "=", value), nil
	}
	request := maps.Clone(o.Request)
	request[option] = value
	return o.Call, request
}

// retry tries until the replica says yes, or no for good, through any fault that ends.
func (a *Agent) retry(ctx context.Context, try func(context.Context, *session) error) error {
	ctx, cancel := context.WithTimeout(ctx, 3*Convergence)
	defer cancel()
	err := context.DeadlineExceeded
	for s := a.session(ctx); s != nil; s = a.session(ctx) {
		call, done := s.within(ctx, Convergence)
		err = try(call, s)
		done()
		if err == nil || replica.StatusOf(err)/100 == 4 || errors.Is(err, ErrRefused) {
			break
		}
		sleep(ctx, 50*time.Millisecond)
	}
	return err
}

// Execute has the replica carry out a command, reads at once, and sends the command again.
func (a *Agent) Execute(ctx context.Context, o Command) (op wire.ID, err error) {
	call, request := o.with("request_id", o.ID)
	send := func(ctx context.Context, s *session) error {
		event := record.Event{Kind: record.Command, Epoch: s.epoch, Begin: a.Record.Now(), Name: o.ID, Kept: record.Shorts(o.Kept), Cancelled: record.Shorts(o.Cancelled)}
		answer, err := replica.Call[replica.Op](ctx, s.API, call, request)
		event.Status = replica.StatusOf(err)
		event.Op = record.Short(answer.Op)
		if o.Subject != (wire.ID{}) {
			event.Keys = []string{o.Subject.String()}
		}
		a.Record.Add(event)
		if err == nil && op == (wire.ID{}) {
			op, _ = wire.ParseID(answer.Op)
			a.Record.Add(a.query(ctx, s, app.Diary, record.Event{Kind: record.Read}, map[string]any{}))
		}
		return err
	}
	err = a.retry(ctx, send)
	if err == nil {
		err = a.retry(ctx, send)
	}
	if err != nil {
		err = fmt.Errorf("%s at replica %d: %w", o.Call, a.Index, err)
	}
	return op, err
}

// DryRun asks what a command would do. Nothing that it concerns may arrive before it is given.
func (a *Agent) DryRun(ctx context.Context, o Command) error {
	type forecast struct {
		Op                 string
		Cancelled, Revived int
		CancelledOps       []string `json:"cancelled_ops"`
		RevivedOps         []string `json:"revived_ops"`
	}
	call, request := o.with("dry_run", true)
	return a.retry(ctx, func(ctx context.Context, s *session) error {
		f, err := replica.Call[forecast](ctx, s.API, call, request)
		if err != nil {
			return fmt.Errorf("a dry run of %s at replica %d: %w", o.Call, a.Index, err)
		}
		event := record.Event{Kind: record.DryRun, Epoch: s.epoch, Name: o.ID, Op: record.Short(f.Op), Count: f.Cancelled, Revived: f.Revived}
		for _, id := range f.CancelledOps {
			event.Cancelled = append(event.Cancelled, record.Short(id))
		}
		for _, id := range f.RevivedOps {
			event.Kept = append(event.Kept, record.Short(id))
		}
		a.Record.Add(event)
		return nil
	})
}

// WriteOffline saves a statement with the command line, while the replica is stopped.
func (a *Agent) WriteOffline(id, statement string) (op wire.ID, err error) {
	event := record.Event{Kind: record.Command, Epoch: a.epoch, Begin: a.Record.Now(), Name: id, Status: http.StatusOK}
	var answer replica.Op
	a.Record.Add(record.Event{Kind: record.Word, Epoch: a.epoch, Name: record.Unasked})
	out, err := a.Folder.Output("sql", "--json", "--accept-old-disk", statement)
	if err == nil {
		err = json.Unmarshal(out, &answer)
	}
	if err != nil {
		return op, err
	}
	event.Op = record.Short(answer.Op)
	a.Record.Add(event)
	op, _ = wire.ParseID(answer.Op)
	return op, nil
}

// ErrRefused is what Import wraps if the replica did not take some operations.
var ErrRefused = errors.New("it refused valid operations")

// Import gives the replica valid operations, and fails unless it takes them all.
func (a *Agent) Import(ctx context.Context, ops ...*wire.Op) error {
	type answer struct {
		Result *struct {
			Imported, Known int
			Refusals        json.RawMessage
		}
		Error json.RawMessage
	}
	a.Record.Add(record.Event{Kind: record.Valid, Kept: record.Shorts(ops)})
	var encoded [][]byte
	for _, op := range ops {
		encoded = append(encoded, op.Bytes())
	}
	file := wire.Export(a.World.DB, encoded...)
	return a.retry(ctx, func(ctx context.Context, s *session) error {
		got, err := replica.Call[answer](ctx, s.API, "POST /v1/import", file)
		if err == nil && got.Result == nil {
			err = fmt.Errorf("an import at replica %d failed: %s", a.Index, got.Error)
		} else if err == nil && got.Result.Imported+got.Result.Known < len(ops) {
			err = fmt.Errorf("an import at replica %d: %w: %.500s", a.Index, ErrRefused, got.Result.Refusals)
		}
		return err
	})
}

// Fetch lets the checker's own operations name as a parent one that the replica holds.
func (a *Agent) Fetch(ctx context.Context, op wire.ID) error {
	return a.retry(ctx, func(ctx context.Context, s *session) error { return a.World.History.Fetch(ctx, s.API, s.Key, op) })
}

// Shows reports whether the replica is up, and an operation is visible there.
func (a *Agent) Shows(ctx context.Context, op wire.ID) bool {
	s := a.current.Load()
	if s == nil {
		return false
	}
	// On a busy machine, a lookup of an operation with thousands of grants can outlast its second every time.
	if _, isShown := s.shown.Load(op.String()); isShown {
		return true
	}
	ctx, done := s.within(ctx, time.Second)
	defer done()
	answer, err := s.lookUp(ctx, op)
	return err == nil && answer.Status != "waiting"
}

// Branches is how many branches the replica knows its own key to have, or 0 if it knows of no fork or does not say.
func (a *Agent) Branches(ctx context.Context) int {
	s := a.current.Load()
	if s == nil {
		return 0
	}
	ctx, done := s.within(ctx, time.Second)
	defer done()
	request := map[string]any{"sql": "SELECT max(branches) FROM tidewatch_forks WHERE key = ?", "params": []any{s.Key.String()}, "stale": true}
	result, err := replica.Call[replica.Result](ctx, s.API, "POST /v1/query", request)
	if err != nil || len(result.Rows) == 0 {
		return 0
	}
	branches, _ := result.Rows[0][0].(int64)
	return int(branches)
}

// ReadAll reads every table, the diary too.
func (a *Agent) ReadAll(ctx context.Context) {
	if s := a.current.Load(); s != nil {
		a.Record.Add(a.query(ctx, s, len(app.Tables), record.Event{Kind: record.Read, Whole: true}, map[string]any{}))
	}
}

// LastSaved is the latest write of its clients that was answered, if there is one.
func (a *Agent) LastSaved() (op wire.ID, ok bool) {
	if saved := a.saved.Load(); saved != nil {
		return wire.ParseID((*saved)[0])
	}
	return op, false
}

// Heads is what the replica says that its heads are, even while it catches up.
func (a *Agent) Heads(ctx context.Context) (heads []wire.ID) {
	a.retry(ctx, func(ctx context.Context, s *session) error {
		status, err := s.API.Status(ctx)
		for _, head := range status.Heads {
			id, _ := wire.ParseID(head)
			heads = append(heads, id)
		}
		return err
	})
	return heads
}

// Export is the replica's operations, less those that a reader's holdings cover. With no reader it is a backup.
func (a *Agent) Export(ctx context.Context, reader *Agent, holdings []byte) (ops []*wire.Op, err error) {
	call := "POST /v1/export"
	if reader != nil {
		call += "?for=" + reader.Key().ID().String()
	}
	err = a.retry(ctx, func(ctx context.Context, s *session) error {
		file, err := s.API.Fetch(ctx, call, holdings)
		if err == nil {
			ops, err = wire.Import(file)
		}
		return err
	})
	return ops, err
}

// ReadPastView reads every table at one operation, from a later one or, if that is zero, from the present.
func (a *Agent) ReadPastView(ctx context.Context, at, from wire.ID) {
	event := record.Event{Kind: record.Past, Op: record.Short(at.String()), From: record.Present, Whole: true}
	request := map[string]any{"at": at.String()}
	if from != (wire.ID{}) {
		event.From = record.Short(from.String())
		request["from"] = from.String()
	}
	if s := a.current.Load(); s != nil {
		a.Record.Add(a.query(ctx, s, len(app.Tables), event, request))
	}
}
