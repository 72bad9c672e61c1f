package score

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// FleetFiles is Files for a fleet whose sites share a time 0. paths has each site's record files, in the fleet's order.
// outDir gets report.json, and a folder of each site's files.
func FleetFiles(outDir string, run record.Fleet, paths [][]string) (report *FleetReport, err error) {
	var sites []*record.Files
	var scorers []*Scorer
	var histories, routers []record.Sink
	probed := map[string]*hosts{}
	for index := range paths {
		files, openErr := record.Open(paths[index]...)
		if openErr != nil {
			return nil, openErr
		}
		defer files.Close()
		dir := filepath.Join(outDir, files.Header.Run.Site)
		if err := os.MkdirAll(dir, 0o750); err != nil {
			return nil, err
		}
		history, createErr := record.Create(filepath.Join(dir, record.HistoryFile), files.Header)
		if createErr != nil {
			return nil, createErr
		}
		defer func() { err = errors.Join(err, history.Close()) }()
		sites, scorers = append(sites, files), append(scorers, New(*files.Header.Run))
		if err := files.CheckHosts(); err != nil {
			scorers[index].found.add(InvalidRun, "%v", err)
		}
		if files.Header.OriginS != sites[0].Header.OriginS {
			scorers[index].found.add(InvalidRun, "it had another start than site %s", sites[0].Header.Run.Site)
		}
		probed[files.Header.Run.Site], scorers[index].requests.hosts.abroad = scorers[index].requests.hosts, probed
		histories = append(histories, record.Tee{scorers[index], history})
		routers = append(routers, record.Router{
			Sink: histories[index], Run: files.Header.Run, Index: index, Pass: func(to int, write func(record.Sink)) { write(histories[to]) },
		})
	}
	if err := record.ReplayTogether(sites, routers); err != nil {
		return nil, err
	}
	report = Fleet(run, scorers)
	for _, scorer := range scorers {
		err = errors.Join(err, scorer.WriteFiles(filepath.Join(outDir, scorer.run.Site)))
	}
	return report, errors.Join(err, report.Write(outDir))
}
