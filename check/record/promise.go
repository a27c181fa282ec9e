package record

// A Promise is one line of the table in the check's README.md.
type Promise string

// Promises lists them all.
var Promises = []Promise{
	Saved, Acknowledged, SameTables, SameHash, NothingBad, ValidTaken, Revoked, Causal,
	OwnWrites, NeverBack, LiveQueries, PastViews, Constraints, Once, Refused, CatchesUp,
	FullDisk, MembersOnly, DryRuns, Tickets, Exports, Private, Suspension, Allowances,
	Groups, SQLRules, LibSQL, WriteFate, Upgrades, Recovers, Converges,
}

const (
	Saved        Promise = "saved"
	Acknowledged Promise = "acknowledged"
	SameTables   Promise = "same-tables"
	SameHash     Promise = "same-hash"
	NothingBad   Promise = "nothing-bad"
	ValidTaken   Promise = "valid-taken"
	Revoked      Promise = "revoked"
	Causal       Promise = "causal"
	OwnWrites    Promise = "own-writes"
	NeverBack    Promise = "never-back"
	LiveQueries  Promise = "live-queries"
	PastViews    Promise = "past-views"
	Constraints  Promise = "constraints"
	Once         Promise = "once"
	Refused      Promise = "refused"
	CatchesUp    Promise = "catches-up"
	FullDisk     Promise = "full-disk"
	MembersOnly  Promise = "members-only"
	DryRuns      Promise = "dry-runs"
	Tickets      Promise = "tickets"
	Exports      Promise = "exports"
	Private      Promise = "private"
	Suspension   Promise = "suspension"
	Allowances   Promise = "allowances"
	Groups       Promise = "groups"
	SQLRules     Promise = "sql-rules"
	LibSQL       Promise = "libsql"
	WriteFate    Promise = "write-fate"
	Upgrades     Promise = "upgrades"
	Recovers     Promise = "recovers"
	Converges    Promise = "converges"
)
