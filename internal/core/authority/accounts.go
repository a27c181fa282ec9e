package authority

import (
	"iter"
	"math"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// An Account is what has been done under one grant on one chain.
// Its arrays are indexed by Counter.
type Account struct {
	Total [counters]uint64 // the cost of all such operations in the log, on every branch, up to math.MaxUint64
	Live  [counters]uint64 // the cost of those that their grants leave live

	first, last Pos
	previous    Chain // 1 more than the chain that used the grant before this one did; zero if none
}

type accountKey struct {
	grant GrantID
	chain Chain
}

// accounts has an Account for each grant and chain that an operation has brought together,
// cancelled or not.
type accounts struct {
	byChain accountTable
	latest  table[GrantID, Chain] // 1 more than the chain that was last to begin using the grant
	// earlier and recent together have the accounts' live costs again, in the form that Verdicts keep.
	// Verdicts share the start of recent, so it is only ever appended to.
	earlier *spending
	recent  []costChange
}

func (a *accounts) charge(o Op, live bool) {
	for _, g := range o.Uses {
		if g == Founders {
			continue
		}
		key := accountKey{g, o.Chain}
		account := a.byChain.get(key)
		if account.first == 0 {
			account.first, account.previous = o.Pos, a.latest.get(g)
			a.latest.set(g, o.Chain+1)
		}
		account.last = o.Pos
		account.Total[o.Counter] += min(o.Cost, math.MaxUint64-account.Total[o.Counter])
		if live {
			account.Live[o.Counter] += o.Cost
			a.noteCost(key, o.Counter, o.Cost)
		}
		a.byChain.set(key, account)
	}
}

func (a *accounts) of(g GrantID) iter.Seq2[Chain, Account] {
	return func(yield func(Chain, Account) bool) {
		for next := a.latest.get(g); next != 0; {
			account := a.byChain.get(accountKey{g, next - 1})
			if !yield(next-1, account) {
				return
			}
			next = account.previous
		}
	}
}

// Account is what has been done under a grant on a chain. The founders' grant has none.
func (s *State) Account(g GrantID, c Chain) Account { return s.accounts.byChain.get(accountKey{g, c}) }

// Accounts yields the chains that have used a grant, of which there is one for each partition.
func (s *State) Accounts(g GrantID) iter.Seq2[Chain, Account] { return s.accounts.of(g) }

// UsedGrants yields the grants that any operation uses, apart from the founders'.
func (s *State) UsedGrants() iter.Seq[GrantID] { return s.accounts.latest.entries.Keys() }

// An accountTable is a table[accountKey, Account]. Every write changes one account, and nearly every chain has just one. So a chain's
// first account is found by the chain's number, in a single read of memory.
type accountTable struct {
	firsts flat.Array[firstAccount] // by Chain
	others flat.Map[accountKey, Account]
	count  int
	undo   flat.Array[tableEntry[accountKey, Account]] // the earlier values, since the last commit
}

type firstAccount struct {
	grant GrantID // zero if the place is free
	Account
}

func (t *accountTable) get(key accountKey) Account {
	if uint64(key.chain) < uint64(t.firsts.Len()) {
		if first := t.firsts.At(int(key.chain)); first.grant == key.grant {
			return first.Account
		}
	}
	account, _ := t.others.Get(key)
	return account
}

func (t *accountTable) set(key accountKey, account Account) {
	t.undo.Append(tableEntry[accountKey, Account]{key, t.store(key, account)})
}

// store sets an account in a way that cannot be undone, and returns its earlier value. An account
// becomes zero only by a rollback, so a chain's first account goes only after its others.
func (t *accountTable) store(key accountKey, account Account) (old Account) {
	t.firsts.Extend(int(key.chain) + 1)
	isUsed := account.first != 0
	switch first := t.firsts.At(int(key.chain)); {
	case first.grant == key.grant || first.grant == 0:
		old, *first = first.Account, when(isUsed, firstAccount{key.grant, account})
	case isUsed:
		old = t.others.Set(key, account)
	default:
		old = t.others.Delete(key)
	}
	t.count += when(isUsed, 1) - when(old.first != 0, 1)
	return old
}

func (t *accountTable) all(yield func(accountKey, Account) bool) {
	for chain := range t.firsts.Len() {
		if first := t.firsts.Get(chain); first.grant != 0 && !yield(accountKey{first.grant, Chain(chain)}, first.Account) {
			return
		}
	}
	t.others.All()(yield)
}

func (t *accountTable) savepoint() int { return t.undo.Len() }

func (t *accountTable) rollback(savepoint int) { undoTo(&t.undo, savepoint, t.store) }

func (t *accountTable) commit() { t.undo.Reuse() }

func (t *accountTable) unshare() {
	*t = accountTable{firsts: t.firsts.Clone(), others: t.others.Clone(), count: t.count}
}
