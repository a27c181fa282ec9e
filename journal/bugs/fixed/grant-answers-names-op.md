# grant-answers-names-op: the answer to a named grant in a group had the name's operation

**Status:** fixed.

**Found by.** An independent check of the API.

**How it showed.** `explain` of the answer's `op` had no grants, and `POST /v1/acceptances` answered 404.

**Cause.** Under rules 2 the grant is in the root, and the name follows it in the group. `op` was the last operation.

**Fix.** `op` is the last operation that made grants, on a retry too. `ops` has them all.

**Test.** `TestANamedGrantInAGroupAnswersWithTheGrantsOperation`, in internal/node.

**Cost.** To wait for the name on another replica, give `ops` as `after`.

A proposal's answer has no `group` for such a grant because it is made in the root. That is as documented.

**An independent try at breaking it.** Three named grants in three groups in one call, retried after a kill; `op` was the grants' operation both times.
