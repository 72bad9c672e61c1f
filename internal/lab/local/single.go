package local

import "path/filepath"

// NewProcess describes a node that belongs to no Cluster, for a benchmark that lays out its own site.
// Its log is dir/name.log, and cores is its GOMAXPROCS.
func NewProcess(name, url, dir string, cores int, binary string, args ...string) *Process {
	return &Process{Name: name, URL: url, LogPath: filepath.Join(dir, name+".log"), binary: binary, args: args, cores: cores}
}
