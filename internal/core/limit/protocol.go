// Package limit gathers the system's bounds, but for lesser ones that one package keeps to itself.
//
// The limits in protocol.go decide what is valid. Every replica must agree on
// them for ever, so changing one needs a new rules number. The quotas in
// the other files are local: they may delay an operation, and never judge it.
package limit

import "math"

// Rules is the highest rules number that this build implements.
const Rules = 4

// Operations.
const (
	OpBytes  = 1 << 20       // one encoded operation, signatures included
	Parents  = 1024          // parents of one operation
	Uses     = 64            // grants that one operation uses
	Founders = 16            // founder keys, and so co-signatures
	Time     = math.MaxInt64 // any claimed time, in Unix milliseconds

	KeyBranches  = 4               // of one key in one partition: one more suspends it, and a cut keeps no more
	ProofHeaders = 2 * KeyBranches // signed headers in a proof

	NamedBranches = 4 * KeyBranches // of one key, that the revocations and withdrawals on a branch with an allowance may name
)

// Bodies.
const (
	Changes     = 10_000    // row changes in one operation
	Grants      = 4096      // grants made, or revoked, by one operation
	Marks       = 8192      // marks in a revocation or a schema change
	Spares      = 16384     // operations that a schema change lists as spared
	Aliases     = 16384     // entries in a revocation's list of aliases
	NameBytes   = 128       // a role, scope, table or column name
	ValueBytes  = 512 << 10 // one TEXT or BLOB
	RowBytes    = 4 << 20   // shared equally by a table's TEXT and BLOB columns outside the key
	SchemaBytes = 256 << 10 // the text in a genesis or a schema change
	Tables      = 4096      // a table's number is below this
	Columns     = 1024      // a column's number is below this
	KeyBytes    = 1024      // the TEXT and BLOB values of a primary key together, and each value in a foreign key or an index
	KeyColumns  = 16        // columns in a primary key
	Anchors     = 128       // anchors of one change on single writes
	AllAnchors  = 1 << 16   // anchors of one change, with those on authors
	Lives       = 128       // lives that one change names

	CauseAlternatives = 16      // alternatives in an insert's cause
	CauseTerms        = 256     // terms in one of those
	BodyTerms         = 1 << 17 // terms in all the causes of one operation
	References        = 1024    // foreign keys in one change's list of references. Rules 1 and 2 allow TableParts
	ReferenceDots     = 128     // dots in what a change names for one foreign key
	EndsDots          = 4096    // dots in what an insert ends
)

// Costs, in bytes of an allowance. An operation also pays for its body, and 1 for each parent.
const (
	OpCost         = 200    // every operation
	ChangeCost     = 32     // each row change
	EndingCost     = 32     // each dot in what an insert ends, and each term of its cause
	GrantCost      = 200    // each grant that is made or revoked
	RevocationCost = 16_000 // a revocation or a withdrawal
	HidingCost     = 2000   // an operation with changes that can hide other rows
)

// MembershipWeight is how many times a byte counts if the membership counter pays for it, since every device stores that byte.
const MembershipWeight = 128

// Schemas. Each is judged in the catalog of a schema change's own past, so
// concurrent changes can add up to more: hence the room below Tables and Columns.
const (
	IdentifierBytes  = 128  // a name in a schema
	NumberBytes      = 64   // a numeric literal, with its sign
	SchemaTables     = 1000 // tables
	SchemaRoles      = 256  // roles, founder included
	TableColumns     = 250  // columns of one table
	TableParts       = 64   // foreign keys, indexes and policies of one table, each
	RuleNesting      = 32   // parentheses, CASEs, NOTs and signs inside one another
	RuleHeight       = 200  // operators chained or nested in one rule
	StoredHeight     = 64   // the same in a generated column or an index, with the generated columns that it reads
	JSONPathSteps    = 64   // names and places in the path that a JSON function is given
	ShortSearchBytes = 16   // a generated column may search or trim two longer values only if they are texts
	RuleCost         = 8192 // tokens and pattern bytes in all of one table's rules
)
