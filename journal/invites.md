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
grant and an unspent ticket. The grant carries a request id, so a retry after a crash finds it. Its operation's id is then noted too,
because request ids are forgotten in time, and a second grant would let a revoked device back in with its old ticket.

A retry saves the binding again even though memory has it, as the first save may have failed. `TestOnceAcrossACrash` fails the disk
at each call in turn, and then cuts the power.

A join is done when its grant is visible: that operation descends from all that the inviter had, so no estimate has to be trusted.

## What turned up

`serve` took a new port at each start, so a ticket died with the process that issued it, as did the address that the new device
remembered. A replica now goes back to its last port. That also lets `invite` work before `serve` has started.

## Left

- The book is a local file. Restoring the inviter from a copy made between issue and use revives the ticket until it expires.
  Closing that needs the secret's hash in the grant, which is a change to the operation format.
- A ticket lists the inviter's own addresses, and no relay. Behind NAT, it works only on the same network.
