# Invites: a ticket that works once

## The problem

Enrolling by hand means carrying a 64-digit key one way, and a database id and an address the other. A volunteer should scan one
code. The ticket has to work once, even if two devices race or the inviter crashes, and the new device's key must stay on it.

## Options

Only the third was built. The others were reasoned about.

1. **The ticket holds a private key that already has a grant.** The inviter need not be online. But the inviter, and anyone who sees
   the code, has that key for good, and "once" cannot be checked at all.
2. **The ticket is a signed capability that any replica honours.** The inviter need not be online either. But "once" is a rule over
   concurrent operations: two replicas that are apart would each accept a different device. Expiry would need a clock in
   validation, which has none. It would be a new kind of operation, for a promise that it cannot keep.
3. **The inviter keeps the secret's hash, and makes an ordinary grant** to the key that the caller proved in the handshake. One
   device decides, by its own clock and disk, and the protocol's rules do not change. The cost is that the inviter must be reachable.

## Once, across a crash

The ticket is bound to the caller's key on disk first, and granted second. In the other order, a crash between the two would leave a
grant and an unspent ticket. A retry after a crash finds the grant in the log, by its date (see below). Its operation's id is then noted too,
because a second grant would let a revoked device back in with its old ticket.

A retry saves the binding again even though memory has it, as the first save may have failed. `TestOnceAcrossACrash` fails the disk
at each call in turn, and then cuts the power.

A join is done when its grant is visible: that operation descends from all that the inviter had, so no estimate has to be trusted.

## Once, across a restore

The book is a local file, so restoring the inviter from a copy made between issue and use revived the ticket. A test that does so failed.
The use has to show in the replicated history. Only the last of these was built:

- The secret's hash in the grant. It changes the operation format, for something that only the inviter ever reads.
- A second grant in the same operation, to a key derived from the ticket. Every join would leave a member that nobody is.
- A signature nonce derived from the ticket. Using it twice, which is the very case, gives away the inviter's private key.
- **Chosen:** date the grant when the ticket was issued, to the millisecond, and give no two tickets the same date. A grant's time decides nothing.
  The cost is that `tidewatch_grants.time` shows when a device was invited, and not when it joined.

That helps only once the inviter has its history back. Refusing every ticket until it has would stop a coordinator with no signal from
enrolling the person next to them. So an inviter that is not `synced` refuses only the tickets that it issued before it started.

## What turned up

`serve` took a new port at each start, so a ticket died with the process that issued it, as did the address that the new device
remembered. A replica now goes back to its last port. That also lets `invite` work before `serve` has started.

## Left

- A restored inviter cannot learn of a use that none of its peers has heard of, and one whose backup knew of no peer does not wait for any.
  Nothing on its disk can tell it that the disk is old.
- A ticket lists the inviter's own addresses, and no relay. Behind NAT, it works only on the same network.
