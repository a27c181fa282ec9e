package decide

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Request is a call of a procedure.
type Request struct {
	Procedure, Group string
	Args             map[string]op.Value
	ID               string        // random if empty
	Wait             time.Duration // for the answer
	IsStale          bool          // The replica need not have caught up.
}

var errNoProcedures = fmt.Errorf("%w: the schema has no procedures", replica.ErrNotFound)

// resolve checks a group's name, which may be left out if the database has one decider.
func (s *Service) resolve(group string, isStale bool) (*decided.Layout, string, error) {
	latest := s.host.Latest()
	defer latest.Release()
	l, behind := s.layoutOf(latest), s.host.CatchingUp()
	switch {
	case behind != nil && (l == nil || !isStale):
		return nil, "", behind
	case l == nil:
		return nil, "", errNoProcedures
	case l.IsWhole && group != "" && group != schema.EveryScope:
		return nil, "", fmt.Errorf("%w: this database has one decider for all its rows, so the group is '*', not %.130q", replica.ErrBadRequest, group)
	case l.IsWhole:
		return l, schema.EveryScope, nil
	case !schema.IsGroupName(group):
		return nil, "", fmt.Errorf("%w: name the group, as the column %s has it; %.130q cannot be one", replica.ErrBadRequest, l.Column, group)
	case !latest.View().Following.Has(group) && latest.View().Catalog.Partitioned():
		return nil, "", fmt.Errorf("%w: this device does not follow the group %q", schema.ErrForbidden, group)
	}
	return l, group, nil
}

// Call saves a call, unless this caller has made it before, and waits for its answer. Once the call is saved, the end of ctx only ends the wait.
func (s *Service) Call(ctx context.Context, r Request) (answer apitype.Answer, _ error) {
	answer = apitype.Answer{ID: cmp.Or(r.ID, newTag()), State: apitype.Pending}
	if len(answer.ID) > decided.MostIDBytes {
		return answer, fmt.Errorf("%w: a call's id may have %d bytes", replica.ErrBadRequest, decided.MostIDBytes)
	}
	err := s.host.Call(ctx, func(ctx context.Context) error {
		l, group, err := s.resolve(r.Group, r.IsStale)
		if err != nil {
			return err
		}
		args, err := encodeArgs(l, r.Procedure, r.Args)
		if err != nil {
			return err
		}
		if r.Wait > 0 {
			defer s.host.Attend()()
		}
		insert := statement(`INSERT INTO calls VALUES (?, author(), ?, ?, ?) ON CONFLICT DO NOTHING`, group, answer.ID, r.Procedure, args)
		written, err := s.host.Write(ctx, insert, r.IsStale)
		if err != nil {
			return err
		}
		r.Group = group
		if isNew := written.RowsAffected > 0; isNew && r.Wait > 0 {
			deadline := time.Now().Add(r.Wait)
			defer s.watchers.enter(ctx, group, deadline)()
			r.Wait = time.Until(deadline)
		}
		return s.await(ctx, l, r, args, &answer)
	})
	return answer, err
}

// watchers lets only the few oldest of a group's new calls watch for their answers. One caller's calls are decided in order, so the
// others can have none yet. Each watcher runs its query after every save, and a thousand would starve the replica.
type watchers struct{ byGroup sync.Map }

// mostWatchers allows for calls that were saved together, and began to wait in another order.
const mostWatchers = 8

// enter waits for a place among a group's watchers, but not beyond a deadline.
func (w *watchers) enter(ctx context.Context, group string, deadline time.Time) (leave func()) {
	found, _ := w.byGroup.LoadOrStore(group, make(lock, mostWatchers))
	places := found.(lock)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if places.acquire(ctx) != nil {
		return func() {}
	}
	return places.release
}

// await fills in the answer to a call that is saved. Whatever keeps the replica from reading leaves the call pending.
func (s *Service) await(ctx context.Context, l *decided.Layout, r Request, args string, answer *apitype.Answer) (refusal error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var timer *time.Timer
	query := statement(l.SQL(`SELECT name, args, state, reason FROM answers WHERE {group} = ? AND caller = author() AND id = ?`), r.Group, answer.ID)
	_ = s.host.Watch(ctx, query, r.IsStale, func(rows [][]op.Value) bool {
		switch {
		case len(rows) == 0:
			refusal = fmt.Errorf("%w: the call %s has been cancelled, by a revocation or a change of the policies", schema.ErrForbidden, answer.ID)
		case rows[0][0].Text() != r.Procedure || rows[0][1].Text() != args:
			refusal = fmt.Errorf("%w: the id %q is that of another call, %s %s", replica.ErrBadRequest, answer.ID, rows[0][0].Text(), rows[0][1].Text())
		default:
			answer.State, answer.Reason = apitype.CallState(rows[0][2].Text()), rows[0][3].Text()
		}
		if timer == nil { // The first answer is read however short the wait, since this may be a retry.
			timer = time.AfterFunc(r.Wait, cancel)
		}
		return refusal != nil || answer.State != apitype.Pending
	})
	if timer != nil {
		timer.Stop()
	}
	return refusal
}

// encodeArgs spells a call's arguments as JSON, the same each time. It converts each as a column of the parameter's type would.
func encodeArgs(l *decided.Layout, name string, args map[string]op.Value) (string, error) {
	p := l.Procedure(name)
	if p == nil {
		var names []string
		for _, p := range l.Procedures {
			names = append(names, p.Name)
		}
		return "", fmt.Errorf("%w: there is no procedure %.80q; the schema has %s", replica.ErrNotFound, name, cmp.Or(strings.Join(names, ", "), "none"))
	}
	for _, given := range slices.Sorted(maps.Keys(args)) {
		if !slices.ContainsFunc(p.Params, func(param decided.Param) bool { return param.Name == given }) {
			return "", fmt.Errorf("%w: %s has no parameter %.80q", replica.ErrBadRequest, signature(p), given)
		}
	}
	var members []string
	for _, param := range p.Params {
		v, fits := convert(args[param.Name], param.Type)
		if !fits {
			return "", fmt.Errorf("%w: %s cannot take %.80s for %s", replica.ErrBadRequest, signature(p), args[param.Name], param.Name)
		}
		members = append(members, `"`+param.Name+`":`+string(v.AppendJSON(nil)))
	}
	encoded := "{" + strings.Join(members, ",") + "}"
	if len(encoded) > decided.MostArgsBytes {
		return "", fmt.Errorf("%w: a call's arguments may have %d bytes, as JSON", op.ErrTooLarge, decided.MostArgsBytes)
	}
	return encoded, nil
}

func signature(p *decided.Procedure) string {
	var params []string
	for _, param := range p.Params {
		params = append(params, param.Name+" "+param.Type)
	}
	return p.Name + " (" + strings.Join(params, ", ") + ")"
}

func convert(v op.Value, to string) (_ op.Value, fits bool) {
	text, isText := v.Any().(string)
	switch {
	case to == "TEXT" && v.Type() == op.TypeInt:
		return op.Text(strconv.FormatInt(v.Int(), 10)), true
	case to == "TEXT":
		return v, isText && v.Storable() == nil
	case isText:
		if i, err := strconv.ParseInt(text, 10, 64); err == nil {
			v = op.Int(i)
		} else if f, err := strconv.ParseFloat(text, 64); err == nil {
			v = op.Real(f)
		}
	}
	if f, isReal := v.Any().(float64); isReal && f == math.Trunc(f) && math.Abs(f) <= 1<<53 {
		v = op.Int(int64(f))
	}
	return v, v.Type() == op.TypeInt || to == "REAL" && v.Type() == op.TypeReal && v.Storable() == nil
}
