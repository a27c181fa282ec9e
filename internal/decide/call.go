package decide

import (
	"cmp"
	"context"
	"encoding/json"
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
		return nil, "", cmp.Or(s.schemaFault(), errNoProcedures)
	case l.IsWhole && group != "" && group != schema.EveryScope:
		return nil, "", fmt.Errorf("%w: this database has one decider for all its rows, so the group is '*', not %.130q", replica.ErrBadRequest, group)
	case l.IsWhole:
		return l, schema.EveryScope, nil
	case !schema.IsGroupName(group):
		return nil, "", fmt.Errorf("%w: name the group, as the column %s has it; %.130q cannot be one", replica.ErrBadRequest, l.Column, group)
	case !follows(latest.View(), group):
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
		r.Group = group
		if r.Wait > 0 {
			defer s.host.Attend()()
		}
		saved, err := s.save(ctx, l, r, answer.ID)
		if err != nil {
			return err
		}
		if saved.op != nil && r.Wait > 0 {
			deadline := time.Now().Add(r.Wait)
			defer s.watchers.enter(ctx, group, deadline)()
			r.Wait = time.Until(deadline)
		}
		return s.await(ctx, l, r, saved, &answer)
	})
	return answer, err
}

// A savedCall is a request's row in the table of calls.
type savedCall struct {
	call
	op *op.ID // that has inserted the row, or nil if the row was there already
}

// save inserts a call, unless it is there. A repeat need not fit the present schema.
func (s *Service) save(ctx context.Context, l *decided.Layout, r Request, id string) (savedCall, error) {
	latest := s.host.Latest()
	saved := savedCall{call: call{latest.Identity().String(), id}}
	var earlier string
	var err error
	if r.ID != "" {
		earlier, err = s.findCaller(ctx, latest, l, r)
	}
	latest.Release()
	if err != nil || earlier != "" {
		return savedCall{call: call{earlier, id}}, err
	}
	args, err := encodeArgs(l, r.Procedure, r.Args)
	if err != nil {
		return saved, err
	}
	insert := statement(`INSERT INTO calls VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING`, r.Group, saved.caller, id, r.Procedure, args)
	written, err := s.host.Write(ctx, insert, r.IsStale)
	if written.RowsAffected > 0 {
		saved.op = written.Op
	}
	return saved, err
}

// findCaller gives the identity under which a request's id has been used, or "". What author() gives may have changed since the first try.
// Anyone who grants this device a role can offer it an identity, so another identity counts only for a call that this device has signed.
func (s *Service) findCaller(ctx context.Context, latest *replica.Snapshot, l *decided.Layout, r Request) (string, error) {
	const sql = `SELECT caller FROM calls WHERE {group} = ?1 AND id = ?2 AND caller IN (SELECT author() UNION SELECT ?3 UNION SELECT acts_as FROM tidewatch_grants WHERE key = ?3)
		ORDER BY caller <> author(), caller <> ?3`
	found, _, err := latest.Query(ctx, statement(l.SQL(sql), r.Group, r.ID, s.key))
	for _, each := range found.Rows {
		caller := each[0].Text()
		if caller == latest.Identity().String() || caller == s.key.String() {
			return caller, nil
		}
		var isOwn bool
		err := s.host.Watch(ctx, statement(`SELECT tidewatch_author('calls', ?, ?, ?) IS ?`, r.Group, caller, r.ID, s.key), r.IsStale, func(rows [][]op.Value) bool {
			isOwn = rows[0][0].Int() == 1
			return true
		})
		if err != nil || isOwn {
			return caller, err
		}
	}
	return "", err
}

// inheritedBy lists the identities that a device's grants hand on.
func inheritedBy(ctx context.Context, s *replica.Snapshot, device op.Key) (identities []op.Key, _ error) {
	found, _, err := s.Query(ctx, statement(`SELECT DISTINCT acts_as FROM tidewatch_grants WHERE key = ?1 AND acts_as <> ?1`, device))
	for _, each := range found.Rows {
		if identity, err := op.ParseKey(each[0].Text()); err == nil {
			identities = append(identities, identity)
		}
	}
	return identities, err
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
// So does an undoing: the view shows only live calls, and a live call that has been undone is about to be decided again.
func (s *Service) await(ctx context.Context, l *decided.Layout, r Request, saved savedCall, answer *apitype.Answer) (refusal error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var timer *time.Timer
	query := statement(l.SQL(`SELECT name, args, state, reason FROM answers WHERE {group} = ? AND caller = ? AND id = ?`), r.Group, saved.caller, saved.id)
	_ = s.host.Watch(ctx, query, r.IsStale, func(rows [][]op.Value) bool {
		switch {
		case len(rows) == 0:
			if s.isCancelled(ctx, l, r.Group, saved) {
				refusal = fmt.Errorf("%w: the call %s has been cancelled, by a revocation or a change of the policies", schema.ErrForbidden, answer.ID)
			}
		case apitype.CallState(rows[0][2].Text()) == apitype.Undone:
		case rows[0][0].Text() != r.Procedure || !hasArgs(rows[0][1].Text(), r.Args):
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

// isCancelled is for a saved call that the view has left out. The view also leaves out all calls of a group that the device no longer follows.
func (s *Service) isCancelled(ctx context.Context, l *decided.Layout, group string, saved savedCall) bool {
	latest := s.host.Latest()
	defer latest.Release()
	if saved.op != nil {
		return latest.View().Cancelled.Has(latest.Log().Find(*saved.op))
	}
	found, _, err := latest.Query(ctx, statement(l.SQL(`SELECT 1 FROM calls WHERE {group} = ? AND caller = ? AND id = ?`), group, saved.caller, saved.id))
	return err == nil && len(found.Rows) == 0 && follows(latest.View(), group)
}

// hasArgs reports whether a saved call's arguments are a request's, in any order, and as the parameters of its time would have converted those.
func hasArgs(saved string, args map[string]op.Value) bool {
	var members map[string]any
	decoder := json.NewDecoder(strings.NewReader(saved))
	if decoder.UseNumber(); decoder.Decode(&members) != nil || len(members) != len(args) {
		return false
	}
	for name, member := range members {
		as := "TEXT"
		if _, isNumber := member.(json.Number); isNumber {
			as = "REAL"
		}
		was, _ := convert(op.Text(fmt.Sprint(member)), as)
		if is, fits := convert(args[name], as); !fits || is != was {
			return false
		}
	}
	return true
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
