//go:build linux

package bench

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
)

// A machine that is lost takes its record with it, but its writes are in the other replicas' tables.
// So each machine has a deputy: another machine, which finds those writes in its own log and records
// their order. The oracle can then check every replica that is left.

// A layout says where the nodes of a run on several machines are. The zero layout is that of a run on one.
type layout struct {
	cluster.Placement
	deputies []int // by machine; -1 for a machine that has none
}

// place works out the same layout on every machine.
func (s Scenario) place(c Common, members []history.Member, machines int) layout {
	if machines == 0 {
		return layout{}
	}
	followsAll := func(node int) bool {
		return c.History.Schema == flood.Plain || members[node].Group == flood.AllGroups
	}
	l := layout{Placement: cluster.Deal(s.Nodes, machines, s.HubMachines, followsAll)}
	var able []int // the machines that have a whole log
	for _, node := range s.honest(c) {
		if followsAll(node) {
			able = append(able, l.Placement[node])
		}
	}
	slices.Sort(able)
	able = slices.Compact(able)
	for machine := range machines {
		others := slices.DeleteFunc(slices.Clone(able), func(other int) bool { return other == machine })
		deputy := -1
		if len(others) > 0 {
			deputy = others[machine%len(others)]
		}
		l.deputies = append(l.deputies, deputy)
	}
	return l
}

// isDeputy reports whether a machine is the deputy of a node's machine.
func (l layout) isDeputy(machine, node int) bool {
	return l.deputies != nil && l.deputies[l.Placement[node]] == machine
}

// wards has the keys, by node, of the nodes whose machines have this one as their deputy.
func (r *Run) wards() map[int]op.Key {
	keys := map[int]op.Key{}
	for _, node := range r.nodes {
		if r.layout.isDeputy(r.record.Machine, node.Index) {
			keys[node.Index] = node.Signer.Key()
		}
	}
	return keys
}

// lostMachines lists those that left no record.
func (s *Summary) lostMachines() (lost []int) {
	for machine := range s.records[0].Machines {
		if !slices.ContainsFunc(s.records, func(r *Record) bool { return r.Machine == machine }) {
			lost = append(lost, machine)
		}
	}
	return lost
}

// isLost reports whether a node was on a lost machine.
func (s *Summary) isLost(node int) bool {
	return len(s.lost) > 0 && slices.Contains(s.lost, s.layout.Placement[node])
}

// writesOfTheLost is what the deputies found of the lost machines' writes.
func (s *Summary) writesOfTheLost() (found []check.Fact) {
	for _, record := range s.records {
		for _, f := range record.Found {
			if s.isLost(s.plan[f.N].Origin) {
				found = append(found, f)
			}
		}
	}
	return found
}

// judge gives the verdict. A lost machine fails the run, since its own answers are unknown.
func (s *Summary) judge(r *Result) *Result {
	problems := s.Problems
	if len(s.lost) > 0 {
		r.Set("machines_lost", s.lost)
		r.Set("others_ok", problems.Count == 0)
		problems.Addf("the machines %v left no record", s.lost)
	}
	return r.Judge(problems)
}
