package gossip

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A lot is a batch of operations to put together and verify, parents before their children.
// Working on it touches nothing of the engine's, so that can go on beside a step.
type lot struct {
	db   op.ID
	jobs []job

	// If it was started:
	wait     func()
	foreseen []oplog.Foresight // by job
}

// A job is what a lot needs of one parcel, and what it makes of it.
type job struct {
	parcel *parcel // for the engine alone
	named  *want   // likewise: its claim's

	// These are set if it has to be assembled.
	author  *author
	seq     uint32
	depth   uint32
	catalog [32]byte
	rest    []byte
	known   []pos
	open    []*want // exact, with ids that are known or that earlier jobs fill in
	self    *want
	fills   bool // self's id, which no one has told us

	op       *op.Op // nil if it cannot be assembled
	verified op.Verified
}

// parentIDs is memory for one operation's parents at a time.
type parentIDs struct{ ids, sorted []op.ID }

// sortWith returns ids and those of some exact wants, in order.
func (s *parentIDs) sortWith(open []*want) []op.ID {
	for _, w := range open {
		s.ids = append(s.ids, w.id)
	}
	s.sorted = op.AppendSorted(s.sorted[:0], s.ids)
	return s.sorted
}

// assemble makes the operation, given the ids of its known parents.
func (j *job) assemble(db op.ID, known *parentIDs) {
	parents := known.sortWith(j.open)
	h := op.Header{DB: db, Author: j.author.key, Seq: j.seq, Depth: j.depth, Catalog: j.catalog}
	if len(parents) == 0 {
		h.DB = op.ID{}
	} else if parents[0] == (op.ID{}) {
		return // an earlier job has failed to fill that in
	} else if h.Catalog == [32]byte{} {
		h.Catalog = schema.HashOfVersions(db)
	}
	o, err := op.SkimParts(h, parents, j.rest)
	if err == nil && j.fills {
		j.self.id = o.ID
	}
	if err == nil && o.ID == j.self.id {
		j.op = o
	}
}

func verifyJobs(jobs []job, verify func([]*op.Op) []op.Verified) {
	ops := make([]*op.Op, 0, len(jobs))
	for i := range jobs {
		if o := jobs[i].op; o != nil {
			ops = append(ops, o)
		}
	}
	if len(ops) == 0 {
		return
	}
	verdicts := verify(ops)
	for i := range jobs {
		if j := &jobs[i]; j.op != nil {
			j.verified, verdicts = verdicts[0], verdicts[1:]
		}
	}
}

// work does all of it at once.
func (b *lot) work(log *oplog.Reader, verify func([]*op.Op) []op.Verified, scratch *parentIDs) {
	for i := range b.jobs {
		if j := &b.jobs[i]; j.self != nil {
			scratch.ids = log.AppendIDs(scratch.ids[:0], j.known)
			j.assemble(b.db, scratch)
		}
	}
	verifyJobs(b.jobs, verify)
}

// shareJobs is what a worker takes at a time: one full batch of signatures.
const shareJobs = 256

// shareIDs is about the most parents' ids that a worker reads ahead of its turn. Only
// operations written at the peak rate have more, and their parents are quick to find.
const shareIDs = 16384

// start does the work on half of the cores, so that the step never queues for one.
// Only the assembling goes in order, as an id depends on those before it.
func (b *lot) start(log *oplog.Reader) {
	b.foreseen = append(b.foreseen[:0], make([]oplog.Foresight, len(b.jobs))...)
	shares := slices.Collect(slices.Chunk(b.jobs, shareJobs))
	turns := make([]chan struct{}, len(shares)+1)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	var taken atomic.Int64
	var wg sync.WaitGroup
	for range (runtime.GOMAXPROCS(0) + 1) / 2 {
		wg.Go(func() {
			var known []op.ID
			var scratch parentIDs
			for s := int(taken.Add(1)) - 1; s < len(shares); s = int(taken.Add(1)) - 1 {
				jobs := shares[s]
				ahead := 0
				for known = known[:0]; ahead < len(jobs) && len(known) < shareIDs; ahead++ {
					known = log.Foresee(known, jobs[ahead].known, &b.foreseen[s*shareJobs+ahead])
				}
				<-turns[s]
				for i, next := 0, known; i < len(jobs); i++ {
					j := &jobs[i]
					if i < ahead {
						scratch.ids, next = append(scratch.ids[:0], next[:len(j.known)]...), next[len(j.known):]
					} else {
						scratch.ids = log.Foresee(scratch.ids[:0], j.known, &b.foreseen[s*shareJobs+i])
					}
					if j.self != nil {
						j.assemble(b.db, &scratch)
					}
				}
				close(turns[s+1])
				verifyJobs(jobs, op.VerifyBacklog)
			}
		})
	}
	b.wait = wg.Wait
}
