package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/apijson"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// An exitStatus ends a command that has printed its answer, which is neither a failure nor a plain success.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

const (
	exitRefused exitStatus = 4
	exitPending exitStatus = 5
)

func callCommand(g *globals) *cobra.Command {
	var id string
	cmd := &cobra.Command{
		Use:   "call PROCEDURE [GROUP] [NAME=VALUE...]",
		Short: "Have a group's decider run a procedure, and print the answer",
		Long: `Save a call of one of the schema's procedures, and wait for the group's decider and witness
to answer it. Leave the group out if the database has one decider for all its rows.

The exit status is 0 if the call is confirmed, and 4 if it is refused. It is 5 if
--wait runs out first: the call stays saved, and runs once it reaches the decider. To ask
again, repeat the command with --id, or query the view answers.`,
		Example: `  tidewatch call claim north task=t17
  tidewatch call take north item=water n=30 --id van-2 --wait 1m`,
		Args: takes(1, math.MaxInt),
		RunE: withClient(g.attachOnline(&tidewatch.Options{}), func(ctx context.Context, c *client.Client, args []string) error {
			body, err := callBody(args)
			if err != nil {
				return err
			}
			// The id is made here, so that it is known whatever becomes of the first request.
			answer := tidewatch.Answer{ID: cmp.Or(id, rand.Text()[:idLength]), State: tidewatch.Pending}
			for deadline, isFirst := time.Now().Add(g.wait), true; answer.State == tidewatch.Pending && (isFirst || time.Now().Before(deadline)); isFirst = false {
				body["id"], body["wait_ms"] = answer.ID, min(max(time.Until(deadline), 0), time.Minute).Milliseconds()
				next, err := client.Post[tidewatch.Answer](ctx, c, "/v1/calls", body)
				if err != nil {
					return withAdvice(ctx, err, answer.ID, isFirst)
				}
				answer = next
			}
			return g.showAnswer(answer)
		}),
	}
	cmd.Flags().StringVar(&id, "id", "", "name the call, so that a repeat with this `id` runs nothing more")
	return cmd
}

// idLength is the length of a random id of a call, which has 5 bits a letter.
const idLength = 13

// errCallMayBeSaved marks an error that says so, and gives the call's id.
var errCallMayBeSaved = errors.New("the call may be saved")

// unsaved has the codes with which a replica refuses to save a call.
var unsaved = []error{
	tidewatch.ErrBadRequest, tidewatch.ErrNotFound, tidewatch.ErrForbidden, tidewatch.ErrConstraint, tidewatch.ErrTooLarge,
	tidewatch.ErrAllowanceSpent, tidewatch.ErrCatchingUp, tidewatch.ErrUnauthorized, tidewatch.ErrUpgradeNeeded,
}

// withAdvice gives a call's id with every error but the replica's refusal to save the call.
func withAdvice(ctx context.Context, err error, id string, isFirstRequest bool) error {
	if ctx.Err() != nil {
		err = &tidewatch.Error{Code: tidewatch.ErrInternal, Message: "interrupted"}
	}
	if isFirstRequest && slices.ContainsFunc(unsaved, func(code error) bool { return errors.Is(err, code) }) {
		return err
	}
	return fmt.Errorf("%w; %w, so to ask again, add --id %s", err, errCallMayBeSaved, id)
}

func callBody(args []string) (client.Object, error) {
	named := map[string]string{}
	body := client.Object{"procedure": args[0], "args": named}
	for i, arg := range args[1:] {
		name, value, isPair := strings.Cut(arg, "=")
		_, isRepeated := named[name]
		switch {
		case !isPair && i == 0:
			body["group"] = arg
		case !isPair:
			return nil, fmt.Errorf("give each argument as NAME=VALUE, not as %q", arg)
		case isRepeated:
			return nil, fmt.Errorf("the argument %s is given twice", name)
		default:
			named[name] = value
		}
	}
	return body, nil
}

func (g *globals) showAnswer(a tidewatch.Answer) error {
	line := strings.TrimSuffix(string(a.State)+": "+a.Reason, ": ")
	var status error
	switch a.State {
	case tidewatch.Pending:
		line, status = "pending: the call is saved, and has no answer yet. To ask again, add --id "+a.ID, exitPending
	case tidewatch.Refused, tidewatch.Undone:
		status = exitRefused
	}
	if err := g.showf(a, "%s\n", terminal.Line(line)); err != nil {
		return err
	}
	return status
}

func appointCommand(g *globals) *cobra.Command {
	var decider, witness string
	var force bool
	cmd := &cobra.Command{
		Use:   "appoint [GROUP] --decider DEVICE --witness DEVICE",
		Short: "Say which devices decide and witness a group's calls",
		Long: `Hand a group's calls to a decider, which runs them in turn, and a witness, which signs for the
results. Each is granted the deciders' role if it lacks that, and starts work while it is
serving. Leave the group out if the database has one decider for all its rows.

A group's first appointment is for the device that made its first grant, or else for the
first superior of just that group whom that device has named. Any other needs --force.

Use this command also to replace a lost device, and to mend a group that has halted. It then
needs two of three devices: the last decider, its witness, and the device that appointed
them. A decider that does not answer loses the role, with any decisions that nobody has been
told of. Those calls are decided again.`,
		Example: `  tidewatch appoint north --decider desk --witness office
  tidewatch appoint north --decider office --witness van     the desk's laptop is lost`,
		Args: takes(0, 1),
		RunE: withClient(g.attachOnline(&tidewatch.Options{}), func(ctx context.Context, c *client.Client, args []string) (err error) {
			body := client.Object{"group": strings.Join(args, ""), "force": force}
			if body["decider"], err = g.findTarget(ctx, c, decider); err != nil {
				return err
			}
			if body["witness"], err = g.findTarget(ctx, c, witness); err != nil {
				return err
			}
			done, err := client.Post[tidewatch.Appointed](ctx, c, "/v1/appointments", body)
			if err != nil {
				return err
			}
			return g.show(done, func() {
				g.printf("Appointed, for term %d.\n", done.Term)
				if len(done.Revoked) > 0 {
					g.printf("Revoked the role of %s.\n", rosterOf(ctx, c, done.Revoked...).list(done.Revoked))
				}
				if c.Local != nil {
					g.printf("The two devices start once they have heard: run tidewatch serve or tidewatch sync here.\n")
				}
				printWarning(g.out, done.Warning)
			})
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&decider, "decider", "", "the `device` that runs the calls")
	flags.StringVar(&witness, "witness", "", "the `device` that signs for the decisions")
	// tidewatch.Appointment says what this gains, why it is off and when to turn it on. See journal/decisions.md.
	flags.BoolVar(&force, "force", false, "go ahead without the last term's devices or the right to a first appointment, or give up witnessed decisions, although answers may then change")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("decider"), cmd.MarkFlagRequired("witness")))
	return cmd
}

func (g *globals) verifyDecisions(ctx context.Context, c *client.Client, group string) error {
	body, err := apijson.Encode(client.Object{"group": group})
	if err != nil {
		return err
	}
	r, err := runJob[tidewatch.DecisionsReport](ctx, c, terminal.NewBar("replaying"), "/v1/decisions/verify", bytes.NewReader(body), int64(len(body)))
	if err != nil {
		return err
	}
	if r.OK {
		return g.showf(r, "Replayed %s. All is well, with %s undecided.\n", terminal.Count(r.Decisions, "decision"), terminal.Count(r.Undecided, "call"))
	}
	return g.showProblems(r, r.Problems)
}

// showProblems prints a report that has some, and fails.
func (g *globals) showProblems(report any, problems []string) error {
	return errors.Join(fmt.Errorf("found %s", terminal.Count(len(problems), "problem")), g.show(report, func() {
		for _, problem := range problems {
			g.printf("%s\n", terminal.Line(problem))
		}
	}))
}
