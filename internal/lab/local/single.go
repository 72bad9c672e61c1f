package local

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// NewProcess describes a node that belongs to no Cluster, for a benchmark that lays out its own site.
// Its log is dir/name.log, and cores is its GOMAXPROCS.
func NewProcess(name, url, dir string, cores int, binary string, args ...string) *Process {
	return &Process{Name: name, URL: url, LogPath: filepath.Join(dir, name+".log"), binary: binary, args: args, cores: cores}
}

// Build compiles the working directory's ebbgate into dir, and returns the program's absolute path.
func Build(ctx context.Context, dir string) (string, error) {
	path, err := filepath.Abs(filepath.Join(dir, "ebbgate"))
	if err != nil {
		return "", err
	}
	output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/ebbgate/ebbgate/cmd/ebbgate").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building ebbgate: %w\n%s", err, output)
	}
	return path, nil
}
