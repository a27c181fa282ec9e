package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// An action is a change to who may do what, or to the schema. A device carries it
// out by itself (direct), or proposes it to the founders (proposeCommand).
type action struct {
	cmd *cobra.Command
	// each says that done is said for each of several operations, and not only for the last.
	each bool
	// onDevice says that the first argument is a device, by its key or its name.
	onDevice bool
	// mayBePerson offers --person, which repeats the action for each device of that device's owner.
	mayBePerson bool
	// ask, if set, lets a person fill in what the flags left open.
	ask     func(ctx context.Context) error
	request func(args []string) (request, error)
	caution caution
	done    string // what to say afterwards
	// then, if set, follows an action on a device that has been carried out.
	then func(ctx context.Context, g *globals, c *client.Client, key string) error
}

// A caution is what happens before an action is carried out.
type caution int

const (
	goAhead     caution = iota
	askIfAble           // show the effect, and ask if a person is there: a script must be able to revoke
	askOrRefuse         // and without a person, want --yes
)

// A request is an action in the API's terms.
type request struct {
	method, path string
	body         client.Object // nil if options go in the URL
	proposal     client.Object
}

func (r request) send(ctx context.Context, c *client.Client) (api.Written, error) {
	return client.Call[api.Written](ctx, c, r.method, r.path, r.body)
}

func (r request) dryRun(ctx context.Context, c *client.Client) (api.DryRun, error) {
	if r.body == nil {
		return client.Call[api.DryRun](ctx, c, r.method, r.path+"?dry_run=true", nil)
	}
	body := maps.Clone(r.body)
	body["dry_run"] = true
	return client.Call[api.DryRun](ctx, c, r.method, r.path, body)
}

// allowChangedAnswers lets a revocation, a move or a withdrawal go ahead although the answers of calls may change.
func (r *request) allowChangedAnswers() {
	if r.body == nil {
		r.path += "?change_answers=true"
	} else {
		r.body["change_answers"] = true
	}
}

// complete makes the request, first asking for what is missing if it may.
func (g *globals) complete(ctx context.Context, c *client.Client, a action, args []string, mayAsk bool) (_ request, err error) {
	if a.onDevice {
		if args[0], err = g.findTarget(ctx, c, args[0]); err != nil {
			return request{}, err
		}
	}
	if a.ask != nil && mayAsk && g.canAsk() {
		if err := a.ask(ctx); err != nil {
			return request{}, err
		}
	}
	return a.request(args)
}

func direct(g *globals, define func() action) *cobra.Command {
	a := define()
	var onlyShow, yes, isPerson bool
	// It shows the effect, or the refusal, and saves nothing. It is off because the call is made in order to act. Set
	// it to preview a change. The gain was not measured. See journal/authority.md.
	a.cmd.Flags().BoolVar(&onlyShow, "dry-run", false, "only show what would change")
	if a.caution != goAhead {
		// This lets a script run unattended. It is off so that a person sees the effect first. Set it once that is known.
		// The gain was not measured. See journal/command-line.md.
		a.cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	}
	if a.mayBePerson {
		// This shuts out all of a person's devices. It is off because a theft is of one device. Set it for someone who is
		// leaving, or who has done harm. There is no gain to measure. See journal/people.md.
		a.cmd.Flags().BoolVar(&isPerson, "person", false, "each device of that device's owner, one after another")
		a.cmd.MarkFlagsMutuallyExclusive("person", "keep-through")
	}
	run := func(ctx context.Context, c *client.Client, args []string) error {
		r, err := g.complete(ctx, c, a, args, !yes)
		if err != nil {
			return err
		}
		if onlyShow {
			effect, err := r.dryRun(ctx, c)
			if err != nil {
				return err
			}
			return g.show(effect, func() { printEffect(ctx, g.out, c, effect.Effect) })
		}
		var result api.Written
		needed, warned, err := g.confirm(ctx, c, &r, a.caution, yes)
		if err == nil && needed {
			result, err = r.send(ctx, c)
		}
		if err == nil {
			err = g.showDone(a, result, warned)
		}
		if err == nil && a.then != nil {
			err = a.then(ctx, g, c, args[0])
		}
		return err
	}
	a.cmd.RunE = g.attached(func(ctx context.Context, c *client.Client, args []string) error {
		if !isPerson {
			return run(ctx, c, args)
		}
		device, err := g.findTarget(ctx, c, args[0])
		if err != nil {
			return err
		}
		return g.eachDeviceOf(ctx, c, device, func(key string) error { return run(ctx, c, []string{key}) })
	})
	return a.cmd
}

func (g *globals) showDone(a action, result api.Written, warned string) error {
	if result.Op == nil {
		return g.showf(result, "There was nothing to change.\n")
	}
	return g.show(result, func() {
		printWarning(g.out, withoutRepeats(result.Warning, warned))
		saved := []tidewatch.ID{*result.Op}
		if a.each && len(result.Ops) > 1 {
			saved = result.Ops
		}
		for _, id := range saved {
			g.printf(a.done+"\n", id.Short())
		}
	})
}

// confirm shows what r would do, and says whether to go ahead, and what it has warned of.
func (g *globals) confirm(ctx context.Context, c *client.Client, r *request, level caution, yes bool) (needed bool, warned string, _ error) {
	asking, acceptsAnswers := !yes && g.canAsk(), yes
	defer func() {
		if acceptsAnswers && level == askIfAble {
			r.allowChangedAnswers()
		}
	}()
	// With --json nobody reads the effect, so it is shown only to explain a refusal.
	unattended := g.json && (yes || level == askIfAble)
	if level == goAhead || unattended && !(yes && choosesCut(r.body)) {
		return true, warned, nil
	}
	effect, err := r.dryRun(ctx, c)
	if err == nil && effect.Cut != nil && yes {
		r.body["cancel_bystanders"] = true
	} else if err == nil && effect.Cut != nil && len(effect.Cut.Bystanders) > 0 && !asking {
		return true, warned, nil // The replica refuses it, and says why.
	}
	if unattended {
		return true, warned, err
	}
	if err == nil && effect.Cut != nil {
		effect, err = g.settleCut(ctx, c, *r, effect, asking)
	}
	if err != nil || level == askOrRefuse && len(effect.Steps) == 0 {
		return false, warned, err
	}
	shown := g.out
	if asking || g.json {
		shown = g.notes
	}
	printEffect(ctx, shown, c, effect.Effect)
	warned, acceptsAnswers = effect.Warning, yes || asking && effect.ChangesAnswers
	switch {
	case !asking && !yes && level == askOrRefuse:
		return false, warned, errors.New("nothing was changed; add --yes to go ahead")
	case !asking:
		return true, warned, nil
	case !terminal.Ask(ctx, "Go ahead?"):
		return false, warned, errors.New("nothing was changed")
	case level == askOrRefuse:
		// Against a schema that has changed meanwhile, the same file could drop a policy.
		if now, err := r.dryRun(ctx, c); err != nil || !slices.Equal(now.Steps, effect.Steps) {
			return false, warned, cmp.Or(err, errors.New("another device has just changed the schema, so nothing was changed; run this again"))
		}
	}
	return true, warned, nil
}

func grantAction() action {
	cmd := &cobra.Command{
		Use:   "grant DEVICE ROLE SCOPE",
		Short: "Give a device a role",
		Long: `Give a device a role within a scope; '*' is every scope. A new device prints its key
with id. If the new device can reach this device, invite is easier.`,
		Example: "  tidewatch grant $(tidewatch id --dir phone) volunteer north --name Vera",
		Args:    takes(3, 3),
	}
	name := cmd.Flags().String("name", "", "what to call the device")
	replaces := cmd.Flags().String("replaces", "", "the `KEY` of a lost device, whose identity and rows the device inherits; this revokes nothing")
	return action{
		cmd:      cmd,
		onDevice: true,
		request: func(args []string) (request, error) {
			body := client.Object{"key": args[0], "role": args[1], "scope": args[2], "name": *name}
			if *replaces != "" {
				body["replaces"] = *replaces
			}
			return request{http.MethodPost, "/v1/grants", body, client.Object{"grants": []any{body}}}, nil
		},
		done: "Granted, by operation %s.",
	}
}

func topUpAction() action {
	cmd := &cobra.Command{
		Use:   "top-up DEVICE",
		Short: "Give a device another allowance",
		Long: `Give a device another allowance, by granting its roles again. The allowance comes out of
this device's own. Ask first why the device needs more: a thief spends an allowance fast.

A top-up renews the roles that the device was enrolled with, and the roles that it has
from this device or the founders. Any other role is only reported, since a thief may have
granted it. If the enrolment could have been in either of two roles, give --role.

If this device has never given it a grant before, the device's owner must run accept.`,
		Example: "  tidewatch top-up Vera\n  tidewatch top-up Carla --role coordinator",
		Args:    takes(1, 1),
	}
	addRole := addRoleFlags(cmd)
	return action{
		cmd:      cmd,
		onDevice: true,
		request: func(args []string) (request, error) {
			return request{http.MethodPost, "/v1/top-ups", addRole(client.Object{"key": args[0]}), nil}, nil
		},
		done: "Topped up, by operation %s.",
	}
}

// addRoleFlags lets a renewal name its role. The result puts that in a call's body.
func addRoleFlags(cmd *cobra.Command) func(client.Object) client.Object {
	role := cmd.Flags().String("role", "", "renew only this `role` of the device's")
	scope := cmd.Flags().String("scope", "", "with --role, if the device has the role in more than one `scope`")
	return func(body client.Object) client.Object {
		body["role"], body["scope"] = *role, *scope
		return body
	}
}

func acceptCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "accept OP",
		Short: "Let this device use a grant that it has been given",
		Long: `Let this device use the grant that OP made for it. The status lists the grants that wait.
Accept only a grant that you expected: if its granter proves to be a thief, all the work
that this device has done under the grant is cancelled.

A device accepts these by itself: its first grant, a ticket's grant, a grant from the
founders, and a further grant from the same granter.`,
		Example: "  tidewatch accept 5c1e",
		Args:    takes(1, 1),
		RunE: g.attached(func(ctx context.Context, c *client.Client, args []string) error {
			answer, err := client.Post[struct{}](ctx, c, "/v1/acceptances", client.Object{"op": args[0]})
			if err != nil {
				return err
			}
			return g.showf(answer, "Accepted. This device may now use that grant.\n")
		}),
	}
}

func unrevokeAction() action {
	return action{
		cmd: &cobra.Command{
			Use:     "unrevoke OP",
			Short:   "Withdraw a revocation",
			Long:    "Withdraw a revocation, so that the grants and the operations that it cancelled are live again.",
			Example: "  tidewatch sql 'SELECT op, key, status FROM tidewatch_revocations'\n  tidewatch unrevoke 77b0",
			Args:    takes(1, 1),
		},
		request: func(args []string) (request, error) {
			return request{http.MethodDelete, revocationsPath + "/" + url.PathEscape(args[0]), nil, client.Object{"withdraw": args[0]}}, nil
		},
		caution: askIfAble,
		done:    "Withdrawn, by operation %s.",
	}
}

func migrateAction() action {
	return action{
		cmd: &cobra.Command{
			Use:   "migrate FILE",
			Short: "Change the schema",
			Long: `FILE is the whole new schema. Show how it differs from the present schema, and ask before
changing the schema on every replica. Changes that are unsafe while devices are apart are
refused. Only the founders may migrate.`,
			Example: "  tidewatch migrate app.sql\n  tidewatch migrate app.sql --yes",
			Args:    takes(1, 1),
		},
		request: func(args []string) (request, error) {
			text, err := readText(args[0])
			body := client.Object{"schema": text}
			return request{http.MethodPost, "/v1/schema", body, body}, err
		},
		caution: askOrRefuse,
		done:    "Changed the schema, by operation %s.",
	}
}

// sampleOps is how many of the operations that would be cancelled or revived are described.
const sampleOps = 10

// printEffect puts revocations first: one that falls lets somebody back in.
func printEffect(ctx context.Context, w io.Writer, c *client.Client, e tidewatch.Effect) {
	section := func(title string, rows int, t *terminal.Table) {
		if rows > 0 {
			fmt.Fprintln(w, title)
			t.Print(w, "  ")
		}
	}
	revocations := terminal.NewTable("revocation", "by", "of", "becomes")
	var keys []tidewatch.Key
	for _, r := range e.Revocations {
		keys = append(append(keys, r.Author), r.Keys...)
	}
	names := rosterOf(ctx, c, keys[:min(len(keys), namesAtOnce)]...)
	for _, r := range e.Revocations {
		revocations.Add(r.Op.Short(), names.who(r.Author), names.list(r.Keys), r.Status)
	}
	section("Revocations that would change. One that is no longer live lets its key back in:", len(e.Revocations), revocations)
	grants := terminal.NewTable("key", "role", "scope", "becomes")
	for _, g := range e.Grants {
		holder := who(g.Key, g.Name)
		if g.Replaces != (tidewatch.Key{}) {
			holder += " in place of " + g.Replaces.Short()
		}
		grants.Add(holder, g.Role, g.Scope, g.Status)
	}
	section("Grants that would change:", len(e.Grants), grants)
	steps := terminal.NewTable()
	for _, step := range e.Steps {
		steps.Add(step)
	}
	section("The schema would change:", len(e.Steps), steps)
	section(terminal.Count(e.Cancelled, "operation")+" would be cancelled:", e.Cancelled, sample(ctx, c, e.CancelledOps, e.Cancelled))
	section(terminal.Count(e.Revived, "operation")+" would be live again:", e.Revived, sample(ctx, c, e.RevivedOps, e.Revived))
	if e.Cancelled+e.Revived == 0 {
		fmt.Fprintln(w, "No operation here would be cancelled or revived.")
	}
	if e.Cut != nil {
		printCut(w, *e.Cut, e.Cancelled)
	}
	if e.Cut != nil && !strings.Contains(e.Warning, "still lacks") { // The replica warns so of the values that this key has written.
		warnOfMissingValues(ctx, w, c)
	}
	printWarning(w, e.Warning)
}

// withoutRepeats leaves out the clauses of a warning that an earlier one had.
func withoutRepeats(warning, earlier string) string {
	isRepeat := func(clause string) bool { return strings.Contains(earlier, clause) }
	return strings.Join(slices.DeleteFunc(strings.Split(warning, "; "), isRepeat), "; ")
}

func printWarning(w io.Writer, warning string) {
	if warning != "" {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
}

func sample(ctx context.Context, c *client.Client, ids []tidewatch.ID, total int) *terminal.Table {
	t := terminal.NewTable()
	ids = ids[:min(len(ids), sampleOps)]
	for _, id := range ids {
		if o, err := client.Get[tidewatch.Op](ctx, c, "/v1/ops/"+id.String()); err != nil {
			t.Add(id.Short())
		} else {
			t.Add(id.Short(), clock(o.ReceivedMs), "by "+who(o.Author, o.AuthorName), o.Summary)
		}
	}
	if more := total - len(ids); more > 0 {
		t.Add("and " + terminal.Number(more) + " more")
	}
	return t
}
