package pending

import (
	"tidewatch.example/tidewatch/internal/core/op"
)

// Links take turns at the processor (Pool.round). An honest backlog is the work of many sponsors, and a liar can make
// work only in the names of its own few. So a link has short turns while it brings the operations of a hasty sponsor:
// one who has made over one in hastyShare of those that were lately admitted.
//
// Nothing waits for this while the processor has time. A sponsor below that share is not hasty, so short
// turns leave an honest link no less than an equal part among hastyShare links.

const (
	hastyShare = 32
	// A turn is for so many arrivals.
	fullTurn, shortTurn = 64, 16
	// One admission in sponsorSampling is sampled. That is prime, so that the samples keep no place in a turn.
	sponsorSampling = 17
	sponsorSamples  = 512
)

// recentSponsors has the sponsors of the last sampled admissions.
type recentSponsors struct {
	samples [sponsorSamples]op.Key
	next    int            // the place of the oldest sample
	counts  map[op.Key]int // of the samples; none is zero
}

// add takes a sample, and reports whether its sponsor is hasty.
func (r *recentSponsors) add(sponsor op.Key) (isHasty bool) {
	if r.counts == nil {
		r.counts = map[op.Key]int{}
	}
	if oldest := r.samples[r.next]; r.counts[oldest] > 1 {
		r.counts[oldest]--
	} else {
		delete(r.counts, oldest)
	}
	r.samples[r.next], r.next = sponsor, (r.next+1)%sponsorSamples
	r.counts[sponsor]++
	return r.counts[sponsor] > sponsorSamples/hastyShare
}

// noteSponsor is told of each operation that is admitted from a link.
func (p *Pool) noteSponsor(s *Source, o *op.Op) {
	if p.Admitted%sponsorSampling == 0 {
		s.isHasty = p.sponsors.add(p.History.SponsorOf(o))
	}
}

// turn is how much work the link's arrivals get at a time.
func (s *Source) turn() int {
	if s.isHasty {
		return shortTurn
	}
	return fullTurn
}
