// Package promtext reads single metrics from a page in Prometheus's text format.
// It parses only their own lines, since the rest of an engine's page is mostly histograms.
package promtext

import (
	"bytes"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Sample is one series of a metric.
type Sample struct {
	Labels map[string]string
	Value  float64
}

// Lines picks the lines of a page that are samples of the metrics. They are a page too.
func Lines(page []byte, metrics ...string) (lines []byte) {
	for line := range bytes.Lines(page) {
		for _, metric := range metrics {
			end := len(metric) // The byte after the name rules out most lines, so it is compared first.
			if end < len(line) && (line[end] == '{' || line[end] == ' ' || line[end] == '\t') && string(line[:end]) == metric {
				lines = append(append(lines, bytes.TrimSpace(line)...), '\n')
			}
		}
	}
	return lines
}

// A new parser takes a buffer, and those were a fifth of an idle gate's garbage.
var parsers = sync.Pool{New: func() any { return new(expfmt.NewTextParser(model.UTF8Validation)) }}

// Samples returns a metric's samples, or none if the page lacks it.
func Samples(page []byte, metric string) (samples []Sample, err error) {
	lines := Lines(page, metric)
	if lines == nil {
		return nil, nil
	}
	parser := parsers.Get().(*expfmt.TextParser)
	defer parsers.Put(parser)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(lines))
	if err != nil {
		return nil, err
	}
	for _, series := range families[metric].GetMetric() {
		sample := Sample{Labels: map[string]string{}, Value: series.GetUntyped().GetValue()}
		for _, label := range series.GetLabel() {
			sample.Labels[label.GetName()] = label.GetValue()
		}
		samples = append(samples, sample)
	}
	return samples, nil
}
