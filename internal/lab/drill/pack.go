package drill

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// What a host leaves beside its records and its usage.
const (
	logsFile    = "logs.txt.gz"
	metricsFile = "metrics.txt.gz"
	// logBytes is how much is kept of each log: half from its start, and half from its end.
	logBytes = 128 << 10
)

// keepMetrics saves Ebbgate's own figures from each node that is still up, less zeros and histograms' buckets.
func (p *part) keepMetrics(ctx context.Context) error {
	var text bytes.Buffer
	nodes := slices.Concat(p.cluster.Controllers, p.cluster.Relays, p.cluster.Routers, p.cluster.Gates())
	for i, page := range scrape(context.WithoutCancel(ctx), nodes) {
		for line := range strings.Lines(page) {
			if strings.HasPrefix(line, "ebbgate_") && !strings.HasSuffix(line, " 0\n") && !strings.Contains(line, "_bucket{") {
				text.WriteString(nodes[i].Name + " " + line)
			}
		}
	}
	return writeGzip(filepath.Join(p.OutDir, metricsFile), text.Bytes())
}

// unpacked is what a host keeps in a file from the moment that it knows the start until its records have been packed.
type unpacked struct {
	WorkDir string    `json:"work_dir"`
	Start   time.Time `json:"start"`
}

func (p *part) unpackedPath() string { return filepath.Join(p.OutDir, "unpacked") }

// salvage packs the records of a run that was cut short. That fails the drill, unless it was the plan.
func (p *part) salvage(workDir string) error {
	failure := errors.New("it was killed")
	for _, outside := range p.plan.Outside {
		if slices.Contains(outside.Hosts, p.Index) && outside.Event.Kind() == scenario.Kill {
			failure = nil
		}
	}
	if err := p.pack(workDir, failure); err != nil {
		return err
	}
	if strings.HasPrefix(filepath.Base(workDir), workDirPrefix) {
		defer os.RemoveAll(workDir)
	}
	p.say("packed what it had recorded")
	return failure
}

// pack merges the host's records into one small file, and keeps its logs. The nodes must have ended.
func (p *part) pack(workDir string, failure error) error {
	var logs bytes.Buffer
	for _, path := range filled(workDir, "*.log") {
		text, _ := os.ReadFile(path) // logs are only for reading, so do without
		if len(text) > logBytes {
			text = slices.Concat(text[:logBytes/2], []byte("\n[left out]\n"), text[len(text)-logBytes/2:])
		}
		fmt.Fprintf(&logs, "== %s\n%s", strings.TrimSuffix(filepath.Base(path), ".log"), text)
	}
	header := record.Header{OriginS: p.originS, Run: &p.site.Run, Host: &record.Host{Index: p.Index}}
	if p.fleet != nil {
		header.Fleet = new(record.DescribeFleet(p.fleet.plan))
	}
	if failure != nil {
		header.Host.Failure = failure.Error()
	}
	err := record.Pack(filepath.Join(p.OutDir, record.HostFile), header, filled(workDir, "*.jsonl"))
	if err != nil {
		return err
	}
	return errors.Join(writeGzip(filepath.Join(p.OutDir, logsFile), logs.Bytes()), os.RemoveAll(p.unpackedPath()))
}

// filled lists the files among a host's logs that match the pattern, and are not empty.
func filled(workDir, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(workDir, "logs", pattern)) // the pattern is sound
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() == 0
	})
}

func writeGzip(path string, text []byte) error {
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	_, err := writer.Write(text)
	return errors.Join(err, writer.Close(), os.WriteFile(path, packed.Bytes(), 0o600))
}
