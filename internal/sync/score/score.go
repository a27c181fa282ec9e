// Package score limits the work that a peer can cause without bringing anything. Honest peers
// cause some too, so a peer that is over its limit only has to wait.
package score

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/ring"
)

// A Bucket is a token bucket that can go into debt, so that work can be charged after it is
// done. The zero Bucket is full.
type Bucket struct {
	spent float64 // the tokens that were missing at the time
	at    time.Time
}

// Spend takes tokens, or gives some back if the number is negative.
func (b *Bucket) Spend(now time.Time, rate limit.Rate, tokens float64) {
	refilled := now.Sub(b.at).Seconds() * rate.PerSecond
	left := max(b.spent-max(refilled, 0), 0)
	b.spent = max(left+tokens, 0)
	b.at = now
}

// PaidAt is when the bucket will be out of debt, which may be in the past.
func (b *Bucket) PaidAt(rate limit.Rate) time.Time {
	debt := b.spent - rate.Burst
	if debt <= 0 {
		return time.Time{}
	}
	return b.at.Add(time.Duration(debt / rate.PerSecond * float64(time.Second)))
}

// An Account is what one key has cost.
type Account struct {
	Waste Bucket // for limit.WastedOps
	Reads Bucket // for limit.OldReads
	Lied  bool   // a link of its has been closed for a lie
}

// A Book has the accounts of the keys that connected last, so that connecting again pays no debt.
// The zero Book is empty.
type Book struct {
	accounts map[op.Key]*Account
	order    ring.Ring[op.Key]
}

// Account returns a key's account, and opens one if it has none.
func (b *Book) Account(key op.Key) *Account {
	if account := b.accounts[key]; account != nil {
		return account
	}
	if b.accounts == nil {
		b.accounts = map[op.Key]*Account{}
	}
	if b.order.Len() == limit.Accounts {
		delete(b.accounts, b.order.Pop())
	}
	account := new(Account)
	b.accounts[key] = account
	b.order.Push(key)
	return account
}
