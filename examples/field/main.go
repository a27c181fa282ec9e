// Command field runs the volunteers' app on several pretend phones, with a flooded town
// for them to look after. Each phone is a real replica, embedded as an Android or iOS
// app would embed it. Nothing is left behind.
package main

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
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
	"syscall"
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
	// This gives output that a program can parse. It is off because people read text more easily. Set it in scripts.
	// The gain was not measured. See journal/small-switches.md.
	asJSON := flag.Bool("json", false, "print only the address, as JSON")
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx, *app, *asJSON); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, app string, asJSON bool) error {
	root, err := os.MkdirTemp("", "tidewatch-field")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	if app == "" {
		app = filepath.Join(root, "app")
		files, _ := fs.Sub(built, "dist")
		if err := os.CopyFS(app, files); err != nil {
			return err
		}
	}
	town := &town{root: root}
	defer town.close()
	if err := town.found(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	// Whoever can open the page can act as any phone, so its path is a secret.
	secret := "/" + rand.Text()
	go http.Serve(listener, http.StripPrefix(secret, chooser(town, app)))

	url := "http://" + listener.Addr().String() + secret + "/"
	if asJSON {
		json.NewEncoder(os.Stdout).Encode(map[string]string{"url": url})
	} else {
		fmt.Printf("The river is rising in Marlow Ferry. Pick up a phone at\n\n  %s\n\nCtrl-C stops them all, and removes their data.\n", url)
	}
	<-ctx.Done()
	return nil
}

// chooser serves the page from which a person picks up a phone, or switches on a new one.
func chooser(t *town, app string) http.Handler {
	open := func(w http.ResponseWriter, r *http.Request, p *phone, err error) {
		var link string
		if err == nil {
			link, err = p.ServeApp(app)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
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
		p, err := t.join(r.FormValue("ticket"), r.FormValue("name"))
		open(w, r, p, err)
	})
	return mux
}
