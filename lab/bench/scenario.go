//go:build linux

package bench

import (
	"errors"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
)

// A Scenario is what all machines in a run of Field agree on. With the seed and
// the history, it decides every seat and every write. Its periods count from the
// start of the warm-up.
type Scenario struct {
	Nodes     int
	Liars     int     // how many of the nodes
	Phones    float64 // percent of the nodes, on phone links
	Discovery bool    // each replica is given one address, and chooses its own peers
	Rate      float64
	Warmup    time.Duration // under load, and left out of the figures
	Length    time.Duration // after that
	Settle    time.Duration // after that, the most that answers and convergence may take

	Churn float64 // percent of the honest replicas, each killed and restarted once

	Partition load.Period
	CutOff    float64 // percent of the nodes, on the partition's far side

	Starvation   load.Period
	Starved      float64 // percent of the nodes, or of the machines if there are several
	StarvedShare float64 // of the processor time that each used before

	Surge       load.Period
	SurgeFactor float64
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
	case !percentage(s.Churn) || !percentage(s.CutOff) || !percentage(s.Phones) || !percentage(s.Starved):
		return errors.New("--churn, --cut-off, --phones and --starve are percentages")
	case !within(s.Partition) || !within(s.Starvation) || !within(s.Surge):
		return errors.New("a partition, starvation or surge must end within --seconds")
	case s.Starvation.Length() > 0 && (s.StarvedShare <= 0 || s.Starvation.From-s.Warmup < time.Second):
		return errors.New("--starve needs a --starve-share above 0, and a calm before it in which to measure what replicas need")
	case s.Surge.Length() > 0 && s.SurgeFactor <= 0:
		return errors.New("--surge must be above 0")
	}
	return nil
}

// measured is the part of the run that the figures cover.
func (s Scenario) measured() load.Period { return load.Period{From: s.Warmup, To: s.Warmup + s.Length} }

// honest lists the seats that replicas take, in order.
func (s Scenario) honest(c Common) []int {
	seats := c.rng(streamLiars).Perm(s.Nodes)[s.Liars:]
	slices.Sort(seats)
	return seats
}

// members says whose key each seat has. The honest seats draw first, so that every
// group in which someone writes has a coordinator who does. It is nil for even
// traffic, whose writers are coordinators in every group.
func (s Scenario) members(c Common, past *history.History) ([]history.Member, error) {
	if c.Even {
		return nil, nil
	}
	drawn, err := past.Members(c.rng(streamMembers), s.Nodes)
	if err != nil {
		return nil, err
	}
	order := c.rng(streamLiars).Perm(s.Nodes)
	bySeat := make([]history.Member, s.Nodes)
	for i, seat := range slices.Concat(order[s.Liars:], order[:s.Liars]) {
		bySeat[seat] = drawn[i]
	}
	return bySeat, nil
}

func (s Scenario) schedule(c Common) load.Schedule {
	return load.Schedule{Rate: s.Rate, Length: s.Warmup + s.Length, Even: c.Even, Surge: s.Surge, SurgeFactor: s.SurgeFactor}
}

// plan draws every write. It keeps the statements only of those whose origin is
// here, since the others' would take most of a machine's lab's memory.
func (s Scenario) plan(c Common, past *history.History, here func(seat int) bool) ([]load.Planned, error) {
	members, err := s.members(c, past)
	if err != nil {
		return nil, err
	}
	var plan []load.Planned
	for write := range s.schedule(c).Plan(c.rng(streamPlan), past.Pools, origins(s.honest(c), members)) {
		if !here(write.Origin) {
			write.Changes = nil
		}
		plan = append(plan, write)
	}
	return plan, nil
}

func everySeat(int) bool { return true }

// origins describes the writers in some seats. Without members, they may write anything.
func origins(seats []int, members []history.Member) []load.Origin {
	all := load.Everywhere(seats)
	if members == nil {
		return all
	}
	for i, seat := range seats {
		all[i].Group, all[i].Coordinator = members[seat].Group, members[seat].Coordinator
	}
	return all
}

// sample is the writes that one machine follows to each of its replicas. Machines
// follow different ones, so that together they cover many.
func (s Scenario) sample(machine int) load.Sample {
	const mostPairs = 8e6
	pairs := s.schedule(Common{}).WritesBy(s.Warmup+s.Length) * float64(s.Nodes)
	return load.Sample{Every: max(1, int(math.Ceil(pairs/mostPairs))), Offset: machine}
}

// phones lists the seats that are on phone links.
func (s Scenario) phones(c Common) []int {
	return c.rng(streamPhones).Perm(s.Nodes)[:percentOf(s.Phones, s.Nodes)]
}

// starved lists the honest seats that are starved. On several machines, they are
// all those of the first machines.
func (s Scenario) starved(c Common, machines int) []int {
	honest := s.honest(c)
	if s.Starvation.Length() == 0 {
		return nil
	}
	if machines > 0 {
		return slices.DeleteFunc(honest, func(seat int) bool { return seat%machines >= percentOf(s.Starved, machines) })
	}
	c.rng(streamStarved).Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	return honest[:min(len(honest), percentOf(s.Starved, s.Nodes))]
}

// percentOf rounds up.
func percentOf(percent float64, of int) int { return int(math.Ceil(percent * float64(of) / 100)) }
