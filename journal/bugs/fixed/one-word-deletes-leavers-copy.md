# one-word-deletes-leavers-copy: a device that had left a group deleted a value at once on one member's word

**Status:** fixed.

**Found by** a reading of the code for the mistake behind other losses.

**How it showed.** A member that had never fetched the value sent `Spare`, and the last copy went.

**Cause.** The word was taken for a copy.

**Fix.** [The rule](../../custody-of-values.md): the word begins a wait, during which each follower that the device meets is offered the value. At the end a linked member must still say so.

**Test.** `TestOneMembersWordDoesNotDeleteALeaversCopy`.

**Cost.** A leaver has its room back after `--erase-after`, and no longer at once.

**What failed, and wrong guesses.** A proof of possession would not help, since a liar can fetch a value and then delete it. A liar that stays unrevoked, and is the only follower met for the whole wait, still wins.

The first fix let a member's word that a value is unnamed stand for as long as the link did, so a leaver deleted the value of a row that had come back. That word now has a wait of its own, and is asked for at each sweep: `TestALeaverDoesNotGoByAnOldWordThatAValueIsUnnamed`.

**An independent try at breaking it.** Three runs of four replicas, with 409 restarts, cuts and pauses and changing caches and groups, one with d1b82ab3 as a peer; all 539 live values survived and all 146 deleted ones were erased. A keeper with a truncated file, and two newcomers after a drop, each still freed the last copy (damaged-keeper-frees-last-copy, newcomers-free-leavers-copy).
