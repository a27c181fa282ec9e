package openapi_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/invopop/jsonschema"
	"go.yaml.in/yaml/v4"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
)

var update = flag.Bool("update", false, "write the schemas of package apitype to docs/openapi.yaml")

// generatedMark is the last line of docs/openapi.yaml that is written by hand.
const generatedMark = "    # The rest is generated from package apitype, by go generate ./apitype\n"

// answers has the types of apitype that the HTTP API sends. Those that they contain are described too.
var answers = []any{
	apitype.RowEvent{}, apitype.AskedHubs{}, apitype.Person{},
	apitype.Rows{}, apitype.Catalog{}, apitype.Effect{}, apitype.Proposal{}, apitype.Namesake{}, apitype.Holdings{}, apitype.Progress{},
	apitype.ImportReport{}, apitype.VerifyReport{}, apitype.CSVReport{}, apitype.Op{}, apitype.Explanation{}, apitype.LogPage{},
	apitype.RowWrite{}, apitype.Status{}, apitype.SyncState{}, apitype.ValueInfo{}, apitype.Answer{}, apitype.Appointed{}, apitype.DecisionsReport{},
}

func TestTheSchemasAreThoseOfApitype(t *testing.T) {
	const path = "../../docs/openapi.yaml"
	found := must(os.ReadFile(path))
	byHand, _, isMarked := bytes.Cut(found, []byte(generatedMark))
	if !isMarked {
		t.Fatalf("docs/openapi.yaml lacks the line %q", generatedMark)
	}
	want := slices.Concat(byHand, []byte(generatedMark), asYAML(reflectAnswers(readComments())))
	if *update {
		must(0, os.WriteFile(path, want, 0o644))
	} else if !bytes.Equal(found, want) {
		t.Error("docs/openapi.yaml differs from package apitype: run go generate ./apitype")
	}
}

// readComments returns the comments of package apitype, by "TYPE" or "TYPE.FIELD".
func readComments() map[string]string {
	var reader jsonschema.Reflector
	must(0, reader.AddGoComments("", "../../apitype"))
	comments := map[string]string{}
	for name, text := range reader.CommentMap {
		comments[strings.TrimPrefix(name, "../../apitype.")] = strings.Join(strings.Fields(text), " ")
	}
	return comments
}

// goName matches a name of Go's in a comment, such as Synced, [Cut.Tips] or tidewatch.DB.Accept.
var goName = regexp.MustCompile(`\[\w+\.[A-Z]\w*\]|tidewatch(\.\w+)+|\b[A-Z]\w*\b|\bnil\b`)

// inJSONTerms rewrites the comment of a struct's field for those who read JSON.
func inJSONTerms(comment string, owner reflect.Type, field string) string {
	return goName.ReplaceAllStringFunc(comment, func(name string) string {
		if name == "nil" {
			if f, _ := owner.FieldByName(field); strings.Contains(f.Tag.Get("json"), ",omit") {
				return "absent"
			}
			return "null"
		}
		if _, other, hasDot := strings.Cut(strings.Trim(name, "[]"), "."); hasDot && name[0] == '[' {
			return "`" + strings.ToLower(innerCapital.ReplaceAllString(other, "${1}_$2")) + "`"
		}
		if f, isField := owner.FieldByName(name); isField && f.Tag.Get("json") != "" {
			key, _, _ := strings.Cut(f.Tag.Get("json"), ",")
			return "`" + key + "`"
		}
		return name
	})
}

var innerCapital = regexp.MustCompile(`([a-z])([A-Z])`)

// reflectAnswers describes the answers, and all the structs that they contain, by name.
func reflectAnswers(comments map[string]string) jsonschema.Definitions {
	// These have a JSON of their own, which the first part of the file describes.
	byHand := map[reflect.Type]string{
		reflect.TypeFor[op.ID](): "Hex", reflect.TypeFor[op.Key](): "Hex", reflect.TypeFor[op.Value](): "Value", reflect.TypeFor[apitype.OpStatus](): "OpStatus",
	}
	reflector := jsonschema.Reflector{
		AllowAdditionalProperties: true,
		Mapper: func(t reflect.Type) *jsonschema.Schema {
			switch {
			case byHand[t] != "":
				return &jsonschema.Schema{Ref: "#/$defs/" + byHand[t]}
			case t == reflect.TypeFor[[]byte]():
				return &jsonschema.Schema{Type: "string", Format: "byte"}
			case t.ConvertibleTo(reflect.TypeFor[int]()) && t.Kind() != reflect.Float64:
				return &jsonschema.Schema{Type: "integer", Format: "int64"}
			}
			return nil
		},
		LookupComment: func(t reflect.Type, field string) string {
			if field == "" {
				return comments[t.Name()]
			}
			return inJSONTerms(comments[t.Name()+"."+field], t, field)
		},
	}
	all := jsonschema.Definitions{}
	for _, answer := range answers {
		maps.Copy(all, reflector.Reflect(answer).Definitions)
	}
	// A request may give any part of some holdings. An action's answer has an effect only after a dry run, and a search by key gives only names.
	all["Holdings"].Required = nil
	for _, name := range []string{"Effect", "Namesake"} {
		all["Partial"+name] = &jsonschema.Schema{Type: "object", Properties: all[name].Properties}
	}

	// OpenAPI 3.0 allows nothing beside a reference.
	for _, s := range all {
		for _, field := range s.Properties.FromOldest() {
			if field.Ref != "" && (field.Description != "" || field.Extras != nil) {
				field.AllOf, field.Ref = []*jsonschema.Schema{{Ref: field.Ref}}, ""
			}
		}
	}
	return all
}

// asYAML writes schemas as the rest of the file does, with one line for each field.
func asYAML(schemas jsonschema.Definitions) []byte {
	var document yaml.Node
	must(0, yaml.Unmarshal(bytes.ReplaceAll(must(json.Marshal(schemas)), []byte("#/$defs/"), []byte("#/components/schemas/")), &document))
	const fieldDepth = 4
	var restyle func(n *yaml.Node, depth int)
	restyle = func(n *yaml.Node, depth int) {
		if n.Kind == yaml.ScalarNode || n.Kind == yaml.MappingNode && depth < fieldDepth {
			n.Style = 0
		}
		for _, child := range n.Content {
			restyle(child, depth+1)
		}
	}
	restyle(&document, 0)
	var indented []byte
	for line := range bytes.Lines(must(yaml.Dump(&document, yaml.WithIndent(2), yaml.WithLineWidth(-1)))) {
		indented = append(append(indented, "    "...), line...)
	}
	return indented
}
