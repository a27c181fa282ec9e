package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

const revocationsPath = "/v1/revocations"

func revokeAction() action {
	cmd := &cobra.Command{
		Use:   "revoke DEVICE --since TIME | --keep-through OP | --keep-none | --keep-all",
		Short: "End a device's grants, and undo what it did after a cut",
		Long: `End each of a device's grants that this device outranks. The cut says which of the device's
operations stay. Its other operations are cancelled on every replica, along with any
grants that they made and all the work done under those grants.

Choose the cut with a flag. Without one, on a terminal, the command asks whether the device
was stolen or is leaving. It shows what would be cancelled, and signs just that. With no
terminal it does not ask before signing, so scripts should use --dry-run first.

If the cut would cancel the work of other members too, because they have used a grant from
beyond it, the command needs your answer or --yes.

Work that has not reached this device is always cancelled, so have a device that is leaving
sync first.

A device that is leaving may have the last copy of a photo. After --keep-all or
--keep-live it is asked to hand its values over, which needs a serve here that is linked
to it. Unless it has done that, the exit status is 3: it is revoked, but only wipe, run
on that device, may delete its folder.

--since goes by when each operation reached this device. If some operations claim a time on
the other side of the cut, the command lists them and asks for the last one to keep.`,
		Example: `  tidewatch revoke Vera --since 14:00        stolen at two
  tidewatch revoke 9c41 --since 4h --dry-run
  tidewatch revoke 9c41 --keep-through 3fa9  that was its last honest operation
  tidewatch revoke Vera --keep-all           she is leaving, and did no harm
  tidewatch revoke Vera --person --keep-all  the same for all her devices`,
		Args: takes(1, 1),
	}
	cut := addCutFlags(cmd)
	cut.addRoleFlags()
	return action{
		cmd:         cmd,
		onDevice:    true,
		each:        true,
		mayBePerson: true,
		ask:         cut.ask,
		request:     cut.request,
		caution:     askIfAble,
		then:        cut.awaitHandOver,
		done:        "Revoked. To take it back: tidewatch unrevoke %s",
	}
}

func recutAction() action {
	cmd := &cobra.Command{
		Use:   "recut DEVICE --since TIME | --keep-through OP | --keep-none | --keep-all",
		Short: "Change which of a revoked device's operations stay",
		Long: `Choose again which of a revoked device's operations stay. Its revoked grants stay
revoked throughout, and a grant that it has been given since is left alone. If this device
and another have both revoked it, the other's cut goes on standing too.

Give its key, which devices --all lists. To confirm a cut that has raised the alert
disputed_cut, give the same time again.

No peer passes on cancelled work. To keep cancelled work that only another device has,
first import that device's export.`,
		Example: `  tidewatch import sam.ops && tidewatch recut 9c41 --keep-all   its owner left without syncing
  tidewatch recut 9c41 --keep-through 3fa9                      3fa9 was honest after all`,
		Args: takes(1, 1),
	}
	cut := addCutFlags(cmd)
	cut.moves = true
	cut.addRoleFlags()
	return action{cmd: cmd, onDevice: true, ask: cut.ask, request: cut.request, caution: askIfAble, done: "Moved the cut, by operation %s."}
}

// cutFlags says which of a revoked device's operations stay. There is no default,
// since the harmless-looking one would keep a thief's work.
type cutFlags struct {
	cmd             *cobra.Command
	through         []string
	since           string
	none, all, live bool
	cancelUnordered bool
	handOver        *handOverFlags
	partial         bool
	role, scope     string
	moves           bool // the command is recut
}

func addCutFlags(cmd *cobra.Command) *cutFlags {
	f := &cutFlags{cmd: cmd}
	flags := cmd.Flags()
	flags.StringVar(&f.since, "since", "", "cancel what this device received after this `time`: 14:00, '2027-01-04 14:00', RFC 3339, or 4h for that long ago")
	flags.StringSliceVar(&f.through, "keep-through", nil, "keep this `operation` of the device's, and those before it")
	// tidewatch.Revocation.KeepNone says what this gains, why it is off and when to turn it on. See
	// journal/authority.md.
	flags.BoolVar(&f.none, "keep-none", false, "keep nothing")
	// This loses none of the key's work. It is off because it would keep a thief's too. Set it for someone who is
	// leaving. The gain was not measured. See journal/authority.md.
	flags.BoolVar(&f.all, "keep-all", false, "keep all that is here now, as for someone who is leaving")
	// tidewatch.Revocation says what each of these gains, why it is off and when to turn it on, and names its journal entry.
	flags.BoolVar(&f.live, "keep-live", false, "keep all that is here now, except what is cancelled already")
	flags.BoolVar(&f.cancelUnordered, "cancel-unordered", false, "with --keep-through, also cancel work in other groups, or on other branches, that may be earlier")
	f.handOver = addHandOverFlags(cmd, "with --keep-all or --keep-live, do not ask the device to hand over its photos and other values")
	flags.BoolVar(&f.partial, "partial", false, "go ahead although the key may keep a grant that this device cannot see, or cannot pay to end")
	cmd.MarkFlagsMutuallyExclusive("since", "keep-through", "keep-none", "keep-all", "keep-live")
	return f
}

func (f *cutFlags) addRoleFlags() {
	f.cmd.Flags().StringVar(&f.role, "role", "", "only the device's grants of this `role`, and the work under those")
	f.cmd.Flags().StringVar(&f.scope, "scope", "", "only the device's grants with this `scope`, and the work under those")
}

func (f *cutFlags) given(flag string) bool { return f.cmd.Flags().Changed(flag) }

// ask has a person choose, unless a flag has.
func (f *cutFlags) ask(ctx context.Context) error {
	if f.given("since") || f.given("keep-through") || f.none || f.all || f.live {
		return nil
	}
	switch strings.ToLower(terminal.Prompt(ctx, "Was the device stolen or lost (s), or is its owner leaving (l)? [s/l]")) {
	case "l", "leaving":
		f.all = true
	case "s", "stolen":
		when := terminal.Prompt(ctx, "When was it last in safe hands? (such as 14:00, 4h for that long ago, or never)")
		if when != "never" {
			return f.cmd.Flags().Set("since", when)
		}
		f.none = true
	default:
		return errors.New("nothing was changed")
	}
	return nil
}

// request revokes the device that the arguments name.
func (f *cutFlags) request(args []string) (_ request, err error) {
	body := client.Object{"key": args[0]}
	if f.cancelUnordered {
		body["cancel_unordered"] = true
	}
	if f.handOver.abandons {
		body["abandon_values"] = true
	}
	if f.partial {
		body["partial"] = true
	}
	if f.role != "" || f.scope != "" {
		body["role"], body["scope"] = f.role, f.scope
	}
	if f.moves {
		body["move"] = true
	}
	switch {
	case f.given("keep-through"):
		body["keep_through"] = append([]string{}, f.through...)
	case f.given("since"):
		body["since"], err = parseTime(f.since, time.Now())
	case f.none:
		body["keep_none"] = true
	case f.live:
		body["keep_live"] = true
	case f.all:
		body["keep_all"] = true
	default:
		err = errors.New(`choose which of the device's work stays:
  --since TIME       it was stolen then: cancel all that came later
  --keep-through OP  cancel all that came after its last honest operation
  --keep-none        cancel all that it ever did
  --keep-all         it is leaving, and did no harm`)
	}
	return request{http.MethodPost, revocationsPath, body, client.Object{"revoke": body}}, err
}

// settleCut rewrites a revocation to name the tips that its dry run proposed, so that what is signed is what was shown.
// A person first chooses among any disputed changes. Without one, the cut stays by time, so that it raises its alert.
func (g *globals) settleCut(ctx context.Context, c *client.Client, r request, proposed api.DryRun, asking bool) (_ api.DryRun, err error) {
	disputed := proposed.Cut.Disputed
	if len(disputed) > 0 && !asking && r.body["move"] == nil {
		return proposed, nil
	}
	if len(disputed) > 0 && asking {
		printDisputed(g.notes, disputed)
		answer := terminal.Prompt(ctx, "Which is the last change that was really the owner's? (its number, or 0 to go by when they arrived here)")
		switch number, err := strconv.Atoi(answer); {
		case err != nil || number < 0 || number > len(disputed):
			return proposed, fmt.Errorf("nothing was changed; answer with a number from 0 to %d", len(disputed))
		case number == 0:
			setCut(r.body, "tips", proposed.Cut.Tips)
		default:
			setCut(r.body, "keep_through", disputed[number-1].Op)
		}
		if proposed, err = r.dryRun(ctx, c); err != nil {
			return proposed, err
		}
	}
	setCut(r.body, "tips", proposed.Cut.Tips)
	if asking && len(proposed.Cut.Bystanders) > 0 {
		r.body["bystanders"] = proposed.Cut.Bystanders
	}
	return proposed, nil
}

// choosesCut reports whether a request is a revocation's or a replacement's that may cancel work which is here.
func choosesCut(body client.Object) bool {
	return body["since"] != nil || body["keep_through"] != nil || body["keep_none"] != nil
}

// setCut replaces a revocation's way of choosing its cut.
func setCut(body client.Object, way string, value any) {
	for _, field := range []string{"tips", "keep_through", "cancel_unordered", "since", "keep_none", "keep_all", "keep_live"} {
		delete(body, field)
	}
	body[way] = value
}

func printCut(w io.Writer, cut tidewatch.Cut, cancelled int) {
	if len(cut.Disputed) > 0 {
		printDisputed(w, cut.Disputed)
	}
	switch {
	case cancelled > 0: // Work from beyond the cut has arrived, and so has what came before it.
	case cut.Linked:
		fmt.Fprintln(w, "The device is linked to this one now, and all its work so far is here.")
	case cut.LastSyncMs == 0:
		fmt.Fprintln(w, "None of the device's work has reached this one. Whatever it has done would be cancelled.")
	default:
		fmt.Fprintf(w, "The device's work has reached this one up to %s. Whatever it has done since would be cancelled.\n", clock(cut.LastSyncMs))
	}
}

func printDisputed(w io.Writer, disputed []tidewatch.Entry) {
	fmt.Fprintln(w, "These changes say that they were made on one side of that time, and arrived here on the other:")
	t := terminal.NewTable("", "operation", "says", "arrived", "change")
	for i, e := range disputed {
		t.Add(strconv.Itoa(i+1), e.Op.Short(), clock(e.TimeMs), clock(e.ReceivedMs), e.Summary)
	}
	t.Print(w, "  ")
}

// parseTime reads a moment in the past as a person would give it.
func parseTime(text string, now time.Time) (time.Time, error) {
	if t, err := time.Parse(time.RFC3339, text); err == nil && t.Truncate(time.Second).After(now) {
		return t, fmt.Errorf("--since: %s has not come yet; check its time zone", text)
	} else if err == nil {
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
