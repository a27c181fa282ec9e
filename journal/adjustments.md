# Adjustments: changes that no person asked for

**The problem.** The writer added changes of its own: ties before a delete, and a purge before a constraint was dropped. They had the present time, so they beat every write that was still on its way.
Where a tie could not be made, it was skipped in silence. Five bugs had these two causes, and each obvious fix wrote more ties.

**The rule.** An adjustment comes just behind the writes that it replaces. If it cannot be made, the request is refused.

| option | what happens |
| --- | --- |
| A new rule of the fold, which goes on hiding what a dropped constraint hid | Needs rules 3, so it helps no existing database, and does nothing for ties. Not built |
| A tie has the time of the value that the row shows | It keeps a thief's clock for good, and beats a write that was lifted to that same time. Not built |
| Backdate the transaction's operation, and lift its own changes | Every reader of an operation's time would be wrong, and a group's tie cannot be in the root's operation. Not built |
| **An operation of its own at time 0, anchored on the writes that it replaces** | Chosen. It is valid under rules 1 and 2, older builds fold it alike, and it lapses with those writes |

**A delete can end one life.** [Lives](lives.md) took a delete to end every life of its key, and so wrote over hidden lives. But a delete ends only the lives that were entered before it.
Behind the hidden life's inserts it ends that life, with its counts and children, and spares a row that an offline device has entered since.

That fails for a hidden life that is no older than its row. We first let such a life rejoin, and subtracted each of its amounts. That had three bugs: two submitters subtracted twice,
late writes to the life changed the row, and a subtracted write was in no list once its dismissal was cancelled. So it was deleted, and the change is refused until a person has entered the row again.

**A wrong guess.** A tie that repeats a `UNIQUE` value claims it again, and claims go by depth, not by time. It took the value from a row to which a person had just given it. So a tie writes NULL where the column allows.
Ties were also first anchored on the writes that they replace, and so [outlasted a thief whose value they repeated](bugs/fixed/tie-launders-thiefs-value.md).

**Evidence.** `TestOnlyAPersonsWriteBeatsAnother` failed 10 of 100 stories before.

**What it costs.** A tie is a further operation, of 200 bytes more, and an anchor takes about 40. Adjustments are dated 1970 in the log. A new `CHECK` wording or `UNIQUE` reads the merge state of every row. None of this was timed.

**What is left.**

- The ties of this page have since been [replaced](ties-and-partings.md).
- A purge's delete also ends an unsent insert of its key that is no later than the hidden life's. That insert is listed as `stranded`.
- A sole founder's NULL stays if the parent's delete turns out to be a thief's, and no conflict lists the reference.
- A submitter's deletes lapse if its work is cancelled, though the drop stays.
