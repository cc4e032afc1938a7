package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/node/version"
)

func (n *node) registerMetrics() {
	n.metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "liverelay_node_info", Help: "Always 1. The labels describe the node.",
			ConstLabels: prometheus.Labels{"name": n.config.Node.Name, "role": string(n.role), "region": n.config.Node.Region, "version": version.Get()},
		}, func() float64 { return 1 }),
	)
	n.addGauge("liverelay_ready", "1 if /readyz succeeds.", func() float64 { return countTrue(n.checkReadiness() == nil) })
	n.addCounter("liverelay_rpc_sent_bytes_total", "TCP payload bytes of node RPC requests and answers sent.", rpc.GetSentByteCount)
	n.addGauge("liverelay_key_revision", "Revision of the loaded region key file.",
		func() float64 { return float64(n.Keyring.GetRevision()) })
	n.addGauge("liverelay_certificate_expiry_timestamp_seconds", "Expiry of the region's certificate, in Unix time.",
		func() float64 { return float64(n.Keyring.GetCertificate().Leaf.NotAfter.Unix()) })
}

func (n *node) addGauge(name, help string, getValue func() float64) {
	n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
}

func (n *node) addCounter(name, help string, getCount func() uint64) {
	n.metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getCount()) }))
}

// addResultCounters adds one series for each value of the label "result".
func (n *node) addResultCounters(name, help string, counts map[string]func() uint64) {
	for result, getCount := range counts {
		options := prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"result": result}}
		n.metrics.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(getCount()) }))
	}
}

func countTrue(values ...bool) (count float64) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}
