// Package results turns saved results into the table and the charts of docs/benchmarks.md.
// It also holds the list of runs that the table has, with the bars that each must meet.
package results

// A Row is one run in the table. Its result is the file of its name, with ".json".
type Row struct {
	Name  string
	Title string
	// Args follow "tidewatch-lab bench". They are empty for a run on several machines.
	Args string
	// Against names another row, whose figures some of the bars refer to.
	Against string
	Bars    []Bar
}

// A Bar is a figure to report, and usually a limit on it.
type Bar struct {
	Field   string
	Limit   float64 // zero if the figure is only reported
	AtLeast bool    // the limit is a floor, and not a ceiling
	// Times, if set, names a figure that Limit multiplies, and Plus one that it is added to.
	// The figure is that of the row's Against, if it has one.
	Times, Plus string
}

func most(field string, limit float64) Bar  { return Bar{Field: field, Limit: limit} }
func least(field string, limit float64) Bar { return Bar{Field: field, Limit: limit, AtLeast: true} }
func report(field string) Bar               { return Bar{Field: field} }

func within(field string, factor float64, of string) Bar {
	return Bar{Field: field, Limit: factor, Times: of}
}

const realSize = "crowd --history 12000000 --authors 40000"

var (
	oneSecond  = []Bar{most("p99_ms", 1000)}
	following  = []Bar{within("cpu_us_per_op", 2.5, "verify_us"), most("rss_mb", 128), most("disk_write_bytes_per_op", 2000), most("show_p99_ms", 100)}
	afterTheft = []Bar{within("p99_ms", 2, "calm_p99_ms"), most("revoke_s", 2), most("restart_s", 3), most("rss_growth_mb", 32),
		within("disk_growth_mb", 1, "disk_bound_mb")}
)

func forks(branches float64) []Bar {
	return []Bar{most("branches_stored", branches), most("flood_bytes_relayed", 1e6), within("p99_ms", 1.5, "calm_p99_ms"), most("converge_s", 30)}
}

var manyInGroups = []Bar{report("nodes"), report("p50_ms"), most("p99_ms", 1000), most("converge_s", 30)}

var revoking = []Bar{most("apply_ms", 1000), most("undo_ms", 1000), most("read_p99_ms", 50), most("write_max_ms", 500)}

var nested = []Bar{report("ops_stored"), most("converge_s", 30)}

// Rows are the table's, in order.
var Rows = []Row{
	{Name: "field-1000", Title: "1,000 replicas on 80 machines, at peak for ten minutes", Bars: []Bar{
		report("p50_ms"), most("worst_minute_p99_ms", 750), report("yardstick_p99_ms"), most("worst_replica_p99_ms", 2000),
		most("commit_p99_ms", 50), most("net_bytes_per_op", 480), most("converge_s", 5)}},
	{Name: "field-1000-faults", Title: "The same, with a tenth of the machines starved, and then a partition", Bars: []Bar{
		most("healthy_p99_ms", 1000), most("partition_recover_s", 30), most("converge_s", 30)}},
	{Name: "field-10000", Title: "10,000 replicas on many machines, at 200 writes a second", Bars: oneSecond},
	{Name: "field", Title: "100 replicas on one machine, at peak", Args: "field", Bars: []Bar{
		most("p99_ms", 650), within("cpu_us_per_op", 2, "verify_us"), most("net_bytes_per_op", 375), most("rss_mb", 100), most("commit_p99_ms", 50)}},
	{Name: "field-churn", Title: "A tenth are killed and restarted", Args: "field --churn 10", Bars: oneSecond},
	{Name: "field-cubic", Title: "Without BBR", Args: "field --congestion cubic", Bars: oneSecond},
	{Name: "field-discovery", Title: "Each chooses its own peers", Args: "field --discovery", Bars: oneSecond},
	{Name: "field-phones", Title: "Two thirds are phones", Args: "field --rate 500 --phones 66", Bars: oneSecond},
	{Name: "field-light", Title: "Light traffic", Args: "field --rate 100", Bars: []Bar{most("p99_ms", 1000), most("net_bytes_per_op", 500)}},
	{Name: "field-all-phones", Title: "All are phones", Args: "field --rate 200 --link phone", Bars: []Bar{most("p99_ms", 2000)}},
	{Name: "field-idle", Title: "Nobody writes", Args: "field --rate 0", Bars: []Bar{most("idle_cpu_percent", 0.5), most("idle_bytes_per_s", 500)}},

	{Name: "overload", Title: "15 of 100 replicas are starved for 80 s", Args: "overload", Bars: []Bar{
		within("healthy_p99_ms", 1.25, "calm_p99_ms"), most("healthy_cpu_ratio", 1.2), most("recover_s", 10), most("recovered_write_p99_ms", 1000)}},
	{Name: "overload-surge", Title: "Four times the rate for 20 s", Args: "overload --surge 4", Bars: []Bar{most("recover_s", 30)}},
	{Name: "overload-writers", Title: "40,000 writers at peak", Args: "overload --writers 40000 --stall 0", Bars: oneSecond},
	{Name: "overload-stall", Title: "The same, with nothing validated for 5 s", Args: "overload --writers 40000 --stall 5", Bars: []Bar{
		most("recover_s", 30), most("commit_p99_ms", 100)}},

	{Name: "crowd", Title: "One replica follows the real network", Args: realSize, Bars: following},
	{Name: "crowd-embedded", Title: "The same, as a library in an app", Args: realSize + " --embedded", Bars: following},
	{Name: "crowd-parents", Title: "With 600 parents an operation", Args: realSize + " --parents 600", Bars: []Bar{report("cpu_us_per_op"), report("rss_mb")}},
	{Name: "crowd-lagging", Title: "With writers 5 to 30 s behind", Args: realSize + " --lagging 100", Against: "crowd", Bars: []Bar{
		within("cpu_us_per_op", 1.15, "cpu_us_per_op")}},
	{Name: "crowd-sum", Title: "With a live sum over a whole table", Args: realSize + " --live 'SELECT sum(quantity) FROM supplies'", Against: "crowd", Bars: []Bar{
		{Field: "cpu_cores", Limit: 0.25, Plus: "cpu_cores"}}},

	{Name: "groups", Title: "400 replicas that follow only their own groups", Args: "field --schema groups --nodes 400 --phones 66 --discovery", Bars: []Bar{
		most("p99_ms", 1000), most("phone_p99_ms", 1000), most("phone_rss_mb", 60)}},
	{Name: "groups-4000", Title: "4,000 such processes, on 40 machines", Bars: manyInGroups},
	{Name: "groups-largest", Title: "The most that have run, where the aim is 40,000", Bars: manyInGroups},
	{Name: "groups-join", Title: "The median volunteer's phone joins", Args: "history --schema groups --link phone", Bars: []Bar{
		most("join_s", 180), most("disk_mb", 100)}},

	{Name: "rejoin", Title: "Two replicas meet, each lacking 200,000 operations", Args: "rejoin", Bars: []Bar{
		most("seconds", 12), most("round_trips", 5), most("net_bytes_per_op", 220), most("rss_mb", 256)}},
	{Name: "rejoin-few", Title: "Each lacking ten", Args: "rejoin --missing 10", Bars: []Bar{most("net_bytes", 20_000)}},
	{Name: "storm", Title: "A late revocation cancels 50,000 operations", Args: "storm", Bars: revoking},
	{Name: "storm-12m", Title: "The same, in the real network's history", Args: "storm --history 12000000", Bars: revoking},
	{Name: "equivocate", Title: "One key signs 50,000 branches", Args: "equivocate", Bars: forks(500)},
	{Name: "equivocate-colluders", Title: "Two more vouch for them", Args: "equivocate --colluders 2 --style both", Bars: forks(1000)},
	{Name: "equivocate-nested-2", Title: "Two more nest their own forks", Args: "equivocate --colluders 2 --style nested", Bars: nested},
	{Name: "equivocate-nested-10", Title: "Ten more do", Args: "equivocate --colluders 10 --style nested", Bars: nested},
	{Name: "hostile", Title: "30 peers try to exhaust one replica", Args: "hostile", Bars: []Bar{
		most("rss_growth_mb", 64), most("disk_growth_mb", 64), within("p99_ms", 2, "calm_p99_ms")}},
	{Name: "history", Title: "An empty replica joins 12 million operations", Args: "history", Bars: []Bar{
		least("join_ops_per_s", 50_000), most("rss_mb", 256), most("disk_bytes_per_op", 330), most("restart_s", 3)}},
	{Name: "backlog", Title: "A phone brings 5,000 operations to 20 peers", Args: "backlog", Bars: []Bar{most("seconds", 20)}},
	{Name: "thief-observer", Title: "A stolen observer does its worst", Args: "thief --role observer", Bars: afterTheft},
	{Name: "thief-volunteer", Title: "A stolen volunteer", Args: "thief --role volunteer", Bars: afterTheft},
	{Name: "thief-coordinator", Title: "A stolen coordinator", Args: "thief --role coordinator", Bars: afterTheft},
	{Name: "thief-flood", Title: "The same, at its link's rate", Args: "thief --role coordinator --mb-per-s 0", Bars: []Bar{
		report("p99_ms"), report("revoke_s"), report("disk_growth_mb")}},
	{Name: "thief-patient", Title: "The same, only as fast as it is taken", Args: "thief --role coordinator --style patient", Bars: afterTheft},
	{Name: "thief-small", Title: "The same, in small transactions", Args: "thief --role coordinator --style small", Bars: afterTheft},
	{Name: "thief-forks", Title: "A stolen volunteer that forks too", Args: "thief --role volunteer --forks", Bars: []Bar{
		report("p99_ms"), report("disk_growth_mb")}},
}
