package score

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// ReportFile is the name of the report in a drill's directory.
const ReportFile = "report.json"

const fileMode = 0o644

// Files merges and scores the record files of one run, or the folders of its hosts, and leaves
// history.jsonl, power.csv and report.json in outDir.
func Files(outDir string, paths ...string) (*Report, error) {
	paths, err := record.Find(paths...)
	if err != nil {
		return nil, err
	}
	files, err := record.Open(paths...)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	if err := os.MkdirAll(outDir, 0o750); err != nil {
		return nil, err
	}
	// The history is renamed into place because an earlier one may be among the paths.
	historyPath := filepath.Join(outDir, record.HistoryFile)
	partPath := historyPath + ".part"
	history, err := record.Create(partPath, files.Header)
	if err != nil {
		return nil, err
	}
	scorer := New(*files.Header.Run)
	hostsErr := files.CheckHosts()
	if hostsErr != nil {
		scorer.found.add(InvalidRun, "%v", hostsErr)
	}
	if err := errors.Join(files.Replay(record.Tee{scorer, history}), history.Close()); err != nil {
		return nil, errors.Join(hostsErr, err, os.Remove(partPath))
	}
	if err := os.Rename(partPath, historyPath); err != nil {
		return nil, err
	}
	return scorer.Report(), scorer.WriteFiles(outDir)
}

// WriteFiles writes report.json and power.csv into dir.
func (s *Scorer) WriteFiles(dir string) error {
	table := []byte("at_s,true_kw,meter_kw")
	for _, feed := range s.run.Feeds {
		table = fmt.Appendf(table, ",feed_%s_kw", feed.Name)
	}
	for _, p := range s.power {
		table = fmt.Appendf(table, "\n%.2f,%.3f,%.3f", p.AtS, p.TrueKW, p.MeterKW)
		for _, kw := range p.FeedKW {
			table = fmt.Appendf(table, ",%.3f", kw)
		}
	}
	table = append(table, '\n')
	return errors.Join(os.WriteFile(filepath.Join(dir, record.PowerFile), table, fileMode), s.Report().Write(dir))
}

// Write writes report.json into dir.
func (r *Report) Write(dir string) error { return writeReport(dir, r) }

func writeReport(dir string, report any) error {
	data, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, ReportFile), append(data, '\n'), fileMode)
}

// Read reads the report in a drill's directory.
func Read(dir string) (*Report, error) {
	path := filepath.Join(dir, ReportFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(data, &report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if report.Format != ReportFormat {
		return nil, fmt.Errorf("%s: has format %d, but this release reads reports of format %d", path, report.Format, ReportFormat)
	}
	return &report, nil
}

// Replay scores the history in a drill's directory again, and writes nothing.
func Replay(dir string) (*Report, error) {
	files, err := record.Open(filepath.Join(dir, record.HistoryFile))
	if err != nil {
		return nil, err
	}
	defer files.Close()
	scorer := New(*files.Header.Run)
	if err := files.Replay(scorer); err != nil {
		return nil, err
	}
	return scorer.Report(), nil
}
