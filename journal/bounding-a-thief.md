# Bounding a stolen key by rules

**The problem.** A stolen volunteer's phone put 1.3 GB on every device in 30 s, and two keys together got in all of 50,000 branches. Local quotas
([floods-and-forks.md](floods-and-forks.md)) could only slow that, because all must take what one honest replica has taken. The rules that replace them are in
docs/protocol.md. The format changed in 4194085, and the ledger in 01fa313.

## The header

An id covers a short header: the database, partition, author, seq, prev, depth and catalog, and a hash of the rest. So a proof can show a fork by eight signed
headers without their bodies, and an orphan can be checked without its parents. A wrong depth or catalog is invalid, so links and the log may derive them.

## Allowances

A refill by time was rejected: idle keys bank months, and one fast clock gives everyone years. The costs are 200 bytes for an operation, 32 for a change, 200
for a grant, 2,000 for an operation that can hide other rows, and 16,000 for a revocation or a withdrawal. They are estimates of what a replica pays, and were not
fitted. The last is high because a flip's work is not in its bytes.

Spending follows prev links, so it is known from an operation's own past. An unforked chain has a running total. A forked one is summed from the log.

## Proofs

**The ledger makes a proof itself,** while it appends the fifth branch, so no caller can forget to. It proves only the grants that the chain has used. Proving all of a key's
grants would let a thief who gave itself 300,000 make every replica write as many proofs.

**The genesis must count as evidence.** Its header names no database, so at first it was refused. Random histories found a founder whose five branches could not be
shown without it.

**Revoking a suspended key keeps nothing by default,** or the plainest command would bring the thief's branches back. At first that also cancelled what an earlier
revocation of the same key had kept. The scenario tests found it, and such grants are now left alone (`five-branches.txt`).

## Heads without leftovers

A write must name the heads of the history, and not of the log, or honest devices would carry cancelled work to each other. When a head is cancelled, which
of its 400 parents become heads? An index of children would cost 400 entries for each operation. Instead each record lists the parents of which it was the first
child, one on average. Only those, and the few that have been exposed before, can have lost their last child. A sweep back through the log decides them.

## The parent rule

Keeping each flagged key's branches with every operation would charge honest writes for a thief's forks. So an ordinary parent costs one test of a flag,
and a flagged one starts a search. That goes back 1,024 operations, then four times as far while the answer is in doubt, remembers what it finds, and
reads 2,048 records in a call. **A wrong guess:** that only sync would meet an unfinished search. Import and `verify` did too, and failed on it, until the
outside check ran them on a history with colluders.
