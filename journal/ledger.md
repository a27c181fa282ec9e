# Judging an operation without searching its past

The code is internal/authority and internal/ledger (commit 306ac2c). Three things had to be cheap: the barriers
in an operation's past, a revocation of 50,000 operations, and a restart. Except where two commits are named,
only the chosen option was built, and the others were reasoned about.

The figures are from `BenchmarkNetwork` on a Xeon that was busy with other work, so they are rough. Its history has 600
groups, 40,000 grants in an operation each, and 10,000 revocations. It was not run at 12 million operations.

| | 300,000 row changes (4b55bdc) | 3,000,000 (c52eb6c) |
| --- | --- | --- |
| cancel or revive 50,500 operations by 500 authors, fsync included | 60 ms | 68 ms |
| the same after 100 flips in the same batch, signing them included | 69 ms | 68 ms |
| `Open` | 507 ms | 389 ms |
| `Open` with those 50,500 cancelled | 544 ms | 473 ms |
| heap held after `Open` | 33 MB | 34 MB |
| `Check` with 100 parents | 4.2 µs | 3.6 µs |

## The barriers in an operation's past

The starting design interned the sets in a table. A thief with n concurrent revocations can name 2^n sets, so that table
needs a bound, and a bound on something that decides validity needs a slow path behind it.

Instead barriers are numbered as they arrive here. An honest writer names every head, so nearly every operation has seen "the
first n". That number goes in the log's index entry, and a union is a maximum. A set with gaps is a bitmap from the first gap
on, in the operation's note. Lists of exceptions, or of ranges, are larger on the set that a liar would choose: every other barrier.

A set stored with each operation would still let a liar spend 150 bytes to make us write 1,250, and after a partition
every operation of one side has the same gaps. So an operation whose set equals a parent's points at that
note. A liar can still make a new set with each operation, at one bit for each barrier.

Verdicts are not cached by set either. Each grant remembers its verdict under the last set that it was asked about, which takes
no memory that can grow. Some memo is needed: 64 grants used at each of four ranks would be 64^4 paths. The price is
that after a thief has revoked and restored one grant 10,000 times, its first check under each new set takes 0.36 ms
(`BenchmarkCheckAfterFlips`). That grows with the thief's operations, and only admission quotas bound it.

`Check` first copied each parent's whole index entry. Reading only the mark (c52eb6c) took it from a median of 2.3 µs (1.9 to 3.2)
to 1.4 µs (1.2 to 1.5), run side by side five times on 50,000 row changes. On the long history it is slower; I suspect
index entries that miss the log's cache, but did not profile that run.

## Which grants did this operation use?

A storm asks that of 50,000 cold operations. The encoding names a grant by its place among the parents *sorted by id*, so
answering from the operation means fetching and sorting about 100 ids. An index from grants to operations would grow with the history.

Nearly every operation uses just the first grant that its author received. One bit of the mark says so, and the rest list their
grants' local numbers in the note. The walk then reads index entries only. In the profile, those reads are 95% of a storm, so
anything further must come from the log. Revocations note their grants and cut in local numbers too, so that `Open` sorts no parents.

## Judge first, then save

Verdicts are immutable sets that share what is unchanged. `Commit` works out the next ones before the fsync and installs them after, so a failure has only
to pop staged acts from the tree. The same function gives the dry run (with a pretend revocation) and past views
(with fewer barriers), and tables get their difference by comparing two sets. Rebuilding from the log after a failed commit would have been less code,
and half a second for each write refused by a full disk.

## Policy changes

A row change and a concurrent policy change are compared once, when the later of the two is appended, and the answer goes in that one's note. The
search goes back only until every branch that the policy change had not seen is accounted for. A restart repeats it only if
more than 4 million operations were barred. The search runs on the ledger's goroutine, so a policy change written long offline stalls
a replica for as long as it takes to read the log back to that point.

## How it was checked

An oracle in the tests transcribes the definitions, with sets of ancestors and no positions. Random histories, with forks and invalid operations, are
given to the ledger in four orders and batch sizes, with aborts, failed writes and crashes. Every commit is compared, and so are a past view, the dry
runs and the differences between views. 1,500 histories passed. The oracle is by the same hand as the ledger, so it shows that the shortcuts
are sound, and not that the rules are the right ones. It found no bug; I had expected some in the undoing of staged barriers.

Of 24 planted bugs, the tests caught 22. One survivor showed a defensive copy to be needless, and it is gone (5cdd8c6). The other
removed a test for failed reads that the log's `Sync` repeats.
