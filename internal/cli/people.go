package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

func moveAction() action {
	cmd := &cobra.Command{
		Use:   "move PERSON FROM TO",
		Short: "Move a person to another group",
		Long: `Give each of a person's devices its name and roles in the scope TO, and end its grants in
FROM. Name any of the devices. This device must be above the person in both scopes.

A move cancels work in FROM that has not reached this device. So each device must be linked
to a serve here, and say that it has sent all. Or else have them sync and stop working in
FROM, and add --cancel-unsent.

Unless this device is a founder or has given them a grant before, each must then run accept.`,
		Example: "  tidewatch move Vera north south\n  tidewatch move Carla north south --role coordinator",
		Args:    takes(3, 3),
	}
	role := cmd.Flags().String("role", "", "move only this `role`")
	// tidewatch.Move.CancelUnsent says what this gains, why it is off and when to turn it on. See journal/people.md.
	cancelUnsent := cmd.Flags().Bool("cancel-unsent", false, "go ahead although a device is not linked, and cancel any work in FROM that it has not sent")
	return action{
		cmd:      cmd,
		onDevice: true,
		request: func(args []string) (request, error) {
			body := client.Object{"key": args[0], "from": args[1], "to": args[2], "role": *role, "cancel_unsent": *cancelUnsent}
			return request{http.MethodPost, "/v1/moves", body, nil}, nil
		},
		caution: askIfAble,
		done:    "Moved, by operations up to %s. A device that shows the alert unaccepted_grant must run the accept that it names.",
	}
}

// eachDeviceOf carries out an action on every device of a person's. One device's failure does not spare the others.
func (g *globals) eachDeviceOf(ctx context.Context, c *client.Client, device string, act func(key string) error) error {
	person, err := client.Get[tidewatch.Person](ctx, c, "/v1/people/"+url.PathEscape(device))
	if err != nil {
		return err
	}
	names := rosterOf(ctx, c, slices.Concat(person.Devices, person.Doubtful)...)
	var failures, doNotWipe []error
	note := func(who string, err error) {
		if errors.Is(err, errDoNotWipe) {
			doNotWipe = append(doNotWipe, fmt.Errorf("%s: %w", who, err))
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", who, err))
		}
	}
	if len(person.Devices) == 0 {
		fmt.Fprintln(g.notes, "None of that person's devices holds a live grant. The one that you named is revoked again, which voids any ticket for a replacement.")
		note(device, act(device))
	}
	for i, key := range person.Devices {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !g.json {
			g.printf("Device %d of %d: %s\n", i+1, len(person.Devices), names.who(key))
		}
		note(names.who(key), act(key.String()))
	}
	for _, key := range person.Doubtful {
		failures = append(failures, fmt.Errorf("%s is left alone. It can act as this person, but by a grant that a thief may have planted on another's device; "+
			"look at it with devices, and revoke it by its key", names.who(key)))
	}
	if len(failures) == 0 {
		return errors.Join(doNotWipe...)
	}
	for _, reason := range doNotWipe { // Its exit status would say that every device is revoked.
		fmt.Fprintln(g.notes, "tidewatch:", reason)
	}
	return errors.Join(failures...)
}

// isStillMember reports whether a device is known to hold a live grant. The key may be a prefix.
func isStillMember(ctx context.Context, c *client.Client, key string) bool {
	person, err := client.Get[tidewatch.Person](ctx, c, "/v1/people/"+url.PathEscape(key))
	return err == nil && slices.ContainsFunc(person.Devices, func(k tidewatch.Key) bool { return strings.HasPrefix(k.String(), strings.ToLower(key)) })
}
