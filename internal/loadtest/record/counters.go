package record

import "time"

// Counter is a column of the nodes' timeline: the sum of some series of a node's /metrics.
type Counter struct {
	Name string
	// Series is the start of those series' lines: a metric's name, or a name with its labels.
	Series string
	// Scale converts the sum to the column's unit.
	Scale   float64
	IsGauge bool
}

// Counters lists the columns of CounterSample.Values. A change of it changes the record format.
var Counters = []Counter{
	{"viewers", "liverelay_viewers", 1, true},
	{"publishers", `liverelay_sessions{kind="whip"}`, 1, true},
	{"subscriptions", `liverelay_sessions{kind="relay"}`, 1, true},
	{"links", "liverelay_child_links", 1, true},
	{"suspended_subscriptions", "liverelay_child_link_suspended_shows", 1, true},
	{"degraded_viewers", "liverelay_degraded_viewers", 1, true},
	{"overload_steps", "liverelay_overload_step", 1, true},
	{"isolated_relays", "liverelay_isolated", 1, true},
	{"missing_route_links", "liverelay_route_links_missing", 1, true},
	{"unreachable_relays", "liverelay_gateway_relay_unreachable", 1, true},
	{"registry_clients", "liverelay_registry_connected", 1, true},
	{"lag_sum_ms", "liverelay_lag_seconds", 1e3, true},
	{"network_delay_sum_ms", "liverelay_network_delay_seconds", 1e3, true},
	{"sdk_joins", `liverelay_joins_total{kind="sdk"}`, 1, false},
	{"whip_joins", `liverelay_joins_total{kind="whip"}`, 1, false},
	{"resumes", "liverelay_resumes_total", 1, false},
	{"redirects", `liverelay_responses_total{status="redirect"}`, 1, false},
	{"refusals", "liverelay_refusals_total", 1, false},
	{"opened_subscriptions", "liverelay_upstream_links_opened_total", 1, false},
	{"member_departures", "liverelay_member_departures_total", 1, false},
	{"gateway_requests", "liverelay_gateway_requests_total", 1, false},
	{"store_calls", "liverelay_store_calls_total", 1, false},
	{"sent_datagrams", "liverelay_sent_datagrams_total", 1, false},
	{"received_datagrams", "liverelay_received_datagrams_total", 1, false},
	{"receive_drops", "liverelay_receive_drops_total", 1, false},
	{"link_packets", "liverelay_child_link_packets_total", 1, false},
	{"lost_link_packets", "liverelay_child_link_lost_packets_total", 1, false},
	{"gossip_packets", "liverelay_gossip_sent_packets_total", 1, false},
	{"pulled_kb", "liverelay_pulled_bytes_total", 1e-3, false},
	{"pulled_across_regions_kb", `liverelay_pulled_bytes_total{parent="other_region"}`, 1e-3, false},
	{"rpc_kb", "liverelay_rpc_sent_bytes_total", 1e-3, false},
	{"route_kb", "liverelay_route_sent_bytes_total", 1e-3, false},
}

// CounterSample is one answer of a node.
type CounterSample struct {
	// Time is a whole second, at which the request started.
	Time time.Duration
	// Values has each gauge's value, and each other counter's increase since the node's previous sample.
	Values []int64
}
