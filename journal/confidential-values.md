# Values that only a role may read

**The problem.** In a trial deployment, every volunteer and every hub could read a medic's note, and a revoked phone still exported it. The only way round was a second group, which every hub read too.

**The rule.** A confidential value names a role in its handle, and the hash covers that. Its *readers* are the keys for which `has_role(role, group)` is true, by the log of the device that is asked, as that log is now.
A device gives the bytes only to a reader. It fetches, shows or vouches for the value only while it is a reader itself. What it holds besides stays until it is erased or released, [as any copy does](the-holder-decides.md), and readers may fetch it.
A file has no reader that the device could check, so it has such values only at the owner's word.

So custody has no new way to delete a lasting copy. Only the set of possible keepers shrinks, and an author is told when that set is empty: the value stays unshared, `sync` fails, and `wipe` and `value release` keep it.

## Every route by which bytes leave a device

| route | what guards it |
| --- | --- |
| a peer's `Get` | `Peer.mayHave`, by rights that are looked up again at each new generation. This is the only message that is answered with bytes: nothing is pushed |
| an errand, by which a peer fetches for a phone | both ends must be readers. The bytes then move by `Get` |
| hubs | a hub is a peer like any other. Without the role it fetches nothing |
| keepers: audits, `wipe`, `drop`, `value release`, a leaver's hand-over | a keeper fetches by `Get`. The holder takes only a reader's word, and a device that is no reader gives none |
| an export for another device's holdings | only what that key may read, and only at the owner's word. Holdings with no key get none |
| a backup | refused without the owner's word. It then has all, since it may be the last copy |
| `GetValue`, and so HTTP, the command, TypeScript, the phones' binding, the console and a browser's replica | `Keeper.MayShow`, before and after the fetch |
| `contents()`, and so queries, live queries, past views, `database/sql`, libSQL's protocol and CSV from a query | the same, by the present roles. It is refused in a write, so no trigger or procedure can copy a value into a row |
| the log, `/v1/changes`, history, `explain`, conflicts, the stream of rows, the mirror, `export --sqlite` | these have only handles |
| a copy of the folder | nothing but an encrypted folder |

**A stolen reader** has every value that it holds, for good, and by default that is all of its groups'. It fetches new ones from each peer that has not heard of its revocation. A thief who may grant the role can enrol a reader.
A stolen device without the role has the values that it wrote itself and has not released. Any member sees the row, the value's size and role, and who wrote it when.

## The options

Only the chosen ones were built, so the others have no numbers.

| question | option | verdict |
| --- | --- | --- |
| Where is the role? | In the column, looked up when a peer asks | Lost. A member copies the handle into a plain column, a dropped column forgets its role, and a device that has left the group has no rows to look at |
| | In the file's label | Lost. A label can be damaged, and is not in a backup |
| | In the handle | Chosen. The tag already ties a handle to its group, so the handle and the grants decide alone. The price is that a column's role cannot change |
| Do the roles above read? | No | Lost. They can grant the role to a key of their own, the founder who is the default keeper could keep nothing, and `has_role` would have two meanings |
| Does an author without the role read its own values? | Yes | Lost. "The author" is whoever first wrote the handle in this device's log, which a liar can be. And a medic who has lost the role would still read every note of hers |
| What does a lost role delete? | Every copy, at once | Lost. A thief above the medics could destroy every note by revoking them, and a medic's unsent note would go |
| | Only copies in a cache | Chosen. The rest is hidden, and an alert asks for a release |
| What does a backup have? | None of them | Lost. A restore would lose values without a word |
| | Each sealed to the readers' keys | Lost. A backup has no key, so it would be useless just when the device is lost with its key |
| | All, and silently | Lost. People hand a whole export to a new volunteer |
| Does an import without the role take them? | No | Lost. "Import the export elsewhere, and abandon the values" would lose them. The file has shown its bytes anyway |
| Do hubs carry them blindly? | Encrypted to a key for each role and group | Not built. It needs keys that are handed on and changed with each grant, by someone who is online. Until then a hub must be trusted with the role |

The owner's word is in the URL's query, and not in the holdings, since those come from the other device.

## What the tests found

`TestNoStoryLosesOrLeaksAConfidentialValue` adds roles and an impostor to the stories of custody, and passed its first 60 seeds, and later 200 more. Of 20 seeds, 9 fail without the check on `Get`, and all without the check on showing.
**None failed without the three checks on vouching,** since each end's check hides the lack of the other's. Those have a test each, in `clearance_test.go`.

- **A role called `intern` made a column of integers,** since SQLite looks for `INT` in a type's name. From rules 4 on, such a type is text.
- **`wipe` left the files of such values behind, and `encrypt` refused their folder.** A pattern lists the names that a replica owns, and these names are longer. I had listed the ways out of a device, and not the ways of deleting.
  The phones' test of `wipe` found it, after the feature had landed. The book of contacts had [the same fault](who-is-out-of-touch.md#what-failed).
- **The list of erased values had records of one length.** A confidential handle is 16 bytes longer, so the reader now steps by 16 over what it cannot read. Old lists read as before.
- **Each session of a hub had every link described again after each grant.** With 2,000 links that was four million look-ups under the step's lock. One description now serves all the sessions. This was found by reading.

## What it costs

In Go, the best of five: storing and reading 200 bytes takes 0.06 and 0.02 ms, and 32 MiB 66 and 31 ms. `contents()` of 5,000 rows takes 0.12 s. Each is within the noise of the same for a plain value, and the other interfaces add only a parameter.
A database that has never had such a column looks up no clearance.

## What is left

- Blind carriers, as above. Without a hub that has the role, two phones behind NAT share no note, and a phone uses only three of the hubs.
  Nothing calls such a note safe: it stays unshared, `sync` fails, and `wipe` and `value release` keep it. Its author has the alert `confidential_values` while it is linked to members, and none of those is a reader.
  A reader that waits for the note has only the count of missing values, since it cannot tell why the note is late.
- A device without the role that loses its disk cannot tell whether its values had reached a reader.
- Holdings are not signed, so a member can name a medic's key in its own. The owner's word is the only guard.
- The volunteers' app has no confidential column.
