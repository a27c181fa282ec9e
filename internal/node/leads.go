package node

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// This file keeps the root's leads on the groups (engine.Lead) from one run to the next, and has them count against being synced.

// leadsFact is their name in the folder's journal.
const leadsFact = "leads"

func readLeads(journal *local.Journal) (leads []engine.Lead, err error) {
	if fact := journal.Get(leadsFact); fact != nil {
		err = json.Unmarshal(fact, &leads)
	}
	return leads, err
}

func writeLeads(journal *local.Journal, leads []engine.Lead) (err error) {
	var fact []byte
	if len(leads) > 0 {
		if fact, err = json.Marshal(leads); err != nil {
			return err
		}
	}
	return journal.Put(leadsFact, fact)
}

// withLeads is a following that lacks something in the groups with leads, too.
func (f *following) withLeads(leads []engine.Lead) *following {
	next := *f
	next.lacking = map[string]bool{}
	maps.Copy(next.lacking, f.lacking)
	for _, lead := range leads {
		next.lacking[lead.Group] = true
	}
	return &next
}

// disclaimLed keeps a file's statement from vouching for the groups with leads.
func disclaimLed(s coverage.Statement, leads []engine.Lead) {
	for i := range s.Parts {
		if slices.ContainsFunc(leads, func(lead engine.Lead) bool { return lead.Group == s.Parts[i].Partition }) {
			s.Parts[i].Follows = false
		}
	}
}

// noteLeads takes in some operations of a file that has a statement.
func (f *importedFile) noteLeads(ops []*op.Op) {
	isBrought := func(group string) bool {
		part := f.head.Statement.Part(group)
		return part.Follows && part.IsWhole
	}
	for _, o := range ops {
		if o.Partition == schema.Root && o.Follows != (op.Trace{}) && f.node.history.Find(o.ID) == 0 {
			f.node.engine.NoteRootWrite(o, isBrought)
		}
	}
}

func describeLead(lead engine.Lead) string {
	author := "a member"
	if lead.Author != (op.Key{}) {
		author = lead.Author.Short()
	}
	return fmt.Sprintf("a write by %s to the root has come without what its author may have written in the group %q before it; sync with a hub, or with that device", author, lead.Group)
}
