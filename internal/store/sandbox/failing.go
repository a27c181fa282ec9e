package sandbox

import (
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// These say why a view or a trigger cannot be used. They follow its name.
const (
	staleReason    = "uses something that was changed concurrently; drop it and create it again"
	misspeltReason = "could not be respelt after changes to the schema; drop it and create it again"
	secondReason   = "is a second spelling of a procedure, and never fires"
)

// findFailing gives, by id, the reason of each view and trigger that may no longer mean what its author meant.
func findFailing(catalog *schema.Catalog) (reasons map[[16]byte]string, err error) {
	reasons = map[[16]byte]string{}
	for id := range catalog.Stale() {
		reasons[id] = staleReason
	}
	misspelt, err := findMisspelt(catalog)
	for id := range misspelt {
		reasons[id] = misspeltReason
	}
	for _, t := range catalog.Triggers {
		if decided.IsSuperseded(catalog, t) {
			reasons[t.ID] = secondReason
		}
	}
	return reasons, err
}

// FailingTexts names the views and triggers that cannot be used, as in "view v".
func FailingTexts(catalog *schema.Catalog) (names []string, err error) {
	reasons, err := findFailing(catalog)
	for _, v := range catalog.Views {
		if reasons[v.ID] != "" {
			names = append(names, "view "+v.Name)
		}
	}
	for _, t := range catalog.Triggers {
		if reasons[t.ID] != "" {
			names = append(names, "trigger "+t.Name)
		}
	}
	return names, err
}

// WithoutFailing takes out of some definitions of a catalog those that cannot be used, and lists them.
func WithoutFailing(catalog *schema.Catalog, definitions []schema.Definition) (kept []schema.Definition, omitted []schema.Omission, err error) {
	reasons, err := findFailing(catalog)
	for _, d := range definitions {
		var reason string
		if strings.HasPrefix(d.SQL, "CREATE VIEW") {
			reason = reasons[catalog.View(d.Name).ID]
		} else if strings.HasPrefix(d.SQL, "CREATE TRIGGER") {
			reason = reasons[catalog.Trigger(d.Name).ID]
		}
		if reason != "" {
			omitted = append(omitted, schema.Omission{Definition: d, Reason: "it is left out, since it " + reason})
		} else {
			kept = append(kept, d)
		}
	}
	return kept, omitted, err
}

// failingView stands in for a view that fails. SQLite's error for it quotes the name of the table that it lacks.
func failingView(v *schema.View, reason string) string {
	return "CREATE VIEW " + Quote(v.Name) + " AS SELECT * FROM " + Quote("the view "+v.Name+" "+reason)
}

// failingTrigger stands in for a trigger that fails. It fires for every column, since the list of those may have changed its meaning too.
func failingTrigger(catalog *schema.Catalog, t *schema.Trigger, reason string) string {
	event, timing := "UPDATE", "BEFORE"
	for word := range tokens(t.Event) {
		if word.is("INSERT", "UPDATE", "DELETE") {
			event = word.text
			break
		}
	}
	if catalog.View(catalog.Target(t)) != nil {
		timing = "INSTEAD OF"
	}
	body := "RAISE(ABORT, " + literal(op.Text("the trigger "+t.Name+" "+reason)) + ")"
	if reason == secondReason {
		body = "NULL"
	}
	return fmt.Sprintf("CREATE TRIGGER %s %s %s ON %s BEGIN SELECT %s; END", Quote(t.Name), timing, event, Quote(catalog.Target(t)), body)
}
