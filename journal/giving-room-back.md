# Giving back the room of deleted values

## The problem

After 30 MB of values had been written and deleted, a folder had 132 MB. The log must keep its 30. The rest was in `tables.db`, for four reasons, and mending any three leaves most of it there.

| where the bytes stayed | what is done now |
| --- | --- |
| A deleted row's merge state kept its values, in case the delete was cancelled | It leaves out any value over 128 bytes, and reads that from the log if the row comes back |
| The tree of merge states merged its oldest run only once enough new bytes had come, and a shrunken state has few | An entry says how many bytes it frees, and those count as new ones |
| SQLite's free pages kept their slots | A checkpoint lets go of them |
| The file was cut only at its last used slot | If two thirds of it are free, a second checkpoint moves the last pages down and cuts it |

A fifth showed only in a real replica: the snapshot that an idle replica shows was older than its checkpoint, and held every slot that the checkpoint had freed. The replica now shows the checkpoint's snapshot.

## Options not built

SQLite's `auto_vacuum` keeps a map of pointers that every split would have to write. Punching holes in the file leaves its length as it is, which is what a copy or a backup sees, and not every system has it.
Moving pages inside one checkpoint, below the writer, would make every reader hold a reference to each slot that it reads.

## Result

Sixty values of 500 KB were inserted and deleted through the command line. The released build left a folder of 135.4 MB, and this one 31.7 MB, of which 30 are the log.
The five changes were not timed or sized apart, since none gains much alone.

## Limits

A row that only a cascade hides keeps its values. So does a row that was first written under rules 1, since the writer of those rules reads the values of deleted rows.
A file in which a third or more is still in use does not shrink, but uses its free slots again.
