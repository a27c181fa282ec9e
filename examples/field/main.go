// Command field runs the volunteers' app on several pretend phones, with a flooded town
// for them to look after. Each phone is a real replica, embedded as an Android or iOS
// app would embed it. A browser can join them, with a replica of its own. Nothing is left behind.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"html/template"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"tidewatch.example/tidewatch"
)

var (
	//go:embed dist
	built embed.FS
	//go:embed phones.html
	phonesHTML string
	phonesPage = template.Must(template.New("").Parse(phonesHTML))
)

func main() {
	app := flag.String("app", "", "serve the app from this `folder`, as while changing it")
	published := flag.String("publish", "", "only write the site from which browsers install the app, to this new `folder`")
	// This gives output that a program can parse. It is off because people read text more easily. Set it in scripts.
	// The gain was not measured. See journal/small-switches.md.
	asJSON := flag.Bool("json", false, "print only the address, as JSON")
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	files, err := fs.Sub(built, "dist")
	if *app != "" {
		files = os.DirFS(*app)
	}
	if err == nil && *published != "" {
		err = publish(ctx, files, *published)
	} else if err == nil {
		err = run(ctx, files, *app, *asJSON)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// run serves the files to the pretend phones from the folder app, or from a copy if that is "".
func run(ctx context.Context, files fs.FS, app string, asJSON bool) error {
	root, err := os.MkdirTemp("", "tidewatch-field")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	siteURL, err := serve(ctx, site(ctx, files, filepath.Join(root, "site")))
	if err != nil {
		return err
	}
	if app == "" {
		app = filepath.Join(root, "app")
		if err := errors.Join(os.CopyFS(app, files), os.WriteFile(filepath.Join(app, "site.json"), fmt.Appendf(nil, `{"url": %q}`, siteURL), 0o600)); err != nil {
			return err
		}
	}
	town := &town{root: root}
	defer town.close()
	if err := town.found(); err != nil {
		return err
	}
	// Whoever can open the page can act as any phone, so its path is a secret.
	secret := rand.Text()
	url, err := serve(ctx, http.StripPrefix("/"+secret, chooser(town, app, siteURL)))
	if err != nil {
		return err
	}
	url += secret + "/"
	if asJSON {
		json.NewEncoder(os.Stdout).Encode(map[string]string{"url": url})
	} else {
		fmt.Printf("The river is rising in Marlow Ferry. Pick up a phone at\n\n  %s\n\nCtrl-C stops them all, and removes their data.\n", url)
	}
	<-ctx.Done()
	return nil
}

// serve answers on a port of this machine until ctx ends.
func serve(ctx context.Context, handler http.Handler) (url string, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go http.Serve(listener, handler)
	return "http://" + listener.Addr().String() + "/", nil
}

// ticketPrefix comes between the site's address and the ticket, in a link that joins.
const ticketPrefix = "#ticket="

// ticketProblems has a sentence for each way in which a ticket fails.
var ticketProblems = map[tidewatch.Code]string{
	tidewatch.ErrTicketWrong:   "That is not a whole invitation. Go back, and paste it again.",
	tidewatch.ErrTicketUsed:    "That invitation has been used already. Ask for a new one.",
	tidewatch.ErrTicketVoid:    "That invitation has been withdrawn. Ask for a new one.",
	tidewatch.ErrTicketExpired: "That invitation has expired. Ask for a new one.",
}

// chooser serves the page from which a person picks up a phone, or switches on a new one.
func chooser(t *town, app, siteURL string) http.Handler {
	open := func(w http.ResponseWriter, r *http.Request, p *phone, err error) {
		var link string
		if err == nil {
			link, err = p.ServeApp(app)
		}
		if err != nil {
			code, _, _ := strings.Cut(err.Error(), ":")
			http.Error(w, cmp.Or(ticketProblems[tidewatch.Code(code)], err.Error()), http.StatusBadRequest)
			return
		}
		w.Header().Set("Referrer-Policy", "no-referrer")
		http.Redirect(w, r, link, http.StatusSeeOther)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { phonesPage.Execute(w, t.list()) })
	mux.HandleFunc("GET /{phone}", func(w http.ResponseWriter, r *http.Request) {
		p, err := t.find(r.PathValue("phone"))
		open(w, r, p, err)
	})
	mux.HandleFunc("POST /{$}", func(w http.ResponseWriter, r *http.Request) {
		p, err := t.join(strings.TrimPrefix(r.FormValue("ticket"), siteURL+ticketPrefix), r.FormValue("name"))
		open(w, r, p, err)
	})
	mux.HandleFunc("GET /new/browser", func(w http.ResponseWriter, r *http.Request) {
		ticket, err := t.hq.Invite("volunteer", "north")
		if err != nil {
			open(w, r, nil, err)
			return
		}
		http.Redirect(w, r, siteURL+ticketPrefix+ticket, http.StatusSeeOther)
	})
	return mux
}
