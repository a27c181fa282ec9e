# Rerunning a live query only when a page that it read has changed

## The problem

At the peak some row changes in every commit, twenty times a second. A live query may be any SELECT, and must
not be rerun for every change in the database.

## Options

1. **Rerun after every commit.** The baseline: 100% of queries a commit.
2. **By table**, from SQLite's authorizer. Only reasoned about. At the peak every table changes in every
   commit, so this is the baseline again.
3. **By predicate, or by keeping the result up to date incrementally.** Only reasoned about. It is exact, but
   needs a second SQL engine, and would cover only some queries.
4. **By the pages that the query read.** Built (2cc8d55, 0453649), and chosen. A query is a function of those
   pages, whatever its joins and subqueries, and the page store knows when each last changed.

`BenchmarkLiveQueries` (1cfead4) holds 36,000 rows and a query of 50 rows on each of 600 groups, and commits
100 updates at a time, Zipf 1.1 over groups and rows. It checks that no query which was called fresh has
changed. One run, of 20 commits:

| | share of the queries, each commit |
| --- | --- |
| rerun under 1 or 2 (by construction) | 100% |
| rerun under 4 | 28.7% |
| whose result really changed | 7.6% |

Asking costs 21 ns, and a rerun 35 µs. A change to another table makes nothing stale.

The gap between 28.7 and 7.6 was not taken apart. Two causes are certain: neighbouring groups share a leaf,
and a table without rowids keeps some rows in its inner pages, which many queries pass through. Inserts, which
the benchmark lacks, add splits of inner pages. So a rerun must still compare results before it reports a change.

## What had to be right

- **SQLite's cache hides reads.** It is emptied whenever a connection is attached. The 35 µs includes that.
- **The first page changes at every commit,** as it holds SQLite's change counter. It is left out of the set.
  All else in it is the schema, which a snapshot identifies by a number of its own: SQLite's cookie would not
  do, since a past view and the writer can reach the same cookie with different schemas.
- A query that makes over 4,096 page reads counts as having read everything, so that a set stays small.
- A query that asks for the time or for random values is not rerun on that account.
