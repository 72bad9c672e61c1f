package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// HostFile is all that one host of a drill on separate machines recorded.
const HostFile = "records.columns"

// olderHostFile is what 0.7.0 and earlier left in its place.
const olderHostFile = "records.jsonl.gz"

// Host says whose a HostFile is.
type Host struct {
	Index   int    `json:"index"`
	Failure string `json:"failure,omitempty"`
}

// Seats says what runs on each host of a drill on separate machines.
type Seats struct {
	// Roles and Cores have each host's. In a fleet, another site's host has neither.
	Roles []string `json:"roles"`
	Cores []int    `json:"cores,omitempty"`
	// These have the host of each router, of each machine's gate and engines, and of each load generator.
	Routers  []int `json:"routers"`
	Machines []int `json:"machines"`
	Shards   []int `json:"shards"`
}

// HostSecond is what a host's own probe saw in the real second that ended at AtS. No node of Ebbgate's has a part in it.
type HostSecond struct {
	AtS  float64 `json:"at_s"`
	Host int     `json:"host"`
	// WokeLateMs is the most that a timer slipped, and EchoMs the median round trip of a datagram to other hosts. Both are in real time.
	WokeLateMs float64 `json:"woke_late_ms"`
	EchoMs     float64 `json:"echo_ms"`
	// ClockMs is how far its clock was ahead of theirs, at the median.
	ClockMs float64 `json:"clock_ms,omitempty"`
	CPUShares
	Processes []ProcessUse `json:"processes,omitempty"`
}

// ProcessUse sums the CPU and the resident memory of some processes that have one role.
type ProcessUse struct {
	Role         string  `json:"role"`
	Count        int     `json:"count"`
	Cores        float64 `json:"cores"`
	MB           float64 `json:"mb"`
	BusiestCores float64 `json:"busiest_cores"`
	LargestMB    float64 `json:"largest_mb"`
}

// CPUShares divide the time of a host's cores. Kernel includes sending and interrupts, Disk is idle time spent waiting for one,
// and Stolen is what a virtual machine lost to its own host.
type CPUShares struct {
	User   float64 `json:"user"`
	Kernel float64 `json:"kernel"`
	Disk   float64 `json:"disk"`
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
}

// Find replaces each folder among paths with the HostFiles under it.
func Find(paths ...string) (found []string, err error) {
	for _, root := range paths {
		before := len(found)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (path == root || entry.Name() == HostFile || entry.Name() == olderHostFile) {
				found = append(found, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if len(found) == before {
			return nil, fmt.Errorf("%s: no host has left %s under it", root, HostFile)
		}
	}
	return found, nil
}

// FindFleet sorts the HostFiles of a fleet by site, in the fleet's order. It returns no Fleet for the records of a site alone.
func FindFleet(paths ...string) (fleet *Fleet, bySite [][]string, err error) {
	if paths, err = Find(paths...); err != nil {
		return nil, nil, err
	}
	var sites []larkspur.Location
	for _, path := range paths {
		s, err := openSource(path)
		if err != nil {
			return nil, nil, err
		}
		_ = s.file.Close() // only read
		switch header := s.header; {
		case header.Fleet == nil && fleet == nil:
			return nil, nil, nil
		case header.Fleet == nil || header.Run == nil || fleet != nil && !slices.Equal(header.Run.Sites, sites):
			return nil, nil, fmt.Errorf("%s is not of the same fleet as %s", path, paths[0])
		case fleet == nil:
			fleet, sites, bySite = header.Fleet, header.Run.Sites, make([][]string, len(header.Run.Sites))
		}
		if at := slices.Index(sites, s.header.Run.Here()); at >= 0 {
			bySite[at] = append(bySite[at], path)
		}
	}
	if at := slices.IndexFunc(bySite, func(paths []string) bool { return paths == nil }); at >= 0 {
		return nil, nil, fmt.Errorf("no host of site %s left records", sites[at].Name)
	}
	return fleet, bySite, nil
}

// CheckHosts says which hosts of the run failed, are missing, or belong to another run. A merged history has none.
func (f *Files) CheckHosts() error {
	const mostNamed = 10
	var problems []error
	seen := map[int]bool{}
	for _, s := range f.sources {
		host := s.header.Host
		switch {
		case host == nil:
			continue
		case s.header.OriginS != f.Header.OriginS:
			problems = append(problems, fmt.Errorf("%s had another start than %s", s.file.Name(), f.sources[0].file.Name()))
		case seen[host.Index]:
			problems = append(problems, fmt.Errorf("host %d is there twice", host.Index))
		case host.Failure != "":
			problems = append(problems, fmt.Errorf("host %d: %s", host.Index, host.Failure))
		}
		seen[s.header.Host.Index] = true
	}
	for index, role := range cmp.Or(f.Header.Run.Seats, &Seats{}).Roles {
		if len(seen) > 0 && role != "" && !seen[index] {
			problems = slices.Insert(problems, 0, fmt.Errorf("host %d left no records", index))
		}
	}
	if len(problems) > mostNamed {
		problems = append(problems[:mostNamed], fmt.Errorf("and %d more", len(problems)-mostNamed))
	}
	return errors.Join(problems...)
}

// Pack merges record files into a compressed one, on header's timeline.
func Pack(path string, header Header, paths []string) error {
	files := &Files{Header: header}
	defer files.Close()
	for _, path := range paths {
		s, err := openSource(path)
		if err != nil {
			return err
		}
		files.sources = append(files.sources, s)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := &columnWriter{out: file}
	w, err := start(&Writer{file: packed, out: packed, encoder: json.NewEncoder(packed)}, header)
	if err == nil {
		err = errors.Join(files.Replay(rounded{w}), w.Close())
	}
	return errors.Join(err, file.Close())
}

// rounded drops digits that no clock has, which are most of a compressed file. It rounds up, so nothing seems sooner.
type rounded struct{ Sink }

func roundUp(timesS ...*float64) {
	for _, timeS := range timesS {
		*timeS = math.Ceil(*timeS*stepsPerS) / stepsPerS
	}
}

func (s rounded) Request(r Request) {
	roundUp(&r.SentS, &r.EndS, &r.FirstS, &r.LastS, &r.MaxGapS, &r.PaceS)
	s.Sink.Request(r)
}

func (s rounded) Engine(e Engine) {
	roundUp(&e.AtS)
	s.Sink.Engine(e)
}
