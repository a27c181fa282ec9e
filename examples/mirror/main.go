// Command mirror keeps a true copy of a Tidewatch database's tables in PostgreSQL. See docs/warehouse.md.
//
// It needs only a replica's HTTP API and its read-only token. Each mark of the stream of rows commits one transaction, which
// also stores the mark. So PostgreSQL only ever shows what the replica has shown, and either side may be killed at any time.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

// A mirror copies some of a replica's tables, or all, into one schema of PostgreSQL.
type mirror struct {
	replica  replica
	tables   []string
	postgres *pgx.ConnConfig
	schema   string
}

const usage = `usage: TIDEWATCH_TOKEN=$(tidewatch token --read-only) mirror --api URL [flags] [TABLE...]

Keeps the tables, or all tables, up to date in PostgreSQL until it is interrupted.
`

func main() {
	api := flag.String("api", "", "the `URL` of the replica's HTTP API, such as http://127.0.0.1:7401")
	postgres := flag.String("postgres", "", "PostgreSQL's connection `string`; the PG variables fill in what it lacks")
	schema := flag.String("schema", "tidewatch", "the `name` of the schema for the copy")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	source, err := newReplica(*api, os.Getenv("TIDEWATCH_TOKEN"))
	if err != nil {
		fmt.Fprintln(os.Stderr, "mirror:", err)
		flag.Usage()
		os.Exit(2)
	}
	config, err := pgx.ParseConfig(*postgres)
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := (&mirror{source, flag.Args(), config, *schema}).run(ctx); err != nil {
		log.Fatal(err)
	}
}

// retryGap is the pause before the mirror tries again after a failure. It doubles up to mostRetryGap while
// PostgreSQL repeats a refusal, since each try may copy a table and hold up reports.
const retryGap, mostRetryGap = time.Second, 30 * time.Second

// run mirrors until ctx ends, or until a mistake in what it was given. Whatever else PostgreSQL refuses may pass, or be mended there.
func (m *mirror) run(ctx context.Context) error {
	refusing := map[string]bool{}
	for gap, last := retryGap, ""; ; {
		err := m.connectAndCopy(ctx, refusing)
		if ctx.Err() != nil {
			return nil
		}
		if isLasting(err) {
			return err
		}
		log.Printf("%v; trying again", err)
		if gap = min(2*gap, mostRetryGap); refusalCode(err) == "" || err.Error() != last {
			gap = retryGap
		}
		last = err.Error()
		select {
		case <-ctx.Done():
		case <-time.After(gap):
		}
	}
}

func isLasting(err error) bool {
	if refusal, ok := errors.AsType[*refusal](err); ok {
		return refusal.isLasting()
	}
	return errors.Is(err, errUnfit)
}

// connectAndCopy goes on from the stored mark until something fails. Closing the connection rolls back what came after the last mark.
func (m *mirror) connectAndCopy(ctx context.Context, refusing map[string]bool) error {
	w, err := openWarehouse(ctx, m.postgres, m.schema, refusing)
	if err != nil {
		return err
	}
	defer w.conn.Close(ctx)
	after, err := w.lastResume(ctx)
	if err != nil {
		return err
	}
	apply := func(e event) error {
		slow := time.AfterFunc(deadAfter, func() {
			log.Printf("still waiting for PostgreSQL, perhaps behind a report: %s %s", e.Kind, e.Table.Name)
		})
		defer slow.Stop()
		return w.apply(ctx, e)
	}
	ping := func() error { return w.ping(ctx) }
	err = m.replica.follow(ctx, m.tables, after, apply, ping)
	if refusal, ok := errors.AsType[*refusal](err); ok && refusal.Code == "not_found" && after != "" {
		log.Printf("%v; copying every row again", err)
		return m.replica.follow(ctx, m.tables, "", apply, ping)
	}
	return err
}
