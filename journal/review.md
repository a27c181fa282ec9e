# An independent review

The aim was bugs that lose data or give a wrong answer. I read the API, node, replica, import, invites, the mesh's inbound side,
sqlbox, the log's recovery and most of the ledger, and called every route and command of the interface on real processes. Three
replicas built with the race detector then ran for 35 s under writes, revocations and withdrawals, past views, imports, verifies and
dropped links (6,530 operations). That run found nothing: no race, equal hashes for equal heads, and live queries equal to fresh ones.

## The full-disk test was right

The test first restarted a replica while the disk refused every write. When that failed, it was changed to allow writes in place, on the
grounds that a full copy-on-write disk may block a restart. The strict form was never committed, so I wrote it again from the journal.

**Verdict: the test was right, and the log was wrong.** A full disk must keep reads working, phones restart apps all the time, and APFS
and btrfs are copy-on-write. The test now refuses every write through two restarts, and demands that the replica gets ready, reads
without `stale`, and answers writes with `disk_full`. It failed before the fix.

Open wrote the last batch again, in case an fsync had failed just before a kill. There were three ways out; only the last was built.
Dropping that batch could lose an acknowledged write. Hiding it would make reads go back. So Open fsyncs, shows it, and leaves the
rewrite to the next save, which fails until it has been done. What remains: a failed fsync, then a kill or a failed truncation, then a
restart on a disk that refuses writes, then a power cut. That can take back a batch which was shown, and perhaps acknowledged to a peer,
after the restart. No local writer was told that it was saved.

## Bugs found in review

Each has a regression test.

| bug | fix |
| --- | --- |
| A replica did not start on a full disk that refuses to overwrite | 12898bd |
| One unreadable sector of the log kept a replica down for good | c5a53dc |
| `/v1/status` could give the heads of one moment with the position and hash of a later one, during a backlog | 533dcef |
| A liar that shrank its claim in step with live traffic could hold `catching_up` for ever | b18a329 |
| A replica with a damaged log and no peer never answered. It now serves with `"synced": false` | b18a329 |
| A peer never acknowledged what it had fetched before its feed back had started, so a newcomer was missing from `acked_by` until the author wrote again | 6062db2 |
| 249 valid operations made a 128 MB row, on which the tables of every replica failed, at every restart | dbcd6d1 |
| If a group's fsync failed, a later write in it could be told that its key was taken, by a row that was never saved | f44f08b |
| The API did not listen during a rebuild | 2074569 |
| `serve --db` took no prefix. It does if the folder holds the database; fetching one needs the whole id | 2074569 |
| A failure to save the list of peers was never retried, so a later start could say `synced` without waiting | 214f1a8 |
| An empty folder imported a file whose header had been changed | 214f1a8 |
| An import that was refused early broke the next request on its connection (found by the outside check) | 29d5b3f |
| One revocation of 4,096 grants with a long cut made about 270 MB of rows on every replica (by arithmetic, not run) | 68e6fe8 |
| Strangers who connected in the same instant counted each other as members, and so passed the limit on their links (found by running the tests on two busy cores) | ff548f4 |

**The row's bound is a new rule of validity.** A larger heap would only have moved the failure to a phone. A rule cannot see the row, so
it bounds each value: a table's TEXT and BLOB columns share 4 MiB. Founders who add such columns one at a time can let a row reach about
18 MB, and ones who index a large column dozens of times could still exhaust the heap.

## Judged, and left

- **SQLite's panics when out of memory** are caught where client SQL runs, in the fold and its crew, in past views and in the audit.
- **Peers added over HTTP** were not redialled after a restart with `--no-discovery`, though the replica waited for them. Now an address is
  kept once a member has answered there, for as long as that member is waited for. Keeping every address would let a typo slow each start, with no key to drop it by.
- **Two concurrent policy barriers** left a gap until the next schema change. It has since been closed: see [schema-rules.md](schema-rules.md).
- **A cut holds 894 branches.** Beyond that "keep what is here" was refused. It now keeps the earliest: see [authority.md](authority.md).
- **A member that signs back-dated operations of its own** could hold a starting replica for ever. That is now bounded where other peers show that it is safe: see
  [catching-up-and-repair.md](catching-up-and-repair.md).
- `acked_by` forgets a peer while it is disconnected.
- A transaction that brings a parent back does not see the hidden children until it is saved. docs/schema.md now says so.
- If `serve` starts on a full disk it cannot write `api-addr`, so other commands do not find it. HTTP works.
- A damaged log on a disk too full to salvage this device's own writes still does not open, as those may exist nowhere else.

## Mangled conversations

Random bytes rarely get past a link's first message. So `TestMangledConversations` has two members drop, repeat, reorder, invent and alter
messages of real conversations, with forks, a revoked key and a backlog about. It reached 89% of the statements of internal/gossip. In 3,000 networks,
and 460 more with failed saves (60 of them under the race detector), nothing panicked, and the honest replicas converged without blaming each other.
With two bounds checks taken out, it panicked within its default six.

## Known vulnerabilities

govulncheck, with the Go vulnerability database of 2026-11-05, finds no call to a vulnerable function in any dependency. It finds ten
in the standard library of Go 1.26.8: GO-2026-6603, 6605, 6607, 6608, 6610, 6611, 6612, 6613, 6617 and 6809. Eight are in HTTP and MIME
handling, which serves the API, on loopback by default and without HTTP/2. Two are in crypto/tls and crypto/x509. Build releases with
Go 1.26.10, or 1.27.3 or later: that database lists all ten as fixed in those. No later 1.26 was to be had where this was built, so none was tried.
With Go 1.27.3 the whole tree builds, and passes vet and `go test ./...` (once, without the race detector). The benchmarks were all run with 1.26.8.
