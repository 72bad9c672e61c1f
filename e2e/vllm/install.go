// Package vllm runs real vLLM on a CPU for tests, with a site of real nodes in front of it.
//
// All of vLLM's Python code is real: its API server, templating, parsers, scheduler, sampler and metrics.
// Only the network's forward pass is replaced, by one that writes what the test dictates: see Say.
// So the tests show nothing of a real model's speed or power.
//
// An engine takes about 10 s of a core to start, and 1 GB. Start few, start them together, and share them among subtests.
// go test allows a package ten minutes. Each here takes about three on two cores, so a large new test belongs in a new package.
package vllm

import (
	"cmp"
	"embed"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed python/*.py python/chat.jinja profile.yaml
var files embed.FS

// installation returns where ./install has put vLLM. It skips the test if that has not run, but never in CI.
func installation(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts vLLM")
	}
	cache, _ := os.UserCacheDir() // without one, only the variables can name a place
	tools := cmp.Or(os.Getenv("EBBGATE_TOOLS"), filepath.Join(cache, "ebbgate", "tools"))
	prefix := cmp.Or(os.Getenv("EBBGATE_VLLM"), filepath.Join(tools, "vllm"))
	_, err := os.Stat(filepath.Join(prefix, ".installed"))
	if err != nil && os.Getenv("EBBGATE_NEED_PROGRAMS") == "" {
		t.Skipf("vLLM is not installed: run e2e/vllm/install %s", prefix)
	}
	require.NoError(t, err)
	return prefix
}

// ModelDir is the model's path in a workspace. It is relative, so that engines with the same Weights list the same root.
const ModelDir = "model"

// workspace is a directory with this package's files and a model, in which vLLM's programs run.
type workspace struct{ prefix, dir string }

func newWorkspace(t *testing.T) workspace {
	t.Helper()
	prefix := installation(t)
	// vLLM's sockets are made here, and t.TempDir can be too long a path for one.
	dir, err := os.MkdirTemp("", "vllm") //nolint:usetesting // as above
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	require.NoError(t, os.CopyFS(dir, files))
	w := workspace{prefix, dir}
	output, err := w.python("make_model.py", ModelDir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return w
}

// python prepares one of the programs in python/, in a process group of its own. It inherits no proxy or key.
func (w workspace) python(program string, args ...string) *exec.Cmd {
	bin := filepath.Join(w.prefix, "bin")
	cmd := exec.Command(filepath.Join(bin, "python"), append([]string{filepath.Join(w.dir, "python", program)}, args...)...)
	cmd.Dir, cmd.SysProcAttr = w.dir, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = []string{
		"PATH=" + bin + ":/usr/bin:/bin", "HOME=" + w.dir, "TMPDIR=" + w.dir, "PYTHONUNBUFFERED=1", "PYTHONHASHSEED=0",
		// Nothing leaves the machine.
		"HF_HUB_OFFLINE=1", "VLLM_NO_USAGE_STATS=1", "VLLM_HOST_IP=127.0.0.1", "GLOO_SOCKET_IFNAME=lo",
		// Each process keeps to one thread, on any core. The list has an entry for each data-parallel rank.
		"OMP_NUM_THREADS=1", "MKL_NUM_THREADS=1", "TOKENIZERS_PARALLELISM=false", "VLLM_CPU_OMP_THREADS_BIND=all|all|all|all",
		"VLLM_CPU_KVCACHE_SPACE=1", "TORCHDYNAMO_DISABLE=1",
	}
	return cmd
}
