# Converging after nested forks

**The problem.** Under `equivocate --style nested`, each attacked replica builds on a tree of its own before the proof reaches it. All the others must then take
over 30,000 operations that they know to be cancelled. That is within the bound on storage, but at e1149f2 a hundred replicas had not agreed 40 s after the last write, with 2 colluders or with 10.
The outside check found the same with three replicas. No one mechanism was to blame.

## What was wrong

| fault | cure | commit |
| --- | --- | --- |
| Admitting an operation of a forked key took time in proportion to its branches | It no longer lists them | 4b6f443 |
| Every link listed the cancelled operations. They outgrew the memory for those set aside, so most were verified, dropped and fetched again | Lists leave out a large set of cancelled ancestors, and readers fetch it backwards, once | 8c7359b |
| Links that lacked different ancestors took turns | They walk side by side | 8c7359b |
| An answer was admitted in one piece, and its signatures were checked on the way down and again on the way up | It is admitted in slices, each checked once | bef32b4 |
| A parent that was left out counted as a wrong guess at the list's start, so the list was opened again | Only a parent of a chain that has not forked counts so | f172090 |
| Each of a reader's tips made the sender sort all 9,000 of its own: 10% of a replica's processor time | Eight branches of a chain are named and compared | f172090 |
| A forked key's operation goes straight to the log, and a device that was writing admitted 128 of those for each fsync | A save admits them for 50 ms | f172090 |
| A walk served the latest ancestors first | See below | f172090 |

The last but one showed only in real processes, because a simulated save admits 2,048 at once. On 12 replicas and 3 cores, with 10 colluders, each replica took about 1,800 operations a second before
it and the one above it were cured, and 2,500 after. The honest p99 went from 19.6 s to 13.9, in single runs.

## Two more attacks

Leaving ancestors off the lists invites new attacks, so the simulator has two more styles. `buried` hides one long chain under each link's only operation. `dripped` has a carrier who never forks bring in
a chain in 195 pieces, each just too long to be listed.

`dripped` did not converge in 60 s. **A wrong guess:** that a replica was stuck. A dump of each link showed it taking one piece every second and a half. One link asked for all 150 gaps that it knew of,
and was sent the *latest* 900 ancestors, which cannot be admitted. While it worked its way down, another link fetched the first piece. That settled the head of both lists, and the long walk was thrown away.

| option | result |
| --- | --- |
| A walk goes down only for its own head. Later gaps ride on its first request, and are taken if they come whole. The sender serves the earliest first | Chosen. 12 simulated replicas agreed 6 s after the last write |
| The same, with two thirds of an answer for the later gaps, even if that cuts one in half | 80 requests for 80 pieces. Taking only whole ones needs 41 |
| The reader names what it holds of the chain, as in Git | Not built. It would save up to half of the bytes, but changes a message |
| Operations that are set aside wait on disk | Not built. Every link would still list every one by its id, which costs more than the operations do |

Writing these tests found two faults with a record whose parents had been set aside and dropped. Its branches were not counted against the parent rule (b074194), and the code that punishes too many would have panicked (f172090).

## Results

On 100 replicas and 32 cores at f172090, one run each, both `ok`:

| colluders | `ops_stored` | `converge_s` | `p99_ms` |
| --- | --- | --- | --- |
| 2 | 30,783 | 0.83 | 12,800 |
| 10 | 32,396 | 1.42 | 18,600 |

The outside check's worst round went from 32.9 s to 2.5. A simulated replica that joins after any of the three attacks takes 6 to 25 s, whether or not its peers have restarted and forgotten what to leave out.

## What is left

Honest writes wait while the cancelled operations that they descend from are fetched. One chain comes over one link, 256 KiB for each round trip, which is about 2,000 operations a second on field links.
So an attack that ends with the last write, and has got in much more than 50,000 operations, can still take over 30 s. Keeping two requests open would be the next step.

By the code, and not yet by a test, a member who lies can do worse to its own peers. Other links leave a walk alone for as long as it brings 128 KiB a second, so a liar that is asked first could stretch
one chain of 50,000 operations to about two minutes. A higher rate would have every link of a phone fetch the same chain. The cure is to try a second link, and keep the faster.

The backward fetch has since been replaced: see [branch-flood](bugs/fixed/branch-flood.md), [slow-ancestors](bugs/fixed/slow-ancestors.md) and [cancelled-hops](bugs/fixed/cancelled-hops.md).

## Silent links and the quorum

`bench hostile` missed its bar of twice the calm p99, and the whole tail was in the attack's first two seconds. **A wrong guess:** that thirty receive windows opening at once filled the downlink.
Thirty peers that sent 0.8 MB in all gave the same 630 to 680 ms. A member's new link was presumed to be prompt, so for a second each operation waited for two thirds of links that list nothing.
A link now counts only once it has proved prompt (a8454b6), and the same thirty peers give 300 to 330 ms in those seconds.
With all fifteen attacks, on 3 cores of a busy machine, two runs gave 487 and 452 ms against 449 and 290 when calm, and memory grew by 49 and 48 MB. One with 6 replicas gave 563 against 278, while the disk stalled.
