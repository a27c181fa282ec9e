//go:build linux

package bench

import (
	"math"
	"time"
)

// perE is how many buckets span a factor of e: each is half a percent wide.
const perE = 200

// A Histogram counts delays. The zero Histogram is empty.
type Histogram struct {
	buckets []int
	never   int
	total   int
}

// Add counts a delay.
func (h *Histogram) Add(d time.Duration) {
	i := int(perE * math.Log1p(max(0, milliseconds(d))))
	if i >= len(h.buckets) {
		h.buckets = append(h.buckets, make([]int, i+1-len(h.buckets))...)
	}
	h.buckets[i]++
	h.total++
}

// Merge counts all that other has.
func (h *Histogram) Merge(other *Histogram) {
	if short := len(other.buckets) - len(h.buckets); short > 0 {
		h.buckets = append(h.buckets, make([]int, short)...)
	}
	for i, n := range other.buckets {
		h.buckets[i] += n
	}
	h.never += other.never
	h.total += other.total
}

// merged counts all that some histograms have.
func merged(parts []Histogram) *Histogram {
	all := new(Histogram)
	for i := range parts {
		all.Merge(&parts[i])
	}
	return all
}

// Never counts something that did not happen, as an infinite delay.
func (h *Histogram) Never() { h.never, h.total = h.never+1, h.total+1 }

// Quantile is in milliseconds, rounded up to its bucket's end. It is NaN if nothing was counted.
func (h *Histogram) Quantile(q float64) float64 {
	if h.total == 0 {
		return math.NaN()
	}
	left := max(1, int(math.Ceil(q*float64(h.total))))
	for i, n := range h.buckets {
		left -= n
		if left <= 0 {
			return math.Expm1(float64(i+1) / perE)
		}
	}
	return math.Inf(1)
}
