//go:build !js

package api

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewatch.example/tidewatch"
)

var profileRoutes = []route{
	{"/debug/pprof/", plain(pprof.Index)},
	{"/debug/pprof/profile", plain(pprof.Profile)},
	{"/debug/pprof/symbol", plain(pprof.Symbol)},
	{"/debug/pprof/trace", plain(pprof.Trace)},
}

func metricsHandler(db *tidewatch.DB) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{db}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true})
}

// collector describes nothing in advance, which Prometheus calls unchecked.
type collector struct{ db *tidewatch.DB }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range c.db.Metrics() {
		kind := prometheus.GaugeValue
		if m.Counter {
			kind = prometheus.CounterValue
		}
		var labels prometheus.Labels
		if m.Label != "" {
			labels = prometheus.Labels{"reason": m.Label}
		}
		desc := prometheus.NewDesc("tidewatch_"+m.Name, m.Help, nil, labels)
		metric, err := prometheus.NewConstMetric(desc, kind, m.Value)
		if err != nil {
			metric = prometheus.NewInvalidMetric(desc, err)
		}
		out <- metric
	}
}
