# When the root leads

**The problem.** A hub enters a task in the north and then renames a shelter in the root. The new name can reach the north by way of the south, without the task. Two phones of the north then vouched for each other.
The root's write has a trace of its author's last operation. The trace does not name that operation's group, and leads to no earlier one.

**The rule.** A list is in the order of admitting, so a source that follows a group and is whole there brings the group's writes first. If any other link or file brings a root write that has a trace, and whose author may write in a followed group, the root has a *lead* on that group.
The replica is then not synced there, and its `Standing` says that it waits there, ahead of the write's entry. So a neighbour that gets the write from it has the same lead. Leads are saved before the write is.

A lead ends when the traced operation is in the group, when the author may no longer write there, or when a level follower without a lead has saved the same writes. A hub has no leads, so any hub ends them, and a device that is level with a hub makes none. So does `--give-up-lost-work`.

| option | why not |
| --- | --- |
| Name the group in the trace | It needs new rules, tells outsiders where the author wrote, and covers only the last write. A coordinator who writes in the north, the south and the root would leave the north unmarked |
| Doubt every trace that leads to nothing here | A hub's traces mostly lead to other groups, so no phone would ever be synced |
| Probe the peers after each such write | It costs a round trip on every link for every write to the root, and the peer's answer can precede its own look at the write |
| Make the lead a doubt of the floor's | Doubts are made a review later, and the neighbour has had the entry by then. They also raise an alert, and go to newcomers |
| Have hubs keep leads, and tell their phones | One laptop with the scope `*` that hands a root write to an outsider and then sinks would unsettle every group on every device |
| Have hubs keep leads to themselves | It marks only the first hub. A hub that is behind is often told first by a phone, and each lead would cost it an fsync |

**A wrong guess.** At first a device made a lead even while it was level with a hub, since the hub would soon end it. But an outsider is often a millisecond ahead of the hub, and the end takes a save at the hub and a review. An independent check found [healthy phones unsynced](bugs/fixed/healthy-phones-flap-unsynced.md).

The first build also worked out the waiting groups anew for each group of each write. With 270 groups that took 45 s, and `TestTwoMembersOfManyGroupsTradeThemAll`, a long test, failed.

**What it costs.** A hub pays one comparison for each operation. A phone pays a look at its links for each write to the root. Where no hub can be reached, a group can stay unsynced though the author's last write was elsewhere: the phone gets the same bytes in both cases.
A phone that has no hub of its own, and hears the root sooner from an outsider than from its fellows, is unsynced for a second or so after each such write.
The wire did not change. An earlier build keeps no leads, and so ends its neighbour's.

**What is left** is [a hub that lacks the write too](bugs/root-ahead-says-synced.md).
