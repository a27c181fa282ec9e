//go:build linux

package bench

import (
	"context"
	"sync"
	"time"

	"tidewatch.example/tidewatch/lab/flood"
)

// A SyncedCount is how often a replica was asked for its metrics after the warm-up, and how often they said that it was synced.
type SyncedCount struct {
	Asked, Synced int
	FollowsAll    bool
}

// countSynced asks each replica once a second, until ctx or the load ends. A replica that is down is not counted.
func (r *Run) countSynced(ctx context.Context) {
	var askers sync.WaitGroup
	defer askers.Wait()
	for i, replica := range r.Replicas {
		count := &r.record.Replicas[i].Synced
		count.FollowsAll = replica.Follows == flood.AllGroups
		offset := time.Second * time.Duration(i) / time.Duration(len(r.Replicas))
		askers.Go(func() {
			for due := r.Warmup + offset; due < r.Warmup+r.Length && r.at(ctx, due); due += time.Second {
				if metrics, err := replica.Metrics(ctx); err == nil {
					count.Asked++
					count.Synced += int(metrics["synced"])
				}
			}
		})
	}
}

func (s *Summary) reportSynced(r *Result) {
	for i, name := range []string{"follows_all", "group_member"} {
		followsAll := i == 0
		var all SyncedCount
		seldom := 0
		for _, replica := range s.replicas {
			if c := replica.Synced; c.FollowsAll == followsAll {
				all.Asked, all.Synced = all.Asked+c.Asked, all.Synced+c.Synced
				if 2*c.Synced < c.Asked {
					seldom++
				}
			}
		}
		if all.Asked > 0 {
			r.Set(name+"_synced_percent", 100*float64(all.Synced)/float64(all.Asked))
			r.Set(name+"_seldom_synced", float64(seldom))
		}
	}
}
