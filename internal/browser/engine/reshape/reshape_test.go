package reshape

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/long"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func output(t *testing.T, env []string, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
	return string(out)
}

const runner = `
	const [, script, dir] = process.argv, read = (name) => require("fs").readFileSync(dir + "/" + name);
	require(script);
	const go = new Go(), code = new WebAssembly.Module(read("reshaped.wasm")), instance = new WebAssembly.Instance(code, go.importObject);
	const { file, from, to } = JSON.parse(Buffer.from(WebAssembly.Module.customSections(code, "data")[0]));
	new Uint8Array(instance.exports.mem.buffer).set(read(file).subarray(from, to));
	go.exit = process.exit;
	go.run(instance);`

// At the least size every segment is a piece of its own, in the runtime too.
func TestAReshapedProgramPrintsWhatANativeOneDoes(t *testing.T) {
	long.Test(t)
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("this test runs WebAssembly, and there is no node on PATH")
	}
	const program = "./testdata/program"
	dir, want := t.TempDir(), output(t, nil, "go", "run", program)
	output(t, []string{"GOOS=js", "GOARCH=wasm"}, "go", "build", "-trimpath", "-o", filepath.Join(dir, "linked.wasm"), program)
	script := filepath.Join(strings.TrimSpace(output(t, nil, "go", "env", "GOROOT")), "lib", "wasm", "wasm_exec.js")
	var functions []int
	for _, pieceBytes := range []int{1 << 30, 500, 1} {
		m := must(Parse(must(os.ReadFile(filepath.Join(dir, "linked.wasm")))))
		must(0, m.RewriteCode(pieceBytes))
		name, data, err := m.TakeData()
		must(0, err)
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		must(0, os.WriteFile(filepath.Join(dir, "reshaped.wasm"), m.Bytes(), 0o600))
		if got := output(t, nil, "node", "-e", runner, script, dir); got != want {
			t.Errorf("with pieces of %d bytes it printed\n%swant\n%s", pieceBytes, got, want)
		}
		count, _ := m.section(sectionCode).items()
		functions = append(functions, count)
	}
	if functions[0] >= functions[1] || functions[1] >= functions[2] {
		t.Errorf("ever smaller pieces made %v functions", functions)
	}
}

func TestAFunctionOfAnUnknownShapeIsRefused(t *testing.T) {
	start := slices.Concat([]byte{1, 1, typeI32}, loadSP, []byte{opLoop, typeNone, opBlock, typeNone, opLocalGet, localPC, opBrTable, 0, 0, opEnd})
	with := func(code ...byte) reader {
		return bytes.Join([][]byte{start, code, {opEnd, opUnreachable, opEnd}}, nil)
	}
	if f, err := parseFunction(with(opI32Const, 0, opLocalSet, localPC, opBr, 0)); f == nil || err != nil {
		t.Fatalf("a plain loop gave %v, %v", f, err)
	}
	const vectorPrefix = 0xfd
	for name, body := range map[string]reader{
		"a jump that does not set pc": with(opBr, 0),
		"a branch out of it":          with(opI32Const, 0, opBr, 1),
		"a vector instruction":        with(vectorPrefix, 0),
	} {
		if _, err := parseFunction(body); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
