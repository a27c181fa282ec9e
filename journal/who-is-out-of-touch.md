# Who is out of touch

**The problem.** In a trial deployment, a phone that left with unsent writes just vanished from its hub's status, and nothing said when a member had last been seen. Headquarters needs that for 40,000 members on 60 hubs, and a hub has no time to spare.

**The rule.** A device notes a link when the link ends, and notes its open links only when the book is read or saved. So a step pays one entry of a map for a link that ends, and nothing else.
A hub that is asked by its owner calls each other hub on a connection of its own, and keeps for each member the latest contact that any has told of, with the teller's key.

## How the word gets to headquarters

Only the last was built. The sizes are worked out from the 39 bytes that a contact takes.

| option | why not |
| --- | --- |
| A row for each contact, in the log | Every phone would store them for good |
| Each hub signs its book, and hubs pass the books on | Hubs are not all linked to each other, so this needs relaying. Phones change hubs, so each book grows towards 1.6 MB. All 60 would cross every hub, and share the links that carry the writes |
| Hubs merge what they hear, and pass that on | Small, but a liar's word could no longer be told from the word of those who repeat it |
| **The asker calls each hub** | Chosen. Noise says whose word it is, so nothing is signed. Nobody pays until someone asks, and a second question gets only the contacts since the first |

A report gives ages and not times, so two hubs' clocks need not agree.

## What it costs

One run each, on a busy machine, with 40,000 members. The first three are `BenchmarkFortyThousand`. The queries ran on 40,000 grants, few of which had a contact.

| | |
| --- | --- |
| encoding the book, every two minutes while it changes | 18 ms, for 1.6 MB |
| one hub's first answer, made and taken in | 40 ms |
| copying the book for a query | 15 ms |
| the console's list of 400 groups | 0.4 s |
| one group | 0.1 s |
| `devices --contacts`, for everyone | 1.0 s |

Later, each of 40,000 named members in 600 groups had a contact. The first three are `BenchmarkContacts`, and the rest are three runs each, at a load average of about 70.

| | |
| --- | --- |
| one device's contact, in Go | 12 ms |
| one group | 27 ms |
| all members | 0.19 s |
| a query like the console's list of groups, by the command | 0.5 to 0.9 s |
| `devices GROUP --contacts` | 1.1 to 1.2 s |
| `devices --contacts` | 2.3 to 2.9 s, where `devices` alone takes 1.8 to 2.1 |

The contacts are about 3% of the last. The rest is SQLite's, in `tidewatch_grants` and the sorts. Reading the grants without that view saved 28%, and was not kept, since it would be a second copy of the view.

**A hub of 2,000 links** notes them under the step's lock. In `bench hubs --hubs 2 --rate 200`, with a build that did so every 2 s and printed the time, that took 2.3 ms at best, a median of 3.6 ms, and 28 ms at worst on the busy machine.
Every two minutes, that is 0.003% of the lock's time. But each query and each other hub's question did it too, so an asker could have held the lock for most of the time. With 64 links or more, one noting now stands for a hundred times as long as it took.
No test has that many links.

## What failed

- The table first gathered its rows from inside SQLite, which took the save lock while the query held one of the few turns. A save that ran a query of its own could then have waited for ever. By reading, not by a test.
  Now the query fails at its first try, and the node gathers the rows and runs it again, as it does for the merge state.
- The new file was not among the names that a replica owns, so `wipe` left it behind. The test of `wipe` found that.

## What is left

- One lying hub can hide that a member is missing, since the latest word wins. Each hub's word for each member would show the lie, at up to 60 times the memory.
- A coordinator's phone cannot ask the hubs about its own group.
- A hub that cannot be called is not asked, and contacts between phones are not gathered.
