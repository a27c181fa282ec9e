# An encrypted folder

## The problem

`strings ops.log` showed medical notes, and the device's key lay beside them. A stolen laptop gave away both.

## The mode

The log appends within a sector, so each append rewrites saved bytes. An earlier study found that a wide-block cipher over 4 KiB lost saved writes in 440 of 1,000 simulated power cuts, and XTS in none.
XTS changes only the 16-byte blocks that changed. `store/crypt` uses `golang.org/x/crypto/xts`, and its own search of 1,000 stories with four power cuts each loses nothing.

**No header.** The study gave each file a nonce in a header. That was rejected by argument, and not built:

- One bad sector would lose a whole file. The journal keeps its two copies in one file precisely so that no sector can.
- A header of 512 bytes puts every page across two of the disk's. One of 4 KiB doubles a small value's file.
- After a failed fsync a header reads back and is not on the disk, while its file's owner rewrites only its own bytes.

Files are renamed, so a name cannot be the tweak either. The folder's few dozen files therefore share one key, and equal blocks at equal offsets look equal, as in two snapshots of any XTS disk.
Values are many, and a thief can choose their contents. Their names begin with a hash that no rename changes, so each gets a key of its own.

**Sizes.** A file is stored a sector longer than its contents. A write puts whole sectors first and then sets the size, so a cut between the two looks like an ordinary torn write.

**One kind of secret.** A keystore's key goes through Argon2id like a passphrase. That wastes 0.1 s at a start, and saves a second path.

**Unlocking is for the process.** Eight public calls take a folder's path, and so do `database/sql` and the phones' binding. A table of unlocked keys left all their signatures alone.

**Encrypting a used folder** copies every file, writes the key file, and renames the copies. Converting in place would need no spare room, but would need a record of which sectors were done.
A file that is not known to be the replica's stops the conversion: to encrypt it would ruin a user's file, and to skip it would ruin a file of ours that the list had missed.

## The searches

`DISKTEST_ENCRYPTED=1` puts the cipher under every test's disk, and faults then act on the stored bytes. All searches for crashes alone passed unchanged: those of the log, the journal, the pages, the tables, the replica, the node and the stories. Nine other tests failed.

| test | cause | outcome |
| --- | --- | --- |
| `TestAFailedReadOfTheLogIsNeverTakenForAnAnswer` | an append now reads its first sector, so a passing fault of a read failed a save | fixed: that read is tried again |
| five tests of one bad bit in the log, and one in the journal | the bit spoils 16 bytes, and the log can correct only one bit of a header | five fail alike on a plain disk that spoils 16 bytes, and the sixth does once its injected error is taken out |
| `TestOwnOperationsAreSalvagedOnANearlyFullDisk` | it gives exactly the room that plain files need | it passes with 1,024 bytes more |
| `TestDamageIsFoundAndWhatPrecedesItIsKept` | the 16 bytes reached back into the segment before | the damage is found all the same |

Those eight were at first left out, in the belief that any block cipher must fail them. That was wrong, and so was the cause in the table: the log corrects no bits. The 16 bytes reached into the *next* record.
All eight now pass as they were written:

| change | mends | costs |
| --- | --- | --- |
| in an encrypted folder, a frame of the log is padded to 16 bytes | five | 8 bytes a frame |
| so is a commit of the journal | one | the same |
| a value's label has 208 bytes | one | 10 bytes a value |
| a file is stored a block longer than its contents, and not a sector | one | nothing |

`TestAnEncryptedFolderIsMendedAfterABadBitInAnyFile` covers bad bits on real folders with a peer.

## The cost

| one call, on a busy server | plain | encrypted |
| --- | --- | --- |
| append 200 bytes | 0.6 µs | 10.6 µs |
| read 4 KiB | 0.7 µs | 18.5 µs |
| write 1 MiB | 0.17 ms | 5.3 ms |

That is 200 MB/s, where the processor's AES could do several GB/s. The library encrypts one block at a time, and XORs byte by byte. A faster XTS would be cryptography of our own, so it was not tried.

| processor time for each operation, µs | plain | encrypted |
| --- | --- | --- |
| three replicas at 500 writes a second, side by side | 513, 509, 476 | 546, 569, 533 |
| a first download of 300,000, alternately | 70, 66, 64 | 74, 86, 85 |

With the padding, three replicas at 2,000 writes a second took 220, 221 and 197 µs plain, and 235, 233 and 210 encrypted, side by side.

The first encrypted runs of `field` reported every write lost. The lab's checker had opened the log without the key. It now unlocks the folder, and the runs above passed its checks.

## As last measured

Encryption adds some processor time, and makes a start slower. These are three runs each on a busy x86 server. Any benchmark of [the lab](../docs/benchmarks.md) encrypts its replicas if `TIDEWATCH_PASSPHRASE_FILE` is set.

| | plain | encrypted |
| --- | --- | --- |
| processor time for each operation, `bench field --nodes 3 --liars 0 --rate 2000 --history 20000` | 197 to 221 µs | 210 to 235 µs |
| the same in a first download, `bench history --history 300000` | 64 to 70 µs | 74 to 86 µs |
| a restart after that download | 0.5 to 1.2 s | 1.2 to 1.7 s |
| unlocking | | 0.1 s and 64 MiB |
