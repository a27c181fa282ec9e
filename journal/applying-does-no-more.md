# To apply a write is to do what it did, and no more

## The problem

A settlement made a stranded or barred write again, as if it were new. On real processes of b0b9117f that erased later additions, deleted children that the write had moved, and ran triggers twice.
Three more bugs lost an applied write: to a slow clock, to a withdrawal, and to a move of a cut.

## The rule

No trigger runs. Whatever could beat another's write is dated as the write: a copy of its values, a recount, a delete, and the whole of a barred write that goes back to its own row.
A delete is refused if it would now take a later insert, or a child that it did not take. An applied write is live for cuts and dry runs, and is listed again unless its remover's tables showed it.
Only writers and the list change, so the rule needs no rules number.

## The options

| option | why it lost |
| --- | --- |
| Date only the applications that recount | A barred addition that is applied after a later recount would count twice, so the order of the settlements would decide the total |
| Date a stranded recount as its write, too | Its new row is usually younger than the write, so the recount would have no effect. It goes just behind that row's insert and last recount |
| Date a stranded addition as its write | The recount by which a row is renamed would swallow it |
| Refuse a recount while later additions show | That is the usual case in a row that is in use, and says nothing of the additions that are on their way |
| Settle a barred operation whole | A person may want only some of its changes, and a delete could still take children that came later |
| Date every copy at the start of time | Two devices that apply different writes of one row would lose the order of those writes |

An application is deeper than any write, so it also beats the later writes of its own millisecond. A recount therefore includes those that are here.
It includes other later additions too if an earlier addition of the same row was applied after them, since the recount must follow that application. One of those that is still on its way is then replaced.

At first a stranded recount could be applied while an earlier count of its row was still listed. [Two settlers then misordered them](bugs/fixed/two-settlers-misorder-stranded-recount.md), so the earlier one must be settled first.

## The cost

No `RAISE` checks a settlement. A barred value no longer beats a later edit. A barred delete can be refused, and the error says what to do.
