package api

// Nothing can scrape or profile a replica in a browser, so its download leaves that code out.

var profileRoutes []route

func (*server) metrics() handler { return noSuchCall }
