# Handing a replaced device's rows over

[Heirs](heirs.md) have replaced this design. What it says of listing copies still holds for writes under rules 1 to 3.

## The problem

The handover was one event, at the join. A cut can move at any time after that, and each way of moving it had its own bug: a thief's value stayed in the copy, a correction outlasted a wider cut, a dismissal outlasted a correction, and a row that came back stayed with the lost key.

## The rule

For as long as it stays out, a revoked key has one successor: the first device to join with one of the inviter's tickets for that key. The inviter hands the key's rows to the successor once, at the join, before the successor can have written.
A handover is an ordinary write, and nothing undoes it. It copies the row, if the owner is in the primary key, or else the owner's cell. Every replica lists the copy for as long as that differs from what the other live writes give.
A dismissal holds only while those writes' verdicts, and the copy's corrections, are as its author saw them.

## What the rule found

| clause | bug |
| --- | --- |
| a *revoked* key | [failed-replace-leaves-ticket](bugs/fixed/failed-replace-leaves-ticket.md), [second-replace-feeds-first-successor](bugs/fixed/second-replace-feeds-first-successor.md) |
| *one* successor | [two-successors](bugs/fixed/two-successors.md) |
| what the live writes give | [revived-delete-misses-copy](bugs/fixed/revived-delete-misses-copy.md), [handover-undoes-delete](bugs/fixed/handover-undoes-delete.md), [handover-rewrites-whole-cell](bugs/fixed/handover-rewrites-whole-cell.md) |
| as its author saw them | [dismissed-copy-misses-wider-cut](bugs/fixed/dismissed-copy-misses-wider-cut.md) |

It was suspected that to apply the conflict of a copy with no original deletes the successor's later work. It does not: that is refused, since [corrected-copy-outlasts-wider-cut](bugs/fixed/corrected-copy-outlasts-wider-cut.md).

## The designs that lost

Only the first was built.

| design | why it lost |
| --- | --- |
| The inviter hands over again when it changes the cut | It [beat the successor's offline writes](bugs/fixed/repeated-handover-wipes-offline-count.md). So [a row that comes back](bugs/fixed/revived-row-stays-with-lost-key.md) still stays with the lost key |
| The inviter hands over whatever appears under the lost key | A stolen coordinator would insert rows for that key, and the inviter would sign them as its own. They would outlast the thief's revocation |
| It does so whenever it hears that the cut has moved | The same thief can move the cut |
| Whoever moves the cut hands over | Nothing in the database names the successor. A name or a grant's date could be a thief's |
| A second ticket voids the first | The second `replace` may fail, and the first ticket may be on its way to the volunteer |
