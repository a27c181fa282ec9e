package limit

import "time"

// Invites.
const (
	Tickets         = 1024 // that one replica remembers having issued
	TicketAddrs     = 8
	TicketAddrBytes = 255
	TicketLife      = time.Hour // unless the inviter asks for another
	LongestTicket   = 30 * 24 * time.Hour
)
