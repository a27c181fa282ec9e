package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

func statusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the replica's state and its peers",
		Long:    "Show the replica's state and its peers. Replicas that hold the same operations show the same state hash.",
		Example: "  tidewatch status\n  tidewatch status --json | jq -r .state_hash",
		Args:    takes(0, 0),
		RunE: g.attached(func(ctx context.Context, c *client.Client, _ []string) error {
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			return g.show(s, func() { g.printStatus(s, rosterOf(ctx, c, s.Forked...), c.Local == nil) })
		}),
	}
}

func (g *globals) printStatus(s tidewatch.Status, names roster, served bool) {
	t := terminal.NewTable()
	if s.DB != (tidewatch.ID{}) {
		t.Add("database", s.DB.String())
	}
	t.Add("key", s.Key.String())
	if s.Name != "" {
		t.Add("name", s.Name)
	}
	t.Add("state", stateOf(s, served))
	if s.Behind > 0 {
		t.Add("syncing", terminal.Progress(terminal.Count(s.Position, "operation"), syncedShare(s), s.SecondsLeft))
	}
	t.Add("operations", fmt.Sprintf("%s, of which %s cancelled", terminal.Number(s.Position), terminal.Number(s.Cancelled)))
	if s.Waiting+s.Orphans > 0 {
		t.Add("not visible", fmt.Sprintf("%d saved, %d short of a parent", s.Waiting, s.Orphans))
	}
	if s.LimitedBy != "" {
		t.Add("behind", fmt.Sprintf("by %s; its %s is the limit", howFarBehind(s), s.LimitedBy))
	}
	if s.Unacknowledged > 0 {
		t.Add("only here", fmt.Sprintf("%s of this device's writes", terminal.Number(s.Unacknowledged)))
	}
	if s.Values != nil {
		t.Add("values", describeValues(*s.Values))
	}
	if !s.Synced && s.LastSyncMs != nil {
		t.Add("last synced", time.UnixMilli(*s.LastSyncMs).Format(time.DateTime))
	}
	if s.Allowance != nil {
		left := terminal.Bytes(s.Allowance.Left) + " left"
		if s.Allowance.Reserve > 0 {
			left += ", of which " + terminal.Bytes(s.Allowance.Reserve) + " only for revocations"
		}
		t.Add("allowance", left)
	}
	if s.Metered || s.BatteryLow {
		t.Add("relaying", "as little as it can: its app says that the link is metered or the battery low")
	}
	t.Add("rules", fmt.Sprint(s.Rules))
	t.Add("heads", shorts(s.Heads))
	if s.StateHash == (tidewatch.ID{}) {
		t.Add("state hash", "not known until the tables are rebuilt")
	} else {
		t.Add("state hash", s.StateHash.String())
	}
	if len(s.Forked) > 0 {
		t.Add("forked keys", names.list(s.Forked))
	}
	for _, addr := range s.Addrs {
		t.Add("listening", addr)
	}
	if served {
		t.Add("peers", fmt.Sprint(len(s.Peers)))
	}
	t.Print(g.out, "")
	if len(s.Peers) > 0 {
		peers := terminal.NewTable("key", "address", "received", "sent", "state")
		for _, p := range s.Peers {
			peers.Add(who(p.Key, p.Name), p.Addr, terminal.Bytes(p.BytesIn), terminal.Bytes(p.BytesOut), peerState(p))
		}
		peers.Print(g.out, "  ")
	}
	g.printPartitions(s.Partitions)
	if len(s.Writers) > 0 {
		g.printf("writing most, with the allowances that each has handed on\n")
		writers := terminal.NewTable("key", "in the last minutes", "in all")
		for _, w := range s.Writers {
			writers.Add(who(w.Key, w.Name), terminal.Bytes(w.Recent), terminal.Bytes(w.Spent))
		}
		writers.Print(g.out, "  ")
	}
	for _, a := range s.Alerts {
		g.printf("\n%s", spellAlert(a, s.Key))
	}
}

func spellAlert(a tidewatch.Alert, self tidewatch.Key) string {
	subject := who(a.Key, a.Name)
	if a.Key == self {
		subject = "This device"
	}
	text := "! " + terminal.Line(subject+" "+a.Message) + ".\n"
	isRunHere := a.Kind == "unaccepted_grant" || a.Kind == "cancelled_work"
	if a.EnrolledBy != (tidewatch.Key{}) && !isRunHere {
		text += "  enrolled by " + terminal.Line(who(a.EnrolledBy, a.EnrolledByName)) + "\n"
	}
	switch {
	case a.Command != "" && a.Key == self && !isRunHere:
		text += "  on their device: " + a.Command + "\n"
	case a.Command != "":
		text += "  " + a.Command + "\n"
	}
	return text
}

// warnOfSelf prints the alerts that concern this device.
func (g *globals) warnOfSelf(ctx context.Context, c *client.Client) {
	s, _ := c.Status(ctx) // the warning is only a courtesy
	for _, a := range s.Alerts {
		if a.Key == s.Key {
			fmt.Fprint(g.notes, spellAlert(a, s.Key))
		}
	}
}

func (g *globals) printPartitions(partitions []tidewatch.Partition) {
	if len(partitions) == 0 {
		return
	}
	g.printf("following\n")
	t := terminal.NewTable("group", "operations", "state hash", "state")
	for _, p := range partitions {
		name, state := "(the root)", "synced"
		if p.Group != nil {
			name = terminal.Line(*p.Group)
		}
		if !p.Synced {
			state = "not synced"
		}
		hash := p.StateHash.Short()
		if p.StateHash == (tidewatch.ID{}) {
			hash = "not known"
		}
		t.Add(name, terminal.Number(p.Position), hash, state)
	}
	t.Print(g.out, "  ")
}

// howFarBehind is in time if the replica can tell that, and otherwise in operations.
func howFarBehind(s tidewatch.Status) string {
	if s.LagMs == 0 {
		return "about " + terminal.Count(s.Behind, "operation")
	}
	return fmt.Sprintf("%.1f s", float64(s.LagMs)/1000)
}

func syncedShare(s tidewatch.Status) float64 {
	return float64(s.Position) / float64(max(s.Position+int64(s.Behind), 1))
}

func stateOf(s tidewatch.Status, served bool) string {
	switch {
	case s.Position == 0 && !served:
		return "empty: get a database with init, join, import or serve --db"
	case s.UpgradeNeeded:
		return "out of date: install a newer build"
	case !s.Ready:
		return s.Reason
	case !served:
		return "offline: serve is not running"
	case !s.Synced:
		return "ready, but not in sync with any peer"
	}
	return "ready"
}

func peerState(p tidewatch.Peer) (state string) {
	switch {
	case p.Refusal != "":
		state = "refuses this device: " + p.Refusal
	case !p.Member:
		state = "not a member"
	case !p.CaughtUp && p.Behind == 0:
		state = "catching up"
	case !p.CaughtUp:
		state = "has about " + terminal.Count(p.Behind, "more operation")
	default:
		state = "caught up"
	}
	if p.Relayed {
		state += " (by relay)"
	}
	return state
}
