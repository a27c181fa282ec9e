package stories

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/bits"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

const (
	founder = iota
	hub
	ana
	ben
	cara
	sam
	liar
	devices
)

const (
	root = iota
	north
	south
	east // A story may open it.
	partitions
)

// A set has a bit for each of some operations, partitions or devices.
type set uint64

const everything set = 1<<partitions - 1

func (s set) has(i int) bool { return s&(1<<i) != 0 }
func (s set) count() int     { return bits.OnesCount64(uint64(s)) }
func (s set) String() string { return fmt.Sprint(slices.Collect(s.all())) }

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros64(uint64(rest))); rest &= rest - 1 {
		}
	}
}

var (
	deviceNames    = [devices]string{"founder", "hub", "ana(N)", "ben(N)", "cara(NS)", "sam(S)", "liar"}
	partitionNames = [partitions]string{schema.Root, "north", "south", "east"}
	granted        = [devices]set{everything, everything, 0b0011, 0b0011, 0b0111, 0b0101, everything}
	// The liar is the superior of ben alone.
	ranks = [devices]int{0, 1, 2, 3, 2, 2, 2}
	roles = []string{1: "lead", "clerk", "helper"}

	signers = func() (signers [devices]*op.Signer) {
		for i := range signers {
			signers[i] = op.NewSigner([32]byte{byte(i)})
		}
		return signers
	}()
)

// deviceOf is -1 for a key that is no device's.
func deviceOf(k op.Key) int {
	return slices.IndexFunc(signers[:], func(s *op.Signer) bool { return s.Key() == k })
}

// schemaWith is the schema under which a task may have some weight at most.
func schemaWith(weight int) string {
	return fmt.Sprintf(`
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE clerk GRANTED BY lead;
CREATE ROLE helper GRANTED BY clerk;
CREATE TABLE notes (org TEXT NOT NULL, id INTEGER NOT NULL, weight INTEGER NOT NULL, PRIMARY KEY (org, id));
CREATE TABLE tasks (org TEXT NOT NULL, id INTEGER NOT NULL, weight INTEGER NOT NULL, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY anyone ON notes FOR ALL USING (has_role('helper', org));
CREATE POLICY anyone ON tasks FOR ALL USING (has_role('helper', org)) WITH CHECK (weight <= %d);`, weight)
}

// heavy is the weight of the tasks that a stricter policy forbids.
const heavy = 2

// insertion adds a row to a partition.
func insertion(author, p, id, weight int) []sandbox.Statement {
	table, org := "tasks", partitionNames[p]
	if p == root {
		table, org = "notes", partitionNames[bits.TrailingZeros64(uint64(granted[author]&^1))]
	}
	return []sandbox.Statement{{SQL: fmt.Sprintf(`INSERT INTO %s VALUES ('%s', %d, %d)`, table, org, id, weight)}}
}

// A history has every operation that a device has shown. Each is known by its index.
type history struct {
	ids      []op.ID
	pasts    []set // with the operation itself
	in       [partitions]set
	by       [devices]set
	doubtful set // may be cancelled, so nobody has to pass them on
}

// mostOps leaves room in a set for the writes of the healing.
const mostOps = 40

func (h *history) add(o *op.Op) {
	if slices.Contains(h.ids, o.ID) {
		return
	}
	bit := set(1) << len(h.ids)
	past, _ := h.pastOf(o.Parents)
	h.ids, h.pasts = append(h.ids, o.ID), append(h.pasts, past|bit)
	h.in[slices.Index(partitionNames[:], o.Partition)] |= bit
	h.by[deviceOf(o.Author)] |= bit
}

func (h *history) pastOf(heads []op.ID) (past set, isKnown bool) {
	for _, id := range heads {
		at := slices.Index(h.ids, id)
		if at < 0 {
			return 0, false
		}
		past |= h.pasts[at]
	}
	return past, true
}

// setOf is empty if no device has shown the operation.
func (h *history) setOf(id op.ID) set {
	if at := slices.Index(h.ids, id); at >= 0 {
		return 1 << at
	}
	return 0
}

// A beginning is the folders from which every story starts. Stories only copy them.
type beginning struct {
	db     op.ID
	unused [devices]*disktest.FS // say only that the key is new
	joined [devices]*disktest.FS // have the founder's export, and know no peer
}

func newBeginning(t *testing.T) *beginning {
	var b beginning
	synctest.Test(t, func(*testing.T) {
		ctx := context.Background()
		for i := range devices {
			b.unused[i] = disktest.New()
			must(0, disk.WriteFile(b.unused[i], "new-key", []byte(signers[i].Key().String())))
			shortenLaps(b.unused[i])
			b.joined[i] = b.unused[i].Kill()
		}
		genesis := op.Genesis{Founders: []op.Key{signers[founder].Key()}, Threshold: 1, Schema: schemaWith(heavy)}
		b.db = must(replica.Found(b.joined[founder], signers[founder], genesis, time.Now()))
		must(0, node.NoteFounding(b.joined[founder], signers[founder].Key()))
		open := func(i int) *node.Node {
			return must(node.Start(node.Config{Folder: b.joined[i], Signer: signers[i], DB: b.db, Offline: true, Logger: slog.New(slog.DiscardHandler)}))
		}
		first := open(founder)
		defer first.Close()
		for _, batch := range [][]int{{hub, ana, cara}, {ben, sam, liar}} {
			must(first.Do(ctx, replica.Action{Grants: grantsTo(batch)}))
			for p := range east {
				must(first.Execute(ctx, insertion(founder, p, -batch[0], 1), nil, ""))
			}
		}
		var file bytes.Buffer
		must(0, first.Export(ctx, &file, apitype.Holdings{}))
		for i := founder + 1; i < devices; i++ {
			n := open(i)
			must(n.Import(ctx, bytes.NewReader(file.Bytes()), 0, nil))
			must(0, n.WaitReady(ctx))
			must(0, n.Close())
		}
	})
	return &b
}

// shortenLaps gives a folder a journal so small that stories have checkpoints, and that copies of the disk are cheap.
// A wiped disk gets the ordinary journal.
func shortenLaps(folder *disktest.FS) {
	journal := must(local.Open(folder, local.Options{LapBytes: 16 << 10}))
	must(0, errors.Join(journal.Put("story", []byte{1}), journal.Close()))
}

func grantsTo(holders []int) (grants []apitype.Grant) {
	for _, i := range holders {
		scopes := []string{schema.EveryScope}
		if granted[i] != everything {
			scopes = groupsOf(granted[i])
		}
		for _, scope := range scopes {
			grants = append(grants, apitype.Grant{Key: signers[i].Key(), Role: roles[ranks[i]], Scope: scope})
		}
	}
	return grants
}

func groupsOf(some set) (names []string) {
	for p := range (some &^ (1 << root)).all() {
		names = append(names, partitionNames[p])
	}
	return names
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
