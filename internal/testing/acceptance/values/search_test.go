package values_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "where the search for a lost value begins")
	seedCount = flag.Uint64("seeds", long.Count[uint64](6, 1), "how many stories it tries")
)

// A story has a real device do each of its steps once, in a random order, beside a hub that may have only a cache.
// Every value is wanted to the end, since the wait for erasure outlasts the story.
type story struct {
	*camp
	rng        *rand.Rand
	phone      *device
	follows    []string
	revocation *tidewatch.ID
	photos     map[string][]byte
}

func TestNoStoryOfRealReplicasLosesAWantedValue(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCamp(t, tidewatch.ValueOptions{CacheBytes: []int64{-1, 30_000}[seed%2]})
			(&story{camp: c, rng: rand.New(rand.NewPCG(seed, 3)), phone: c.enrol("*", 30_000), photos: map[string][]byte{}}).tell()
		})
	}
}

func TestNoStoryOfRealReplicasLosesAValueToAReleaseOrAWipe(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCamp(t, tidewatch.ValueOptions{CacheBytes: []int64{-1, 30_000}[seed%2]})
			s := &story{camp: c, rng: rand.New(rand.NewPCG(seed, 4)), phone: c.enrol("*", 30_000), photos: map[string][]byte{}}
			s.tell(step{"release", s.release}, step{"wipe", s.wipe}, step{"wipe", s.wipe})
		})
	}
}

func (s *story) release(ctx context.Context) error {
	return errors.Join(second(s.phone.ReleaseValues(ctx, tidewatch.HandOver{})), second(s.hub.ReleaseValues(ctx, trusting(s.phone))))
}

// wipe has a new phone take the place of one that has gone.
func (s *story) wipe(ctx context.Context) error {
	if err := s.phone.Wipe(ctx, tidewatch.Wipe{AbandonWrites: true}); err != nil {
		return err
	}
	s.phone, s.follows, s.revocation = s.enrol("*", 30_000), nil, nil
	return nil
}

type step struct {
	name string
	take func(context.Context) error
}

func (s *story) tell(more ...step) {
	steps := []step{
		{"write", s.write}, {"write", s.write}, {"delete", s.delete}, {"revoke or unrevoke", s.toggleRevocation}, {"revoke or unrevoke", s.toggleRevocation},
		{"narrow or widen", s.toggleFollowing}, {"drop", s.drop}, {"evict", s.readAndEvict}, {"migrate", s.migrate},
		{"back up and restore", s.restore}, {"lose the tables", s.loseTables},
	}
	steps = append(steps, more...)
	s.rng.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	must(0, s.write(s.T.Context()))
	for _, step := range steps {
		ctx, cancel := context.WithTimeout(s.T.Context(), 3*time.Second)
		s.T.Log(step.name, step.take(ctx)) // A step may be refused or cut off, and must lose nothing then either.
		cancel()
		for handle, photo := range s.photos {
			hasCopy := func(d *device) bool {
				contents, _ := os.ReadFile(d.fileOf(handle))
				return bytes.HasSuffix(contents, photo)
			}
			if !slices.ContainsFunc([]*device{s.hub, s.phone}, hasCopy) {
				s.T.Fatalf("the value %.9q is on no device", photo)
			}
		}
	}
}

func (s *story) write(ctx context.Context) error {
	for _, d := range []*device{s.hub, s.phone} {
		for _, group := range []string{"north", "south"} {
			id := fmt.Sprint("photo ", len(s.photos))
			photo := photoOf(id, []int{100, 20_000, 20_000}[s.rng.IntN(3)])
			handle, err := d.PutValue(ctx, group, photo)
			if err != nil {
				return err
			}
			s.photos[handle] = photo
			if _, err := d.Exec(ctx, `INSERT INTO people (org, id, details) VALUES (?, ?, ?)`, group, id, handle); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *story) delete(ctx context.Context) error {
	return second(s.hub.Exec(ctx, `DELETE FROM people WHERE id = ?`, fmt.Sprint("photo ", s.rng.IntN(len(s.photos)))))
}

func (s *story) toggleRevocation(ctx context.Context) error {
	if revocation := s.revocation; revocation != nil {
		s.revocation = nil
		return second(s.hub.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	}
	isLeaving := s.rng.IntN(2) == 0
	result, err := s.hub.Revoke(ctx, tidewatch.Revocation{Key: s.phone.Key(), KeepAll: isLeaving, KeepNone: !isLeaving})
	s.revocation = result.Op
	return err
}

func (s *story) restartPhone(ctx context.Context) error {
	s.phone.restart(tidewatch.Options{Follow: s.follows, Peers: must(s.hub.Status()).Addrs, Values: tidewatch.ValueOptions{CacheBytes: 30_000}})
	return s.phone.Ready(ctx)
}

func (s *story) toggleFollowing(ctx context.Context) error {
	if s.follows == nil {
		s.follows = []string{"north"}
	} else {
		s.follows = nil
	}
	return s.restartPhone(ctx)
}

func (s *story) drop(ctx context.Context) error {
	s.follows = []string{"north"}
	err := s.restartPhone(ctx)
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if err = s.phone.DropGroup(ctx, "south"); err == nil {
			break
		}
	}
	return err
}

func (s *story) readAndEvict(ctx context.Context) error {
	for handle := range s.photos {
		for _, d := range []*device{s.hub, s.phone} {
			d.GetValue(ctx, handle)
			d.EvictValue(s.T.Context(), handle)
		}
	}
	return nil
}

func (s *story) migrate(ctx context.Context) error {
	return second(s.hub.Exec(ctx, `ALTER TABLE people ADD COLUMN scan ERASABLE TEXT`))
}

func (s *story) restore(ctx context.Context) error {
	var backup bytes.Buffer
	if err := s.phone.Export(ctx, &backup, tidewatch.Holdings{}); err != nil {
		return err
	}
	s.phone.loseDisk()
	must(s.phone.take(backup.Bytes()))
	return s.restartPhone(ctx)
}

// loseTables leaves the tables further behind the log than any kill does.
func (s *story) loseTables(ctx context.Context) error {
	must(0, s.phone.Close())
	must(0, os.RemoveAll(filepath.Join(s.phone.dir, "tables.db")))
	s.phone.DB = s.Open(s.phone.dir, tidewatch.Options{Offline: true, Follow: s.follows})
	return s.restartPhone(ctx)
}
