// Package mobile is package tidewatch for Java, Kotlin, Swift and Objective-C,
// in the few types that gomobile can export. docs/platforms.md shows its use.
//
// Keys and ids are hex strings. Parameters, rows and the status are JSON, as in
// the HTTP API: parameters are an array, an object of named ones, or "" for none.
//
// The common calls have methods of their own, and [Replica.Call] makes any other
// call of the HTTP API.
//
// Only an error's message crosses into other languages, so each begins with its
// code and a colon, as in "forbidden: ...". Calls block, and so belong off the
// main thread. Any thread may make them.
package mobile

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/transport/lan"
)

// DeviceKey returns the key of the device whose folder is dir, making both if
// need be.
func DeviceKey(dir string) (string, error) { return spell(tidewatch.DeviceKey(dir)) }

// Found founds a database in dir, and returns its id.
func Found(dir, schema string) (string, error) { return spell(tidewatch.Init(dir, schema)) }

// Options says how to join the network.
type Options struct {
	// Database is the id of the database to fetch, if the folder holds none yet.
	Database string
	// Listen is where peers may connect, and Peers is whom to connect to. Each
	// is addresses with spaces between them. A device that does not listen cannot invite.
	Listen, Peers string
	// NoDiscovery dials only the addresses given.
	//
	// tidewatch.Options.NoDiscovery says what this gains, why it is off and when to turn it on. See
	// journal/peer-selection.md.
	NoDiscovery bool
	// Follow narrows a * grant to some groups, one on each line.
	Follow string
	// Paused stays off the network until Resume.
	//
	// tidewatch.Options.Offline says what this gains, why it is off and when to turn it on. See
	// journal/catching-up-and-repair.md.
	Paused bool
	// Copied says that the folder was restored in a way that Open cannot detect. The replica then waits for a peer
	// however long that takes, as it does for a copy that Open detects or a damaged log, unless AcceptOldDisk is set.
	//
	// tidewatch.Options says what each gains, why it is off and when to turn it on. See
	// journal/bugs/fixed/old-disk-answers-when-cut-off.md.
	Copied, AcceptOldDisk bool
	// GiveUpLostWork is for founders.
	//
	// tidewatch.Options.GiveUpLostWork says what this gains, why it is off and when to turn it on. See
	// journal/bugs/fixed/old-disk-flag-cancels-marked-work.md.
	GiveUpLostWork bool
	// Stale lets a restarted phone work while it catches up: it reads what it holds
	// at once, and Execute waits only until a write cannot fork its chain.
	//
	// tidewatch.Query.Stale says what this gains, why it is off and when to turn it on. See
	// journal/catching-up-and-repair.md.
	Stale bool
	// Session is what [Replica.Session] gave in an earlier run, or "".
	Session string
	// ValueCacheMiB bounds the large values of others that are kept once they have been asked for. Zero means 256, and -1 fetches all.
	// ValueQuotaMiB bounds what is held for each author, and EraseAfterSeconds is how long a value is kept
	// that no row names. Their zeros are as in tidewatch.ValueOptions.
	ValueCacheMiB, ValueQuotaMiB, EraseAfterSeconds int32
}

// NewOptions returns the defaults, with which the replica listens on any port of every IPv4 interface.
func NewOptions() *Options { return &Options{Listen: ":0"} }

// SetAddresses says which IP addresses the device has, with spaces between them, for tickets and for the local network.
// From version 11 on, Android shows a replica only those of IPv4. Call it again when they change. With "", the system is asked again.
func SetAddresses(addresses string) error {
	var ips []netip.Addr
	for text := range strings.FieldsSeq(addresses) {
		ip, err := netip.ParseAddr(text)
		if err != nil {
			return badRequest(fmt.Sprintf("%.80q is not an IP address", text))
		}
		ips = append(ips, ip.Unmap())
	}
	lan.SetAddrs(ips)
	return nil
}

// A Replica is an open database.
type Replica struct {
	db    *tidewatch.DB
	dir   string
	stale bool
	api   http.Handler
	token string // the API's, which no other process learns

	mu   sync.Mutex
	apps map[string]*servedApp // by folder

	// session carries the app's session token, and never ends. Life is the same until Close.
	session context.Context
	life    context.Context
	end     context.CancelFunc
}

// Open runs the replica in dir until Close. The options may be null.
func Open(dir string, options *Options) (*Replica, error) {
	if err := checkZone(); err != nil {
		return nil, err
	}
	if options == nil {
		options = NewOptions()
	}
	o := tidewatch.Options{
		Listen: strings.Fields(options.Listen), Peers: strings.Fields(options.Peers),
		Follow:      strings.FieldsFunc(options.Follow, func(r rune) bool { return r == '\n' }),
		NoDiscovery: options.NoDiscovery, Offline: options.Paused,
		Copied: options.Copied, AcceptOldDisk: options.AcceptOldDisk, GiveUpLostWork: options.GiveUpLostWork,
		Values: tidewatch.ValueOptions{
			EraseAfter: time.Duration(options.EraseAfterSeconds) * time.Second,
			QuotaBytes: int64(options.ValueQuotaMiB) << 20, CacheBytes: int64(cmp.Or(options.ValueCacheMiB, defaultCacheMiB)) << 20,
		},
	}
	var err error
	if options.Database != "" {
		if o.DB, err = tidewatch.ParseID(options.Database); err != nil {
			return nil, coded(err)
		}
	}
	session := new(tidewatch.SessionToken)
	if options.Session != "" {
		if err := session.UnmarshalText([]byte(options.Session)); err != nil {
			return nil, badRequest(err.Error())
		}
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, coded(err)
	}
	db, err := tidewatch.Open(dir, o)
	if err != nil {
		return nil, coded(err)
	}
	r := &Replica{db: db, dir: dir, stale: options.Stale, token: rand.Text(), apps: map[string]*servedApp{}}
	r.api = api.New(db, api.Config{Token: r.token})
	r.session = tidewatch.WithSession(context.Background(), session)
	r.life, r.end = context.WithCancel(r.session)
	return r, nil
}

// Session is the app's session token, which every call carries: see tidewatch.SessionToken. Keep it where it is not
// restored with the folder, and give it as Options.Session. The replica then finds out if its disk has gone back.
func (r *Replica) Session() string {
	text, _ := tidewatch.SessionOf(r.session).MarshalText() // It never fails.
	return string(text)
}

// Close stops the replica, and ends its subscriptions.
func (r *Replica) Close() error {
	r.end()
	r.stopApps()
	return coded(r.db.Close())
}

// Pause closes every socket, ServeApp's too, as an app should on going into the background.
// Reads, writes and subscriptions go on. Every finished write is already on
// disk, so the system may end the process at any time.
func (r *Replica) Pause() error {
	r.stopApps()
	return coded(r.db.Pause())
}

// Resume rejoins the network, and trades what was written meanwhile. It also serves the web apps again.
func (r *Replica) Resume() error { return coded(errors.Join(r.db.Resume(), r.restartApps())) }

// SetMetered says whether the link is paid for by the byte. While it is, or the battery is
// low, the device leaves relaying to its peers as far as it can. Say it again after each Open.
//
// tidewatch.DB.SetMetered says what this gains, why it is off and when to turn it on. See journal/apps.md.
func (r *Replica) SetMetered(metered bool) error { return coded(r.db.SetMetered(metered)) }

// SetBatteryLow says whether the battery is low. It has the effect of SetMetered.
//
// tidewatch.DB.SetBatteryLow says what this gains, why it is off and when to turn it on. See journal/apps.md.
func (r *Replica) SetBatteryLow(low bool) error { return coded(r.db.SetBatteryLow(low)) }

// AwaitReady waits until the replica has stopped catching up.
func (r *Replica) AwaitReady(timeoutMillis int64) error {
	ctx, cancel := within(timeoutMillis)
	defer cancel()
	return coded(r.db.Ready(ctx))
}

// Key is this device's key.
func (r *Replica) Key() string { return r.db.Key().String() }

// Status describes the replica and its peers, in JSON.
func (r *Replica) Status() (string, error) { return toJSON(r.db.Status()) }

// AddPeer connects to an address, now and after every break. Once a member has answered
// there, it does so after the next Open too.
func (r *Replica) AddPeer(addr string) error { return coded(r.db.AddPeer(addr)) }

// Invite returns a ticket for a role within a scope, to show as a QR code. It
// works once, within an hour, while this replica is on the network.
func (r *Replica) Invite(role, scope string) (string, error) {
	return spell(r.db.Invite(r.session, tidewatch.Invitation{Role: role, Scope: scope}))
}

// DatabaseOf is the id of the database that a ticket is for, to Open before Join.
func DatabaseOf(ticket string) (string, error) {
	t, err := tidewatch.ParseTicket(ticket)
	return spell(t.DB, err)
}

// Join uses a ticket, and starts to sync with the device that issued it.
func (r *Replica) Join(ticket string, timeoutMillis int64) error {
	t, err := tidewatch.ParseTicket(ticket)
	if err == nil {
		ctx, cancel := within(timeoutMillis)
		defer cancel()
		_, err = r.db.Join(ctx, t)
	}
	return coded(err)
}

// Grant gives a device a role within a scope, and returns the operation's id.
func (r *Replica) Grant(key, role, scope string) (string, error) {
	k, err := tidewatch.ParseKey(key)
	if err != nil {
		return "", coded(err)
	}
	result, err := r.db.Grant(r.session, tidewatch.Grant{Key: k, Role: role, Scope: scope})
	return opOf(result), coded(err)
}

// Revoke ends a stolen device's grants, and returns what it did. It cancels the device's writes that had not
// reached this one by sinceMillis, a Unix time. Any other cut, a dry run and a move go through [Replica.Call].
func (r *Replica) Revoke(key string, sinceMillis int64) (*Result, error) {
	return r.revoke(key, tidewatch.Revocation{Since: timeOf(sinceMillis)})
}

// RevokeKeepingAll ends the grants of a device that is leaving. It keeps the device's writes that are here now, and cancels any that
// have not arrived. The call is refused if some of the device's writes are cancelled already: then give Revoke the present time, or
// call RevokeKeepingLive. The device may have the last copy of an erasable value, so go on with [Replica.AskToHandOver], or with [Replica.Wipe] there.
func (r *Replica) RevokeKeepingAll(key string) (*Result, error) {
	return r.revoke(key, tidewatch.Revocation{KeepAll: true})
}

// RevokeKeepingLive is Revoke with keep_live. It keeps all the device's writes that are
// here now, but for those that are cancelled already and that no live work builds on.
func (r *Replica) RevokeKeepingLive(key string) (*Result, error) {
	return r.revoke(key, tidewatch.Revocation{KeepLive: true})
}

// RevokePartially is Revoke for a device that does not follow all the key's groups, where the other ways to revoke are refused. It
// keeps none of the key's work in the groups that are left out, and a grant that was made inside such a group under rules 1 stays
// live.
func (r *Replica) RevokePartially(key string, sinceMillis int64) (*Result, error) {
	return r.revoke(key, tidewatch.Revocation{Since: timeOf(sinceMillis), Partial: true})
}

// RevokeChangingAnswers is Revoke for a stolen decider or witness, where the other ways to revoke are refused. Calls that the device
// has decided or witnessed since then are decided again, perhaps differently.
func (r *Replica) RevokeChangingAnswers(key string, sinceMillis int64) (*Result, error) {
	return r.revoke(key, tidewatch.Revocation{Since: timeOf(sinceMillis), ChangeAnswers: true})
}

func (r *Replica) revoke(key string, revocation tidewatch.Revocation) (_ *Result, err error) {
	if revocation.Key, err = tidewatch.ParseKey(key); err != nil {
		return nil, coded(err)
	}
	return resultOf(r.db.Revoke(r.session, revocation))
}

// timeOf reads a Unix time in milliseconds, of which 0 means that none was given.
func timeOf(millis int64) time.Time {
	if millis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(millis)
}

func within(millis int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), time.Duration(millis)*time.Millisecond)
}

func opOf(r tidewatch.Result) string {
	if r.Op == nil {
		return ""
	}
	return r.Op.String()
}

func spell(v fmt.Stringer, err error) (string, error) {
	if err != nil {
		return "", coded(err)
	}
	return v.String(), nil
}

func toJSON(v any, err error) (string, error) {
	if err != nil {
		return "", coded(err)
	}
	b, err := json.Marshal(v)
	return string(b), coded(err)
}

func codeOf(err error) tidewatch.Code {
	if e, ok := errors.AsType[*tidewatch.Error](err); ok {
		return e.Code
	}
	return tidewatch.ErrInternal
}

// coded puts an error's code at the start of its message.
func coded(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", string(codeOf(err)), err)
}
