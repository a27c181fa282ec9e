# Membership in the root

## The problem

A volunteer's grant was made and revoked in its group, yet it opened the root at every device. So each device had to hear of
revocations in groups that it did not hold.

## What it replaced

*Notices* carried that word. They were signed statements outside the log, with their own chains, rounds, quotas and file. When an issuer was revoked, its
revocation had to list the notices that it kept, and a ticket's holder had to list its grants for the inviter to look up. That was a second replication protocol,
of 1,814 lines in ten files. It had 57 bugs, and four of the nine that were open let a revoked key go on reading. Each fix had added a case.

## The options

| option | why it lost |
| --- | --- |
| Mend notices again | A quota on notices either lets a thief fill every phone, or lets it silence a witness. No setting does neither |
| Only revocations in the root | It hides the members, but a revocation cannot descend from a grant in a group. It still needs kept lists, and credentials for each group |
| Serve no outsiders | It is free, but a volunteer among strangers would not hear that a shelter has closed. It is what rules 1 now get |
| **Everything in the root** | Chosen. Who may read is a function of the log. Every phone holds every grant, and learns each member's key, role and group |

A seeded search over a sketch of both designs found nine known bugs under notices. In 500,000 stories of this one it found only that a former member may
learn of its revocation from a refusal alone. It also forced the rule that a refused device shows its ended grants.

## Paying for it

A coordinator's 1 MB in the root cannot hand on a volunteer's 4 MB. To raise that allowance would let a thief write 512 MB of rows on every phone.

| way to charge | outcome |
| --- | --- |
| Bytes from the root's allowance, and what is handed on from a second counter | A role with nothing `IN ROOT` could no longer grant at all, and 1 MB pays for only 61 revocations |
| A second counter, with a fixed cap on its bytes | Puppets multiply the cap: 4,000 granting puppets with 60 KB each put 240 MB on every phone |
| **A second counter, on which bytes count 128 times** | Chosen. It is linear, so handing it on gains nothing |
| The same, with a revocation's 16,000 counted 128 times too | A revocation would cost 2.1 MB. A coordinator's reserve would pay for 30, of the 110 volunteers that it can enrol. The 16,000 stands for work and not bytes, so it counts once |

The weight has a price. A grant takes about 60 KB and a revocation 70 to 90 KB, so a granting role with an allowance of 60 KB can no longer do either, and
its founders must raise that. A granter for every group has one counter for all of them, where it had one in each.

## The bound

Take a stolen grant of `ALLOWANCE a, b IN ROOT`, and all the grants that descend from it, on one branch of each.

**The root stores at most b + a / 128, and one proof for each grant.** Each unit of a membership counter is either spent on 1/128 of a byte or handed on, and no
grant gets a larger counter than was paid for it. Whatever is paid from b costs its bytes once. With the flood schema that is 5 MB, and 1,800 puppets
with a proof of about 2 KB each. The test of this spends the counter in five ways, and the best of them stores 98% of the bound.

**Its group stores at most 2a:** its own counter there, and what the membership counter hands on. A puppet that can grant has two counters too, which is why it costs twice.

These are the moves that a thief has, and what stops each.

| move | what happens |
| --- | --- |
| Invent groups, to have an allowance in each | A grant that opens a group is paid from b, as before. A used grant or a parent must show the group open |
| Hand on an allowance in the root, or the scope `*` | Neither is a membership operation |
| Write in the root through a puppet | A role that cannot grant has no membership operation, not even a merge |
| Pad a revocation with aliases or marks | They are bytes of its body |
| Leave the raise out of its past | It pays the old prices from b. A granting puppet then costs its allowance once, so the group's bound grows by b at most |
| Leave out of its past the schema change that put a role below its puppets' | They cost their allowance once, and later have two counters. The root's bound holds, since it never relied on the double price. The group's grows by a for each such level of roles, and not by a factor |
| Give a victim so many grants that its superior cannot pay to name them | Each costs the thief more than the 26 KB that it costs the revoker. A thief with no allowance can, and the plan then ends the live ones, as before |
| Fork | Each branch has its own counters, and the fifth suspends the grant |

What is not closed:

- **Proofs are heads.** A puppet's grant now works in the root, so it can be suspended there. Each write in a group named those proofs until anyone wrote in the root.
  To make such grants not work in the root would have closed this, but a raise `IN ROOT` would then never reach them. A writer [now names them once](membership-checked.md).
- **[revocations-carry-branches](bugs/revocations-carry-branches.md) now reaches further.** Two stolen coordinators could already carry cancelled branches of 1 MB into the
  root. Each branch can now have 5 MB. Where a role with an allowance is above another that can grant, one stolen key can do it with its puppets. [An independent check](membership-checked.md) has measured the first of those.

## What it costs a phone

A founder made 40,000 grants in 600 other groups, one to an operation, and revoked 4,000. A volunteer then joined over loopback:

    go test ./internal/testing/acceptance/groups -run TakeNoRoom -v -outsiders 40000

| | with no other members | at first | now |
| --- | --- | --- | --- |
| download | 5 KB | 6.4 MB | 6.4 MB |
| folder | 1.4 MB | 38.8 MB | 14.1 MB |
| of which `tables.db` | 0.2 MB | 26.8 MB | 0.2 MB |

The tables held each grant as hex text, with two indexes. Blobs and fewer indexes would have halved that, by an estimate. But a group that is not followed had always read as empty, its grants included,
so a device now lists only its own groups' grants, and the rows are gone altogether. What is left is the log (7.1 MB), its indexes (3.9 MB) and the local journal (2.9 MB, of which the empty folder has 1).

The heap grew by 12.4 MB during that join. The guess was that the members took it, and that was wrong. By a profile, most was buffers that any download of 44,000 operations fills:
the log's recent records and index entries (4 MB), and a map of missing operations that never shrank (1.7 MB). That map is now freed when it empties. No live grant is on the heap.

The same folder, opened by a process of its own on a busy machine:

| | an empty database | with the members |
| --- | --- | --- |
| heap | 0.5 MB | 3.2 MB: about 1.3 for the 4,000 revocations, and 1.1 for the positions of the operations |
| resident, mappings included | 7 MB | 30 MB |
| processor time to open | 0.02 s | 0.41 s |

Opening first took 0.9 s. By a profile, 0.31 s of that was the tables' reading every other group's grants to find that they list none, and 0.15 s was the copy of the members for choosing peers, which read them all again.
The first now skips what it has seen, and the second copies from memory.

So the members are off the heap, and not out of memory. Five flat tables have an entry for each, about 300 bytes in all. To get rid of those, a phone would have to look other groups' grants up on disk, on the path that judges
each operation and each caller. That was not built. [The tables have since been made smaller](members-in-memory.md).

## Grants in groups stay valid

Rules 2 could have forbidden them. But a granter whose own grant was made in a group has to go on working after the raise, and a thief gains nothing: such a grant counts only
with the group's followers, who hear of its revocation.

That one rule, that a replica disregards a grant from a group which it does not sync, is also all that rules 1 need. Such a grant must also [have arrived](bugs/fixed/shown-grant-outlasts-revocation.md). They then leak less than they did, and pay in reach:
a volunteer no longer reads the root from other groups' phones.

`renew` makes them again in the root. It could have run by itself after the raise, but a device that was behind would then have let revoked keys back in. So a person asks, and the device must be synced in the group.

## Two promises that were traded

- **Credentials go to a revoked insider too.** Two reinstated devices that each took the other for revoked waited for a third. The thief could always get the same operations under a fresh key.
- **A former member reads only to where it last ceased to be a member.** Three exceptions let it read on, so that its own log would be convinced. No limit does both, so the refusal now raises an alert.

## Wrong guesses

- `Granted` was first kept for every grant in the root, since it spares a device that gains a group a second download of it. With 1,100 groups that all rest on one operation of 50 KB,
  two phones had half of each other's operations after 30 s. It is now left out above 8 KB.
- A granter with nothing `IN ROOT` could not have written the merges that go before a grant when the root has over 1,024 heads. So its merges are membership operations too.
