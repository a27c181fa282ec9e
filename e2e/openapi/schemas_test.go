package openapi_test

import (
	"bytes"
	"cmp"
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

	"tidewatch.example/tidewatch/internal/api"
)

var update = flag.Bool("update", false, "write the schemas of the Go types to docs/openapi.yaml")

// generatedMark is the last line of docs/openapi.yaml that is written by hand.
const generatedMark = "    # The rest is generated from the types in internal/api/described.go, by go generate ./apitype\n"

func TestTheSchemasAreThoseOfApitype(t *testing.T) {
	const path = "../../docs/openapi.yaml"
	found := must(os.ReadFile(path))
	byHand, _, isMarked := bytes.Cut(found, []byte(generatedMark))
	if !isMarked {
		t.Fatalf("docs/openapi.yaml lacks the line %q", generatedMark)
	}
	want := slices.Concat(byHand, []byte(generatedMark), asYAML(reflectAll()))
	if *update {
		must(0, os.WriteFile(path, want, 0o644))
	} else if !bytes.Equal(found, want) {
		t.Error("docs/openapi.yaml differs from the Go types: run go generate ./apitype")
	}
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
		if strings.HasPrefix(name, "[DB.") {
			return "Go's " + strings.Trim(name, "[]")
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

// byHand has the types with a JSON of their own, which the first part of the file describes.
var byHand = map[string]string{
	"op.ID": "Hex", "op.Key": "Hex", "op.Value": "Value", "apitype.OpStatus": "OpStatus", "watch.Bookmark": "Bookmark",
	"api.prefix": "Prefix", "api.opList": "Prefixes", "api.cutList": "Prefixes", "api.params": "Params",
}

func mapType(t reflect.Type) *jsonschema.Schema {
	switch {
	case byHand[t.String()] != "":
		return &jsonschema.Schema{Ref: "#/$defs/" + byHand[t.String()]}
	case t.String() == "api.cutTime":
		return &jsonschema.Schema{Type: "string", Format: "date-time"}
	case t == reflect.TypeFor[[]byte]():
		return &jsonschema.Schema{Type: "string", Format: "byte"}
	case t.ConvertibleTo(reflect.TypeFor[int]()) && t.Kind() != reflect.Float64:
		return &jsonschema.Schema{Type: "integer", Format: "int64"}
	}
	return nil
}

// otherNames has the schemas that are not called after their Go types.
var otherNames = map[string]string{"tidewatch.Result": "Executed", "api.changeEvent": "RowsChange", "api.Invite": "Invitation", "api.Login": "NewLogin"}

func schemaName(t reflect.Type) string {
	if t.Name() == "" {
		return ""
	}
	return cmp.Or(otherNames[t.String()], strings.ToUpper(t.Name()[:1])+t.Name()[1:])
}

// reflectAll describes the requests, the answers, and all the structs that they contain, by name.
func reflectAll() jsonschema.Definitions {
	comments := comments{}
	reflector := jsonschema.Reflector{
		AllowAdditionalProperties: true,
		Mapper:                    mapType,
		Namer:                     schemaName,
		LookupComment: func(t reflect.Type, field string) string {
			if field == "" && otherNames[t.String()] != "" {
				return ""
			} else if field == "" {
				return strings.Replace(comments.of(t, ""), t.Name(), schemaName(t), 1)
			}
			return inJSONTerms(comments.of(t, field), t, field)
		},
	}
	all := jsonschema.Definitions{}
	for _, answer := range api.Answers() {
		maps.Copy(all, reflector.Reflect(answer).Definitions)
	}
	reflector.RequiredFromJSONSchemaTags = true
	for _, request := range api.Requests() {
		maps.Copy(all, reflector.Reflect(request).Definitions)
	}
	// One grant is only one of two ways to fill a request.
	all["GrantRequest"].Required = nil
	all["NetworkRequest"].MinProperties = new(uint64(1))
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
