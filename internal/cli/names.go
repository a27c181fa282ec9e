package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// who spells a device for people. The key always shows, since anyone can claim a name.
func who(key tidewatch.Key, name string) string {
	if name == "" {
		return key.Short()
	}
	return key.Short() + " (" + name + ")"
}

// A roster holds the names of some devices.
type roster map[tidewatch.Key]string

// rosterOf looks names up. It does its best, since a key without its name is still right.
func rosterOf(ctx context.Context, c *client.Client, keys ...tidewatch.Key) roster {
	names := roster{}
	for batch := range slices.Chunk(keys, namesAtOnce) {
		spelt := make([]string, len(batch))
		for i, key := range batch {
			spelt[i] = key.String()
		}
		found, _ := client.Get[api.Namesakes](ctx, c, "/v1/names?keys="+strings.Join(spelt, ","))
		for _, device := range found.Devices {
			names[device.Key] = device.Name
		}
	}
	return names
}

// namesAtOnce keeps the URL of a look-up short.
const namesAtOnce = 100

func (r roster) who(key tidewatch.Key) string { return who(key, r[key]) }

// list spells the first few of some keys.
func (r roster) list(keys []tidewatch.Key) string { return listed(keys, r.who) }

var (
	// keyPrefix matches what may be the start of a key, and plainKey what is never
	// taken for a name: or a thief could hide by naming a device after its own key.
	keyPrefix = regexp.MustCompile(`^[0-9a-fA-F]+$`)
	plainKey  = regexp.MustCompile(`^[0-9a-fA-F]{8,}$`)
)

// findDevice turns a name into a key, and leaves a key or its prefix as it is.
func findDevice(ctx context.Context, c *client.Client, text string) (string, *tidewatch.Namesake, error) {
	if plainKey.MatchString(text) {
		return text, nil, nil
	}
	found, err := client.Get[api.Namesakes](ctx, c, "/v1/names?name="+url.QueryEscape(text))
	if err != nil {
		return "", nil, err
	}
	devices := found.Devices
	// The name of a device that was replaced now means its successor.
	if slices.ContainsFunc(devices, func(d tidewatch.Namesake) bool { return d.Status == "live" }) {
		devices = slices.DeleteFunc(devices, func(d tidewatch.Namesake) bool { return d.Status != "live" })
	}
	switch {
	case len(devices) == 0 && keyPrefix.MatchString(text):
		return text, nil, nil
	case len(devices) == 0:
		return "", nil, &tidewatch.Error{Code: tidewatch.ErrNotFound, Message: fmt.Sprintf("no device is named %q; tidewatch devices lists them", text)}
	case slices.ContainsFunc(devices, func(d tidewatch.Namesake) bool { return d.Key != devices[0].Key }):
		return "", nil, fmt.Errorf("more than one device is named %q; give the key of the one that you mean:%s", text, describeNamesakes(ctx, c, devices...))
	}
	return devices[0].Key.String(), &devices[0], refuseLookalike(ctx, c, text, devices[0])
}

// refuseLookalike refuses a device's name that is also the start of another's key. A thief could
// otherwise hide behind a decoy of that name.
func refuseLookalike(ctx context.Context, c *client.Client, text string, named tidewatch.Namesake) error {
	if !keyPrefix.MatchString(text) {
		return nil
	}
	const sql = `SELECT key FROM tidewatch_grants WHERE key >= lower(?1) AND key < lower(?1) || 'g' AND key <> ?2 LIMIT 1`
	rows, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql, Params: []any{text, named.Key.String()}}})
	if err != nil || len(rows.Rows) == 0 {
		return err
	}
	return fmt.Errorf("%q is the start of the key %.12s, and also the name of another device; give eight or more digits of the key that you mean:%s",
		text, rows.Rows[0][0].Text(), describeNamesakes(ctx, c, named))
}

// findTarget is findDevice for a command that acts on the device. It trusts only a name that
// this device chose, for a member, and otherwise has a person confirm the key.
func (g *globals) findTarget(ctx context.Context, c *client.Client, text string) (string, error) {
	key, named, err := findDevice(ctx, c, text)
	if named == nil || err != nil {
		return key, err
	}
	self, err := tidewatch.DeviceKey(g.dir)
	if err != nil {
		return "", err
	}
	readmitted, err := wasReadmitted(ctx, c, named.Key, self)
	var doubt string
	switch {
	case err != nil:
		return "", err
	case named.Status != "live":
		doubt = "the only device named %q has been revoked, and may be a thief's:%s"
	case readmitted:
		doubt = "the device named %q was revoked, and another has let it back in:%s"
	case named.NamedBy != self:
		doubt = "another device gave out the name %q:%s"
	case named.Asked:
		doubt = "a device chose the name %q for itself, or took it over from one that this device had not named:%s"
	case named.Partial:
		doubt = "this device lacks a group that it manages, where another may be named %q too:%s"
	default:
		return key, nil
	}
	doubt = fmt.Sprintf(doubt, text, describeNamesakes(ctx, c, *named))
	if !g.canAsk() {
		return "", errors.New(doubt + "\nIf that is the one that you mean, give its key.")
	}
	fmt.Fprintln(g.notes, "Note:", doubt)
	if !terminal.Ask(ctx, "Is that the one?") {
		return "", errors.New("nothing was changed")
	}
	return key, nil
}

// wasReadmitted reports whether a key has been revoked, and has no live grant from this device. A name
// belongs to a role and a scope, so anyone who grants those again brings the old name back with them.
func wasReadmitted(ctx context.Context, c *client.Client, key, self tidewatch.Key) (bool, error) {
	const sql = `SELECT 1 FROM tidewatch_grants WHERE key = ?1
		GROUP BY key HAVING max(status = 'revoked') AND NOT max(status = 'live' AND granted_by = ?2)`
	rows, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql, Params: []any{key.String(), self.String()}}})
	return err == nil && len(rows.Rows) > 0, err
}

func describeNamesakes(ctx context.Context, c *client.Client, devices ...tidewatch.Namesake) (text string) {
	for _, d := range devices {
		namer := rosterOf(ctx, c, d.NamedBy).who(d.NamedBy)
		text += "\n  " + terminal.Line(fmt.Sprintf("%s, %s in %s, %s, named by %s", who(d.Key, d.Name), d.Role, d.Scope, d.Status, namer))
	}
	return text
}

func renameAction() action {
	return action{
		cmd: &cobra.Command{
			Use:     "rename DEVICE NAME",
			Short:   "Give a device a name, or correct it",
			Long:    `Give a device a name, or correct its name. This device must outrank it, or be a founder.`,
			Example: `  tidewatch rename 9c41 "Vera Lind"`,
			Args:    takes(2, 2),
		},
		onDevice: true,
		request: func(args []string) (request, error) {
			return request{http.MethodPost, "/v1/names", client.Object{"key": args[0], "name": args[1]}, nil}, nil
		},
		done: "Named, by operation %s.",
	}
}

// jointGranters finds the one-time keys under which the founders have signed grants together. Any other granter is a founder, or has a grant.
func jointGranters(ctx context.Context, c *client.Client) (map[string]bool, error) {
	catalog, err := client.Get[tidewatch.Catalog](ctx, c, "/v1/catalog")
	if err != nil {
		return nil, err
	}
	const sql = `SELECT granted_by FROM tidewatch_grants EXCEPT SELECT key FROM tidewatch_grants`
	rows, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql}})
	joint := map[string]bool{}
	for _, row := range rows.Rows {
		joint[row[0].Text()] = true
	}
	for _, founder := range slices.Concat(catalog.Founders.Keys, catalog.Founders.Retired) {
		delete(joint, founder.String())
	}
	return joint, err
}

func devicesCommand(g *globals) *cobra.Command {
	var all, contacts bool
	cmd := &cobra.Command{
		Use:     "devices [TEXT]",
		Short:   "List the devices that hold grants, by name",
		Long:    "List the live grants, or those whose name, key, role or scope contains some text.",
		Example: "  tidewatch devices\n  tidewatch devices vera --all\n  tidewatch devices north --contacts",
		Args:    takes(0, 1),
		RunE: g.listing(func(ctx context.Context, c *client.Client, args []string) error {
			if contacts {
				return g.listContacts(ctx, c, strings.Join(args, ""), all)
			}
			const sql = `SELECT key, name, role, scope, granted_by, status, sum(allowance - spent) AS allowance_left FROM tidewatch_grants
				WHERE (?1 OR status = 'live') AND instr(lower(concat_ws(' ', name, key, role, scope)), lower(?2))
				GROUP BY key, role, scope, status ORDER BY scope, name IS NULL, name, key`
			rows, err := c.Query(ctx, client.Query{Statement: client.Statement{SQL: sql, Params: []any{all, strings.Join(args, "")}}})
			if err != nil {
				return err
			}
			joint, err := jointGranters(ctx, c)
			if err != nil {
				return err
			}
			return g.show(rows, func() {
				t := terminal.NewTable("key", "name", "role", "scope", "granted by", "status", "allowance left")
				for _, row := range rows.Rows {
					left := ""
					if row[5].Text() == "live" && row[6].Any() != nil {
						left = terminal.Bytes(uint64(max(row[6].Int(), 0)))
					}
					granter := fmt.Sprintf("%.12s", row[4].Text())
					if joint[row[4].Text()] {
						granter = "the founders"
					}
					t.Add(fmt.Sprintf("%.12s", row[0].Text()), row[1].Text(), row[2].Text(), row[3].Text(), granter, row[5].Text(), left)
				}
				t.Print(g.out, "")
			})
		}),
	}
	// This lists former members too. It is off because they would hide the present ones. Set it for an audit. There is
	// no gain to measure. See journal/small-switches.md.
	cmd.Flags().BoolVar(&all, "all", false, "also those that were revoked or cancelled")
	// This shows who is out of touch. It is off because it calls every other hub, and waits for those that are down. Set it
	// to look for missing devices. See journal/who-is-out-of-touch.md.
	cmd.Flags().BoolVar(&contacts, "contacts", false, "show when each was last in touch, the longest ago first")
	return cmd
}
