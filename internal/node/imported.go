package node

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/transfer"
)

// An importedFile tells the floor of a file that the device's user has given it.
type importedFile struct {
	node  *Node
	floor *coverage.Import // nil before the first chunk

	head       *opfile.Head // nil if the file has no statement
	notes      opfile.Notes
	founds     bool // It has the genesis.
	hasRaise   bool // It has the standard raise.
	partitions map[string]bool
}

// takeIn comes before a chunk is saved. That save makes the floor durable first.
func (f *importedFile) takeIn(c transfer.Chunk) {
	n := f.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if f.floor == nil {
		var stated opfile.Head
		if f.head = c.Head; f.head != nil {
			stated = *f.head
		}
		f.floor = n.floor.BeginImport(stated.Writer, stated.Statement)
		n.catchUp.noteRestored()
		n.catchUp.imports++
	}
	if f.head != nil {
		f.noteLeads(c.WellSigned())
	}
	f.notes, f.founds = c.Notes, f.founds || c.Founds() != op.ID{}
	f.hasRaise = f.hasRaise || slices.ContainsFunc(c.WellSigned(), schema.IsStandardRaise)
	c.AddPartitions(f.partitions)
	for partition := range f.partitions {
		f.floor.NoteBrought(partition)
	}
	for _, o := range c.SignedBy(n.key) {
		isHere := o.DB == n.replica.Ledger.DB() || n.history.Len() == 0
		if isHere && n.history.Find(o.ID) == 0 {
			n.catchUp.noteOwnWrite(o.Partition)
		}
	}
}

// end is for a file that has been saved to its end, and of which nothing was refused. The caller holds the step's lock.
func (f *importedFile) end(report apitype.ImportReport) {
	n := f.node
	if f.head == nil {
		f.endUnstated(report)
		return
	}
	heads, raise := n.history.SavedHeads(), f.loggedRaise()
	f.floor.End(f.head.Statement, f.head.Writer == n.key, func(p coverage.Part) bool {
		return !slices.ContainsFunc(heads[p.Partition], func(id op.ID) bool { return id != raise && !slices.Contains(p.Heads, id) })
	})
}

// loggedRaise is the id of the standard raise if the log has it, and otherwise zero. Every device makes
// that operation by itself, also during an import, so an earlier build's file is no less whole without it.
func (f *importedFile) loggedRaise() op.ID {
	raise, err := schema.StandardRaise(f.node.replica.Ledger.DB(), limit.Rules)
	if err != nil || f.node.history.Find(raise.Op().ID) == 0 {
		return op.ID{}
	}
	return raise.Op().ID
}

// warning says where the file's writer lacks operations that the log lacks too, or is empty. A working
// replica waits for nothing on such a word, so its owner has to hear it: see journal/bugs/fixed/working-hub-passes-on-part.md.
func (f *importedFile) warning() string {
	if f.head == nil {
		return ""
	}
	isAbsent := func(id op.ID) bool { return !f.node.floor.Has(id) }
	var lacking []string
	for _, p := range f.head.Statement.Parts {
		if !p.IsWhole && slices.ContainsFunc(p.Lacks, isAbsent) {
			lacking = append(lacking, p.Partition)
		}
	}
	if len(lacking) == 0 {
		return ""
	}
	where := ledger.DescribePartition(lacking[0])
	if len(lacking) > 1 {
		where += fmt.Sprintf(" and %d more", len(lacking)-1)
	}
	return fmt.Sprintf("the file's writer, %s, says that it lacks operations in %s, and this replica lacks them too. "+
		"Their rows do not show, here or on the devices that this one serves, until a member or a backup brings them", f.head.Writer.Short(), where)
}

// endUnstated goes by the notes of a file that has no statement.
func (f *importedFile) endUnstated(report apitype.ImportReport) {
	n, notes := f.node, f.notes
	isPart := func(partition string) bool {
		return slices.Contains(notes.FinalParts, partition) || slices.Contains(notes.ProvisionalParts, partition) || slices.Contains(notes.FinalParts, schema.Root)
	}
	isLacked := func(partition string) bool {
		return partition != schema.Root && (slices.Contains(notes.Lacked, partition) || slices.Contains(notes.Lacked, schema.EveryScope))
	}
	accountedFor := report.Known + report.Imported
	if !f.hasRaise && f.loggedRaise() != (op.ID{}) {
		accountedFor++
	}
	// The file's writer had all that the log has. So a group of which the file has nothing is empty, unless the writer lacked it.
	covers := f.founds && accountedFor >= int(n.history.Len())
	partitions := slices.Collect(maps.Keys(f.partitions))
	if covers {
		partitions = append(partitions, n.floor.following.Groups...)
	}
	slices.Sort(partitions)
	var s coverage.Statement
	for _, partition := range slices.Compact(partitions) {
		isWhole := (f.founds || notes.MadeFor == string(n.key[:])) && !isPart(partition) && !isLacked(partition)
		s.Parts = append(s.Parts, coverage.Part{Partition: partition, Follows: true, IsWhole: isWhole})
	}
	isFinishedHere := func(partition string) bool { return !isPart(partition) || !n.floor.IsListening(partition) }
	unfinished := slices.DeleteFunc(slices.Collect(maps.Keys(f.partitions)), isFinishedHere)
	f.floor.End(s, notes.BackupOf == string(n.key[:]), func(coverage.Part) bool { return covers })
	for _, partition := range unfinished {
		n.floor.NoteUnfinished(partition)
	}
}
