# done-task-hides-answers: no screen showed a done task's answers or photos

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** A volunteer refused a task and added a photo while offline, and the coordinator marked it done meanwhile. Neither could see the refusal or the photo.

**Cause.** Answers and photos were drawn only on the cards of open tasks.

**Fix.** "Done lately" says how many declined each task, and opens its answers and photos. A volunteer has that list too, for their own tasks.

**Test.** `TestADoneTaskShowsItsAnswersAndPhotos`, in e2e/field.

**Cost.** None.

**An independent try at breaking it.** A cancelled task beyond the first five, whose refusal arrived while its sheet was open, with groups; both phones showed the refusal. Photos were not tried.
