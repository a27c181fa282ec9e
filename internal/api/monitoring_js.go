package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

// Nothing can scrape or profile a replica in a browser, so its download leaves that code out.

var profileRoutes []route

func metricsHandler(*tidewatch.DB) http.Handler { return http.NotFoundHandler() }
