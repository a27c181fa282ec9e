package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// pollGap is the pause between two looks at a replica that is being waited for.
const pollGap = 50 * time.Millisecond

func syncCommand(g *globals) *cobra.Command {
	var peers []string
	var options tidewatch.Options
	var abandonsWrites bool
	cmd := &cobra.Command{
		Use:   "sync",
		Short: "Trade changes with the peers, and stop once that is done",
		Long: `Wait until this device has all that its peers had, and a peer has saved all this device's
writes. If serve is not running, sync connects to the peers itself, and then disconnects.
It fails if it makes no progress for as long as --wait. The exit status is 3 if all else is
done, and this device has cancelled writes of its own that no peer has.`,
		Example: "  tidewatch sync\n  tidewatch sync --peer hq.example.org:7400 && poweroff",
		Args:    takes(0, 0),
		RunE: withClient(g.attachOnline(&options), func(ctx context.Context, c *client.Client, _ []string) error {
			return g.sync(ctx, c, peers, abandonsWrites)
		}),
	}
	peerFlag(cmd, &peers)
	followFlag(cmd, &options)
	valueFlags(cmd, &options.Values)
	// This lets a script end well on a device whose cancelled work is not wanted. It is off because that work is lost with the device.
	// The gain was not measured. See journal/bugs/fixed/sync-ends-well-with-only-copy.md.
	cmd.Flags().BoolVar(&abandonsWrites, "abandon-writes", false, "end well although no peer has this device's cancelled writes")
	return cmd
}

// errOnlyHere ends a sync that has done all that a sync can. Its exit status is exitDoNotWipe.
var errOnlyHere = errors.New("this device has all that its peers have, but do not wipe it")

func (g *globals) sync(ctx context.Context, c *client.Client, peers []string, abandonsWrites bool) error {
	if err := addPeers(ctx, c, peers); err != nil {
		return err
	}
	s, state, err := awaitLevel(ctx, c, g.wait, peers)
	if err == nil && s.Values != nil {
		s, err = g.awaitValues(ctx, c)
	}
	if err != nil {
		return err
	}
	if state.OnlyHere > 0 && !abandonsWrites {
		return fmt.Errorf("%w: it has the only copy of %s of its own, with any photos, since no peer takes cancelled work. "+
			"Have a member import this device's export, or add --abandon-writes", errOnlyHere, terminal.Count(state.OnlyHere, "cancelled write"))
	}
	return g.showSynced(s)
}

func (g *globals) showSynced(s tidewatch.Status) error {
	if s.Reason != "" { // A hub is synced though some group is not.
		printWarning(g.notes, "this device may still lack something: "+s.Reason)
	}
	if s.Values != nil && s.Values.Unconfirmed > 0 {
		printWarning(g.notes, "no linked peer keeps "+terminal.Count(s.Values.Unconfirmed, "value")+" of this device's; a peer has said within a week that it does, and may have lost its disk since")
	}
	if s.Values != nil && s.Values.OverQuota > 0 {
		printWarning(g.notes, "this device has not fetched "+terminal.Count(s.Values.OverQuota, "value")+" beyond their authors' quotas; see --value-quota")
	}
	return g.showf(s, "In sync with %s. This device holds %s.\n", terminal.Count(members(s), "peer"), terminal.Count(s.Position, "operation"))
}

// awaitLevel shows the progress until the replica has what its peers had at the call, the named
// ones among them, or until nothing that it waits for has moved for as long as patience.
func awaitLevel(ctx context.Context, c *client.Client, patience time.Duration, named []string) (s tidewatch.Status, state tidewatch.SyncState, err error) {
	bar := terminal.NewBar("syncing")
	defer bar.Clear()
	var last progress
	var record highWater
	for moved := time.Now(); ; time.Sleep(pollGap) {
		state, err = client.Post[tidewatch.SyncState](ctx, c, "/v1/sync", client.Object{"since": state.Since, "peers": named})
		if err == nil {
			s, err = c.Status(ctx)
		}
		if err != nil || state.Done || state.Unshared > 0 {
			return s, state, err
		}
		if present := progressOf(s, state); present.hasMovedFrom(last) {
			last = present
			if record.raise(s) {
				moved = time.Now()
			}
		}
		if time.Since(moved) > patience {
			return s, state, stalledAt(s, state, patience)
		}
		bar.Show(s.Position, syncedShare(s), s.SecondsLeft)
	}
}

// A progress measures what a sync is waiting for.
type progress struct {
	position       int64
	unacknowledged int
	bytes          uint64 // that have crossed the links which matter, either way
}

// progressOf leaves out other peers' traffic while some are awaited, or that could hide a stall for ever.
func progressOf(s tidewatch.Status, state tidewatch.SyncState) progress {
	isAwaiting := len(state.Awaited)+len(state.Unreached) > 0
	p := progress{unacknowledged: s.Unacknowledged}
	if !isAwaiting {
		p.position = s.Position
	}
	for _, peer := range s.Peers {
		if !isAwaiting && peer.Member || slices.Contains(state.Awaited, peer.Key) {
			p.bytes += peer.BytesIn + peer.BytesOut
		}
	}
	return p
}

// idleBytes is more than a link with nothing to carry takes while one waits.
const idleBytes = 8 << 10

// A highWater is the most bytes that a link to each peer has carried, since anything was last saved or
// acknowledged. A link that keeps breaking and sending the same bytes again does not raise it.
type highWater struct {
	position       int64
	unacknowledged int
	links          map[tidewatch.Key]linkBytes
}

// linkBytes follows the links to one peer.
type linkBytes struct {
	earlier uint64 // what the present link had carried when the count began
	last    uint64 // its count at the last look, which falls if another link takes its place
	most    uint64 // carried by any one link since the count began
}

// raise takes in a status, and reports whether that goes beyond the earlier ones.
func (h *highWater) raise(s tidewatch.Status) (isHigher bool) {
	begins := h.links == nil || s.Position != h.position || s.Unacknowledged != h.unacknowledged
	if begins {
		*h, isHigher = highWater{s.Position, s.Unacknowledged, map[tidewatch.Key]linkBytes{}}, true
	}
	for _, peer := range s.Peers {
		link, bytes := h.links[peer.Key], peer.BytesIn+peer.BytesOut
		if begins {
			link.earlier = bytes
		} else if bytes < link.last {
			link.earlier = 0
		}
		if carried := bytes - link.earlier; carried > link.most+idleBytes {
			link.most, isHigher = carried, true
		}
		link.last = bytes
		h.links[peer.Key] = link
	}
	return isHigher
}

func (p progress) hasMovedFrom(last progress) bool {
	return p.position != last.position || p.unacknowledged != last.unacknowledged || p.bytes < last.bytes || p.bytes > last.bytes+idleBytes
}

func stalledAt(s tidewatch.Status, state tidewatch.SyncState, patience time.Duration) error {
	if len(state.Unreached) > 0 && len(s.Peers) > 0 {
		message := fmt.Sprintf("no peer has answered at %s for %s; %s", state.Unreached[0], patience, hintForSilence(s))
		return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: message}
	}
	for _, key := range state.Awaited {
		if !slices.ContainsFunc(s.Peers, func(p tidewatch.Peer) bool { return p.Key == key }) {
			message := fmt.Sprintf("the peer %s has left, and this device cannot tell whether it has all that the peer had; "+
				"to sync with the others alone, run this again", key.Short())
			return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: message}
		}
	}
	isLevel := members(s) > 0 && !slices.ContainsFunc(s.Peers, func(p tidewatch.Peer) bool { return p.Refusal != "" || p.Member && !p.CaughtUp })
	if (s.Synced || isLevel) && s.Reason != "" {
		return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: "this device is not in sync: " + s.Reason}
	}
	if isLevel && !s.Synced && s.Unacknowledged == 0 && s.Behind == 0 {
		const message = "this device has all that its peers have, but each of them needs an upgrade or is still catching up itself, " +
			"and may lack others' work; a peer has saved all this device's writes"
		return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: message}
	}
	return stalled(s, patience)
}

// members counts the connected members that the replica has caught up with.
func members(s tidewatch.Status) (n int) {
	for _, p := range s.Peers {
		if p.Member && p.CaughtUp {
			n++
		}
	}
	return n
}

// awaitSync shows the sync's progress until it is done, or has stood still for as long as patience.
func awaitSync(ctx context.Context, c *client.Client, patience time.Duration, done func(tidewatch.Status) bool) (tidewatch.Status, error) {
	bar := terminal.NewBar("syncing")
	defer bar.Clear()
	position, moved := int64(-1), time.Now()
	for ; ; time.Sleep(pollGap) {
		s, err := c.Status(ctx)
		if err != nil {
			return s, err
		}
		if done(s) {
			return c.Status(ctx) // this one includes whatever done saw
		}
		if s.Position != position {
			position, moved = s.Position, time.Now()
		} else if time.Since(moved) > patience {
			return s, stalled(s, patience)
		}
		bar.Show(s.Position, syncedShare(s), s.SecondsLeft)
	}
}

// hintForSilence gives the likeliest cause when no peer answers.
func hintForSilence(s tidewatch.Status) string {
	for _, a := range s.Alerts {
		if a.Kind == "older_peer" || a.Kind == "newer_peer" || a.Kind == "no_room" {
			return a.Key.Short() + " " + a.Message
		}
	}
	return "see that one is serving"
}

func stalled(s tidewatch.Status, patience time.Duration) error {
	for _, p := range s.Peers {
		if p.Refusal != "" {
			return &tidewatch.Error{Code: tidewatch.ErrForbidden, Message: p.Key.Short() + " " + terminal.Line(peerState(p))}
		}
	}
	if len(s.Peers) == 0 {
		return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: fmt.Sprintf("no peer has answered for %s; %s", patience, hintForSilence(s))}
	}
	return &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: fmt.Sprintf("nothing has arrived for %s", patience)}
}
