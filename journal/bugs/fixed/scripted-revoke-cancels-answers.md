# scripted-revoke-cancels-answers: a plain `revoke` or `move` of a decider gave a confirmed task to someone else

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** A script on a device that was a moment behind printed a warning, and signed.

**Cause.** Only the dry run looked at seats.

**Fix.** The replica judges each revocation, move, withdrawal and proposal by its outcome. It refuses one that unseats a pair, or cancels or revives a witnessed decision, without `change_answers`. See [the rule](../../answers-stand.md).

**Test.** `TestAnActThatCouldChangeAnAnswerTakesAFlag`, and the script decisions.txtar.

**Cost.** Revoking a stolen decider takes `--yes`.
