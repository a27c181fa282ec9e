# Nothing cancels a witnessed decision unless it is forced

**The problem.** At b0b9117f five ways changed answers with no `--force`: two repairs by `appoint`, the remedy that it named for a third, a scripted `revoke`, and a restored appointer.
Each act was guarded by what it was asked to do. None looked at what it cancelled.

**The rule.** The replica judges each revocation, move, withdrawal and proposal by its staged outcome, under the lock that commits it. Without `change_answers`, it refuses one that cancels a witnessed decision or its witness's row,
revives a witnessed decision, or unseats a pair. A handover's own revocations meet the same test, with `--force` for the flag. A repair cuts only the doomed operations' grant, and keeps each branch's last good operation.

| question | options | chosen, and why |
| --- | --- | --- |
| How the guard finds decisions | An audit of the log, or the changed operations and the tables | The second. An audit reads the whole log, and would do so under the lock, on a device that otherwise never needs one |
| Why a seat counts | Refuse only what cancels something here | A revoker that is a moment behind cancels answers that it has never seen |
| A revived decision that has no witness | Refuse, or warn | Warn. It halts the group, changes no answer, and `appoint` mends that |
| The flag on the command line | A new one, or `--yes` | `--yes`, as for bystanders. A person at a terminal sees the warning, and is asked |
| Which cancelled terms count | All, none, or those whose decider's grant stands | The last. With all, a revoked thief's term would name its own devices as voters, and its number could use up the range. A term counts only if its number is the next |
| When a restored device votes again | Once it has met the others, or in the next term | The next term. Meeting a peer proves nothing of what that peer has seen, and the term is a condition that the log shows |

**A wrong guess.** After one of two superiors has forced a handover, the mending was expected to need `--force` too. It does not: the forced handover's fence has cancelled the other side already.

**What is left.** A revoker who has not heard of a term cannot know that it unseats someone, so [the group halts instead](unheard-terms.md). A disk that is rolled back unnoticed still votes. Two of three cannot survive that.
