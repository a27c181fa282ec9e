# What a replica says while it cannot save, and addresses across a long cut

## The lag of a full disk

A replica whose disk filled while its peer wrote 20,000 operations reported `behind` 4,207 and `lag_ms` 0, with no alert.

The lag was measured as operations were admitted, and none was. It now counts from the first save that failed with something of a peer's waiting. It gave 23 s, which was right.

The count was harder. A reader that cannot save gives no credit, so its sender lists one window and stops. The backlog travels only in `Entries`.

| option | verdict |
| --- | --- |
| Guess from the recent rate | Wrong as soon as the rate changes |
| Open the list afresh every few seconds | Costs a reconciliation each time, on a replica that is already in trouble |
| Let `Entries` be empty | Changes a message that every link uses, and the backlog steers choking |
| **A message of its own, used only for reports** | Built. It is sent after two seconds without credit, each time the backlog has grown by an eighth, so a choked link gets few. It gave 19,211 |

## Addresses

With discovery off, two pairs of devices that were cut apart for eleven minutes and restarted never met again. An added address was kept only while its member was waited for,
so that a device which had gone for good did not slow every start. That joined two questions: whom to dial, and whom to wait for.
Keeping every address, and waiting for it, would have made an old disk wait for ever for a dead one. So an address is now kept once a member has answered there, and `Mesh.Unreached` leaves out those whose members have long been away.
