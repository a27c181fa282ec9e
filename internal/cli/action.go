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
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// An action is a change to who may do what, or to the schema. A device carries it
// out by itself (direct), or proposes it to the founders (proposeCommand).
type action struct {
	cmd     *cobra.Command
	request func(args []string) (request, error)
	caution caution
	done    string // what to say afterwards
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

type written struct {
	Op      *tidewatch.ID `json:"op"`
	Warning string        `json:"warning,omitempty"`
}

type dryRun struct {
	Op     *tidewatch.ID `json:"op"`
	DryRun bool          `json:"dry_run"`
	tidewatch.Effect
}

func (r request) send(ctx context.Context, c *client.Client) (written, error) {
	return client.Call[written](ctx, c, r.method, r.path, r.body)
}

func (r request) dryRun(ctx context.Context, c *client.Client) (dryRun, error) {
	if r.body == nil {
		return client.Call[dryRun](ctx, c, r.method, r.path+"?dry_run=true", nil)
	}
	body := maps.Clone(r.body)
	body["dry_run"] = true
	return client.Call[dryRun](ctx, c, r.method, r.path, body)
}

func direct(g *globals, define func() action) *cobra.Command {
	a := define()
	var onlyShow, yes bool
	a.cmd.Flags().BoolVar(&onlyShow, "dry-run", false, "only show what would change")
	if a.caution != goAhead {
		a.cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	}
	a.cmd.RunE = g.attached(func(ctx context.Context, c *client.Client, args []string) error {
		r, err := a.request(args)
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
		var result written
		needed, err := g.confirm(ctx, c, r, a.caution, yes)
		if err == nil && needed {
			result, err = r.send(ctx, c)
		}
		switch {
		case err != nil:
			return err
		case result.Op == nil:
			return g.showf(result, "There was nothing to change.\n")
		}
		return g.showf(result, a.done+"\n", result.Op.Short())
	})
	return a.cmd
}

// confirm shows what r would do, and says whether to go ahead.
func (g *globals) confirm(ctx context.Context, c *client.Client, r request, level caution, yes bool) (bool, error) {
	asking := !yes && !g.json && terminal.CanAsk()
	if level == goAhead || g.json && (yes || level == askIfAble) {
		return true, nil
	}
	if asking {
		r.pinCut(time.Now())
	}
	effect, err := r.dryRun(ctx, c)
	if err != nil || level == askOrRefuse && len(effect.Steps) == 0 {
		return false, err
	}
	shown := g.out
	if asking || g.json {
		shown = g.notes
	}
	printEffect(ctx, shown, c, effect.Effect)
	switch {
	case !asking && !yes && level == askOrRefuse:
		return false, errors.New("nothing was changed; add --yes to go ahead")
	case !asking:
		return true, nil
	case !terminal.Ask(ctx, "Go ahead?"):
		return false, errors.New("nothing was changed")
	case level == askOrRefuse:
		// Against a schema that has changed meanwhile, the same file could drop a policy.
		if now, err := r.dryRun(ctx, c); err != nil || !slices.Equal(now.Steps, effect.Steps) {
			return false, cmp.Or(err, errors.New("another device has just changed the schema, so nothing was changed; run this again"))
		}
	}
	return true, nil
}

// pinCut makes a revocation that names no cut keep what is here now, and not what
// the thief adds while a person reads the question.
func (r request) pinCut(now time.Time) {
	if r.path == revocationsPath && len(r.body) == 1 {
		r.body["since"] = now
	}
}

func grantAction() action {
	return action{
		cmd: &cobra.Command{
			Use:   "grant KEY ROLE SCOPE",
			Short: "Give a device a role",
			Long: `Give the device with this key a role within a scope; '*' is every scope. The device
prints its key with id. For a device that can reach this one, invite is easier.`,
			Example: "  tidewatch grant $(tidewatch id --dir phone) volunteer north",
			Args:    takes(3, 3),
		},
		request: func(args []string) (request, error) {
			body := client.Object{"key": args[0], "role": args[1], "scope": args[2]}
			return request{http.MethodPost, "/v1/grants", body, client.Object{"grants": []any{body}}}, nil
		},
		done: "Granted, by operation %s.",
	}
}

const revocationsPath = "/v1/revocations"

func revokeAction() action {
	cmd := &cobra.Command{
		Use:   "revoke KEY [--keep-through OP | --keep-none | --since TIME]",
		Short: "End a device's grants, and undo what it did after a cut",
		Long: `End every grant of a key that this device outranks. What the key did beyond the cut is
cancelled on every replica, and so is all that was done under grants that it made there.
With no cut given, what is visible here now stays.

It first shows what would be cancelled, and asks if it is on a terminal.`,
		Example: `  tidewatch revoke 9c41 --since 14:00        stolen at two
  tidewatch revoke 9c41 --since 4h --dry-run
  tidewatch revoke 9c41 --keep-through 3fa9  that was its last honest operation
  tidewatch revoke 9c41                      it is leaving, and did no harm`,
		Args: takes(1, 1),
	}
	through := cmd.Flags().StringSlice("keep-through", nil, "keep this `operation` of the key's, and those before it")
	none := cmd.Flags().Bool("keep-none", false, "keep nothing")
	since := cmd.Flags().String("since", "", "cancel what this device received after this `time`: 14:00, '2027-01-04 14:00', RFC 3339, or 4h for that long ago")
	cmd.MarkFlagsMutuallyExclusive("keep-through", "keep-none", "since")
	build := func(args []string) (_ request, err error) {
		body := client.Object{"key": args[0]}
		switch {
		case cmd.Flags().Changed("keep-through"):
			body["keep_through"] = append([]string{}, *through...)
		case cmd.Flags().Changed("since"):
			body["since"], err = parseTime(*since, time.Now())
		case *none:
			body["keep_none"] = true
		}
		return request{http.MethodPost, revocationsPath, body, client.Object{"revoke": body}}, err
	}
	return action{cmd, build, askIfAble, "Revoked. To take it back: tidewatch unrevoke %s"}
}

// parseTime reads a moment in the past as a person would give it.
func parseTime(text string, now time.Time) (time.Time, error) {
	if t, err := time.Parse(time.RFC3339, text); err == nil {
		return t, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return now.Add(-ago), nil
	}
	for _, dated := range []string{strings.Replace(text, "T", " ", 1), now.Format(time.DateOnly) + " " + text} {
		for _, layout := range []string{time.DateTime, "2006-01-02 15:04", time.DateOnly} {
			t, err := time.ParseInLocation(layout, dated, now.Location())
			if err == nil && t.After(now) { // such as 23:00, said at one in the morning
				return t, fmt.Errorf("--since: %s has not come yet; give the date too", t.Format(time.DateTime))
			} else if err == nil {
				return t, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("--since: %q is not a time like 14:00, '2027-01-04 14:00', 2027-01-04T14:00:00Z or 4h", text)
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
			Long: `Take the whole new schema, show how it differs from the present one, and ask before
changing it on every replica. What is unsafe while devices are apart is refused.`,
			Example: "  tidewatch migrate app.sql\n  tidewatch migrate app.sql --yes",
			Args:    takes(1, 1),
		},
		request: func(args []string) (request, error) {
			text, err := os.ReadFile(args[0])
			body := client.Object{"schema": string(text)}
			return request{http.MethodPost, "/v1/schema", body, body}, err
		},
		caution: askOrRefuse,
		done:    "Changed the schema, by operation %s.",
	}
}

// sampleOps is how many of the operations that would flip are described.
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
	for _, r := range e.Revocations {
		revocations.Add(r.Op.Short(), r.Author.Short(), shorts(r.Keys), r.Status)
	}
	section("Revocations that would change. One that is no longer live lets its key back in:", len(e.Revocations), revocations)
	grants := terminal.NewTable("key", "role", "scope", "becomes")
	for _, g := range e.Grants {
		grants.Add(g.Key.Short(), g.Role, g.Scope, g.Status)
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
	printWarning(w, e.Warning)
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
			t.Add(id.Short(), clock(o.ReceivedMs), "by "+o.Author.Short(), o.Summary)
		}
	}
	if more := total - len(ids); more > 0 {
		t.Add("and " + terminal.Number(more) + " more")
	}
	return t
}
