package openapi_test

import (
	"cmp"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"strings"
)

// comments has those of each package that has been read, by "TYPE." or "TYPE.FIELD". Package jsonschema's own reader skips unexported types.
type comments map[string]map[string]string

// of gives the first sentence of a type's comment, or the first paragraph of a field's.
func (c comments) of(t reflect.Type, field string) string {
	dir, isOurs := strings.CutPrefix(t.PkgPath(), "tidewatch.example/tidewatch")
	if isOurs && c[dir] == nil {
		c[dir] = map[string]string{}
		for _, name := range must(filepath.Glob("../.." + dir + "/*.go")) {
			readComments(must(parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)), c[dir])
		}
	}
	if !isOurs {
		return ""
	}
	paragraph, _, _ := strings.Cut(c[dir][t.Name()+"."+field], "\n\n")
	return strings.Join(strings.Fields(paragraph), " ")
}

func readComments(file *ast.File, into map[string]string) {
	for _, each := range file.Decls {
		declaration, isGeneral := each.(*ast.GenDecl)
		if !isGeneral || declaration.Tok != token.TYPE {
			continue
		}
		for _, spec := range declaration.Specs {
			t := spec.(*ast.TypeSpec)
			into[t.Name.Name+"."] = new(doc.Package).Synopsis(cmp.Or(t.Doc, declaration.Doc).Text())
			if s, isStruct := t.Type.(*ast.StructType); isStruct {
				for _, field := range s.Fields.List {
					for _, name := range field.Names {
						into[t.Name.Name+"."+name.Name] = cmp.Or(field.Doc, field.Comment).Text()
					}
				}
			}
		}
	}
}
