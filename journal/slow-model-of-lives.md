# The slow model of lives, and the attack on orphans

**The problem.** Lives were designed in a model in Python. That had no netting, groups, deferred keys or schema changes, and its author had attacked its rule for orphans alone.
In 6 of 80,000 thefts an honest amount was listed and not counted.

## What was built

`internal/testing/model` divides a key's writes among its lives, and plays each life from nothing. It was written from the rules, before the engine's fold could be read.
Two kinds of search use it.

| search | the writer | the judge |
| --- | --- | --- |
| `TestCrowdedHistories` | signs anything valid, under both rules, with revocations, schema changes and settlements | the model: rows, hashes and conflicts |
| the four in `amounts_test.go` | the real one, with several statements in a transaction, groups, deferred keys and added columns | what each writer's tables showed. Every amount is another power of 4 |

The fold of 01bbb39a agreed with the model on 100,000 fresh crowded histories, from seed 500000, in about two core-hours. They have no groups. Earlier builds ran about 80,000.
Three of those failed, all in listing conflicts, when a lazier census misread a row's history. That is fixed, and their seeds pass: 201248, 201902 and 202775.
Each of the writer's searches has passed 800 seeds, from 1000. One of them begins under rules 1, and raises the rules while devices are apart.

The judges of the writer found one fault, which is fixed. A transaction that added to a counter, deleted the row and entered it again left the addition out. A concurrent `REPLACE` then kept the old life, without that amount.

They are weaker than those in Python in one way: they do not run a second world without the thieves. They demand that an honest amount is counted only where no honest device deletes, in a table with no parent. Elsewhere it must be counted or listed.

## The six thefts

| how many | cause | closed by |
| --- | --- | --- |
| 2 | A thief revives a dead life by a `REPLACE`, and deletes or suspends the true life, which is no deeper. The update names only the dead one, so it is no orphan | more spare names |
| 1 | A thief's `REPLACE` names a life that the honest writer does not hold yet, and whose insert then resets the count | the same |
| 2 | An honest delete follows a thief's fast clock, and so beats a concurrent insert | nothing: rules 1 order those writes alike |
| 1 | An update sets a foreign key, and so may not name the true life, which a thief has hidden | nothing: naming it would revive stale inserts |

| option | result |
| --- | --- |
| An update is an orphan unless a named life was begun *before* it | Closes only the second kind. It changes the fold, and was left out |
| Always name the 16 latest lives | Not run. Every update of a key that is often used again would pay 128 bytes |
| Name spare lives whenever one that does not show is deeper, later or merely hidden, or one shows only by a `REPLACE` | Closes the first two kinds. But it made 2 new failures in 12,000: an update that must leave out the hidden true life now named a dead one, and was no orphan |
| **The same, but with no spare at all in an update that must leave a hidden life out** | Chosen. It changes only the writer |

On 40,000 fresh thefts, crowded onto one key, the first design had 27 failures, of which 4 lacked an honest amount. The chosen rule had 17, of which 1 did, and that one is the fast clock again.
In the others an honest amount shows that would not without the thieves. No amount was doubled, none of a thief's stayed, and every missing one was listed. The price is that 57% of the changes in those histories name several lives, where 43% did.
