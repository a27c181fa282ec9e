package limit

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Knobs are for an experiment.
type Knobs struct{ Pushers, Part, Down, Slow int }

var x atomic.Pointer[Knobs]

func X() *Knobs { return x.Load() }
func init() {
	x.Store(&Knobs{})
	parts := strings.Fields(os.Getenv("TWX"))
	if len(parts) < 3 {
		return
	}
	start, _ := strconv.Atoi(parts[0])
	gap, _ := strconv.Atoi(parts[1])
	set := func(p string) {
		k := &Knobs{}
		m := map[string]*int{"pushers": &k.Pushers, "part": &k.Part, "down": &k.Down, "slow": &k.Slow}
		for _, kv := range strings.Split(p, ",") {
			a, b, ok := strings.Cut(kv, "=")
			if ok {
				*m[a], _ = strconv.Atoi(b)
			}
		}
		x.Store(k)
	}
	set(parts[2])
	go func() {
		for i, p := range parts[2:] {
			time.Sleep(time.Until(time.Unix(int64(start+i*gap), 0)))
			set(p)
		}
	}()
}
