package api

import (
	"slices"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/apitype"
)

// The schemas of docs/openapi.yaml, and so the TypeScript client's types, are generated from the types that are listed here, and
// from those that they contain. Run go generate ./apitype after changing one. The first paragraph of a comment is its description.

// Patterns lists every route that the server has, for a check against docs/openapi.yaml.
func Patterns() (patterns []string) {
	s := new(server)
	for _, r := range slices.Concat(s.readRoutes(), s.writeRoutes(), s.openRoutes()) {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}

// Requests lists the bodies that the routes take. A field may be left out unless its tag says that it is required.
func Requests() []any {
	return []any{
		executeRequest{}, queryRequest{}, settleRequest{}, callRequest{}, appointRequest{}, decidedGroup{},
		grantRequest{}, topUpRequest{}, acceptRequest{}, renameRequest{}, moveRequest{}, revokeRequest{}, namedRole{},
		migrateRequest{}, foundersRequest{}, proposeRequest{}, submitRequest{},
		inviteRequest{}, replaceRequest{}, joinRequest{}, ticketOptions{}, handOverRequest{}, askRequest{}, wipeRequest{},
		networkRequest{}, syncRequest{}, peerRequest{}, loginRequest{},
	}
}

// Answers lists what the routes send. A field is always there unless its tag omits it.
func Answers() []any {
	return []any{
		tidewatch.Result{}, Written{}, apitype.Rows{}, changeEvent{}, tidewatch.Change{}, apitype.RowEvent{},
		apitype.Answer{}, apitype.Appointed{}, apitype.DecisionsReport{},
		schemaText{}, apitype.Catalog{}, apitype.Effect{}, apitype.Proposal{}, apitype.Namesake{}, apitype.Person{},
		Invite{}, Invites{}, tidewatch.Enrolment{}, Login{},
		apitype.Holdings{}, apitype.Progress{}, apitype.ImportReport{}, apitype.VerifyReport{}, apitype.CSVReport{},
		apitype.Op{}, apitype.Explanation{}, apitype.LogPage{}, History{},
		apitype.Status{}, apitype.SyncState{}, apitype.AskedHubs{},
		StoredValue{}, apitype.ValueInfo{}, apitype.Released{}, apitype.HandedOver{},
	}
}
