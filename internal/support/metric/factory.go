// Package metric registers Prometheus metrics by name and help text.
package metric

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Factory creates and registers metrics. It panics on a duplicate.
type Factory struct {
	registerer prometheus.Registerer
	factory    promauto.Factory
	labels     prometheus.Labels
}

// NewFactory returns a Factory that registers with registerer, or nowhere if that is nil.
func NewFactory(registerer prometheus.Registerer) Factory {
	return Factory{registerer: registerer, factory: promauto.With(registerer)}
}

// WithLabel returns a Factory whose metrics have this label too.
func (f Factory) WithLabel(name, value string) Factory {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, f.labels)
	return Factory{f.registerer, f.factory, labels}
}

// NewCounter returns a registered counter.
func (f Factory) NewCounter(name, help string) prometheus.Counter {
	return f.factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: f.labels})
}

// NewGauge returns a registered gauge.
func (f Factory) NewGauge(name, help string) prometheus.Gauge {
	return f.factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: f.labels})
}

// NewHistogram returns a registered histogram.
func (f Factory) NewHistogram(name, help string, buckets []float64) prometheus.Histogram {
	options := prometheus.HistogramOpts{Name: name, Help: help, ConstLabels: f.labels, Buckets: buckets}
	return f.factory.NewHistogram(options)
}

// AddCounterFunc registers a counter that calls read at each scrape.
func (f Factory) AddCounterFunc(name, help string, read func() float64) {
	f.factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: f.labels}, read)
}

// AddGaugeFunc registers a gauge that calls read at each scrape.
func (f Factory) AddGaugeFunc(name, help string, read func() float64) {
	f.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: f.labels}, read)
}
