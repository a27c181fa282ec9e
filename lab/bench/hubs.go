//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/internal/transport/peering"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
)

// HubPlan is the part of a Scenario that concerns hubs, and the members who rely on them. Any but the zero HubPlan needs groups.
type HubPlan struct {
	Unreachable float64 // percent of the nodes other than hubs, whom nobody can call
	Hubs        int     // if set, how many nodes are hubs, liars included
	LyingHubs   int     // how many of the Scenario's Liars are hubs
	DyingHubs   int     // how many honest hubs lose power a third of the way through, until the load ends
	HubLinks    int     // if set, how many members an honest hub has room for
}

func (s Scenario) checkHubs() error {
	switch {
	case s.Unreachable < 0 || s.Unreachable > 100:
		return errors.New("--unreachable is a percentage")
	case min(s.Hubs, s.LyingHubs, s.DyingHubs, s.HubLinks) < 0:
		return errors.New("--hubs, --lying-hubs, --dying-hubs and --hub-links must not be negative")
	case s.Hubs > history.Devices || s.Hubs-s.LyingHubs >= s.Nodes-s.Liars:
		return fmt.Errorf("--hubs must be at most %d, and must leave an honest member among --nodes", history.Devices)
	case s.LyingHubs+s.DyingHubs > 0 && s.LyingHubs+s.DyingHubs >= s.Hubs:
		return errors.New("--lying-hubs and --dying-hubs must leave one of --hubs")
	case s.DyingHubs > 0 && s.Churn > 0:
		return errors.New("--dying-hubs does not go with --churn")
	case s.HubLinks > 0 && !s.Discovery:
		return errors.New("--hub-links needs --discovery, so that a member who is turned away can go elsewhere")
	}
	return nil
}

// withHubs puts devices that follow every group in front of the members, and leaves out as many at the end. By default they are one
// in a hundred, and at least one for every ten inhabited groups. The last members are the liars, so the lying hubs take their places.
func (p HubPlan) withHubs(members []history.Member) []history.Member {
	inhabited := map[int]bool{}
	for _, m := range members {
		inhabited[m.Group] = true
	}
	hubs := make([]history.Member, cmp.Or(p.Hubs, max(percentOf(1, len(members)), percentOf(10, len(inhabited)))))
	for i := range hubs {
		hubs[i] = history.Member{Author: i, Group: flood.AllGroups, Coordinator: true}
	}
	return slices.Concat(hubs[p.LyingHubs:], members[:len(members)-len(hubs)], hubs[:p.LyingHubs])
}

// unreachable says of each node whether nobody can call it. It is nil if all can be called.
func (s Scenario) unreachable(c Common, members []history.Member) []bool {
	if s.Unreachable == 0 {
		return nil
	}
	nodes := slices.DeleteFunc(c.rng(streamUnreachable).Perm(s.Nodes), func(node int) bool { return members[node].Group == flood.AllGroups })
	isUnreachable := make([]bool, s.Nodes)
	for _, node := range nodes[:percentOf(s.Unreachable, len(nodes))] {
		isUnreachable[node] = true
	}
	return isUnreachable
}

// asHub lets a lying hub take as many callers as an honest one, and be found as an honest one is. It passes on only the liars' signed addresses.
func (r *Run) asHub(config *transport.Config) {
	liars, honest := map[op.Key]bool{}, r.honest(r.Common)
	for i, node := range r.nodes {
		if _, isHonest := slices.BinarySearch(honest, i); !isHonest && node.Follows == flood.AllGroups {
			liars[node.Signer.Key()] = true
		}
	}
	config.Discovery = r.Discovery
	config.Interest = func() peering.Interest { return peering.Interest{Partitioned: true, All: true} }
	config.Group = func(k op.Key) (string, bool) {
		if liars[k] {
			return schema.EveryScope, true
		}
		return "victims", true
	}
}

// cutPower kills some hubs, and starts them again when the load ends. On the lab's own link their peers hear nothing of that.
func (r *Run) cutPower(ctx context.Context, busy *sync.WaitGroup) {
	hubs := slices.DeleteFunc(r.honest(r.Common), func(node int) bool { return r.follows(node) != flood.AllGroups })
	for _, node := range hubs[len(hubs)-r.DyingHubs:] {
		i := r.place(node)
		if i < 0 {
			continue
		}
		r.record.Replicas[i].Churned = true
		setDark := func(isDark bool) {
			if r.link != nil {
				r.link.SetDark(node, isDark)
			}
		}
		busy.Go(func() {
			if !r.at(ctx, r.Warmup+r.Length/3) {
				return
			}
			slog.Info("a hub loses power", "node", node)
			setDark(true)
			r.Replicas[i].Kill()
			r.at(ctx, r.Warmup+r.Length)
			setDark(false)
			r.problem(r.Replicas[i].Start(ctx))
		})
	}
}

const admittedMetric, duplicatesMetric = "sync_admitted_total", "sync_duplicates_total"

// reportHubs adds nothing to the result of a run with the zero HubPlan.
func (s *Summary) reportHubs(r *Result) {
	if s.HubPlan == (HubPlan{}) {
		return
	}
	hubs, mostLinks, leaves, leafLinks, unlinked, silent := s.LyingHubs, 0, 0, 0, 0, 0
	admitted, duplicates, fewestLinks := 0, 0, math.MaxInt
	var moved, days float64
	for _, replica := range s.replicas {
		if replica.Unreachable {
			admitted, duplicates = admitted+replica.Admitted, duplicates+replica.Duplicates
			moved, days = moved+float64(replica.Costs.Received+replica.Costs.Sent), days+replica.Costs.Span.Hours()/24
		}
		switch {
		case replica.State.Follows == flood.AllGroups:
			hubs, mostLinks = hubs+1, max(mostLinks, replica.Links)
			if steady(replica) && !replica.Silent {
				fewestLinks = min(fewestLinks, replica.Links)
			}
		case replica.Unreachable && replica.Silent:
			leaves, silent = leaves+1, silent+1
		case replica.Unreachable && replica.Links == 0:
			leaves, unlinked = leaves+1, unlinked+1
		case replica.Unreachable:
			leaves, leafLinks = leaves+1, leafLinks+replica.Links
		}
	}
	r.Set("hubs", hubs)
	r.Set("lying_hubs", s.LyingHubs)
	r.Set("dying_hubs", s.DyingHubs)
	r.Set("hub_links", s.HubLinks)
	r.Set("most_peers_of_a_hub", mostLinks)
	r.Set("fewest_peers_of_a_hub", min(fewestLinks, mostLinks))
	r.Set("unreachable", leaves)
	r.Set("unreachable_mean_peers", figure(float64(leafLinks)/float64(max(leaves-silent, 1))))
	if s.Rate == 0 {
		r.Set("unreachable_mb_per_day", moved/1e6/days)
	} else {
		r.Set("unreachable_copies", float64(admitted+duplicates)/float64(admitted))
	}
	r.Set("unreachable_without_peers", unlinked)
	r.Set("unreachable_silent", silent)
}
