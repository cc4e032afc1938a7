package metric

import "github.com/prometheus/client_golang/prometheus"

// AddStateFunc registers a gauge that has one series with the value 1. read returns its label values at each scrape.
func (f Factory) AddStateFunc(name, help string, labelNames []string, read func() []string) {
	if f.registerer == nil {
		return
	}
	description := prometheus.NewDesc(name, help, labelNames, f.labels)
	f.registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, 1, read()...)
	}))
}
