package cli

import (
	"cmp"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// listenFile holds where the replica last listened for peers. It goes back there
// unless told otherwise, as that is the address that peers and tickets have.
const listenFile = "listen"

// usualListen is the last address if it is free, or else a new port. It is chosen
// and noted under the folder's lock, so that a serve and an invite that start
// together agree.
func usualListen(dir string) string {
	fresh := freshListen()
	claim := disk.Lock
	if lastListen(dir) == "" {
		claim = replica.Lock // whoever has it may be choosing, so wait
	}
	lock, err := claim(dir)
	if err != nil {
		return cmp.Or(lastListen(dir), fresh)
	}
	defer lock.Close()
	for _, addr := range []string{cmp.Or(lastListen(dir), fresh), fresh} {
		if probe, err := net.Listen("tcp", addr); err == nil {
			probe.Close()
			rememberListen(dir, addr, []string{probe.Addr().String()}) // on a full disk, the port just changes
			return cmp.Or(withPort(addr, probe.Addr().String()), addr)
		}
	}
	return fresh
}

// listenAsUsual sets the address that usualListen gives. Another process may take that before it is bound,
// and then any port will do, unless TIDEWATCH_LISTEN has one.
func listenAsUsual(dir string, o *tidewatch.Options) {
	o.Listen, o.AnyPort = []string{usualListen(dir)}, strings.HasSuffix(freshListen(), ":0")
}

// freshListen is where a replica listens that has no address to go back to.
func freshListen() string { return cmp.Or(os.Getenv("TIDEWATCH_LISTEN"), "0.0.0.0:0") }

func lastListen(dir string) string {
	text, _ := os.ReadFile(filepath.Join(dir, listenFile))
	return strings.TrimSpace(string(text))
}

// rememberListen notes the host that was asked for, and the port that it got.
func rememberListen(dir, asked string, got []string) error {
	if len(got) == 0 {
		return nil
	}
	addr := withPort(asked, got[0])
	if addr == "" || addr == lastListen(dir) {
		return nil
	}
	return writeFile(filepath.Join(dir, listenFile), []byte(addr+"\n"))
}

// withPort joins one address's host to another's port. It is "" for a multiaddr.
func withPort(hostOf, portOf string) string {
	host, _, err1 := net.SplitHostPort(hostOf)
	_, port, err2 := net.SplitHostPort(portOf)
	if err1 != nil || err2 != nil {
		return ""
	}
	return net.JoinHostPort(host, port)
}

// warnOfStrandedTickets speaks up if serve has left the port that its open tickets are likely to lead to.
func warnOfStrandedTickets(db *tidewatch.DB, logger *slog.Logger, last string, listening []string) {
	hasLastPort := func(addr string) bool { return withPort(last, addr) == last }
	if last == "" || len(listening) == 0 || slices.ContainsFunc(listening, hasLastPort) {
		return
	}
	tickets, _ := db.Tickets() // whoever uses or lists them hears of any error
	if slices.ContainsFunc(tickets, func(t tidewatch.IssuedTicket) bool { return t.Status == "open" }) {
		logger.Warn("open tickets may lead to a port on which this device no longer listens; issue them again, or add that address with --listen", "address", last)
	}
}
