package authority

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/lthash"
)

// AppendCheckpoint appends what Restore could not get from the live acts alone. The state
// must be settled.
func (s *State) AppendCheckpoint(b []byte) []byte {
	v := s.Verdicts()
	b = v.Cancelled.AppendTo(b)
	const usualAccountBytes = 20
	b = slices.Grow(b, usualAccountBytes*s.accounts.byChain.count)
	b = codec.AppendInt(b, s.accounts.byChain.count)
	for key, account := range s.accounts.byChain.all {
		b = codec.AppendInt(codec.AppendInt(b, key.grant), key.chain)
		for counter, total := range account.Total {
			b = codec.AppendInt(codec.AppendInt(b, total), total-account.Live[counter])
		}
		b = codec.AppendInt(codec.AppendInt(b, account.first), account.last-account.first)
	}
	var proofs bitmap.Editor
	for _, against := range s.proofs.entries.All() {
		for p := range against.values {
			proofs.Put(p.pos, true)
		}
	}
	b = proofs.Set().AppendTo(b)
	b = codec.AppendInt(b, len(v.sums.byPartition))
	for partition, sum := range v.sums.byPartition {
		b = append(codec.AppendBytes(b, partition), sum[:]...)
	}
	return b
}

// A Checkpoint is what AppendCheckpoint wrote.
type Checkpoint struct {
	cancelled, proofs bitmap.Set
	accounts          *accounts
	sums              sums
}

// ReadCheckpoint reads the checkpoint of a log of that length.
func ReadCheckpoint(r *codec.Reader, length Pos) *Checkpoint {
	c := &Checkpoint{cancelled: bitmap.Read(r, length), accounts: new(accounts)}
	for range r.Count(math.MaxInt32, 1, "the number of accounts") {
		key := accountKey{GrantID(r.Uvarint()), Chain(r.AtMost(uint64(length), "a chain"))}
		account := Account{previous: c.accounts.latest.get(key.grant)}
		for counter := range counters {
			account.Total[counter] = r.Uvarint()
			account.Live[counter] = account.Total[counter] - r.Uvarint()
			c.accounts.noteCost(key, counter, account.Live[counter])
		}
		account.first = Pos(r.Uvarint())
		account.last = account.first + Pos(r.Uvarint())
		c.accounts.byChain.store(key, account)
		c.accounts.latest.store(key.grant, key.chain+1)
	}
	c.proofs = bitmap.Read(r, length)
	saved := map[string]*lthash.Sum{}
	for range r.Count(math.MaxInt32/lthash.Size, lthash.Size, "the number of partitions") {
		partition := string(r.Bytes(math.MaxInt32, "a partition's length"))
		saved[partition] = new(lthash.Sum)
		r.Fill(saved[partition][:])
	}
	c.sums.frozen = c.sums.frozen.plus(saved)
	return c
}

// Needs reports whether Restore must be given the act at p: it is live, or a proof.
func (c *Checkpoint) Needs(p Pos) bool { return !c.cancelled.Has(p) || c.proofs.Has(p) }

// Restore returns the state at a checkpoint. Acts must yield those that the checkpoint
// Needs, in the log's order. Nothing is judged again.
func Restore(log Log, c *Checkpoint, acts func(yield func(*Act) bool)) *State {
	s := New(log)
	s.cancelled, s.sums.paused = c.cancelled.Edit(), true
	for a := range acts {
		s.enact(a, true)
		s.Commit() // There is nothing to return to, and the journals would double the memory.
	}
	s.accounts, s.sums = c.accounts, c.sums
	return s
}
