# The node's jobs go to types that own them

## The problem

After `watch` and `enrol` had left, `Node` still had 189 methods. Several small types held a job's state while `Node` did the work,
so nothing showed which of its fields and locks a job could reach.

## What was done

| step | methods on `Node` after it |
| --- | --- |
| The `speculator` runs speculations | 173 |
| `transfer.OpReader` reads and checks a file of operations | 170 |
| A `reporter` makes and logs alerts | 166 |
| The `loansLog` restores and saves itself, and a `voucher` answers the mesh | 162 |
| A `querier` picks a query's snapshot, and `shown` counts the streams | 157 |
| The `writeQueue` takes its own turns | 152 |
| A `groupDrop` keeps what peers have confirmed | 148 |

None of these types has a `*Node` field. Each is handed the parts that it uses, and the node's two locks if it takes them, in the same order as before.
A test holds `Node` to 150 methods, and `Ledger` to 170.

## What stayed, and why

- **All but the `OpReader` are still in package `node`.** They use the projector or the node's locks. To move them out would need interfaces about as wide as their lists of fields.
- **Export, and the saving of an imported chunk.** Both are a few calls under the node's locks, to the floor, the history and the speculator.
- **Live queries** have a file of their own, but are not in `watch`: a `Subscription` needs `Query`, `Rows` and readiness, which would all have had to follow it.
- **The projector, the floor's keeper, the seeker and the repair** still hold the whole node. They are the next to narrow.

The speculator is handed ten things. That is as entangled as it was, but the list can now be read.
