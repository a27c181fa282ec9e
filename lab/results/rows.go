// Package results turns saved results into the table and the charts of docs/benchmarks.md.
// It also holds the list of runs that the table has, with the bars that each must meet.
package results

// A Row is one run in the table. Its result is the file of its name, with ".json".
type Row struct {
	Name  string
	Title string
	// Args follow "tidewatch-lab bench". They are empty for a run on several machines.
	Args string
	Bars []Bar
}

// A Bar is a figure to report, and usually a limit on it.
type Bar struct {
	Field   string
	Limit   float64 // zero if the figure is only reported
	AtLeast bool    // the limit is a floor, and not a ceiling
	// Limit is a factor if one of these is set. Times names another figure of the same result,
	// and OfBaseline means the same figure of the baseline's.
	Times      string
	OfBaseline bool
}

func most(field string, limit float64) Bar { return Bar{Field: field, Limit: limit} }
func report(field string) Bar              { return Bar{Field: field} }

func within(field string, factor float64, of string) Bar {
	return Bar{Field: field, Limit: factor, Times: of}
}

func ofBaseline(field string, factor float64) Bar {
	return Bar{Field: field, Limit: factor, OfBaseline: true}
}

const (
	realSize   = "crowd --history 12000000 --authors 40000 --seconds 45"
	fixedCores = "overload --writers 40000 --nodes 20 --cores "
)

// twiceThirdReleasesJoin is twice the operations a second at which a replica of caf34bae joined, as the median of three runs.
const twiceThirdReleasesJoin = 113_000

func forks(branches float64) []Bar {
	return []Bar{most("branches_stored", branches), most("flood_bytes_relayed", 1e6), within("p99_ms", 1.5, "calm_p99_ms"), most("converge_s", 30)}
}

var (
	nested     = []Bar{report("ops_stored"), most("converge_s", 30)}
	afterSurge = []Bar{most("recover_s", 60), most("rss_mb", 400)}
	afterTheft = []Bar{within("p99_ms", 2, "calm_p99_ms"), most("revoke_s", 2), most("restart_s", 3), most("rss_growth_mb", 32),
		within("disk_growth_mb", 1, "disk_bound_mb")}
)

// Rows are the table's, in order.
var Rows = []Row{
	{Name: "field-1000", Title: "1,000 replicas on 80 machines, at peak", Bars: []Bar{
		report("p50_ms"), most("p99_ms", 1000), most("worst_minute_p99_ms", 600), report("commit_p99_ms"), report("cpu_us_per_op"), most("net_bytes_per_op", 1000)}},
	{Name: "field-1000-limited", Title: "The same, where each replica on a tenth of the machines has 0.16 cores", Bars: []Bar{
		report("p50_ms"), most("p99_ms", 1000), report("unlimited_p99_ms"), report("cpu_us_per_op")}},
	{Name: "field-1000-faults", Title: "The same, with a partition of 30 s", Bars: []Bar{most("partition_recover_s", 30), most("converge_s", 10)}},
	{Name: "hubs-2000", Title: "2,000 phones behind NAT on 3 hubs of 2 cores, at peak, on several machines", Bars: []Bar{
		report("p50_ms"), most("p99_ms", 1000), most("converge_s", 30)}},
	{Name: "groups-largest", Title: "The whole network behind NAT, with hubs that lie and lose power, for two minutes", Bars: []Bar{
		{Field: "nodes", Limit: 40_000, AtLeast: true}, {Field: "rate", Limit: 2000, AtLeast: true},
		report("p50_ms"), most("p99_ms", 1000), most("converge_s", 30)}},
	{Name: "groups-rehearsal", Title: "A tenth of it, at the same rate, on 7 hubs that are as full", Bars: []Bar{
		report("nodes"), most("p50_ms", 300), most("p99_ms", 700), most("converge_s", 30)}},

	{Name: "field", Title: "100 replicas on one machine, at peak", Args: "field --seconds 30", Bars: []Bar{
		report("p50_ms"), most("p99_ms", 550), most("commit_p99_ms", 50), report("cpu_us_per_op"), most("net_bytes_per_op", 1000)}},
	{Name: "field-160", Title: "160 replicas", Args: "field --nodes 160 --seconds 20", Bars: []Bar{report("p50_ms"), most("p99_ms", 1000)}},
	{Name: "field-light", Title: "A light load, on loopback", Args: "field --nodes 10 --rate 200 --link none --seconds 20", Bars: []Bar{
		most("p50_ms", 20), report("cpu_us_per_op")}},
	{Name: "field-phones", Title: "Two thirds are phones", Args: "field --rate 500 --phones 66 --seconds 45", Bars: []Bar{
		most("p99_ms", 800), ofBaseline("phone_net_bytes_per_op", 1)}},
	{Name: "groups", Title: "400 replicas that follow only their own groups",
		Args: "field --schema groups --nodes 400 --phones 66 --discovery --seconds 30", Bars: []Bar{most("p99_ms", 700), report("phone_rss_mb")}},
	{Name: "groups-nat", Title: "400 replicas in groups behind NAT, on six hubs",
		Args: "field --schema groups --nodes 400 --phones 66 --unreachable 100 --hubs 6 --discovery --seconds 30", Bars: []Bar{
			most("p99_ms", 700), most("unreachable_copies", 1.3)}},
	{Name: "groups-idle", Title: "An idle phone with three hubs, for ten minutes",
		Args: "field --schema groups --nodes 26 --liars 0 --unreachable 100 --hubs 6 --discovery --rate 0 --warmup 150 --seconds 600", Bars: []Bar{
			most("unreachable_mb_per_day", 5)}},
	{Name: "hubs", Title: "Three hubs of two cores each serve 2,000 light phones at peak", Args: "hubs --cores 2", Bars: []Bar{
		most("p99_ms", 1000), most("hub_cores", 1.3), most("hub_kb_per_link", 150), most("copies", 1.3), report("deliveries_per_s")}},
	{Name: "hubs-kill", Title: "One of them loses power", Args: "hubs --cores 2 --kill", Bars: []Bar{
		most("max_ms", 2000), report("p99_ms"), report("hub_cores")}},
	{Name: "hubs-light", Title: "Two hubs serve 1,000, at 100 writes a second", Args: "hubs --cores 2 --hubs 2 --phones 1000 --rate 100", Bars: []Bar{
		most("p99_ms", 500), most("hub_cores", 0.3), most("hub_kb_per_link", 150)}},

	{Name: "overload", Title: "15 of 100 replicas are starved for 80 s", Args: "overload", Bars: []Bar{
		most("recover_s", 15), report("calm_p99_ms"), report("healthy_p99_ms")}},
	{Name: "overload-stall", Title: "40,000 writers, and a stall of 5 s", Args: "overload --writers 40000 --stall 5", Bars: []Bar{
		most("recover_s", 15), report("calm_p99_ms"), report("commit_p99_ms")}},
	{Name: "overload-surge", Title: "40,000 writers, at four times peak for 20 s", Args: "overload --writers 40000 --surge 4", Bars: []Bar{
		report("recover_s")}},
	{Name: "overload-slow", Title: "40,000 writers, and replicas with a fifth of a core", Args: fixedCores + "0.2", Bars: []Bar{
		most("calm_p99_ms", 1000), report("cpu_us_per_op")}},
	{Name: "overload-surge-cores", Title: "The surge, with half a core", Args: fixedCores + "0.5 --surge 4", Bars: afterSurge},
	{Name: "overload-surge-groups", Title: "The same in groups", Args: fixedCores + "0.5 --surge 4 --schema groups", Bars: afterSurge},

	{Name: "crowd", Title: "One replica follows the real network", Args: realSize, Bars: []Bar{
		ofBaseline("cpu_us_per_op", 0.6), most("rss_mb", 128), report("disk_write_bytes_per_op"), report("show_p99_ms")}},
	{Name: "crowd-embedded", Title: "The same, as a library in an app", Args: realSize + " --embedded", Bars: []Bar{
		report("cpu_us_per_op"), most("rss_mb", 128)}},
	{Name: "crowd-hour", Title: "An hour at peak", Args: "crowd --history 1000000 --authors 40000 --seconds 3600", Bars: []Bar{report("rss_mb")}},
	{Name: "field-quiet", Title: "A member of a quiet group", Args: "field --nodes 12 --rate 8 --seconds 45", Bars: []Bar{
		ofBaseline("cpu_us_per_op", 0.4), most("rss_mb", 45), report("p99_ms")}},
	{Name: "history", Title: "An empty replica joins", Args: "history --history 1000000", Bars: []Bar{
		{Field: "join_ops_per_s", Limit: twiceThirdReleasesJoin, AtLeast: true}, report("rss_mb"), report("disk_bytes_per_op"), report("restart_s")}},
	{Name: "rejoin", Title: "Two replicas meet, each lacking 200,000 operations", Args: "rejoin", Bars: []Bar{
		most("seconds", 7), most("round_trips", 5), report("net_bytes_per_op"), report("rss_mb")}},
	{Name: "rejoin-few", Title: "Each lacking ten", Args: "rejoin --missing 10", Bars: []Bar{report("net_bytes")}},
	{Name: "backlog", Title: "A phone brings 5,000 operations to 20 peers", Args: "backlog", Bars: []Bar{report("seconds")}},
	{Name: "storm", Title: "A late revocation cancels 50,000 operations", Args: "storm", Bars: []Bar{
		ofBaseline("apply_ms", 0.5), report("undo_ms"), report("read_p99_ms"), report("write_max_ms")}},
	{Name: "migrate", Title: "Writes to another table, while one of ten million rows changes in every way", Args: "migrate --rows 10000000", Bars: []Bar{
		most("write_max_ms", 1000), most("shown_max_ms", 1000), report("restart_ms"), report("create_index_s"), report("drop_column_s"), report("alter_check_s")}},
	{Name: "decisions", Title: "A claim gets its witnessed answer", Args: "decisions --nodes 8 --seconds 25", Bars: []Bar{most("p50_ms", 250), most("p99_ms", 600)}},
	{Name: "decisions-relayed", Title: "The same, where some devices have no link to each other", Args: "decisions --seconds 25", Bars: []Bar{most("p50_ms", 250), most("p99_ms", 600)}},
	{Name: "decisions-nat", Title: "The same behind NAT, with a hub as the witness", Args: "decisions --nat --seconds 25", Bars: []Bar{most("p50_ms", 250), most("p99_ms", 600)}},
	{Name: "decisions-waiting", Title: "One decider clears 40,000 claims", Args: "decisions --waiting 40000", Bars: []Bar{
		{Field: "calls_per_s", Limit: 1000, AtLeast: true}, report("decider_cpu_us_per_call")}},
	{Name: "calls", Title: "What the users of one replica wait for", Args: "calls --rows 100000 --parts rows,past,live", Bars: []Bar{
		within("import_cli_100000_ms", 5, "import_sqlite3_100000_ms"),
		within("insert_cli_100000_ms", 3, "insert_sqlite3_100000_ms"),
		within("insert_http_100000_ms", 3, "insert_sqlite3_100000_ms"),
		within("insert_hrana_100000_ms", 3, "insert_sqlite3_100000_ms"),
		within("insert_typescript_100000_ms", 3, "insert_sqlite3_100000_ms"),
		within("insert_sql_100000_ms", 3, "insert_sqlite3_100000_ms"),
		within("read_hrana_100000_ms", 4, "read_sqlite3_100000_ms"),
		most("past_row_ms", 1000), most("past_next_row_ms", 50), most("read_beside_live_p99_ms", 50)}},

	{Name: "equivocate", Title: "One key signs 50,000 branches", Args: "equivocate", Bars: forks(500)},
	{Name: "equivocate-colluders", Title: "Two more vouch for them", Args: "equivocate --colluders 2 --style both", Bars: forks(1000)},
	{Name: "equivocate-nested-2", Title: "Two more nest their own forks", Args: "equivocate --colluders 2 --style nested", Bars: nested},
	{Name: "equivocate-nested-10", Title: "Ten more do", Args: "equivocate --colluders 10 --style nested", Bars: nested},
	{Name: "hostile", Title: "30 peers try to exhaust one replica", Args: "hostile", Bars: []Bar{
		most("rss_growth_mb", 64), most("disk_growth_mb", 64), within("p99_ms", 2, "calm_p99_ms")}},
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
