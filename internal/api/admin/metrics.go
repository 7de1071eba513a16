package admin

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tally/internal/api/gen/tallyv1"
)

func metricsHandler(status func() *tallyv1.NodeStatus) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(status), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// collector turns a status into metrics at each scrape. No label names a learner or a client, so a
// voter's series do not grow with their number.
type collector func() *tallyv1.NodeStatus

// Describe sends nothing, since the set of metrics depends on the node's role.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	s, m := c(), sink(out)
	role := "learner"
	switch {
	case s.GetVoter() != nil:
		role = "voter"
		m.voter(s.GetVoter())
	case s.GetNotary() != nil:
		role = "notary"
	}
	m.gauge("info", "The node's name, role and version.", 1, "name", s.GetName(), "role", role, "version", s.GetVersion())
	m.gauge("ready", "Whether the node is ready for traffic.", flag(s.GetNotReady() == ""))
	for _, alarm := range s.GetAlarms() {
		m.gauge("alarm", "An alarm that is raised; tally status says what to do.", 1, "code", alarm.GetCode())
	}
	m.edge(s)
	if s.GetNotary() != nil {
		m.notary(s.GetNotary())
		return
	}
	m.counter("verified_entries_total", "The verified index.", float64(s.GetVerifiedIndex()))
	if s.GetLogTimeMs() > 0 {
		m.gauge("staleness_seconds", "How far the log time of the verified prefix is behind this node's clock.", seconds(s.GetClockMs()-s.GetLogTimeMs()))
	}
	if memberships := s.GetMemberships(); len(memberships) > 0 {
		m.gauge("epoch", "The newest membership epoch that the node has verified.", float64(memberships[len(memberships)-1].GetEpoch()))
	}
	m.gauge("feed_children", "Nodes that this one feeds.", float64(len(s.GetFeed().GetChildren())))
	m.storage(s.GetStorage())
	m.state(s.GetState())
}

type sink chan<- prometheus.Metric

func (m sink) storage(storage *tallyv1.StorageStatus) {
	m.gauge("first_index", "The first entry on this node's disk.", float64(storage.GetFirstIndex()))
	m.gauge("log_bytes", "Size of the log on this node's disk.", float64(storage.GetLogBytes()))
	m.gauge("disk_free_bytes", "Free space on the data folder's disk.", float64(storage.GetDiskFreeBytes()))
	m.gauge("disk_size_bytes", "Size of the data folder's disk.", float64(storage.GetDiskTotalBytes()))
	m.counter("written_bytes_total", "Bytes written to the log's files.", float64(storage.GetWrittenBytes()))
	m.counter("repairs_total", "Damaged entries and index tiles that were rewritten.", float64(storage.GetRepairs()))
}

func (m sink) edge(s *tallyv1.NodeStatus) {
	credential, traffic := s.GetCredential(), s.GetTraffic()
	m.counter("reads_total", "Reads answered.", float64(traffic.GetReads()))
	m.counter("refused_commands_total", "Commands answered with a refusal instead of a receipt.", float64(traffic.GetRefusedCommands()))
	m.gauge("certificate_expiry_timestamp_seconds", "When the node's TLS certificate expires.", seconds(credential.GetExpiresMs()))
	m.gauge("ca_expiry_timestamp_seconds", "When the newest trusted CA expires.", seconds(credential.GetCaExpiresMs()))
	m.gauge("ca_info", "The digest of the node's CA file.", 1, "digest", credential.GetCaDigest())
	m.gauge("connections", "Open connections.", float64(traffic.GetConnections()))
	m.counter("sent_bytes_total", "Bytes sent on all connections.", float64(traffic.GetBytesSent()))
	m.counter("received_bytes_total", "Bytes received on all connections.", float64(traffic.GetBytesReceived()))
	m.counter("refused_connections_total", "Incoming connections turned away.", float64(traffic.GetRefusedConnections()))
	m.counter("dropped_log_lines_total", "Log lines lost because their reader stalled.", float64(traffic.GetDroppedLogLines()))
	for _, budget := range traffic.GetBudgets() {
		m.gauge("budget_size", "What callers may hold together.", float64(budget.GetSize()), "of", budget.GetName())
		m.gauge("budget_used", "What callers hold.", float64(budget.GetUsed()), "of", budget.GetName())
		m.counter("budget_refusals_total", "Times that a caller asked for more than its share.", float64(budget.GetRefusals()), "of", budget.GetName())
	}
}

func (m sink) voter(v *tallyv1.VoterStatus) {
	voting := v.GetState() == tallyv1.VoterState_VOTER_STATE_VOTING
	m.gauge("voter_seated", "Whether the process holds a seat.", flag(voting || v.GetState() == tallyv1.VoterState_VOTER_STATE_WAITING))
	m.gauge("voter_voting", "Whether the voter takes part in decisions.", flag(voting))
	m.gauge("voter_proven", "Whether the voter's disk has been shown to be current.", flag(v.GetProven()))
	m.gauge("voter_leader", "Whether the voter leads the current term.", flag(voting && v.GetLeader() == v.GetSeat()))
	m.gauge("voter_term", "The current term.", float64(v.GetTerm()))
	m.gauge("voter_sync_seconds", "How long syncs have taken of late.", v.GetSyncMs()/1000)
	m.gauge("voter_held_up_seconds", "The mean time by which its host has held it up of late.", v.GetHeldUpMs()/1000)
	m.gauge("voter_faltering", "1 while that is far more than another voter's.", flag(v.GetFaltering()))
	m.gauge("voter_apply_load", "The share of the time that applying the log has lately needed.", v.GetApplyLoad())
	m.gauge("voter_cores_used", "The cores that the process has lately used.", v.GetCoresUsed())
	m.gauge("voter_cores_available", "The cores that it could use, after its limits and what its host withholds.", v.GetCoresAvailable())
	m.gauge("voter_backlog_bytes", "Commands taken and not yet answered.", float64(v.GetBacklogBytes()))
	m.counter("voter_certificates_total", "Certificates made.", float64(v.GetCertificates()))
	m.counter("voter_hedges_total", "Times that this voter proposed in the leader's place.", float64(v.GetHedges()))
	m.counter("voter_slow_decisions_total", "Slots decided by randomized rounds.", float64(v.GetSlowDecisions()))
	for _, link := range v.GetLinks() {
		m.gauge("voter_link_up", "Whether the other seat answers.", flag(link.GetUp()), "seat", link.GetSeat())
		m.gauge("voter_link_round_trip_seconds", "Measured round trip to the other seat.", link.GetRoundTripMs()/1000, "seat", link.GetSeat())
		m.gauge("voter_link_udp", "Whether the link to the other seat is on UDP.", flag(link.GetTransport() == "udp"), "seat", link.GetSeat())
		m.gauge("voter_link_backlog_bytes", "Bytes that wait to be sent to the other seat.", float64(link.GetBacklogBytes()), "seat", link.GetSeat())
		m.counter("voter_link_packets_total", "Packets of data and parity sent over UDP.", float64(link.GetPacketsSent()), "seat", link.GetSeat())
		m.counter("voter_link_lost_packets_total", "Those of them that were lost.", float64(link.GetPacketsLost()), "seat", link.GetSeat())
		m.counter("voter_link_slowdowns_total", "Times that the link over UDP met congestion.", float64(link.GetSlowdowns()), "seat", link.GetSeat())
	}
	if link := v.GetNotary(); link != nil {
		m.notaryLink(link)
	}
	m.histogram("commit_seconds", "From taking a command until its receipt is ready.", v.GetCommitLatency(), nil)
	for _, s := range v.GetStages() {
		m.histogram("stage_seconds", "A command's time in each stage, and samples of the wait for a processor.", s.GetLatency(), prometheus.Labels{"stage": s.GetStage()})
	}
}

func (m sink) histogram(name, help string, latency *tallyv1.Histogram, labels prometheus.Labels) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for i, n := range latency.GetCounts() {
		count += n
		if i < len(latency.GetBoundsMs()) {
			buckets[latency.GetBoundsMs()[i]/1000] = count
		}
	}
	description := prometheus.NewDesc("tally_"+name, help, nil, labels)
	m <- prometheus.MustNewConstHistogram(description, count, latency.GetSumMs()/1000, buckets)
}

func (m sink) gauge(name, help string, value float64, labels ...string) {
	m.send(prometheus.GaugeValue, name, help, value, labels)
}

func (m sink) counter(name, help string, value float64, labels ...string) {
	m.send(prometheus.CounterValue, name, help, value, labels)
}

// send takes labels as name, value, name, value.
func (m sink) send(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constant := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		constant[labels[i]] = labels[i+1]
	}
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("tally_"+name, help, nil, constant), kind, value)
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
