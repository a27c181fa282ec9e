package backfill

import (
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

var (
	// ErrTooManyBranches shows that a link has sent an operation which breaks the parent rule.
	ErrTooManyBranches = errors.New("an operation has five branches of a parent's key in its past")
	// ErrOverdrawn means that a link may have no more branches of a key stored for a carrier's sake.
	ErrOverdrawn = errors.New("too many branches are stored for operations that were never judged")
)

// Loans bounds what is stored for the sake of operations that have not been judged.
//
// A loan is an unwanted ancestor that has been admitted, and whose child has not. It is valid, so
// the parent rule and the allowances bound its past, and all else that a Walk has stored is in the
// past of some loan. So it is enough to bound the loans. A chain that has not forked has one
// allowance, so only those of forked chains are counted.
//
// In depth-first order, the children of a walk's loans lie on one path. The highest of them has all
// those loans in its past, so by the parent rule they are on at most four branches of one chain,
// exempt parents apart. A walk with a fifth is therefore a lie, long before any verdict. A liar may
// instead abandon each walk in time, or claim exemptions. So loans outlast their walks, their
// links and the process (saved.go), and each Borrower may have only so many. That holds up no other
// link, and any other member's can go on from where it stopped.
//
// A valid operation may need any number of exempt parents, and must arrive. So a member is not held
// to its quota where the exemption is proved: see isExcused. And since a proof may come too late, and
// honest walks are abandoned too, a member's quota that stays full is raised after waits that double.
//
// A stray proof is a chain by itself, and there may be any number. So they all count as one chain's branches.
//
// The zero Loans has none.
type Loans struct {
	accounts map[accountKey]*account
	sweepAt  int    // the number of accounts at which those that have been repaid are forgotten
	opened   uint64 // the number of accounts that this run has had
	// changed has the accounts for the next TakeChanges, and hasWaited says that a wait is among the reasons.
	changed   []*account
	hasWaited bool
}

// A Borrower is who answers for the loans of a walk.
type Borrower struct {
	Carrier op.Key // the author of the wanted operation
	// Peer is the link's key. It is zero unless that is a trusted member's, since other keys are free.
	Peer op.Key
}

func (b Borrower) isMember() bool { return b.Peer != op.Key{} }

type accountKey struct {
	Borrower
	chain       dag.Chain
	mayBeExempt bool
}

// strayProofs is the chain of the account that has those.
const strayProofs = ^dag.Chain(0)

type account struct {
	key    accountKey
	number uint64 // its name in what is saved
	loans  []loan // one for each branch
	raises int    // how often its quota has been raised
	wait   wait   // for the next raise

	isChanged bool    // it is in Loans.changed
	replaced  []op.ID // the saved loans that later ones have replaced since it was last saved
}

type loan struct {
	index     dag.Index
	id, child op.ID
	walk      uint64 // as the caller numbers them, from 1; zero if it was in an earlier run
	isSaved   bool
}

// mostAccounts bounds the memory of Loans. It takes hundreds of forked keys to fill it, and the
// parent rule lets so many carry in more than that would.
const mostAccounts = 1 << 14

// Allow returns ErrOverdrawn if an unwanted ancestor may not be admitted.
func (l *Loans) Allow(now time.Time, history dag.Writer, b Borrower, a *Ancestor) error {
	chain, known := history.AuthorIn(a.Op.Author, a.Op.Partition)
	if a.IsStray {
		chain, known = strayProofs, true
	}
	ac, quota := l.accounts[accountKey{b, chain, a.MayBeExempt}], limit.Loans
	if a.MayBeExempt {
		quota = limit.ExemptLoans
	}
	if !known || ac == nil {
		return nil
	}
	hasRoom := func() bool { return len(ac.loans) < quota*(1+ac.raises) }
	if !hasRoom() {
		if isExcused(history, b, a) {
			return nil
		}
		ac.repay(history)
	}
	switch {
	case hasRoom():
	case slices.ContainsFunc(ac.loans, ac.replacedBy(history, a)):
		return nil
	case !b.isMember():
		return ErrOverdrawn
	case ac.wait.extend(now) >= limit.LoanPatience<<min(ac.raises, mostDoublings):
		ac.raises++
	default:
		l.noteWait(ac)
		return ErrOverdrawn
	}
	ac.wait = wait{until: now}
	return nil
}

// isExcused reports whether a key that can grant or revoke has signed for an ancestor's exemption.
// Such a key can put any number of branches in the past of one valid loan, so no quota bounds it.
func isExcused(history dag.Writer, b Borrower, a *Ancestor) bool {
	if !a.MayBeExempt || !b.isMember() {
		return false
	}
	if kind := a.Op.Body.Kind(); kind == op.KindGrants || kind == op.KindRevocation {
		return true // It is stored only if it is valid.
	}
	keeper := a.keeper()
	return keeper != nil && history.CanRevoke(keeper.Author, keeper.Uses) || history.HasMarkOf(a.Op)
}

// replacedBy returns a test for the loans that are in an ancestor's past, as its parents or on its branch.
func (ac *account) replacedBy(history dag.Reader, a *Ancestor) func(loan) bool {
	var prev dag.Index
	if a.Op.Seq > 1 {
		prev = history.Find(a.Op.Prev)
	}
	// A branch has only one loan, so a long chain needs no search.
	mustSearch := prev != 0 && !slices.ContainsFunc(ac.loans, func(open loan) bool { return open.index == prev })
	return func(open loan) bool {
		if open.child == a.Op.ID || open.index == prev {
			return true
		}
		return mustSearch && open.index < prev && history.Ancestor(prev, history.Entry(open.index).Seq) == open.index
	}
}

// Add notes that a walk has had an unwanted ancestor admitted at i. It returns ErrTooManyBranches
// if that shows the wanted operation to be invalid.
func (l *Loans) Add(history dag.Writer, b Borrower, walk uint64, a *Ancestor, i dag.Index) error {
	chain := history.Entry(i).Author
	if a.IsStray {
		chain = strayProofs
	} else if !history.Forked(chain) {
		return nil
	}
	if len(l.accounts) >= l.sweepAt {
		l.sweep(history)
	}
	key := accountKey{b, chain, a.MayBeExempt}
	ac := l.accounts[key]
	if ac == nil {
		ac = l.open(key)
	}
	l.noteChange(ac)
	isReplaced := ac.replacedBy(history, a)
	ac.loans = slices.DeleteFunc(ac.loans, func(open loan) bool {
		if !isReplaced(open) {
			return false
		}
		if open.isSaved {
			ac.replaced = append(ac.replaced, open.id)
		}
		return true
	})
	// An excuse is dear to find, and the first few need none.
	if len(ac.loans) >= limit.Loans && isExcused(history, b, a) {
		return nil
	}
	ac.loans = append(ac.loans, loan{index: i, id: a.Op.ID, child: a.Child, walk: walk})
	if a.MayBeExempt || len(ac.loans) <= limit.KeyBranches {
		return nil
	}
	ac.repay(history)
	if ac.branchesOf(walk) > limit.KeyBranches {
		return ErrTooManyBranches
	}
	return nil
}

func (l *Loans) open(key accountKey) *account {
	l.opened++
	l.accounts[key] = &account{key: key, number: l.opened}
	return l.accounts[key]
}

// branchesOf counts the loans of one walk.
func (ac *account) branchesOf(walk uint64) (count int) {
	for _, open := range ac.loans {
		if open.walk == walk {
			count++
		}
	}
	return count
}

// repay forgets the loans whose children have been admitted, from whichever link.
func (ac *account) repay(history dag.Reader) {
	ac.loans = slices.DeleteFunc(ac.loans, func(open loan) bool { return history.Find(open.child) != 0 })
}

func (l *Loans) sweep(history dag.Reader) {
	const leastSweep = 256
	for key, ac := range l.accounts {
		ac.repay(history)
		if len(ac.loans) == 0 {
			delete(l.accounts, key)
		}
	}
	if l.accounts == nil || len(l.accounts) > mostAccounts {
		l.accounts = map[accountKey]*account{}
	}
	l.sweepAt = max(2*len(l.accounts), leastSweep)
}
