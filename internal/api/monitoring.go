//go:build !js

package api

import (
	"maps"
	"net/http"
	"net/http/pprof"
	"slices"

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

// metrics answers anyone. Only the holder of a token gets the series that name devices.
func (s *server) metrics() handler {
	public, whole := metricsHandler(collector{db: s.db}), metricsHandler(collector{db: s.db, namesKeys: true})
	return func(w http.ResponseWriter, r *http.Request) error {
		if bears(r, s.Token) || bears(r, s.readOnlyToken) {
			whole.ServeHTTP(w, r)
		} else {
			public.ServeHTTP(w, r)
		}
		return nil
	}
}

func metricsHandler(c collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(c, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true})
}

// collector describes nothing in advance, which Prometheus calls unchecked.
type collector struct {
	db        *tidewatch.DB
	namesKeys bool
}

// keyedMetrics are those whose labels name devices.
var keyedMetrics = []string{"alert", "top_writer_recent_bytes"}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range c.db.Metrics() {
		if !c.namesKeys && slices.Contains(keyedMetrics, m.Name) {
			continue
		}
		kind := prometheus.GaugeValue
		if m.Counter {
			kind = prometheus.CounterValue
		}
		labels := prometheus.Labels{"reason": m.Label, "kind": m.Kind, "key": m.Key}
		maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
		desc := prometheus.NewDesc("tidewatch_"+m.Name, m.Help, nil, labels)
		metric, err := prometheus.NewConstMetric(desc, kind, m.Value)
		if err != nil {
			metric = prometheus.NewInvalidMetric(desc, err)
		}
		out <- metric
	}
}
