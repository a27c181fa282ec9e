# Proofreading a schema before it is signed

**The problem.** SQLite takes any words for a type, and any character outside ASCII for a letter. So `n INTEGER COUNTER` was an ordinary column, in which +2 and +4 made 4. A pasted `n COUNTER` with a no-break space was
one name with no type, `DEFAULT ‘open’` stored the quotes, and a file with CR line ends was one long comment. All four loaded without a word.

| option | outcome |
| --- | --- |
| Change the grammar | Rejected. Signed schemas would change their meaning, or become invalid |
| Mend the text before signing | Rejected. `INTEGER COUNTER` may be a missing comma, and what the founder signs should be what the founder wrote |
| Warn | Rejected. `database/sql` has no place for a warning, and the counts are lost all the same |
| **Refuse on the founder's device, with the line and the cause** | Chosen: `sandbox/proofread.go` and `schema/nearcounter.go` |

Characters are judged by their Unicode classes, and not from a list: spaces, invisible characters, quotation marks, punctuation and mathematical signs. Letters of any script, `°` and the Catalan `·` pass, and so does a joiner within a Persian word.
A type is refused if one of its words is `COUNT`, contains `COUNTER`, or is one slip of typing from it. The first build had the test of characters in package `schema`, and the test of the architecture refused that: no code beside the rules of validity may read Unicode's tables, which change between releases.
Strings, quoted names and comments may hold anything, so a no-break space inside a string is kept as it is.

What the schema already has may be repeated. Otherwise a database that was founded with a slip could not give its own printed schema to `migrate`, nor run its `CREATE TABLE IF NOT EXISTS` at each start.

Scripts needed one more change. They are cut into statements before the schema's parser sees them, and that dropped comments, with whatever a comment had swallowed. Such a comment now stays with the next statement, which is refused.

A sample schema was saved in 24 other ways, and each was given to `init`, `migrate` and `sql`. Eleven loaded as the original did. The others were refused, but for an empty script, which does nothing.
