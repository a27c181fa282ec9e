# regrant-stays-overruled: a member who was granted a role again by a granter who had not been renewed never synced

**Status:** fixed.

**Found by.** An independent check of membership, on real processes.

**How it showed.** In a database that began under rules 1, the grant was answered and listed as live. Its holder could read nothing new.

**Cause.** Such a granter can grant only in its group, and a revocation in the root overrules every grant in a group with the same key, role and scope.

**Fix.** The grant is refused. The error says to have a superior make it, or to top the granter up first.

**Test.** `TestAGrantThatARevocationInTheRootWouldOverruleIsRefused`, in internal/node.

**Cost.** A granter who has not heard of the revocation can still make such a grant. A grant in the root mends that.
