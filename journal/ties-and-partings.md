# Ties and partings: saying which lives are one row

**The problem.** Constraints judge each [life](lives.md) of a key by itself, while SQL sees one row. To keep the two in step, the writer added [ordinary writes](adjustments.md): a copy of the row's value to hold lives together,
and a delete to keep an old life out. Four open bugs came of that, and two of them had been caused by fixes. A copy outlasts a thief, or lapses and splits the row. A delete comes too late, or from a device that cannot know it is needed.

**The rule.** A writer says what it saw, and never copies a value. A *tie* says that some lives were one row: a life that yields is excused its own value while another of them shows a later one. A tie that is made as the row is removed also has the life go with those.
A *parting* says that a life was hidden when its key was used again, and by which constraint: once the schema has lost that constraint, the life stays hidden for as long as the constraint would have hidden it. So each value that a row shows is a person's, and has been judged.

| option for holding lives together | what happens |
| --- | --- |
| One copy for each later life's value, each anchored on that life's write | Still a copy. It shows a hidden life's value, and claims a `UNIQUE` value again. Not built |
| No ties: the fold asks whether a removal had seen both lives | Needs the graph for each cascade, at any depth and across groups. Not built |
| A tie makes its lives one life | Whoever may set one column could revive a life that another column hides. Not built |
| All of a tie's lives yield to the latest | A device that knows one life moves it and deletes the new parent, and the other life goes too. Not built |
| **Named lives yield, in named columns** | Chosen. The policies judge it as an update of those columns, which could hide or revive as much |

| option for keeping an old life out | what happens |
| --- | --- |
| The fold goes on judging every life by dropped constraints | Must leave out the deletes that came after the drop, so it is a second fold. Not built |
| An insert ends the hidden lives for good | Revoking a thief would not bring back what its cascade removed |
| The parting holds once any constraint above the table is lost | An unrelated migration between a theft and its revocation would strand the honest row. Not built |
| The parting names its constraints, and holds once one is lost. Whoever drops one overrules the partings from lives that show | Built. It [hid lives that had come back](bugs/fixed/late-parting-hides-shown-life.md) whenever the insert had not reached that device |
| **The parting names its constraints, and those go on judging that one life** | Chosen. Package conflict already works out single lives under any catalog |

**A wrong guess.** Any later value of a named life first made that life a leader. So an update of a row could excuse a hidden life, and add its count. Two of 400 stories of
`TestASavedWriteIsShownOrReplacedOrRemovedOrListed` showed that. Only a value that the tie can have seen now makes a leader.

A parted life was first judged under the insert's own catalog. That may have constraints which were dropped earlier, and which later writes had rightly ignored. One story in 1,000 showed that, so it is the last catalog to have the ground.

**Evidence.** `TestCrowdedHistoriesUnderRules3` has liars sign any ties and partings, and compares the rows and the conflicts with the slow model.
The searches of depots and of amounts, which know only what SQL showed, run under rules 2 and 3.

**What it costs.** Two fields of a change. Under rules 2, a request that needs a tie is refused. A key that has a tie or a parting has all its lives judged at each insert.
The loss of a ground judges again each table whose partings name it. From then on, each change that was made under an older catalog costs a look-up,
and has the partings below its row judged again. None of this was timed. The tables' format is as it was, since no earlier file has either field.
