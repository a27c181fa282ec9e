# The journal

One file for each key decision: the problem, the options with their numbers and commits, and the wrong guesses. An entry
tells how things stood when it was written. [docs/](../docs/) tells how they stand now.

**Bugs.** [bugs/](bugs/README.md) has a file for each: how it showed, what caused it, how it was fixed and which test shows it.

**Designs that lost, and instruments,** are kept as patches in [experiments/](experiments/), and the data behind the charts in [figures/](figures/). The entries link to both.

**Validity and authority**

- [authority.md](authority.md): holes found by reading the rules as a thief would
- [ledger.md](ledger.md): judging an operation without searching its past
- [live-authority.md](live-authority.md): making grants and revocations cost what they touch, and forgetting cancelled ones
- [bounding-a-thief.md](bounding-a-thief.md): allowances, proofs, leftovers and the parent rule, and the header that they need
- [nested-forks.md](nested-forks.md): why replicas did not converge after colluders nested their forks, and why silent links delayed writes
- [pacing-a-thief.md](pacing-a-thief.md): relaying a costly operation while it waits, and giving each sponsor a share of the time
- [attacks-on-real-processes.md](attacks-on-real-processes.md): what valid operations cost a replica with links and a writer, and what still misses
- [succession.md](succession.md): replacing a founder without cancelling anything
- [two-builds.md](two-builds.md): testing a rules number that does not exist yet, and other processors
- [standard-raise.md](standard-raise.md): a build writes only under its own rules, and raises an old database by itself
- [schema-rules.md](schema-rules.md): rules that every replica judges alike, and schemas that merge
- [old-policy-changes.md](old-policy-changes.md): judging only the writes that a policy change can affect
- [the-frontier.md](the-frontier.md): naming every head, against narrow and wide operations
- [one-rule-of-pacing.md](one-rule-of-pacing.md): a replica with time to spare acts at once, and one that is short of time waits longer
- [a-slow-replica.md](a-slow-replica.md): a replica that is short of processor time stops relaying before it falls behind
- [following-a-feeder.md](following-a-feeder.md): a replica that is short of time takes one ordered stream from one peer, and what it still spends
- [routes-by-pruning.md](routes-by-pruning.md): a busy reader keeps the two links that bring each author first, for half the copies
- [the-last-third-of-a-second.md](the-last-third-of-a-second.md): twenty settings on machines whose hosts take their time, and the few that gained
- [stripes.md](stripes.md): three links push each operation, and a replica shows at once within 128 heads
- [cost-against-the-release.md](cost-against-the-release.md): the whole replica, timed beside 4376b9f1
- [large-runs.md](large-runs.md): each run on many machines since 4376b9f1, with its question
- [the-cost-of-parents.md](the-cost-of-parents.md): why there cannot be fewer, and validating by the few that differ
- [accepted-grants.md](accepted-grants.md): a device uses only the grants that it has accepted
- [choosing-a-cut.md](choosing-a-cut.md): a cut cancels only what the revoker chose
- [acts-by-outcome.md](acts-by-outcome.md): recuts, confirmations, identities and tickets are judged by what they come to
- [people.md](people.md): a second device is an heir, and whose word makes a device a person's
- [heirs.md](heirs.md): a replacement inherits the lost key's identity, and who may hand that on
- [decisions.md](decisions.md): giving a bed or a task once, by a decider and a witness, with no change of the rules
- [one-judge-and-one-gate.md](one-judge-and-one-gate.md): keeping every other feature away from decided rows
- [answers-stand.md](answers-stand.md): why nothing cancels a witnessed decision unless it is forced
- [unheard-terms.md](unheard-terms.md): who may make a first appointment, and why a group halts when its answers are cancelled
- [a-call-is-its-insert.md](a-call-is-its-insert.md): deriving the decider's queue from the log
- [handover.md](handover.md): the earlier rule, by which a replaced device's rows were copied to its successor
- [membership-in-the-root.md](membership-in-the-root.md): membership in the root
- [members-in-memory.md](members-in-memory.md): other groups' members in a phone's memory
- [membership-checked.md](membership-checked.md): an independent check of membership, successions and accepted grants
- [named-branches.md](named-branches.md): how many branches a revoker may name
- [keeping-all-revives.md](keeping-all-revives.md): why keeping all of a forked key's work brought back a revocation, and the rule for suspended grants
- [merging-schemas.md](merging-schemas.md): merging schemas under rules 2: check again, and mend nothing
- [schema-transactions.md](schema-transactions.md): a transaction that changes the schema is one operation

**Storage and SQL**

- [loose-records.md](loose-records.md): keeping the records that a repair cannot rebuild yet
- [log-format.md](log-format.md): the log's format and its indexes
- [failed-reads.md](failed-reads.md): failing or cancelling each read of the log and the tables, and what code does next
- [log-damage.md](log-damage.md): telling a torn write from damage
- [signatures-at-40000-keys.md](signatures-at-40000-keys.md): keeping each key as a curve point
- [page-store.md](page-store.md): SQLite on copy-on-write snapshots
- [tables-speed.md](tables-speed.md): where the time goes in folding operations into tables
- [tables-at-12-million.md](tables-at-12-million.md): page patches against Pebble, merge states in an LSM tree, and which statistics help the planner
- [guides-and-removals.md](guides-and-removals.md): descending without interior pages, removing without reading a leaf, and what is left of a late revocation's time
- [editing-leaves.md](editing-leaves.md): writing rows into SQLite's B-trees without SQLite, and without reading their leaves
- [giving-room-back.md](giving-room-back.md): why deleted values stayed in `tables.db` three times over, and shrinking the file
- [tables-flips.md](tables-flips.md): making a revocation cost only what it flips
- [foreign-keys.md](foreign-keys.md): generations and causes, so that a reused key inherits no children
- [stamps-and-theft.md](stamps-and-theft.md): why an insert never decides that the old row is over
- [rehearsed-flips.md](rehearsed-flips.md): letting writes go on during a large revocation
- [migrations-that-do-not-stall.md](migrations-that-do-not-stall.md): a stand-in that takes writes while a large table is rebuilt
- [sql-sandbox.md](sql-sandbox.md): running clients' SQL, and turning writes into row changes
- [sqlite-on-the-writer.md](sqlite-on-the-writer.md): letting SQLite enforce its own rules, and stopping a call that never ends
- [other-peoples-schemas.md](other-peoples-schemas.md): types, views, triggers, drops and `UNIQUE`, as ORMs write them
- [what-calls-cost.md](what-calls-cost.md): bulk writes, imports, large reads and small calls, beside `sqlite3` and their limits
- [past-views.md](past-views.md): keeping a past view, and building one row of it alone
- [turns-for-live-queries.md](turns-for-live-queries.md): why a read never waits for a live query
- [live-query-invalidation.md](live-query-invalidation.md): rerunning a query only when a page that it read has changed
- [anchors-on-authors.md](anchors-on-authors.md): anchors on authors
- [blanks.md](blanks.md): what an insert says of a column that it leaves empty
- [conflicts-and-settlements.md](conflicts-and-settlements.md): conflicts and settlements
- [lives.md](lives.md): lives: keeping apart the rows that one key has had
- [cost-of-rules-4.md](cost-of-rules-4.md): twenty replicas at peak, before and after rules 4
- [a-stream-of-rows.md](a-stream-of-rows.md): a true copy elsewhere, from the fold's keys and a rewound copy of the tables
- [asking-the-fold.md](asking-the-fold.md): who has overwritten whom, without a second merge
- [purges-in-hindsight.md](purges-in-hindsight.md): a dropped constraint keeps nothing that a thief had hidden
- [adjustments.md](adjustments.md): changes that no person asked for, and why they beat nobody
- [removed-on-purpose.md](removed-on-purpose.md): when a write that is in no row is no conflict
- [ties-and-partings.md](ties-and-partings.md): saying which lives are one row, without copying a value
- [crowds-of-lives.md](crowds-of-lives.md): folding one more insert without counting all the lives of its row
- [local-rowids.md](local-rowids.md): local rowids: number each row once
- [one-journal.md](one-journal.md): one journal for a folder's own facts, and one fsync for a save
- [opening-released-data.md](opening-released-data.md): keeping released data readable
- [encrypted-folder.md](encrypted-folder.md): XTS with no header, and what a bad bit then costs
- [checking-values.md](checking-values.md): a check from outside lost values that a sync had called safe
- [what-a-wipe-lists.md](what-a-wipe-lists.md): a wipe lists what is on the disk, and strikes an item only on a trusted keeper's word
- [the-holder-decides.md](the-holder-decides.md): the two ways in which a copy of a value may go, and why a revoker checks nothing
- [confidential-values.md](confidential-values.md): values that only a role may read, and every route by which bytes leave a device
- [custody-of-values.md](custody-of-values.md): an earlier rule for that, what an import takes, and how an author knows who keeps its values
- [last-copies-of-values.md](last-copies-of-values.md): why no peer's word erases an author's value; wrong clocks; whether values delay writes
- [index-of-handles.md](index-of-handles.md): values are found by the changes that mention them, and not by scans
- [erasable-values.md](erasable-values.md): the rows decide which values are held, and running time decides when they are erased
- [pacing-photos.md](pacing-photos.md): sending photos on the link that carries the writes

**Syncing**

- [lists-without-routes.md](lists-without-routes.md): the second protocol: lists, pushes and pulls, upload slots, and what 10,000 seeds found in it
- [leaves.md](leaves.md): a phone that cannot afford a list on every link
- [opening-a-list.md](opening-a-list.md): guessing where two histories part, and checking the guess by the heads
- [partial-exports.md](partial-exports.md): what a file may leave out, when there is no asking again
- [join.md](join.md): joining a long history
- [backlog-pipeline.md](backlog-pipeline.md): taking a backlog through all cores
- [packing-a-backlog.md](packing-a-backlog.md): compressing a backlog, and why no compressor reaches the bar
- [one-signature-for-a-run.md](one-signature-for-a-run.md): a design, not built, in which an operation vouches for its author's earlier ones
- [rejoin.md](rejoin.md): where the time of a rejoin goes
- [compact-exports.md](compact-exports.md): a backup no larger than its log
- [peer-selection.md](peer-selection.md): choosing peers, and getting through NAT
- [finding-a-group.md](finding-a-group.md): how a phone finds its group, and how the hubs find each other
- [a-hub-at-peak.md](a-hub-at-peak.md): 2,000 phones on a hub of two cores, with one copy of each write, and an idle phone's beats
- [the-way-through-the-hubs.md](the-way-through-the-hubs.md): where a write waits among full hubs, the rehearsals of the changes, and what stands in the way of 40,000
- [a-mesh-of-hubs.md](a-mesh-of-hubs.md): why hubs all link to each other, and only an author's hubs push its writes
- [a-hubs-step.md](a-hubs-step.md): short turns for followers, and why a write waited 100 ms at each hub
- [the-start-of-a-peak.md](the-start-of-a-peak.md): why the first seconds after a calm are pulled, and a quicker meter of the line that is still only a patch
- [sixty-hubs.md](sixty-hubs.md): rehearsing the whole network, how an overloaded hub collapsed, and the commands for the run
- [the-surge-and-the-later-feeder.md](the-surge-and-the-later-feeder.md): why a feeder comes early again, and what still keeps a surge over its bar
- [crowded-phones.md](crowded-phones.md): what fed itself on a phone that was short of time, and a stand-in for a full machine
- [what-the-speed-cost.md](what-the-speed-cost.md): the attacks, the storm and the surge, before and after the changes for hubs and phones
- [a-hub-that-was-starved.md](a-hub-that-was-starved.md): deferring the phones without trusting liars, and why the other hubs did not answer
- [a-hub-comes-back.md](a-hub-comes-back.md): why a hub that had lost power caught up so slowly, and what a stall of all hubs leaves behind
- [hubs-and-leaves.md](hubs-and-leaves.md): three hubs for a phone that nobody can call, signed addresses, a full relay, and a roomful of joins
- [groups-under-load.md](groups-under-load.md): what a process costs when 156 share a machine, and why hubs starved
- [forty-thousand.md](forty-thousand.md): rehearsing 180 members a machine, longer steps in middling groups, and checking a run that loses a machine
- [changing-groups.md](changing-groups.md): gaining, losing, hiding and dropping a group
- [link-cost.md](link-cost.md): what a frame costs on each transport
- [where-the-delay-goes.md](where-the-delay-goes.md): the second round of pulls, lost packets, and when to show
- [where-the-time-goes.md](where-the-time-goes.md): 1,000 replicas stage by stage, beside the limit, and why the last are last
- [when-to-relay.md](when-to-relay.md): relaying after validation, against after the signature alone
- [falling-behind.md](falling-behind.md): why releasing 100 starved replicas collapsed 1,000, and showing few heads as the cure
- [recovery.md](recovery.md): what kept real processes from recovering, and liars against stripes and the frontier
- [a-quicker-ci.md](a-quicker-ci.md): one queue of jobs, a fake clock for waiting tests, and the causes of unsteady tests
- [generated-api-types.md](generated-api-types.md): how openapi.yaml and the client get their types from `apitype`
- [cost-of-the-fixes.md](cost-of-the-fixes.md): the main path before and after the fixes that followed d1b82ab3
- [draining-a-backlog.md](draining-a-backlog.md): the five loops that fed a backlog, and what an operation of one still costs
- [how-long-a-write-is-held.md](how-long-a-write-is-held.md): a wait earns room in the frontier, on a replica that keeps up
- [too-many-heads.md](too-many-heads.md): how 40,000 writers recover from a stall

**The first sync protocol,** superseded by [lists-without-routes.md](lists-without-routes.md). Its failures live on as tests.

- [feeds.md](feeds.md): one mechanism for backlogs, live writes and acknowledgements
- [dissemination.md](dissemination.md): five ways to spread live writes, and three transports
- [finding-the-difference.md](finding-the-difference.md): finding what a returning replica lacks
- [taking-turns.md](taking-turns.md): getting a backlog out of a phone that has twenty peers
- [ranking-readers.md](ranking-readers.md): keeping readers that are slow, or pass nothing on, from wasting that uplink
- [parked-feeds.md](parked-feeds.md): liars who keep a returning replica from reading its honest peers
- [a-full-downlink.md](a-full-downlink.md): a phone that asked all its peers for the same operations
- [floods-and-forks.md](floods-and-forks.md): what attacks broke, and what cannot be bounded

**Running a replica**

- [local-writes.md](local-writes.md): where a local write runs, and what it waits for
- [request-ids.md](request-ids.md): retries that write once, across a crash
- [catching-up-and-repair.md](catching-up-and-repair.md): when a replica may answer, and how it repairs itself
- [intake.md](intake.md): what it costs to turn a frame into a verified operation, and why the sum of points is now ours
- [cheaper-signatures.md](cheaper-signatures.md): tables for the keys that keep signing, and a hint that spares a square root
- [parents-as-a-bitmap.md](parents-as-a-bitmap.md): the near parents of a record, taken a word at a time
- [where-a-peers-operation-goes.md](where-a-peers-operation-goes.md): its cost live, behind and in a join; why parts cost more than their loops; why folders grew under attack
- [cost-of-an-operation.md](cost-of-an-operation.md): the CPU and memory that it takes to follow the network
- [a-thousand-for-less.md](a-thousand-for-less.md): the same among a thousand, where an operation has four hundred parents
- [runtime-settings.md](runtime-settings.md): threads and garbage
- [what-is-left-of-the-cost.md](what-is-left-of-the-cost.md): where an operation's time and a replica's memory go, and what did not help
- [the-path-stage-by-stage.md](the-path-stage-by-stage.md): each stage beside its limit, cheaper signatures in large batches, and why the cost did not fall to 0.6
- [no-stage-to-remove.md](no-stage-to-remove.md): a second try at that cost, what it gained, a dozen ideas that gained nothing, and where the misses are
- [from-admit-to-the-log.md](from-admit-to-the-log.md): parents as words of a bitmap, one record for each chain, and overlapping cache misses
- [memory-at-12-million.md](memory-at-12-million.md): where a replica's memory is, what grows, and what a backlog leaves behind
- [outside-the-heap.md](outside-the-heap.md): large arrays in mappings that the collector frees, what makes peaks, and signatures in assembly
- [step-and-threads.md](step-and-threads.md): the length of a step, and the number of threads
- [a-light-load.md](a-light-load.md): fewer steps, one thread and smaller caches when little comes, and what a hub does for its groups
- [what-a-wake-up-costs.md](what-a-wake-up-costs.md): batches in a small mesh, and the fixed costs of a phone's step and save
- [a-quiet-member.md](a-quiet-member.md): steps by the square root of the rate, and fewer frames on many links
- [links-at-peak.md](links-at-peak.md): entries and records made once for all links, and a hundred replicas on one machine
- [a-hundred-on-one-machine.md](a-hundred-on-one-machine.md): what a commit waited for on a full machine, and why one thread is quicker than two
- [a-full-disk.md](a-full-disk.md): what a replica says while it cannot save, and addresses across a long cut
- [author-and-enrol.md](author-and-enrol.md): authoring leaves the ledger, and tickets leave the node
- [smaller-node.md](smaller-node.md): the node's jobs go to types that own them
- [size.md](size.md): what could be deleted, and why the product is not 112,000 lines
- [what-a-list-owes.md](what-a-list-owes.md): how a replica remembers a backlog whose link has broken
- [no-allowance-for-a-backlog.md](no-allowance-for-a-backlog.md): only live traffic may be on its way, and a hub accounts for its debts before it fills a newcomer
- [scouting-for-an-honest-hub.md](scouting-for-an-honest-hub.md): a phone whose group is quiet asks one more hub after another
- [when-the-root-leads.md](when-the-root-leads.md): a group is unsynced once a write to the root has come by way of an outsider
- [synced-is-a-lease.md](synced-is-a-lease.md): `synced` expires by the clock, and a doubt holds only while its source may read
- [one-meaning-of-synced.md](one-meaning-of-synced.md): one set of what is missing, and when a replica says that it is synced
- [the-session-token.md](the-session-token.md): how a client's memory finds out a disk that has gone back
- [proved-readers.md](proved-readers.md): the owner names an export's reader, and the read-only token has no role
- [one-wire-version.md](one-wire-version.md): why builds no longer agree on features
- [the-floor.md](the-floor.md): the floor: a replica records what it lacks
- [one-rule-for-old-disks.md](one-rule-for-old-disks.md): only arrival or the owner ends a wait for what a folder had
- [keepers-at-the-peers.md](keepers-at-the-peers.md): how a restored device learns whom to ask
- [answering-for-whole-groups.md](answering-for-whole-groups.md): what a replica runs while it waits for one group
- [roll-call.md](roll-call.md): one roll call in place of the rounds and the doubt
- [stories-of-real-nodes.md](stories-of-real-nodes.md): a seeded search of faults and lies over real nodes

**What people use**

- [a-mirror-that-goes-on.md](a-mirror-that-goes-on.md): a mirror that maps every name, and outlasts its server's faults
- [command-line.md](command-line.md): one path, with or without `serve`
- [small-switches.md](small-switches.md): why a few switches of the commands and the tests are off
- [invites.md](invites.md): a ticket that works once
- [console.md](console.md): staying live, and letting a browser in
- [who-is-out-of-touch.md](who-is-out-of-touch.md): last contacts, and why a hub calls the other hubs for them
- [go-libraries.md](go-libraries.md): the `database/sql` driver and the phone bindings
- [typescript-client.md](typescript-client.md): the TypeScript client and the OpenAPI file
- [apps.md](apps.md): what building the volunteers' app decided: shared streams, overwritten writes, names and tickets
- [browser-replica.md](browser-replica.md): the engine in a Worker: tunnels, files, one thread and memory
- [browser-module.md](browser-module.md): rewriting the WebAssembly module, whose optimization took half of a browser's memory
- [phones-without-a-phone.md](phones-without-a-phone.md): Android without netlink, a paused app's port, and double taps
- [paying-for-a-briefing.md](paying-for-a-briefing.md): a ticket says how many it can pay for
- [proofreading.md](proofreading.md): proofreading a schema before it is signed
- [applying-does-no-more.md](applying-does-no-more.md): to apply a conflict's write is to do what it did, and no more
- [recounts-say-so.md](recounts-say-so.md): a recount has words of its own, and no trigger makes one
- [saved-rows.md](saved-rows.md): saving a row never changes a count
- [reading-files.md](reading-files.md): reading files as people save them

**Checking and measuring**

- [model.md](model.md): a second implementation to compare with
- [simulator.md](simulator.md): the seeded simulator, and planted bugs that show whether the checks can fail
- [sieges.md](sieges.md): liars of every known tactic beside one honest link, over 5,500 seeds
- [the-delay-under-attack.md](the-delay-under-attack.md): thirty receive windows overflow one downlink
- [checking-from-outside.md](checking-from-outside.md): a check that knows only the documents and the binary
- [the-manual.md](the-manual.md): halving the manual without losing a limit
- [first-check.md](first-check.md): its results on the first engine, and the bugs that it found there
- [review.md](review.md): the bugs that an independent review found
- [one-list-of-bugs.md](one-list-of-bugs.md): what counts as an open bug, and the reports that have no entry of their own
- [replaced-tests.md](replaced-tests.md): each fault test that was changed, and whether it is as strict
- [attacking-the-proofs.md](attacking-the-proofs.md): twelve proofs that a bug cannot be fixed, and what each left out
- [lost-finds.md](lost-finds.md): what is still known of the finds of a commit that never landed
- [tests-on-two-cores.md](tests-on-two-cores.md): where the time of the tests goes, and why the long ones need `LONG_TESTS`
- [first-benchmarks.md](first-benchmarks.md): what the first version measured, commit by commit
- [a-harsher-lab.md](a-harsher-lab.md): benchmarks that can show a collapse, and the second baseline
- [benchmark-oracle.md](benchmark-oracle.md): checking a benchmark's answers without the engine
- [lossy-link.md](lossy-link.md): a lossy link for 1,000 replicas on one machine
- [before-the-release.md](before-the-release.md): the changes up to the first release
- [slow-model-of-lives.md](slow-model-of-lives.md): the slow model of lives, and the attack on orphans
- [cost-of-rules-2.md](cost-of-rules-2.md): what rules 2, the journal and the floor cost a whole replica
