// Package dag says what the sync protocol needs of a replica's history. Package history is the
// real one, and tests give the protocol a lighter one.
package dag

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

type (
	// An Index is an operation's place in the order of admitting, from 1. Zero means none.
	Index = history.Index
	// A Chain numbers one key's operations in one partition, from 0.
	Chain = history.Author
	// An Entry describes an operation.
	Entry = history.Entry
	// A Record is an operation as it is stored, with indexes for parents.
	Record = history.Record
)

// Recent is about how far from its end a history can find an operation without reading the disk.
const Recent = 1 << 16

// Recall is for how many entries back both ends of a list remember what each stands for.
func Recall(h Reader) uint64 {
	return min(max(uint64(h.Reach()), wire.UsualDistance), wire.MaxDistance)
}

// A Reader looks things up in a history. The methods are those of history.History.
type Reader interface {
	// DB is the database's id.
	DB() op.ID
	// Len is the Index of the last operation.
	Len() Index
	// Saved is the greatest Index up to which every operation is durable.
	Saved() Index
	// Reach is how far back the latest operations name their parents, with room to spare.
	Reach() Index

	Entry(i Index) Entry
	ID(i Index) op.ID
	AppendIDs(ids []op.ID, of []Index) []op.ID
	Record(i Index) (history.Record, error)
	Op(i Index) (*op.Op, error)
	// Live reports whether the operation at i is not cancelled.
	Live(i Index) bool
	// Find is dear for an id that is old or missing.
	Find(id op.ID) Index
	// Heads lists the operations that have no child in their own partition, leftovers apart.
	Heads() []Index

	// Authors is the number of chains.
	Authors() int
	AuthorIn(key op.Key, partition string) (Chain, bool)
	KeyOf(c Chain) op.Key
	PartitionOf(c Chain) string
	Top(c Chain) uint32
	At(c Chain, seq uint32) Index
	Forked(c Chain) bool
	Tips(c Chain) []Index
	Ancestor(i Index, seq uint32) Index
}

// A Writer is a history that takes in operations.
type Writer interface {
	Reader
	// Lag is by how much the replica is behind its peers, or zero if it is not.
	Lag(now time.Time) time.Duration
	// Warm says that up to history.WarmedOps operations are about to be offered, which is then quicker.
	Warm(ops []*op.Op)
	// WarmChains is the same for chains whose keys and tips are about to be looked up. It overwrites them.
	WarmChains(chains []uint32)
	// Wanted reports whether an operation would be taken for its own sake. Its parents need not be held.
	Wanted(o *op.Op) bool
	// IsStray reports whether an operation is a live proof that is not wanted, since nothing is known of its group.
	IsStray(o *op.Op) bool
	// Partitions grows whenever the first operation of a partition comes to be held.
	Partitions() int
	// CheckSigners reports a copy whose co-signatures or evidence are not the ones that it needs.
	// With ledger.ErrSignersInDoubt, they may yet prove right.
	CheckSigners(o *op.Op) error
	// HasMarkOf reports whether an operation fits a mark of any barrier that is held, live or not.
	HasMarkOf(o *op.Op) bool
	// CanRevoke reports whether one of some grants, live or not, is a key's, and is for a role above another.
	CanRevoke(key op.Key, uses []op.GrantRef) bool
	// SponsorOf is the key whose allowance pays for an operation in the end.
	SponsorOf(o *op.Op) op.Key
	// Admit validates an operation, wanted or not, and returns its Index. An error that wraps
	// ledger.ErrInvalid is a verdict. After any other, the operation may be offered again.
	Admit(now time.Time, v op.Verified, parents []Index, how history.Arrival) (Index, error)
}
