// Package alert picks out of a ledger what people should hear of early: who is writing
// most, who is running out of allowance, who is suspended, and who carried cancelled
// work in. It decides nothing, and does no I/O.
package alert

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// The kinds of alert.
const (
	CannotSave      = "cannot_save"
	Incomplete      = "incomplete"
	UpgradeNeeded   = "upgrade_needed"
	Disowned        = "disowned"
	StillMember     = "still_member"
	Suspended       = "suspended"
	Forked          = "forked"
	CancelledWork   = "cancelled_work"
	ExpelledWork    = "expelled_work"
	DisputedCut     = "disputed_cut"
	LowAllowance    = "low_allowance"
	UnacceptedGrant = "unaccepted_grant"
	HeavyWriter     = "heavy_writer"
	Carrier         = "carrier"
	OlderPeer       = "older_peer"
	NewerPeer       = "newer_peer"
	NoRoom          = "no_room"
	FailingText     = "failing_text"
	DroppedUnique   = "dropped_unique"
	HaltedGroup     = "halted_group"
	DisarmedPolicy  = "disarmed_policy"

	OverdueErasure     = "overdue_erasure"
	UnerasableValues   = "unerasable_values"
	ConfidentialValues = "confidential_values"
)

// Kinds lists them: first those about devices, of which the gravest come first, and then those about the schema.
var Kinds = []string{CannotSave, Incomplete, UpgradeNeeded, Disowned, StillMember, Suspended, Forked, CancelledWork, ExpelledWork, DisputedCut, HaltedGroup, UnacceptedGrant, LowAllowance, HeavyWriter, Carrier, OlderPeer, NewerPeer, NoRoom, OverdueErasure, UnerasableValues, ConfidentialValues, DisarmedPolicy, FailingText, DroppedUnique}

// A Budget is what a device may still spend in the role and partition where it has least to spare.
type Budget struct {
	Left    uint64
	Each    uint64 // one grant's allowance there
	Reserve uint64 // how much of Left only revocations may spend

	role schema.Held
}

func (b *Budget) share() float64 { return float64(b.Left) / float64(b.Each) }

// isLow reports whether at most half of one allowance is left.
func (b *Budget) isLow() bool { return b != nil && b.Left <= b.Each/2 }

// A Report is what a Watch has found.
type Report struct {
	Alerts  []apitype.Alert  // at most limit.Alerts of each kind
	Writers []apitype.Writer // the few that write most
	Keys    int              // that have written under a live grant
	Own     *Budget          // nil if this device has no allowance
}

// Disputed is the alert for a cut by time that this device signed, and whose disputed operations nobody has looked at.
func Disputed(key op.Key, sinceMs int64, ops int) apitype.Alert {
	since := time.UnixMilli(sinceMs).UTC().Format(time.RFC3339Nano)
	return apitype.Alert{
		Kind: DisputedCut, Key: key, SinceMs: sinceMs, Command: fmt.Sprintf("tidewatch recut %s --since %s", key.Short(), since),
		Message: fmt.Sprintf("was revoked from a time that may have cut its work in the wrong place: the clocks disagree about %d of its changes. Confirm or move the cut", ops),
	}
}

// Expelled is the alert for this device once its log has been rewritten without an invalid operation.
// The counts are of its own operations that it has not signed again.
func Expelled(own op.Key, waiting, refused int) apitype.Alert {
	state := "This device has signed its own again"
	if refused > 0 {
		state = fmt.Sprintf("%s, but for %d that are invalid without the rest", state, refused)
	}
	state += ". Once every device is upgraded, delete reissue.json and restart"
	if waiting > 0 {
		state = fmt.Sprintf("%d of this device's wait for other authors'. If those are gone for good, give --give-up-lost-work once", waiting)
	}
	return apitype.Alert{Kind: ExpelledWork, Key: own, Message: "had saved an invalid operation under an earlier release, and has moved that and all that followed it to expelled.*.ops. " +
		"Each author's operations come back when its device is upgraded, and the founders must then make their proposals again. " + state}
}

// Halted is the alert for this device while a group gets no answers in which it decides, witnesses or has made the appointment.
// With no group, the schema has halted every group.
func Halted(own op.Key, group, reason, command string) apitype.Alert {
	message := fmt.Sprintf("has a part in deciding %q, whose calls stay pending, since %s. Tell a superior", group, reason)
	if group == "" {
		message = fmt.Sprintf("has a schema under which all calls stay pending, since %s. Tell a founder", reason)
	}
	return apitype.Alert{Kind: HaltedGroup, Key: own, Message: message, Command: command}
}

// Unsaved is the alert for this device while its last save has failed.
func Unsaved(own op.Key, failure error) apitype.Alert {
	return apitype.Alert{Kind: CannotSave, Key: own, Message: fmt.Sprintf("cannot save, so it takes no write and falls behind its peers. Free or mend its disk (%v)", failure)}
}

// Lacking is the alert for this device while it answers, and is sure to lack something. The words say what.
func Lacking(own op.Key, what string) apitype.Alert {
	return apitype.Alert{Kind: Incomplete, Key: own, Message: fmt.Sprintf("is known to lack operations: %s. Link it to a member that has them, or import that member's export. If they are gone for good, start it once with --give-up-lost-work", what)}
}

// Doubted is the alert for a member whose unproved word keeps this replica from being synced.
func Doubted(member op.Key, what string) apitype.Alert {
	return apitype.Alert{Kind: Incomplete, Key: member, Message: fmt.Sprintf("keeps this replica from being synced: %s. Link the two, or revoke that key if it lies. If the operations are gone for good, give --give-up-lost-work once", what)}
}

// Relayed is the alert for a member that is behind, and so keeps this replica from being synced. That member may well be honest.
func Relayed(member op.Key, what string) apitype.Alert {
	return apitype.Alert{Kind: Incomplete, Key: member, Message: fmt.Sprintf("keeps this replica from being synced: %s. Its own alerts name that member. Link this replica to it or to another hub, or give --give-up-lost-work once", what)}
}

// Full is the alert for a device that turns members away: this device, or a peer that this device needs.
func Full(device, own op.Key) apitype.Alert {
	message := "is full, and has no room for this device's link. Give this device another peer's address, or add a hub"
	if device == own {
		message = "is full, and has no room for some members' links. Add a hub"
	}
	return apitype.Alert{Kind: NoRoom, Key: device, Message: message}
}

// Add puts an alert among those of its kind.
func (r *Report) Add(a apitype.Alert) {
	r.Alerts = append(r.Alerts, a)
	slices.SortStableFunc(r.Alerts, func(a, b apitype.Alert) int {
		return cmp.Compare(slices.Index(Kinds, a.Kind), slices.Index(Kinds, b.Kind))
	})
}

// A Watch remembers what each key had spent a while ago. Its zero value is ready.
type Watch struct {
	// older and newer are the spending at two moments, of which the later is newerAt.
	older, newer       spending
	newerAt            time.Time
	olderLen, newerLen ledger.Pos // the log's length at those moments

	tally       tally
	revocations ownRevocations
}

// A spending is what each key had spent, in order of word. To stay small, it names a key by its first eight bytes.
type spending struct{ flat.Array[spender] }

type spender struct{ word, bytes uint64 }

// take takes what some keys, which ascend, have spent.
func (s *spending) take(writers *flat.Array[apitype.Writer]) {
	s.Release()
	s.Array = flat.Make[spender](writers.Len())
	for i := range writers.Len() {
		writer := writers.Get(i)
		s.Set(i, spender{word(writer.Key), writer.Spent})
	}
}

func word(k op.Key) uint64 { return binary.BigEndian.Uint64(k[:]) }

// Look makes a report. Unaccepted is this device's grants that wait for its owner. Nothing may be staged.
func (w *Watch) Look(l *ledger.Ledger, self op.Key, unaccepted []ledger.Grant, now time.Time) Report {
	if l.Catalog() == nil {
		return Report{}
	}
	s := survey{ledger: l, self: self, unaccepted: unaccepted}
	if isBusy := w.tally.update(l); isBusy {
		defer w.tally.release()
	}
	s.Writers = w.rank(&w.tally.writers, now, l.View().Len)
	s.Keys = w.tally.writers.Len()
	s.Own = s.budget(self)
	s.checkRules()
	s.checkSurvivors(&w.revocations, now)
	s.checkForks()
	s.checkOwnWork()
	s.checkUnaccepted()
	s.checkAllowances(w.tally.halfSpent)
	s.checkWriters(w.olderLen)
	s.checkCarriers()
	s.checkDisarmed()
	return s.Report
}

// rank lists the keys that have spent most of late, and then in all.
func (w *Watch) rank(spent *flat.Array[apitype.Writer], now time.Time, length ledger.Pos) (top []apitype.Writer) {
	if now.Sub(w.newerAt) >= limit.RecentSpending {
		if w.newerAt.IsZero() {
			w.newer.take(spent)
			w.newerLen = length
		}
		w.older, w.newer, w.newerAt = w.newer, w.older, now
		w.olderLen, w.newerLen = w.newerLen, length
		w.newer.take(spent)
	}
	order := func(a, b apitype.Writer) int {
		return cmp.Or(cmp.Compare(b.Recent, a.Recent), cmp.Compare(b.Spent, a.Spent), a.Key.Compare(b.Key))
	}
	older := w.older.Items()
	for _, writer := range spent.Items() {
		for len(older) > 0 && older[0].word < word(writer.Key) {
			older = older[1:]
		}
		writer.Recent = writer.Spent
		if len(older) > 0 && older[0].word == word(writer.Key) {
			writer.Recent -= min(writer.Spent, older[0].bytes)
		}
		isOutranked := len(top) == limit.TopWriters && writer.Recent <= top[len(top)-1].Recent && writer.Spent < top[len(top)-1].Spent
		if writer.Spent > 0 && !isOutranked {
			at, _ := slices.BinarySearchFunc(top, writer, order)
			top = slices.Insert(top, at, writer)
			top = top[:min(len(top), limit.TopWriters)]
		}
	}
	return top
}

// A survey is one Look.
type survey struct {
	Report
	ledger     *ledger.Ledger
	self       op.Key
	unaccepted []ledger.Grant // this device's
	counts     map[string]int // of alerts, by kind
}

// add spells the key in a command where that has %s.
func (s *survey) add(kind string, key op.Key, command, format string, args ...any) {
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	if s.counts[kind] >= limit.Alerts && key != s.self {
		return
	}
	s.counts[kind]++
	a := apitype.Alert{Kind: kind, Key: key, Message: fmt.Sprintf(format, args...), Command: strings.ReplaceAll(command, "%s", key.Short())}
	if grants := s.ledger.Roster().SpendingOf(key); len(grants) > 0 {
		a.EnrolledBy = grants[0].Grant.Granter
	}
	s.Alerts = append(s.Alerts, a)
}

func (s *survey) checkRules() {
	if s.ledger.UpgradeNeeded() != 0 {
		s.add(UpgradeNeeded, s.self, "", "has a build that knows only rules %d, and the founders have moved on. It shows nothing new until "+
			"a newer build is installed. Its own writes are still saved and sent", limit.Rules)
	}
}

func (s *survey) checkForks() {
	for _, f := range s.ledger.View().Forks() {
		const replace = "Have a superior replace it, and join with that ticket from an empty folder"
		const eachBranch = "Give --keep-through for each honest branch: here they end at %s"
		switch {
		case f.Suspended && f.Key == s.self:
			s.add(Suspended, f.Key, "tidewatch replace %s --keep-through OP", "has forked too often, and its work is cancelled. "+replace+". "+eachBranch, s.describeBranches(f))
		case f.Suspended:
			s.add(Suspended, f.Key, "tidewatch revoke %s --keep-through OP", "has forked too often. Its work is cancelled, until a revocation names what to keep. "+eachBranch, s.describeBranches(f))
		case f.Key == s.self:
			s.add(Forked, f.Key, "tidewatch replace %s --keep-all",
				"has %d branches: it was restored, or its key was copied. At %d its work is cancelled. "+replace, f.Branches, limit.KeyBranches+1)
		case len(s.ledger.Roster().SpendingOf(f.Key)) > 0: // otherwise it has been dealt with
			s.add(Forked, f.Key, "tidewatch log --author %s", "has %d branches: it was restored, or its key was copied", f.Branches)
		}
	}
}

// describeBranches names the last operations of a fork's first few branches.
func (s *survey) describeBranches(f ledger.Fork) string {
	log := s.ledger.Roster().Log()
	chain, isHere := log.AuthorIn(f.Key, f.Partition)
	if !isHere {
		return "no operation"
	}
	var named []string
	tips := slices.Sorted(slices.Values(log.Tips(chain)))
	for _, tip := range tips[:min(len(tips), limit.KeyBranches+1)] {
		named = append(named, log.ID(tip).Short())
	}
	return strings.Join(named, ", ")
}

// checkOwnWork tells a device of its latest operations if a revocation has cancelled them, since no peer takes those.
func (s *survey) checkOwnWork() {
	if stranded := s.ledger.Roster().StrandedOps(s.self); stranded > 0 {
		s.add(CancelledWork, s.self, "tidewatch log --author %s --status cancelled",
			"has lost a role, which has cancelled %d of its changes. They will not be sent. If they are honest, export them to a file, "+
				"which a superior can import and keep by moving the cut", stranded)
	}
}

// budget adds up a key's grants of each role and scope, since a top-up is a further grant.
func (s *survey) budget(key op.Key) (least *Budget) {
	type account struct {
		schema.Held
		partition string
	}
	catalog := s.ledger.Catalog()
	grants, spent := map[schema.Held]map[op.GrantRef]ledger.Grant{}, map[account]uint64{}
	for _, use := range s.ledger.Roster().SpendingOf(key) {
		if slices.ContainsFunc(s.unaccepted, func(g ledger.Grant) bool { return g.Ref == use.Grant.Ref }) {
			continue
		}
		role, _ := catalog.Role(use.Grant.Role)
		held := schema.Held{Role: role, Scope: use.Grant.Scope}
		if grants[held] == nil {
			grants[held] = map[op.GrantRef]ledger.Grant{}
		}
		grants[held][use.Grant.Ref] = use.Grant
		spent[account{held, use.Partition}] += use.Spent
		if catalog.Partitioned() {
			// A grant that was made in the root has an allowance in its group before it is used there.
			spent[account{held, schema.AnyGroup}] += 0
		}
	}
	for a, bytes := range spent {
		each := catalog.Allowance(a.Role, a.partition)
		if each == schema.Unlimited || each == 0 {
			continue
		}
		var paying ledger.Account
		if a.partition == schema.AnyGroup {
			paying.Counter = authority.Membership
		}
		var total, reserve uint64
		for _, g := range grants[a.Held] {
			allowance := s.ledger.Roster().AllowanceIn(g, a.partition)
			total += allowance
			reserve += s.ledger.Roster().Reserve(g.Local, a.Role, paying, allowance, 0)
		}
		left := total - min(total, bytes)
		b := &Budget{left, each, min(left, reserve), a.Held}
		if least == nil || cmp.Or(cmp.Compare(b.share(), least.share()), cmp.Compare(b.Each, least.Each)) < 0 {
			least = b
		}
	}
	return least
}

// checkAllowances tells of this device, and of those that it could top up.
func (s *survey) checkAllowances(halfSpent []op.Key) {
	if s.Own.isLow() {
		s.add(LowAllowance, s.self, "tidewatch top-up %s", "has %s left of an allowance of %s. Ask whoever enrolled it for a top-up", size(s.Own.Left), size(s.Own.Each))
	}
	mayGrant := s.authority()
	if mayGrant == nil {
		return
	}
	type candidate struct {
		key op.Key
		*Budget
	}
	var low []candidate
	for _, key := range halfSpent {
		if b := s.budget(key); key != s.self && b.isLow() && mayGrant(b.role) {
			low = append(low, candidate{key, b})
		}
	}
	slices.SortStableFunc(low, func(a, b candidate) int { return cmp.Compare(a.share(), b.share()) })
	for _, c := range low {
		s.add(LowAllowance, c.key, "tidewatch top-up %s", "has %s left of an allowance of %s. If its owner cannot say why, revoke it instead", size(c.Left), size(c.Each))
	}
}

// authority returns a test of whether this device could make a grant, or nil if it can make none.
func (s *survey) authority() func(schema.Held) bool {
	catalog := s.ledger.Catalog()
	var own []schema.Held
	if founders, _ := s.ledger.Founders(); slices.Contains(founders, s.self) {
		own = append(own, schema.Held{Role: schema.Founder, Scope: schema.EveryScope})
	}
	for _, use := range s.ledger.Roster().SpendingOf(s.self) {
		role, _ := catalog.Role(use.Grant.Role)
		if slices.ContainsFunc(catalog.Roles, func(r *schema.Role) bool { return catalog.Outranks(role, r.ID) }) {
			own = append(own, schema.Held{Role: role, Scope: use.Grant.Scope})
		}
	}
	if len(own) == 0 {
		return nil
	}
	return func(g schema.Held) bool {
		return slices.ContainsFunc(own, func(h schema.Held) bool { return catalog.Outranks(h.Role, g.Role) && catalog.Covers(h.Scope, g.Scope) })
	}
}

// checkUnaccepted tells of the grants that this device will not use until its owner says so.
func (s *survey) checkUnaccepted() {
	for _, g := range s.unaccepted[:min(len(s.unaccepted), limit.Alerts)] {
		inPlace := ""
		if g.As != (op.Key{}) {
			inPlace = ", in place of key " + g.As.Short() + ","
		}
		s.add(UnacceptedGrant, s.self, "tidewatch accept "+g.Ref.Op.Short(),
			"has been given the role %s in %q%s by key %s, and will not use it until it is accepted. Accept it only if you expected it: "+
				"if that key is stolen, work under its grant falls with it", g.Role, g.Scope, inPlace, g.Granter.Short())
		last := &s.Alerts[len(s.Alerts)-1]
		last.Op, last.EnrolledBy = g.Ref.Op, g.Granter
	}
}

// checkWriters leaves out the allowances that a key has handed on. One enrolment hands on hundreds of megabytes, and stores a few hundred bytes.
func (s *survey) checkWriters(since ledger.Pos) {
	const command = "tidewatch log --author %s"
	for _, w := range s.Writers {
		if w.Recent < limit.HeavySpending || w.Key == s.self {
			continue
		}
		switch written, grants := s.ledger.Roster().ActivitySince(w.Key, since, limit.HeavySpending, limit.HeavyGranting); {
		case written >= limit.HeavySpending:
			s.add(HeavyWriter, w.Key, command, "has written over %s within two minutes. If it is stolen, revoke it", size(limit.HeavySpending))
		case grants >= limit.HeavyGranting:
			s.add(HeavyWriter, w.Key, command, "has made %d grants or more within two minutes. If nobody can explain that, revoke it", limit.HeavyGranting)
		}
	}
}

func (s *survey) checkCarriers() {
	for _, c := range s.ledger.Roster().Carriers() {
		if c.Ops >= limit.HeavyCarrying && c.Key != s.self && len(s.ledger.Roster().SpendingOf(c.Key)) > 0 {
			s.add(Carrier, c.Key, "tidewatch revoke %s --since TIME", "has brought in %d cancelled operations, which an honest device does only after a long time offline", c.Ops)
		}
	}
}

func size(bytes uint64) string {
	if bytes < 1e6 {
		return fmt.Sprintf("%d KB", bytes/1e3)
	}
	return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
}
