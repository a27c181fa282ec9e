# old-price: after an allowance was raised, a thief bought puppets at the old price

**Status:** fixed.

**How it showed.** After the volunteers' allowance had been raised to 100 MB, a stolen coordinator with 512 MB left the raise out of its past, and gave its puppets 12,700 MB.

**Cause.** A grant's price was read in its maker's catalog, and its allowance in its user's.

**Fix.** A grant that was paid for out of an allowance now has only the raises that are in its maker's past, and so were paid for, and those that list its maker. A raise lists every such operation that its drafter holds,
among the operations that a schema change spares (`ledger/allowance.go`). So it still holds for the grants that exist, and validity needs no search of the past. A grant from a key with no allowance has every raise.
`tidewatch_grants.allowance` and the status show what each grant has.

**Test.** `TestPuppetsGainNothingAfterAnAllowanceIsRaised` in internal/core/ledger/allowance_test.go is the first reproduction. It fails without the fix with "has given its puppets 12700 MB".
`TestARaiseReachesTheGrantsThatExistOrPayForIt` spends each kind of grant to its end against the model, and `TestARaiseReachesMoreGrantsThanItCanList` has 16,385. `TestTheTableOfGrantsShowsWhichARaiseHasReached` is in renew_test.go.

**Cost.** Validity has changed. A raise takes 32 bytes for each operation that it lists, and a further schema change, or proposal, for each 16,384. It must be drafted on a device that follows every group.
An honest grant that a coordinator made concurrently with the raise is the same bytes as a thief's, and so keeps the allowance that was paid for, until the raise is repeated.

**Attempts to break it.** An independent check found that it weakened the promise that a raise holds for the grants that exist. A grant that is cancelled and comes back was missed ([raise-misses-revived-grant](raise-misses-revived-grant.md), fixed), and so is a concurrent one ([raise-misses-concurrent-grant](../raise-misses-concurrent-grant.md), open). A repeated raise was run, and works. By reading, the allowance depends only on the operation's past: the latest catalog is asked only whether a role has an allowance, which never changes.
