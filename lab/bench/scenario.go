//go:build linux

package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
)

// A Scenario is what all machines in a run of Field agree on. With the seed and
// the history, it decides every node and every write. Its periods count from the
// start of the warm-up.
type Scenario struct {
	Nodes       int
	Liars       int     // how many of the nodes
	Feign       bool    // they attack stripes and hop counts
	Phones      float64 // percent of the nodes, on phone links
	Discovery   bool    // each replica is given one address, and chooses its own peers
	CountSynced bool    // each replica is asked once a second whether it is synced
	Rate        float64
	Warmup      time.Duration // under load, and left out of the figures
	Length      time.Duration // after that
	Settle      time.Duration // after that, the most that answers and convergence may take

	// FavourHubs raises the hubs' priority. In the field a hub has a processor of its own. A fair
	// scheduler on a crowded machine gives the whole shortfall to those that need most.
	FavourHubs bool
	// HubMachines, if set, is how many of several machines hold the hubs, and no other node.
	HubMachines int

	HubPlan

	Churn float64 // percent of the honest replicas, each killed and restarted once

	Partition load.Period
	CutOff    float64 // percent of the nodes, on the partition's far side

	Starvation   load.Period
	Starved      float64 // percent of the nodes, or of the machines if there are several
	StarvedShare float64 // of the processor time that each used before

	Surge       load.Period
	SurgeFactor float64

	// Writers, if set, is how many keys write. Those beyond the nodes' have no replica.
	Writers int
	Busy    float64     // if set, the share of its processor time that a replica needs in the calm
	Stall   load.Period // in which no replica runs

	Cores   float64 // if set, the most that each Limited replica gets, from the start of the warm-up
	Limited float64 // percent of the nodes, or of the machines if there are several
}

// Check refuses a scenario that cannot be run, in the terms of the lab's flags.
func (s Scenario) Check() error {
	within := func(p load.Period) bool { return p.Length() == 0 || p.To <= s.measured().To }
	percentage := func(p float64) bool { return 0 <= p && p <= 100 }
	switch {
	case s.Rate < 0 || s.Length <= 0:
		return errors.New("--rate must not be negative, and --seconds not 0")
	case s.Liars < 0 || s.Nodes-s.Liars < 2:
		return errors.New("a run needs two honest replicas: see --nodes and --liars")
	case !percentage(s.Churn) || !percentage(s.CutOff) || !percentage(s.Phones) || !percentage(s.Starved) || !percentage(s.Limited):
		return errors.New("--churn, --cut-off, --phones, --starve and --limited are percentages")
	case !within(s.Partition) || !within(s.Starvation) || !within(s.Surge) || !within(s.Stall):
		return errors.New("a partition, starvation, surge or stall must end within --seconds")
	case s.Writers != 0 && (s.Writers < s.Nodes || s.Writers > history.MostMembers || 2*s.Nodes > history.Devices):
		return fmt.Errorf("--writers must be from --nodes to %d", history.MostMembers)
	case s.Busy < 0 || s.Busy > 1 || s.Busy > 0 && s.Warmup < 2*time.Second:
		return errors.New("--busy is a share, and needs a --warmup in which to measure what replicas need")
	case s.Cores < 0 || s.Cores > 0 && s.Busy > 0:
		return errors.New("--cores must not be negative, and does not go with --busy")
	case (s.Busy > 0 || s.Cores > 0 || s.Stall.Length() > 0) && s.Starvation.Length() > 0:
		return errors.New("--starve goes with none of --busy, --cores and --stall")
	case s.Starvation.Length() > 0 && (s.StarvedShare <= 0 || s.Starvation.From-s.Warmup < time.Second):
		return errors.New("--starve needs a --starve-share above 0, and a calm before it in which to measure what replicas need")
	case s.Surge.Length() > 0 && s.SurgeFactor <= 0:
		return errors.New("--surge must be above 0")
	}
	return s.checkHubs()
}

// faults lists the periods of the faults that there are.
func (s Scenario) faults() []load.Period {
	return slices.DeleteFunc([]load.Period{s.Starvation, s.Surge, s.Stall, s.Partition}, func(p load.Period) bool { return p.Length() == 0 })
}

// measured is the part of the run that the figures cover.
func (s Scenario) measured() load.Period { return load.Period{From: s.Warmup, To: s.Warmup + s.Length} }

// honest lists the nodes that replicas take, in order.
func (s Scenario) honest(c Common) []int {
	nodes := c.rng(streamLiars).Perm(s.Nodes)[s.Liars:]
	slices.Sort(nodes)
	return nodes
}

// members says whose key each node has, and then each further writer. The honest nodes draw first, so that every
// group in which someone writes has a coordinator who does. It is nil for even
// traffic, whose writers are coordinators in every group.
func (s Scenario) members(c Common, past *history.History) ([]history.Member, error) {
	if c.Even {
		return nil, nil
	}
	drawn, err := past.Members(c.rng(streamMembers), max(s.Nodes, s.Writers))
	if err != nil {
		return nil, err
	}
	order := c.rng(streamLiars).Perm(s.Nodes)
	authors := slices.Clone(order[s.Liars:])
	if past.Schema == flood.Partitioned && s.Writers > 0 { // Each replica has writers of every group behind it.
		drawn = HubPlan{Hubs: s.Nodes, LyingHubs: s.Liars}.withHubs(drawn)
	} else if past.Schema == flood.Partitioned {
		drawn = s.withHubs(drawn)
		// A hub costs ten times what a member of a small group does. Successive nodes are on
		// successive machines, so this order gives every machine the same mix.
		slices.Sort(authors)
		slices.SortStableFunc(drawn[:len(authors)], func(a, b history.Member) int { return cmp.Compare(a.Group, b.Group) })
	}
	for author := s.Nodes; author < s.Writers; author++ {
		authors = append(authors, author)
	}
	byNode := make([]history.Member, len(drawn))
	for i, author := range append(authors, order[:s.Liars]...) {
		byNode[author] = drawn[i]
	}
	return byNode, nil
}

func (s Scenario) schedule(c Common) load.Schedule {
	return load.Schedule{Rate: s.Rate, Length: s.Warmup + s.Length, Even: c.Even, Surge: s.Surge, SurgeFactor: s.SurgeFactor}
}

// plan draws every write. It keeps the statements only of those whose origin is
// here, since the others' would take most of a machine's lab's memory.
func (s Scenario) plan(c Common, past *history.History, here func(node int) bool) ([]load.Planned, error) {
	members, err := s.members(c, past)
	if err != nil {
		return nil, err
	}
	var plan []load.Planned
	for write := range s.schedule(c).Plan(c.rng(streamPlan), past.Pools, s.origins(c, members)) {
		if !here(write.Origin) {
			write.Changes = nil
		}
		plan = append(plan, write)
	}
	return plan, nil
}

// origins lists the writers. Those without a replica are dealt out among three quarters of the
// honest nodes, which then make no writes of their own: those would show at once, and cover all their heads.
func (s Scenario) origins(c Common, members []history.Member) []load.Origin {
	// The replicas' own writes are the only ones whose commits can be timed. So they make this share at least.
	const ownShare = 0.01
	honest := s.honest(c)
	if s.Writers == 0 {
		return origins(honest, members)
	}
	writing := len(honest) / 4
	all, gateways := origins(honest[:max(writing, 1)], members), honest[writing:]
	all = slices.Repeat(all, int(math.Ceil(ownShare*float64(s.Writers)/float64(len(all)))))
	for author := s.Nodes; author < s.Writers; author++ {
		m := members[author]
		all = append(all, load.Origin{Node: gateways[author%len(gateways)], Author: author, Group: m.Group, Coordinator: m.Coordinator})
	}
	// A small group's only coordinator may be a gateway's replica. The group then has no traffic.
	isCoordinated := map[int]bool{}
	for _, origin := range all {
		isCoordinated[origin.Group] = isCoordinated[origin.Group] || origin.Coordinator
	}
	return slices.DeleteFunc(all, func(origin load.Origin) bool { return !isCoordinated[origin.Group] })
}

func everyNode(int) bool { return true }

// origins describes the writers in some nodes. Without members, they may write anything.
func origins(nodes []int, members []history.Member) []load.Origin {
	all := load.Everywhere(nodes)
	if members == nil {
		return all
	}
	for i, node := range nodes {
		all[i].Group, all[i].Coordinator = members[node].Group, members[node].Coordinator
	}
	return all
}

// followingShare is about how many of the replicas of a partitioned database get the mean write.
const followingShare = 0.08

// sample is the writes that one machine follows to each of its replicas. Machines
// follow different ones, so that together they cover many.
func (s Scenario) sample(c Common, machine int) load.Sample {
	const mostPairs = 8e6
	pairs := s.schedule(c).WritesBy(s.Warmup+s.Length) * float64(s.Nodes)
	if c.History.Schema == flood.Partitioned {
		pairs *= followingShare
	}
	return load.Sample{Every: max(1, int(math.Ceil(pairs/mostPairs))), Offset: machine}
}

// phones lists the nodes that are on phone links. No hub of a partitioned database is.
func (s Scenario) phones(c Common, members []history.Member) []int {
	nodes := slices.DeleteFunc(c.rng(streamPhones).Perm(s.Nodes), func(node int) bool {
		return members != nil && members[node].Group == flood.AllGroups
	})
	return nodes[:min(len(nodes), percentOf(s.Phones, s.Nodes))]
}

// slowed lists the honest nodes that are starved or limited, if a percentage is. On several machines, they are
// all those of the first machines.
func (s Scenario) slowed(c Common, percent float64, machines int, l layout) []int {
	honest := s.honest(c)
	if machines > 0 {
		return slices.DeleteFunc(honest, func(node int) bool { return l.Placement[node] >= percentOf(percent, machines) })
	}
	c.rng(streamStarved).Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	return honest[:min(len(honest), percentOf(percent, s.Nodes))]
}

// percentOf rounds up.
func percentOf(percent float64, of int) int { return int(math.Ceil(percent * float64(of) / 100)) }
