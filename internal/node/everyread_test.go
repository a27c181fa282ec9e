package node

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var readTrials = flag.Int("read-trials", long.Count(12, 2), "at how many of its reads each call meets each fault; 0 is all")

// triedAtEverySite has the calls in which a single site has had a bug. The sites of the change stream take a minute.
var triedAtEverySite = map[string]bool{"spend a ticket": true, "revoke": true, "grants": true, "status revoked": true, "changes": long.Count(1, 0) > 0}

// Reads of the log and the tables fail in turn, or see their caller hang up, under each call and the background jobs
// that it starts. Nothing may panic or hang, and a call that reports no error must give its usual answer.
func TestNoFailedOrInterruptedReadCausesAPanicOrAWrongAnswer(t *testing.T) {
	t.Parallel()
	searchReads(t, newEventfulPast(t).calls())
}

func searchReads(t *testing.T, calls map[string]sabotagedCall) {
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			survey := new(disktest.Saboteur)
			want, err := call.try(t, survey)
			if err != nil {
				t.Fatal(err)
			}
			stride := 1
			if trials := *readTrials; trials > 0 && (isRaceBuild || !triedAtEverySite[name]) {
				if isRaceBuild {
					trials = 1
				}
				stride += len(survey.Sites()) / trials
			}
			for offset, fault := range []disktest.ReadFault{disktest.FailsOnce, disktest.FailsOnward, disktest.HangsUp} {
				for i := offset * stride / 3; i < len(survey.Sites()); i += stride {
					s := &disktest.Saboteur{Fault: fault, Target: survey.Sites()[i]}
					if got, err := call.try(t, s); err == nil && got != want {
						t.Errorf("with the fault %q the answer is\n%.2000s\nand not\n%.2000s\n%s", fault, got, want, s.Stack())
					}
				}
			}
		})
	}
}

// A sabotagedCall is some work on a copy of a closed host's folder. Its answer must be the same each time.
type sabotagedCall struct {
	on        *host
	withStart bool // the reads of the start may fail too
	run       func(context.Context, *Node) (any, error)
}

// try uses a goroutine of its own, so that the sites of its reads do not depend on its caller.
func (c sabotagedCall) try(t *testing.T, s *disktest.Saboteur) (answer string, err error) {
	var trial sync.WaitGroup
	trial.Go(func() { answer, err = c.startAndRun(t, s) })
	trial.Wait()
	return answer, err
}

func (c sabotagedCall) startAndRun(t *testing.T, s *disktest.Saboteur) (answer string, err error) {
	ctx, hangUp := context.WithTimeout(t.Context(), 5*time.Minute)
	defer hangUp()
	s.HangUp = hangUp
	hook := func(c disktest.Call) error {
		if !strings.HasPrefix(c.Name, "ops.") && c.Name != tables.File {
			return nil
		}
		return s.Hook(c)
	}
	fs := c.on.fs.Kill()
	if c.withStart {
		fs.SetHook(hook)
	}
	valuesPath := c.on.config.ValuesPath
	if valuesPath != "" {
		valuesPath = t.TempDir()
		must(0, os.CopyFS(valuesPath, os.DirFS(c.on.config.ValuesPath)))
	}
	n, err := Start(Config{
		ValuesPath: valuesPath, Values: c.on.config.Values, Follow: c.on.config.Follow,
		Folder: fs, Scratch: t.TempDir(), Signer: c.on.config.Signer, Offline: true, Listen: []string{"127.0.0.1:0"},
		Logger: slog.New(slog.DiscardHandler), log: ledgertest.Uncached,
	})
	if err != nil {
		return "", fmt.Errorf("start: %w", err)
	}
	fs.SetHook(hook)
	result, err := c.run(ctx, n)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Errorf("the call hung after this read:\n%s", s.Stack())
	}
	n.Close() // If it were deferred, it would wait for a call that had panicked.
	return string(must(json.Marshal(result))), err
}
