# Opening a list without comparing every tip

The landmarks of this entry are now called checkpoints.

## The problem

Every new link must find where the reader's history and the sender's part. The first design compared the tips of the authors' chains
with a sketch and, when too many differed, cut both logs at a depth and sketched the cuts ([finding-the-difference.md](finding-the-difference.md)).
It was exact, and it had three faults.

- Each side read the ids of all 40,000 tips for every link, 10 ms when warm and 90 to 180 ms when not, even if nothing differed.
- It took 900 lines, six messages, and state for each author on each link.
- Depth counts within one partition, so one cut cannot serve a link that covers 600.

## The options

Only the last was built.

- **Keep the sketch, and cut each partition at its own depth.** The landmarks that choose a depth would be needed for each partition.
- **Always list the tips.** Exact and short to write, but 400 KB at 40,000 authors, which a cold lossy link takes six round trips to carry.
- **Guess, check the guess, and list the tips if it was wrong.** A write descends from all that its author had, so a reader that holds one operation
  of a list holds nearly all that is before it. Landmarks find that place, much as Git's negotiation does. The sender then lists from a little
  before it, and ends the backlog with those of its heads that it has not listed. Whoever holds the heads holds everything, so a wrong guess
  cannot go unnoticed: it shows as a missing parent.

The first design rejected guessing because blame rested on every parent's being listed or held. Blame no longer does: a missing parent is only a reason to
ask again. A reader with at most 1,024 chains sends its tips at once, since that is small, takes one round trip, and is right for a phone whose root is current and
whose group is not.

## The price

- A list that was opened by a guess skips nothing after its start, at about six bytes an entry.
- Nothing is acknowledged on a link until its list has first reached the sender's end.
