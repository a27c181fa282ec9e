package limit

import "time"

// Invites.
const (
	Tickets         = 1024                // that one replica remembers having issued
	TicketUses      = 1000                // devices that one ticket may let in
	TicketLabel     = 200                 // bytes
	TicketAddrs     = 8                   // addresses in one ticket
	TicketAddrBytes = 255                 // one of those
	TicketLife      = time.Hour           // unless the inviter asks for another
	LongestTicket   = 30 * 24 * time.Hour // how long a ticket may stay good
)
