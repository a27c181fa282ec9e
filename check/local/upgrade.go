package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
)

// Rules says under which rules number a check's database begins. The replicas raise an earlier one, and the liars sign under both. It is a flag.Value.
type Rules int

const (
	Latest Rules = iota // those of a new database
	First
	Second
	Third
)

var rulesNames = []string{Latest: "latest", First: "1", Second: "2", Third: "3"}

func (r Rules) String() string { return rulesNames[r] }

// Set undoes String.
func (r *Rules) Set(name string) error {
	i := slices.Index(rulesNames, name)
	if i < 0 {
		return fmt.Errorf("it must be one of %q", rulesNames)
	}
	*r = Rules(i)
	return nil
}

// first is the number in the genesis.
func (r Rules) first() uint64 { return cmp.Or(uint64(r), app.LatestRules) }

// upgrade lets the released build work for a while, and then replaces it on one replica after another. The two builds
// do not sync with each other, so each folder is upgraded with writes that it has not sent. Half are killed first.
func (r *run) upgrade(ctx context.Context) error {
	pause(ctx, 5*r.Hold)
	if err := r.backUp(ctx); err != nil {
		return err
	}
	if !wait(ctx, agent.Convergence, func() bool { return !slices.ContainsFunc(r.agents, isBehind) }) {
		return errors.New("the released build does not catch up")
	}
	defer r.agents[0].Record.Span(record.Event{Kind: record.Fault, Name: "a rolling upgrade, which is a partition"})()
	for _, a := range r.agents {
		r.logf("replica %d is upgraded", a.Index)
		if r.rng.IntN(2) == 0 {
			a.Shutdown()
		} else {
			a.Crash()
		}
		a.Folder.Binary = r.Binary
		if err := a.Start(ctx); err != nil {
			return err
		}
		pause(ctx, 2*r.Hold)
	}
	return nil
}

func isBehind(a *agent.Agent) bool {
	_, synced := a.Target()
	return !synced
}
