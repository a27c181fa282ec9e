// Package reshape rewrites a WebAssembly module that Go has linked, so that a browser needs less memory and time for it.
// What the module computes does not change. See journal/browser-module.md.
//
//   - Go sends every jump through one table at the top of its function. A jump forwards becomes a plain branch.
//   - A browser takes 300 bytes of memory to optimize each byte of a function, and SQLite has functions of half a
//     megabyte. Large functions are cut into pieces, of which only those that run much are optimized.
//   - A browser keeps its module for good, and several copies while it loads. The module's data moves to a file of its own.
//
// The package knows the output of one compiler. It refuses anything else, so a new release of Go may need a change here.
package reshape

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

var magic = []byte("\x00asm\x01\x00\x00\x00")

const (
	sectionCustom    = 0
	sectionImports   = 2
	sectionFunctions = 3
	sectionGlobals   = 6
	sectionCode      = 10
	sectionData      = 11
)

// A Module is a list of sections.
type Module struct{ sections []*section }

type section struct {
	id      byte
	content []byte
}

// Parse takes a module that Go has built for GOOS=js.
func Parse(linked []byte) (*Module, error) {
	m, r := new(Module), reader(linked)
	if !r.accept(magic...) {
		return nil, errors.New("it is no WebAssembly module")
	}
	for len(r) > 0 {
		m.sections = append(m.sections, &section{r.byte(), r.sized()})
	}
	return m, nil
}

// Bytes encodes the module.
func (m *Module) Bytes() []byte {
	w := writer(bytes.Clone(magic))
	for _, s := range m.sections {
		w.put(s.id)
		w.sized(s.content)
	}
	return w
}

func (m *Module) section(id byte) *section {
	return m.sections[slices.IndexFunc(m.sections, func(s *section) bool { return s.id == id })]
}

// items says how many the section lists, and returns them as encoded.
func (s *section) items() (count int, encoded reader) {
	encoded = s.content
	count = encoded.number()
	return count, encoded
}

func (s *section) add(more [][]byte) {
	count, encoded := s.items()
	var w writer
	w.number(count + len(more))
	s.content = slices.Concat([]byte(w), encoded, bytes.Join(more, nil))
}

func (s *section) clear() { s.content = []byte{0} }

func customSection(name string, content []byte) *section {
	var w writer
	w.sized([]byte(name))
	return &section{sectionCustom, append(w, content...)}
}

// RewriteCode straightens the jumps, and cuts each function that is larger than pieceBytes.
func (m *Module) RewriteCode(pieceBytes int) error {
	const goFunctionType = 0
	imports, _ := m.section(sectionImports).items() // All are functions.
	globals, _ := m.section(sectionGlobals).items()
	count, encoded := m.section(sectionCode).items()
	bodies := make([][]byte, count)
	for i := range count {
		bodies[i] = encoded.sized()
		f, err := parseFunction(bodies[i])
		if err != nil {
			return fmt.Errorf("function %d: %w", imports+i, err)
		}
		if f == nil {
			continue
		}
		pieces := f.cut(pieceBytes)
		if len(pieces) == 1 {
			bodies[i] = pieces[0].body(spills(globals))
			continue
		}
		bodies[i] = dispatcher(pieces, imports+len(bodies))
		for _, p := range pieces {
			bodies = append(bodies, p.body(spills(globals)))
		}
	}
	for i, body := range bodies {
		var w writer
		w.sized(body)
		bodies[i] = w
	}
	m.section(sectionCode).clear()
	m.section(sectionCode).add(bodies)
	m.section(sectionFunctions).add(slices.Repeat([][]byte{{goFunctionType}}, len(bodies)-count))
	m.section(sectionGlobals).add(spillGlobals())
	return nil
}

// DataPattern matches the name of any file that TakeData returns.
const DataPattern = "data-*.wasm"

// TakeData moves the module's data to a file, which is named by its hash so that no cache can pair it with another module.
// The file is a module too, with nothing but a custom section, so that hosts compress it.
//
// The module gets a custom section "data", whose JSON says which bytes of which file the memory begins with.
// Its type is Data, in the client's worker/engine.ts.
func (m *Module) TakeData() (name string, file []byte, _ error) {
	var image []byte // of the memory, from address 0
	count, r := m.section(sectionData).items()
	for range count {
		const firstMemory = 0
		isActive := r.accept(firstMemory, opI32Const)
		address := r.number()
		if !isActive || !r.accept(opEnd) {
			return "", nil, errors.New("the data has a shape that is not known")
		}
		data := r.sized()
		image = append(image, make([]byte, max(0, address+len(data)-len(image)))...)
		copy(image[address:], data)
	}
	file = (&Module{[]*section{customSection("memory", image)}}).Bytes()
	hash := sha256.Sum256(file)
	name = fmt.Sprintf("data-%x.wasm", hash[:8])
	note, _ := json.Marshal(map[string]any{"file": name, "from": len(file) - len(image), "to": len(file)}) // It cannot fail.
	m.section(sectionData).clear()
	m.sections = append(m.sections, customSection("data", note))
	return name, file, nil
}
