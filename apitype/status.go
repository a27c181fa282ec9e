package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// A Status describes a replica. Position, Cancelled, Heads and StateHash are of one moment.
type Status struct {
	DB  op.ID  `json:"db"`
	Key op.Key `json:"key"`
	// ActsAs is what author() gives on this device: its key, or the key that it has inherited from a lost device.
	ActsAs op.Key `json:"acts_as"`
	Name   string `json:"name,omitempty"`
	// Home is the scope that this device was enrolled for, whatever grants a thief has added: that of its last
	// ticket, or else of its first write, or else of a grant from the founders. It is empty if there is none of these.
	// Once the device has left that scope, Home is the scope of the live grants that it has accepted, or empty if they have several.
	Home string `json:"home,omitempty"`

	// Ready says that it answers reads and writes.
	Ready bool `json:"ready"`
	// Synced is true while it has a link to a member that it has caught up with.
	Synced bool `json:"synced"`
	// Reason says why it is not ready, or that it lacks what was cut from a damaged log.
	Reason string `json:"reason,omitempty"`

	Position  int64   `json:"position"`  // visible operations
	Cancelled int     `json:"cancelled"` // those of them that have no effect
	Waiting   int     `json:"waiting"`   // saved, and not visible yet
	Orphans   int     `json:"orphans"`   // held in memory, short of a parent
	Heads     []op.ID `json:"heads"`
	StateHash op.ID   `json:"state_hash,omitzero"`
	// Rebuilding is set while tables are rebuilt after a change of the schema. The state hashes may be unknown until that ends, and are then left out.
	Rebuilding bool `json:"rebuilding,omitempty"`
	// Partitions is the root and then the followed groups, if the database has groups. StateHash covers them all.
	Partitions []Partition `json:"partitions,omitempty"`

	// Behind is about how many operations the peers have that this replica lacks,
	// and SecondsLeft how long they will take at the recent pace, or 0.
	Behind      int     `json:"behind"`
	SecondsLeft float64 `json:"seconds_left"`
	// LimitedBy is processor, disk or link while the replica is not keeping up. LagMs is
	// then about how long operations wait between being announced here and being taken in.
	LimitedBy string `json:"limited_by,omitempty" jsonschema:"enum=processor,enum=disk,enum=link"`
	LagMs     int64  `json:"lag_ms"`

	// Unacknowledged counts this device's operations that no peer has said that it saved.
	Unacknowledged int `json:"unacknowledged"`
	// Values is nil if the database has no erasable values.
	Values *ValueStatus `json:"values,omitempty"`
	// LastSyncMs is when Synced was last true, in Unix milliseconds, or nil if it never was.
	LastSyncMs *int64 `json:"last_sync_ms" jsonschema_extras:"nullable=true"`

	// Rules is the database's rules number. UpgradeNeeded says that this build lacks
	// those rules, and so takes nothing more from its peers.
	Rules         uint32 `json:"rules"`
	UpgradeNeeded bool   `json:"upgrade_needed"`

	// Allowance is nil if this device has no limit. In a large database, it and the
	// next two may be some seconds old.
	Allowance *Allowance `json:"allowance" jsonschema_extras:"nullable=true"`
	Alerts    []Alert    `json:"alerts"`  // the gravest first
	Writers   []Writer   `json:"writers"` // the few that write most

	// Metered and BatteryLow are what the app has said, by tidewatch.DB.SetMetered and tidewatch.DB.SetBatteryLow.
	Metered    bool `json:"metered"`
	BatteryLow bool `json:"battery_low"`

	Paused bool     `json:"paused"` // it is off the network on purpose
	Addrs  []string `json:"addrs"`  // where peers can reach it; none while paused
	Peers  []Peer   `json:"peers"`
	Forked []op.Key `json:"forked"`
}

// A Partition is the root, or one group that the replica follows.
type Partition struct {
	Group     *string `json:"group" jsonschema_extras:"nullable=true"` // nil for the root
	StateHash op.ID   `json:"state_hash,omitzero"`
	Position  int64   `json:"position"` // its visible operations
	Synced    bool    `json:"synced"`
}

// An Allowance is what a device may still write, in bytes. If it has several roles or
// groups, this is of the one in which it has least to spare.
type Allowance struct {
	Left uint64 `json:"left"`
	Each uint64 `json:"each"` // what one grant, or one top-up, gives
	// Reserve is how much of Left only revocations may spend.
	Reserve uint64 `json:"reserve,omitempty"`
}

// An Alert is something that a person should look at.
type Alert struct {
	Kind string `json:"kind" jsonschema:"enum=cannot_save,enum=incomplete,enum=upgrade_needed,enum=disowned,enum=still_member,enum=suspended,enum=forked,enum=cancelled_work,enum=expelled_work,enum=disputed_cut,enum=halted_group,enum=unaccepted_grant,enum=low_allowance,enum=heavy_writer,enum=carrier,enum=older_peer,enum=newer_peer,enum=no_room,enum=overdue_erasure,enum=unerasable_values,enum=confidential_values,enum=disarmed_policy,enum=failing_text,enum=dropped_unique"`
	// Key is the device that it is about, which may be this one.
	Key            op.Key `json:"key"`
	Name           string `json:"name,omitempty"`
	EnrolledBy     op.Key `json:"enrolled_by,omitzero"`
	EnrolledByName string `json:"enrolled_by_name,omitempty"`
	// Message goes on from the device's name: "has 2 branches: ...".
	Message string `json:"message"`
	// Command deals with it, on a device that outranks the other.
	Command string `json:"command,omitempty"`
	// Op made an unaccepted grant, and EnrolledBy is then its author. See tidewatch.DB.Accept.
	Op op.ID `json:"op,omitzero"`
	// SinceMs is the time of a disputed cut. A dry run of a move to that time lists the operations to look at.
	SinceMs int64 `json:"since_ms,omitempty"`
}

// A Writer is a device, and how many bytes it has written or handed on.
type Writer struct {
	Key    op.Key `json:"key"`
	Name   string `json:"name,omitempty"`
	Spent  uint64 `json:"spent"`  // under its live grants
	Recent uint64 `json:"recent"` // within the last minute or two
}

// A Peer is a device that this one has a link to.
type Peer struct {
	Key      op.Key `json:"key"`
	Name     string `json:"name,omitempty"`
	Addr     string `json:"addr"`
	BytesIn  uint64 `json:"bytes_in"`
	BytesOut uint64 `json:"bytes_out"`
	Relayed  bool   `json:"relayed"`
	Member   bool   `json:"member"`    // it may read here
	CaughtUp bool   `json:"caught_up"` // this replica has had all that it had on connecting
	Behind   int    `json:"behind"`    // about how many of its operations this replica lacks
	Lacks    int    `json:"lacks"`     // about how many of this replica's operations it has yet to save
	Rules    uint64 `json:"rules"`     // the highest rules number that its build has
	// Refusal is why it does not let this replica read.
	Refusal string `json:"refusal,omitempty"`
}

// A Metric is one measurement, named as Prometheus would have it.
type Metric struct {
	Name, Label, Help string // Label tells apart several of one name
	// Kind and Key are those of the alert or the device that the measurement is about, if any. Label has them too.
	Kind, Key string
	Counter   bool // it only grows
	Value     float64
}

// A SyncState is the answer of tidewatch.DB.CheckSync.
type SyncState struct {
	// Since names the moment that it speaks of.
	Since uint64 `json:"since"`
	// Done is true if the replica is synced, shows all that each linked member and each named peer
	// had then, and has an acknowledgement of each write of its own that peers would take. That
	// must have come on a present link, if any linked member reads the write's group.
	Done bool `json:"done"`
	// Awaited is the peers that it has yet to catch up with.
	Awaited []op.Key `json:"awaited"`
	// Unreached is the named addresses at which no peer is linked.
	Unreached []string `json:"unreached"`
	// Unshared counts the device's own erasable values that no peer keeps yet, if nothing else keeps Done from being true.
	Unshared int `json:"unshared,omitempty"`
	// OnlyHere counts the device's own cancelled writes that no peer is known to have, once the rows are in sync. Those travel only in an export.
	OnlyHere int `json:"only_here,omitempty"`
}

// ValueStatus counts a device's erasable values.
type ValueStatus struct {
	Held  int   `json:"held"`
	Bytes int64 `json:"bytes"` // of those
	// Unshared counts this device's own values that no peer has said that it keeps.
	Unshared int `json:"unshared"`
	// Unconfirmed counts its own values that a peer has said that it keeps, and that no linked peer has. That keeper may have lost its disk since.
	Unconfirmed int `json:"unconfirmed,omitempty"`
	// Missing counts the values that the device is trying to fetch, and OverQuota those that a quota keeps it from fetching.
	Missing   int `json:"missing"`
	OverQuota int `json:"over_quota"`
	// Traffic counts the bytes of values that have been sent or received in this run.
	Traffic int64 `json:"traffic"`
}

// ValueInfo says how one erasable value stands on this device.
type ValueInfo struct {
	Size     int64 `json:"size"`
	Received int64 `json:"received"` // how many of those bytes have come
	Sent     int64 `json:"sent"`     // how many a peer has taken, until the value is shared
	Here     bool  `json:"here"`
	// Shared is false for a value of this device's own, until a peer has said that it keeps it.
	Shared bool `json:"shared"`
}
