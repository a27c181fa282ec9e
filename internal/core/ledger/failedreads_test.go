package ledger_test

import (
	"flag"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/internal/access"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	readSeeds  = flag.Uint64("read-seeds", long.Count[uint64](4, 1), "how many random histories meet failed reads")
	readTrials = flag.Int("read-trials", long.Count(40, 5), "at how many of its reads each job fails")
)

// A readingJob uses a ledger that holds the first part of a history. It may fail, but goes on as far as it can.
type readingJob func(t *testing.T, l *ledger.Ledger, h *history, rest []op.Verified)

var readingJobs = map[string]readingJob{
	"append": func(_ *testing.T, l *ledger.Ledger, _ *history, rest []op.Verified) {
		for i, v := range rest {
			l.Wanted(v.Op())
			l.Roster().SponsorOf(v.Op())
			_, _ = l.Submit(v)
			if i%3 == 0 {
				_, _ = l.Commit(0)
			}
		}
	},
	"foresee": func(t *testing.T, l *ledger.Ledger, _ *history, rest []op.Verified) {
		for _, v := range rest {
			parents, missing := l.Resolve(v.Op())
			if len(missing) > 0 || l.Log().Find(v.Op().ID) != 0 {
				continue
			}
			if valid, err := l.CheckFully(v, parents); err == nil && valid.Revises() && authority.IsAct(v.Op().Body.Kind()) {
				_, _ = l.Reviewer().ReviewProposal(v)
				if _, forecast := l.ForeseeWithin(-1, valid); forecast != nil {
					_, _ = l.Speculate(forecast).Run(t.Context())
				}
			}
		}
	},
	"explain": func(_ *testing.T, l *ledger.Ledger, h *history, _ []op.Verified) {
		for p := range l.View().Len {
			l.Roster().Explain(p + 1)
		}
		for g := range l.View().Grants() {
			l.View().Spent(g.Local)
		}
		for range l.View().ChangedRevocations(ledger.View{}) {
		}
		readers := access.New(l.Roster())
		for _, s := range h.signers {
			l.Roster().StrandedOps(s.Key())
			l.Roster().GrantsBy(s.Key())
			l.Roster().SpendingOf(s.Key())
			readers.Access(s.Key(), nil)
		}
	},
	"past": func(t *testing.T, l *ledger.Ledger, _ *history, _ []op.Verified) {
		for p := ledger.Pos(10); p < l.View().Len; p += 15 {
			if past, err := l.PastView([]ledger.Pos{p}, []ledger.Pos{p}); err == nil {
				_, _ = past.View(t.Context())
			}
		}
	},
	"write": func(_ *testing.T, l *ledger.Ledger, h *history, _ []op.Verified) {
		a, founder := author.New(l.Desk()), h.signers[0]
		write := func(s *op.Signer, body op.Body) {
			if _, err := a.Write(s, 1, body); err != nil {
				l.Abort()
			}
			_, _ = l.Commit(0)
		}
		for _, s := range h.signers {
			write(s, op.Rows{{Table: 1, Verb: op.Update, Key: []op.Value{op.Text("a")}, Sets: []op.Set{{Column: 1, Value: op.Int(1)}}}})
		}
		write(founder, op.Schema{Text: narrow(50)})
		for _, s := range h.signers[1:] {
			_, _ = a.PlanRenewal(founder.Key(), author.RenewalRequest{Target: s.Key()})
			for _, keep := range []author.Keep{{}, {SinceMs: new(author.EndOfTime), Move: true}, {None: true}} {
				plan, _ := a.PlanRevocation(founder.Key(), s.Key(), keep)
				for _, body := range plan.Revocations {
					if _, _ = l.Reviewer().Preview(body); keep.None {
						write(founder, body)
					}
				}
			}
		}
	},
}

// A look-up that cannot read the log gives zeros. No job may panic on those, or save what it has made of them.
func TestNoFailedReadOfTheLogCausesAPanicOrASave(t *testing.T) {
	for seed := range *readSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, 120)
			if seed%4 == 2 {
				h = historyOfPuppets(seed, 120)
			}
			r, half := ledgertest.New(t), len(h.all)*2/3
			for _, v := range h.all[:half] {
				_, _ = r.Submit(v) // Some are invalid.
			}
			filler := ledgertest.Author{Signer: h.signers[0], DB: h.db, Uses: h.grants[:1]}
			for range 48 { // The last entries of a log stay in memory.
				r.Stage(filler.Next(op.Merge{}))
			}
			r.Save()
			folder := r.FS.Crash(nil)
			must(0, must(oplog.Open(folder, ledgertest.Uncached)).Close()) // which indexes it all

			for name, job := range readingJobs {
				try := func(s *disktest.Saboteur) {
					var trial sync.WaitGroup // Its goroutine gives each read the same site in every trial.
					defer trial.Wait()
					trial.Go(func() {
						defer func() {
							if cause := recover(); cause != nil {
								t.Errorf("%s: panic: %v\n%s\nafter this read failed:\n%s", name, cause, debug.Stack(), s.Stack())
							}
						}()
						fs := folder.Kill()
						options := ledgertest.Uncached
						options.Inline = true
						log := must(oplog.Open(fs, options))
						defer log.Close()
						l, savedAtFault := must(ledger.Open(log, op.ID{})), ledger.Pos(0)
						fs.SetHook(func(c disktest.Call) error {
							err := s.Hook(c)
							if err != nil && savedAtFault == 0 {
								savedAtFault = log.Saved()
							}
							return err
						})
						job(t, l, h, h.all[half:])
						if savedAtFault != 0 && log.Saved() != savedAtFault && log.Err() != nil {
							t.Errorf("%s: it saved operations after this read failed:\n%s", name, s.Stack())
						}
					})
				}
				survey := new(disktest.Saboteur)
				try(survey)
				sites := survey.Sites()
				for i := 0; i < len(sites); i += 1 + len(sites) / *readTrials {
					try(&disktest.Saboteur{Fault: disktest.FailsOnce, Target: sites[i]})
					try(&disktest.Saboteur{Fault: disktest.FailsOnward, Target: sites[i]})
				}
			}
		})
	}
}

func TestASearchForTheParentRuleEndsAtAFailedRead(t *testing.T) {
	g := newGroup()
	_, _, writes := g.puppetsOnBranches(g.enrol(g.founder, "thief", "lead", "a"), "coordinator", "a")
	for range 48 { // The last entries of a log stay in memory.
		g.add(g.founder.Next(op.Merge{}))
	}
	next := g.coordinator.Next(grant("recruit", "observer", "a"), writes[:4]...)
	folder := g.replica(t).FS.Crash(nil)
	must(0, must(oplog.Open(folder, ledgertest.Uncached)).Close()) // which indexes it all
	for nth, hasFailed := int64(1), true; hasFailed; nth++ {
		fs := folder.Kill()
		log := must(oplog.Open(fs, ledgertest.Uncached))
		l := must(ledger.Open(log, op.ID{}))
		var reads atomic.Int64
		fs.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Read && reads.Add(1) == nth {
				return errDisk
			}
			return nil
		})
		_, err := l.Reviewer().ReviewProposal(next)
		if hasFailed = reads.Load() >= nth; (err != nil) != (log.Err() != nil) {
			t.Errorf("with read %d failed, the review gives %v", nth, err)
		}
		log.Close()
	}
}
