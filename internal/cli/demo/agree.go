package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch"
)

// Statuses asks each device how it stands.
func Statuses(ctx context.Context, devices []*Device) (statuses []tidewatch.Status, err error) {
	for _, d := range devices {
		s, err := d.API.Status(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
		statuses = append(statuses, s)
	}
	return statuses, nil
}

// Agree waits until these devices hold the same operations, and fails if their tables
// then differ. With groups, it waits until those that follow a partition show it alike.
func Agree(ctx context.Context, devices []*Device) error {
	return until("the devices did not agree", func() (bool, error) {
		statuses, err := Statuses(ctx, devices)
		if err != nil || slices.ContainsFunc(statuses, func(s tidewatch.Status) bool { return !s.Ready }) {
			return false, err
		}
		if len(statuses[0].Partitions) > 0 {
			return partitionsAgree(statuses), nil
		}
		return wholesAgree(statuses)
	})
}

func wholesAgree(statuses []tidewatch.Status) (bool, error) {
	sameHash := true
	for _, s := range statuses {
		slices.SortFunc(s.Heads, tidewatch.ID.Compare)
		if s.Rebuilding || !slices.Equal(s.Heads, statuses[0].Heads) {
			return false, nil
		}
		sameHash = sameHash && s.StateHash == statuses[0].StateHash
	}
	if !sameHash {
		return false, errors.New("the devices hold the same operations, and show different state hashes")
	}
	return true, nil
}

func partitionsAgree(statuses []tidewatch.Status) bool {
	first := map[string]tidewatch.Partition{}
	for _, s := range statuses {
		for _, p := range s.Partitions {
			other, seen := first[groupOf(p)]
			if !seen {
				first[groupOf(p)] = p
			} else if p.Position != other.Position || p.StateHash != other.StateHash {
				return false
			}
		}
	}
	return true
}

// rootGroup stands for the root partition. No group has the empty name.
const rootGroup = ""

func groupOf(p tidewatch.Partition) string {
	if p.Group == nil {
		return rootGroup
	}
	return *p.Group
}

// until asks done again and again, until it holds or fails, or the patience runs out.
func until(failure string, done func() (bool, error)) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if holds, err := done(); holds || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s within %s", failure, patience)
}
