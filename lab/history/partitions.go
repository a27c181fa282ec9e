package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/lab/flood"
)

// A frontier is the latest operations of one partition. In a partitioned history every
// operation takes the same time to reach everyone, which makes the heads easy to find.
type frontier struct {
	ops   []ref
	times []time.Time
}

const partitionDelay = 150 * time.Millisecond

func (f *frontier) add(r ref, at time.Time) {
	f.ops = append(f.ops, r)
	f.times = append(f.times, at)
}

// heads are the operations that have reached everyone by now, and had not reached the last of those.
func (f *frontier) heads(now time.Time) []ref {
	seen := len(f.ops)
	for seen > 0 && now.Sub(f.times[seen-1]) < partitionDelay {
		seen--
	}
	for seen > 0 && f.times[seen-1].Sub(f.times[0]) >= partitionDelay {
		f.ops, f.times = f.ops[1:], f.times[1:]
		seen--
	}
	return f.ops[:seen]
}

// LenFollowing counts the operations that a follower of a group holds, or of flood.AllGroups.
func (h *History) LenFollowing(group int) int {
	if h.Schema == flood.Plain || group == flood.AllGroups {
		return h.Len()
	}
	return h.End.Lengths[""] + h.End.Lengths[flood.GroupName(group)]
}

// CopyFollowing makes dir the folder of a replica that follows one group, or flood.AllGroups.
// Split must have been called for that group.
func (h *History) CopyFollowing(dir string, group int) error {
	if h.Schema == flood.Plain || group == flood.AllGroups {
		return h.CopyTo(dir)
	}
	return CopyFolder(dir, h.partitionFolder(flood.GroupName(group)))
}

func (h *History) partitionFolder(partition string) string {
	return filepath.Join(filepath.Dir(h.folder), followerPrefix+partition)
}

// Split puts in the cache a folder for a follower of each of these groups, unless it has one.
func (h *History) Split(ctx context.Context, groups []int) error {
	if h.Schema == flood.Plain {
		return nil
	}
	unlock, err := lock(ctx, filepath.Dir(h.folder))
	if err != nil {
		return err
	}
	defer unlock.Close()
	lacks := func(partition string) bool {
		_, err := os.Stat(h.partitionFolder(partition))
		return errors.Is(err, fs.ErrNotExist)
	}
	wanted := map[string][]*op.Op{}
	for _, group := range groups {
		if name := flood.GroupName(group); group != flood.AllGroups && lacks(name) {
			wanted[name] = nil
		}
	}
	if lacks("") {
		wanted[""] = nil
	}
	if len(wanted) == 0 {
		return nil
	}
	if err := h.readPartitions(wanted); err != nil {
		return err
	}
	if root, ok := wanted[""]; ok {
		if err := h.makeFollower("", root); err != nil {
			return err
		}
		delete(wanted, "")
	}
	var makers errgroup.Group
	makers.SetLimit(runtime.NumCPU())
	for partition, ops := range wanted {
		makers.Go(func() error { return errors.Join(context.Cause(ctx), h.makeFollower(partition, ops)) })
	}
	return makers.Wait()
}

// Partitions reads the operations of the root and of some groups, by the partition's name.
func (h *History) Partitions(groups []int) (map[string][]*op.Op, error) {
	wanted := map[string][]*op.Op{"": nil}
	for _, group := range groups {
		wanted[flood.GroupName(group)] = nil
	}
	return wanted, h.readPartitions(wanted)
}

// readPartitions fills in the operations of each partition that the map has.
func (h *History) readPartitions(wanted map[string][]*op.Op) (err error) {
	s, err := openStore(h.folder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	for pos, record := range s.log.Scan(oplog.Pos(1), s.log.Len()) {
		partition := s.log.PartitionOf(record.Author)
		if _, ok := wanted[partition]; !ok {
			continue
		}
		o, err := s.log.Assemble(pos, record)
		if err != nil {
			return err
		}
		wanted[partition] = append(wanted[partition], o)
	}
	return s.log.Err()
}

// noGroup is what the folder that has only the root follows. No group has that name.
const noGroup = "none"

// makeFollower makes the folder that has the root and one partition. It gets its name only once it is whole.
func (h *History) makeFollower(partition string, ops []*op.Op) error {
	final := h.partitionFolder(partition)
	dir := final + ".new"
	err := os.RemoveAll(dir)
	if err == nil && partition != "" {
		err = CopyFolder(dir, h.partitionFolder(""))
	}
	if err != nil {
		return err
	}
	s, err := openStore(dir)
	if err != nil {
		return err
	}
	// Tables that followed every group would list all 40,000 grants, and each replica would delete those when it started.
	s.ledger.SetFollower(h.Device(0).Key(), []string{cmp.Or(partition, noGroup)})
	if err := errors.Join(s.add(ops), s.close()); err != nil {
		return fmt.Errorf("the follower of %q: %w", partition, err)
	}
	return os.Rename(dir, final)
}

// add saves and shows operations whose parents are here or among them.
func (s *store) add(ops []*op.Op) error {
	for _, v := range op.VerifyAll(ops) {
		if _, err := s.ledger.Submit(v); err != nil {
			return err
		}
	}
	next, err := s.commit()
	if err == nil {
		err = s.fold(next)
	}
	return errors.Join(err, s.tables.Checkpoint()())
}
