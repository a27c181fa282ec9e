package backfill

import (
	"errors"
	"slices"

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
// instead abandon each walk in time, or claim exemptions. So loans outlast their walks and their
// links, and each Borrower may have only so many. That holds up no other link, and any other
// member's can go on from where it stopped.
//
// The zero Loans has none.
type Loans struct {
	accounts map[account][]loan
	sweepAt  int // the number of accounts at which those that have been repaid are forgotten
}

// A Borrower is who answers for the loans of a walk.
type Borrower struct {
	Carrier op.Key // the author of the wanted operation
	// Peer is the link's key. It is zero unless that is a trusted member's, since other keys are free.
	Peer op.Key
}

type account struct {
	Borrower
	chain       dag.Chain
	mayBeExempt bool
}

type loan struct {
	index dag.Index
	child op.ID
	walk  uint64 // as the caller numbers them
}

// mostAccounts bounds the memory of Loans. It takes hundreds of forked keys to fill it, and the
// parent rule lets so many carry in more than that would.
const mostAccounts = 1 << 14

// Allow returns ErrOverdrawn if an unwanted ancestor may not be admitted.
func (l *Loans) Allow(history dag.Reader, b Borrower, a *Ancestor) error {
	chain, known := history.AuthorIn(a.Op.Author, a.Op.Partition)
	key, most := account{b, chain, a.MayBeExempt}, limit.Loans
	if a.MayBeExempt {
		most = limit.ExemptLoans
	}
	if !known || len(l.accounts[key]) < most {
		return nil
	}
	l.repay(history, key)
	repays := slices.ContainsFunc(l.accounts[key], func(open loan) bool { return open.child == a.Op.ID })
	if len(l.accounts[key]) >= most && !repays {
		return ErrOverdrawn
	}
	return nil
}

// Add notes that a walk has had an unwanted ancestor admitted at i. It returns ErrTooManyBranches
// if that shows the wanted operation to be invalid.
func (l *Loans) Add(history dag.Reader, b Borrower, walk uint64, a *Ancestor, i dag.Index) error {
	chain := history.Entry(i).Author
	if !history.Forked(chain) {
		return nil
	}
	if len(l.accounts) >= l.sweepAt {
		l.sweep(history)
	}
	key := account{b, chain, a.MayBeExempt}
	loans := slices.DeleteFunc(l.accounts[key], func(open loan) bool { return open.child == a.Op.ID })
	l.accounts[key] = append(loans, loan{i, a.Child, walk})
	if a.MayBeExempt || len(l.accounts[key]) <= limit.KeyBranches {
		return nil
	}
	l.repay(history, key)
	if countBranches(history, l.accounts[key], walk) > limit.KeyBranches {
		return ErrTooManyBranches
	}
	return nil
}

// countBranches counts the branches that the loans of one walk are on.
func countBranches(history dag.Reader, loans []loan, walk uint64) (count int) {
	for _, early := range loans {
		seq := history.Entry(early.index).Seq
		follows := func(late loan) bool {
			return late.walk == walk && late.index != early.index && history.Ancestor(late.index, seq) == early.index
		}
		if early.walk == walk && !slices.ContainsFunc(loans, follows) {
			count++
		}
	}
	return count
}

// repay forgets the loans whose children have been admitted, from whichever link.
func (l *Loans) repay(history dag.Reader, key account) {
	l.accounts[key] = slices.DeleteFunc(l.accounts[key], func(open loan) bool { return history.Find(open.child) != 0 })
	if len(l.accounts[key]) == 0 {
		delete(l.accounts, key)
	}
}

func (l *Loans) sweep(history dag.Reader) {
	const leastSweep = 256
	for key := range l.accounts {
		l.repay(history, key)
	}
	if l.accounts == nil || len(l.accounts) > mostAccounts {
		l.accounts = map[account][]loan{}
	}
	l.sweepAt = max(2*len(l.accounts), leastSweep)
}
