package gossip

import (
	"maps"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A bucket is a token bucket. The zero bucket is full.
type bucket struct {
	spent float64 // negative while saving up
	at    time.Time
	// saving is a cost above the burst that was refused. The bucket goes on
	// filling until it covers that, so a quota delays and never forbids.
	saving float64
}

func (b *bucket) level(now time.Time, r limit.Rate) float64 {
	if b.at.IsZero() {
		return r.Burst
	}
	return min(r.Burst-b.spent+now.Sub(b.at).Seconds()*r.PerSecond, max(r.Burst, b.saving))
}

// covers reports whether cost could be taken now.
func (b *bucket) covers(now time.Time, r limit.Rate, cost float64) bool {
	level := b.level(now, r)
	if level < cost {
		*b = bucket{r.Burst - level, now, max(b.saving, cost)}
	}
	return level >= cost
}

// spend takes cost even if that leaves a debt.
func (b *bucket) spend(now time.Time, r limit.Rate, cost float64) {
	*b = bucket{spent: r.Burst - b.level(now, r) + cost, at: now}
}

func (b *bucket) take(now time.Time, r limit.Rate, cost float64) bool {
	ok := b.covers(now, r, cost)
	if ok {
		b.spend(now, r, cost)
	}
	return ok
}

func (b *bucket) idle(now time.Time) bool { return now.Sub(b.at) > time.Minute }

// buckets keeps a bounded number of buckets by name.
type buckets[K comparable] struct {
	all    map[K]*bucket
	sweeps int // how often some have been forgotten
}

func (s *buckets[K]) of(now time.Time, name K) *bucket {
	if b := s.all[name]; b != nil {
		return b
	}
	if len(s.all) >= limit.Buckets {
		s.sweeps++
	}
	s.all = withRoom(s.all, func(b *bucket) bool { return b.idle(now) })
	s.all[name] = new(bucket)
	return s.all[name]
}

// withRoom returns a map that can take one more. A full one loses what is idle,
// or everything if that is little.
func withRoom[K comparable, V any](m map[K]V, idle func(V) bool) map[K]V {
	if len(m) >= limit.Buckets {
		if maps.DeleteFunc(m, func(_ K, v V) bool { return idle(v) }); len(m) > limit.Buckets*3/4 {
			m = nil
		}
	}
	if m == nil {
		m = map[K]V{}
	}
	return m
}
