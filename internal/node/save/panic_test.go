package save

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestNoCallerSurvivesAPanicInASave(t *testing.T) {
	const variable = "PANICKING_SAVE"
	saves := map[string]func(*Saver, Stage) error{"Save": (*Saver).Save, "Append": (*Saver).Append}
	if save := saves[os.Getenv(variable)]; save != nil {
		defer func() { _ = recover() }()             // as net/http does
		_ = save(&Saver{Mutex: make(Mutex, 1)}, nil) // It has no replica.
		return
	}
	for name := range saves {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+name)
		out, err := child.CombinedOutput()
		if err == nil || !strings.Contains(string(out), "(*Saver)."+name) {
			t.Errorf("%s did not crash with its stack: %v\n%s", name, err, out)
		}
	}
}
