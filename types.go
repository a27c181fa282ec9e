package tidewatch

import "tidewatch.example/tidewatch/apitype"

// Package [apitype] describes these types.
type (
	Alert           = apitype.Alert
	Allowance       = apitype.Allowance
	CSVReport       = apitype.CSVReport
	Catalog         = apitype.Catalog
	Column          = apitype.Column
	Content         = apitype.Content
	Cut             = apitype.Cut
	Description     = apitype.Description
	Effect          = apitype.Effect
	Entry           = apitype.Entry
	Explanation     = apitype.Explanation
	Founders        = apitype.Founders
	Grant           = apitype.Grant
	GrantState      = apitype.GrantState
	Holdings        = apitype.Holdings
	ImportReport    = apitype.ImportReport
	LineProblem     = apitype.LineProblem
	LogFilter       = apitype.LogFilter
	LogPage         = apitype.LogPage
	Mark            = apitype.Mark
	Metric          = apitype.Metric
	Namesake        = apitype.Namesake
	Op              = apitype.Op
	OpStatus        = apitype.OpStatus
	Partition       = apitype.Partition
	Peer            = apitype.Peer
	Progress        = apitype.Progress
	Proposal        = apitype.Proposal
	Refusal         = apitype.Refusal
	Rename          = apitype.Rename
	Revocation      = apitype.Revocation
	RevocationState = apitype.RevocationState
	Role            = apitype.Role
	RowChange       = apitype.RowChange
	RowSet          = apitype.RowSet
	RowWrite        = apitype.RowWrite
	Rows            = apitype.Rows
	Set             = apitype.Set
	Status          = apitype.Status
	SyncState       = apitype.SyncState
	Table           = apitype.Table
	Tip             = apitype.Tip
	Update          = apitype.Update
	ValueInfo       = apitype.ValueInfo
	HandOver        = apitype.HandOver
	HandedOver      = apitype.HandedOver
	Released        = apitype.Released
	Wipe            = apitype.Wipe
	ValueStatus     = apitype.ValueStatus
	VerifyReport    = apitype.VerifyReport
	Writer          = apitype.Writer
)
