# What a wipe lists

**The problem.** Checks from outside found ten ways in which `wipe` deleted something irreplaceable, or left its peers misinformed, and exited with 0. Each list was made from what the replica *uses*: open groups, heads, whole values, the count of founders. Whatever had dropped out of use was deleted unasked.

**The rule.** List what is on the disk, and strike an item only on a trusted keeper's word or the owner's flag.

| item | listed from | flag |
| --- | --- | --- |
| operations | the heads, and every leftover that ends a chain | `--abandon-writes` |
| values | every copy that has been whole, but for a cache's | `--abandon-values` |
| the key | the founders after a probe of the peers; or an empty log with a used key | `--abandon-key` |

The last check, the confirmation of what came during the wipe, the farewell to the peers and the stop all happen under the save lock. So nothing is saved or acknowledged after the check, and a wipe that is refused has taken nothing back.

| option | why not |
| --- | --- |
| Write others' leftovers to a file that stays, as `drop` does | The device is about to be handed on, and the file has the rows |
| Check the count of founders again after linking | Two founders in turn still pass |
| Catch up first, and only then name the keepers | A wipe with no link would wait twice. It now refuses once if a keeper turns out to be retired |
| `Dropped` for the root | It is a violation to every released build, which would ban the leaver. An empty `Confirm` is only answered with no |
| A flag in a value's label for "has been whole" | It would have to be written to a disk that has just failed a read. The file's length says the same |

**Wrong guesses.** The probe before an erasure first counted no answer for the root, since every scope "has" the root, and so does the scope in which a peer waits. The right label for a cancelled group's value was not enough to erase it: the hub also had to be synced in a group that it does not list.

**The searches.** `TestNoStoryOfWipesShrinksWhatTheDisksHold` runs the real wipe among real nodes, with revocations, files, crashes and a member that nobody trusts. `TestNoStoryOfFailedReadsLosesALastCopy` fails single reads during hand-overs.
