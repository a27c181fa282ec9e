# Rules that every replica judges alike, and schemas that merge

The code is internal/schema (commit 56da460), and the outcome is specified in docs/schema.md. Only the chosen
option was built in each case below. The others were reasoned about, and the one comparison that has
numbers says how it was made.

## An evaluator of our own

Rules decide validity, so two builds that disagree once stay split for ever. SQLite's answers move with its
version, and include conversions between numbers and text. So rules have a small evaluator, with static
types: comparing TEXT with a number is a schema error, which removes affinity and float formatting altogether.

It is faster too. `Validate` and `Allows` together take 110 to 380 ns on the flood schema's changes, and
allocate nothing (`BenchmarkJudge`, on a busy Xeon). For a volunteer's update of an assignment they took 217 to 307 ns. A prepared SQLite
statement for the same tests, less the role and the types, took 3,360 to 3,670 ns in a throwaway benchmark beside it, which was not kept.
Compiling the flood schema takes 0.5 ms, so catalogs are not stored, and every merge starts from nothing.

`author()` would need a 64-byte string for each check. It may only be compared, and the comparison reads the
key's bytes. That costs some freedom (`instr(members, author())` is refused), and in return "the key is tied to the author" has a plain definition.

Checks: a test compares 17,443 random expressions with SQLite's answers, leaving out most parentheses so that
precedence is compared too. It found nothing. Fuzzing the same generator found one difference after 89 s:
SQLite's parser makes an INTEGER of `-(9223372036854775808)`. I had expected trouble in `substr`, `%` and `GLOB`, and not in a literal. The value is equal, so
it is documented, pinned by a test, and not copied; that literal left the generator, and 100 s more found nothing. The arm64 assembly of the package has no fused multiply-add. It was not run on arm64.

## WITH CHECK, when an update does not write the column

The flood schema needs `WITH CHECK (status <> 'assigned')` to pass for an update of the note alone, and a
rule may not read the stored status.

1. Treat the column as NULL, and pass unless false, like a `CHECK`. Simplest, and unsafe: `a < b` passes whenever one
   writes only `a`, writing NULL passes anything, and `x IS NOT NULL` refuses every update that leaves `x` alone.
2. Tie the clause's columns into a cell. Then a policy would change how columns merge, and policies can be replaced.
3. Refuse a term that is only partly written. Safe, but `status <> 'done' OR note <> ''` would refuse setting the status to `'open'`.
4. **Chosen.** Split at `AND`. Skip a term none of whose columns is written. Evaluate the rest with a fourth value,
   *unknown*, which `IS NULL` and `coalesce` cannot launder, and demand true.

Skipping has a trap of its own. With `WITH CHECK (owner = author())`, the usual way to say "my rows" elsewhere, a stranger could
edit the row by leaving `owner` alone. So terms about who is writing are never skipped. Likewise `NOT has_role(...)` is
refused, because writers choose which grants to cite; this also means that citing more never allows less, which the choice of grants for a write relies on.

## Concurrent schema changes

A version is a list of edits that name things by id, and a catalog is those edits replayed by depth and id. Nothing that a
version checked can be spoilt by a concurrent one: roles only go below, a `CHECK` ties only its own version's columns, and only new
tables get foreign keys (else two changes could each add half of a cycle). A test grows 60 random histories of clashing changes and holds ranks and cells fixed.

Two concurrent replacements of one policy:

- The later wins. One founder's tightening is silently lost.
- Both stay, one under a suffix, as for tables. Policies are alternatives, so *both* tightenings are lost.
- **Chosen:** a write must satisfy both, and a drop beats a replacement. It is also what the two barriers demand of a write that saw neither.

What a barrier demands of a concurrent write:

- Judge it in the barrier's own catalog. Then a table, role or policy from a concurrent change does not exist, and each
  needs a special case, in which honest work is cancelled or a rule is dodged.
- **Chosen:** judge it in the merge of the writer's catalog and the barrier's: "had you seen this too, could you have written that?" The
  only special case left is that an insert sets unknown columns to their defaults.

I first thought that this closed every gap. It does not. If two concurrent barriers each drop one of two policies that
both allow a write, a liar who cites the old schema passes each barrier through the other policy. At first the first change that descended
from both was made a barrier too, which left the gap open until a founder acted. Now a write is also judged under all the barriers that
it had not seen, together. The story `two-policies-dropped` failed before that. Only the last of these was built:

- A write relies on its first policy, as it does on its grants. Each barrier's verdict stays its own, but one founder who drops a
  redundant policy then cancels honest work that the other policy allows.
- Judge under each pair of barriers. Three overlapping policies get past that.
- Note, for each barrier, the writes from which it takes a policy, and join only those barriers. One founder can loosen `p` and drop `a`
  while another drops `p`, which took nothing from the write as that founder knew it.
- **Chosen:** all of them together. That verdict is no one barrier's, and a later barrier can lift it, so it cannot be kept in the log's notes.
  It is worked out again at each start, by reading the operations that are concurrent with a barrier that has a
  rival. A history with no concurrent policy changes reads nothing. One with a week-old proposal that met a rival reads that week at each start.

At first every schema change worked it all out again. The outside check made a history of 24,923 operations with about 100 policy changes, each concurrent
with nearly all of it, and the ledger took 14.9 s to add that in batches of 100. Judging only what a new change had not seen made it 5.4 s, about half of which
is each barrier's own search; a restart takes 1.1 s (one run each, on a busy machine). A policy change with an old past still holds up local writes while it is judged.

My first random test of this, a variation on the general one, passed with five of six faults planted in the code: its histories had so many
barriers that some one of them always cancelled the write. A generator of its own, with three policy changes, caught all five.

## Known limits

- Limits hold in each change's own past. Five concurrent changes that each add about 250 columns to one table would pass the 1,024 that an operation can
  number, and the table could take no more inserts. Only founders can do that.
- The cost limit bounds a rule's passes over a value, not its time: a founder who writes a `LIKE` pattern of thousands of bytes over an unbounded column makes large writes slow to check.
- Concurrent definitions of one policy print as one. If that one breaks a rule for new policies, `Diff` asks for it to be rewritten.
