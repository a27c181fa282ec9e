# What an app needs

## The problem

Someone tried to build the volunteers' app as a new user would, and could not ship it. A page could not reach the API, a seventh live query hung the
browser, devices had no names, and nobody learnt that a write was lost. So we built that app (`examples/field`, 444fd0a) on the public API alone, and
let it decide the calls. Unless a figure is given, the options that lost were reasoned about, and not built.

## A live query's order (e1d71cb)

A change was two multisets, so clients put new rows last. Giving each added row an index is not enough: with `ORDER BY` on a column that is not selected,
rows move while none is added. Reporting a moved row as removed and added would break every client that counts those. So a change also has `order`, runs
of the old rows followed by the added ones. One inserted row costs three runs, and a client applies it in two lines.

## Many queries, one connection (800c3fc, 8455bbe)

HTTP/2 would need TLS on loopback, and so a certificate. A WebSocket cannot carry the token in a header, and Node 20 has none built in. We took one
long response, with a second call to open and close subscriptions on it, which needs only `fetch`. Each subscription is a goroutine that blocks on
the shared writer, so nothing queues for a slow client, and the client keeps only each query's latest answer.

In Chromium, with 50 live queries that each write changes, the slowest of 200 writes took 106 ms, on a busy machine. The limit is now six *tabs*.

## Telling a writer that it was overwritten (f87a0a5)

1. **In the fold,** which sees each winner fall. But it does not know whose write that was without reading the log, a recount beats additions that
   were never winners, and the result would have to be stored for a reader who resumes. Every replica would pay, read or not.
2. **Polling each row's history.** A concurrent write may come three days later, so the polling never ends.
3. **In the change stream** (chosen). It remembers this device's last 2,048 row changes, looks up each new operation's keys, and on a match asks the graph whether
   the other author had seen ours. Each own write is asked about once for each column, so a liar cannot make more searches than we make writes.

It stores nothing, and a replay gives the same lines. It cost 1% of a replica's processor time (2 µs an operation; 10 replicas, 1,500 writes/s, one
profile), and only while a stream is open. The price is a second, small statement of which write wins, so a test holds it to the rows' histories.

We first thought that the winner's lift would show whether it had seen our write. It does not: a later clock gives the same order.

**Later, asking the graph was made cheaper.** This paragraph was written afterwards, from the commits. Neither change was measured apart, and it is not known what else was tried.
The stream works out from each operation's parents which of this device's writes it had seen, and searches its past only when that leaves doubt. That loop runs hundreds of times for each operation, so it now has no branch, and what a search
finds is remembered for the operation's descendants (177baf0). The search takes the oldest parent first (22b3be5). That is often the author's previous operation, so a few steps cross millions.

## Names (9cd9961)

The protocol makes a name a row, which whoever could make the grant may write. What was left to choose:

- **The name is written before its grant,** so that `after` with the grant's id covers both.
- **`tidewatch_grants` is a view.** Copying the name into each grant's row would be quadratic for a key with 80,000 grants that is renamed often.
- **A key is called by its highest grant's name.** Otherwise a stolen coordinator could rename a lead, by making it a volunteer.
- **Eight or more hex digits are never a name.** Otherwise a thief could name a puppet after its own key, and make `revoke` ambiguous.

## Tickets for several devices, and replacing a phone (0cdb973)

A ticket's one use was found in the history by the date of its grant ([invites.md](invites.md)). A ticket for n devices reserves n dates, so an
inviter that is restored from a backup still lets in no more than n. Voiding is only in the inviter's book, and a restore undoes it.

A replacement must answer assignments that name the old key. Making `author()` match either key would change validity, and let a revocation's
withdrawal give one identity to two devices. So the inviter rewrites the rows, with ordinary writes under its own rights, in each column that a policy compares with `author()`.

## The phone binding (0cdb973)

A method for each call had fallen behind the API within one version. `Call` and `Stream` now run the API's own handler in process, so it cannot again.

## The tutorial (819aa57)

Pasted as a whole, it printed 8 where the README said 12, ten times in ten: it read one device while the other was still starting. Its test had hidden that by
repeating reads until they matched. There was no way to say "wait until we have traded", so `sync` is that command, and the test now pastes everything at once.

## Rows from a file (93c82cf)

An operation holds 10,000 rows, so a large file cannot be one transaction. Dry runs of each batch would miss a key that comes in two batches. So every
row is first tried on one private copy of the tables, each as its own transaction, which also gives each error its line.

## A metered link, or a low battery

At first the only hint was `paused`, which stops a volunteer's writes from leaving too. The sync engine already had a leaf mode for a narrow uplink, so the
hint switches that on, and there is no second mechanism. In a simulated mesh of 20 replicas at 100 writes a second for 10 seconds, one replica relayed
1,236 operations as a usual member, and 37 as a leaf (`TestALeafIsAskedLastAndIsStillAPath`). It receives as much as before: only following fewer groups
changes that. Keeping fewer links would save more, but a device with few links is easier to cut off, so we did not build it.

Our first test counted pushes on three real replicas, and never saw one: a relay pushes only what seldom comes so few hops, which in a small network is nothing.

## Two tests that failed on a busy machine

- **A query after an import got `catching_up`.** The replica became ready only at its next step. That was the product's fault: an import now reviews readiness
  before it answers (b87d273). Without that line the test failed 124 times in 1,000 on a loaded machine, and with it never. Pinned to one core, it never failed either way.
- **The stolen phone's test threw in the browser.** We suspected the app. It was the harness, which could go on while the next document had no body yet. It now
  marks the old document, and waits for a loaded one without the mark. It had failed once in 12 runs on three busy cores, and then passed 40 of 40.

## The status of a starved replica

We gave a real replica a twentieth of one core, by stopping it for 190 ms in every 200, while its peer wrote large transactions. Its status said that the *link* was the limit,
and then did not answer for 30 seconds at a time. A process that is seldom run finds little work in each step, so no step overran; and the status waited for the
tables to show the whole log, so `waiting` was always 0. Now steps that wait for a processor count, by the pacer's own measure, and so does a fold that has lasted a second.
The status gives the tables one second. A save that is merely starved can still be taken for a slow disk, for two seconds.

## A first app from the documents alone

An independent check, from the documents and none of the source, built a tool library: two roles, loans that point at tools, a `UNIQUE` tag and a counter.
The README's commands did what it says, and the app worked in Chromium. These were in the way:

- **A row vanished, and its writer was not told.** Two devices gave one tag to two tools while apart. The loser's page said "In sync", and `fates()` said nothing.
  The guide's table of a write's stages looked complete, and lacked this one. It now has it, with a live query of `tidewatch_hidden`.
  Our first query picked this device's rows with `tidewatch_author`, and showed nothing, since that is NULL for a hidden row. The row must name its writer.
  A line in `fates()` would be better, and was built later: the stream now matches operations by their `UNIQUE` values as well as by primary key.
- **The guide named `invite` without its arguments, and `transaction` not at all.** A wrong guess got "cannot unmarshal string into Go value of type
  api.inviteRequest". The guide now shows both calls, and the API says which field has which JSON type, and which belongs there.
- **The guide's notice read "update tools (3528245538036354)",** since a summary names a row by its key. The guide now shows what `explain` returns.
- **`serve --listen ... &` followed at once by `invite` made a dead ticket.** `invite` opened the folder first, and chose a port that `serve` then did not use.
  It says so in its last line, which a script does not read. `invite` now leaves the folder to a starting `serve` for a second, and `serve` warns if it has moved away from open tickets.
  Having `serve` listen on the old port too would be surer, but would open a port that its user did not ask for.
