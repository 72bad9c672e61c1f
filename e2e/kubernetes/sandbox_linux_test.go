package kubernetes_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dirVariable is set only inside the sandbox, to the directory for the cluster's files.
const dirVariable = "EBBGATE_KUBERNETES_SANDBOX"

// unshare runs a command as the first process of new namespaces. Every process in them ends when that one does.
var unshare = []string{"unshare", "--net", "--mount", "--uts", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"}

// inSandbox runs the calling test again in namespaces of its own, and calls body only there.
func inSandbox(t *testing.T, body func(dir string)) {
	if dir := os.Getenv(dirVariable); dir != "" && os.Getpid() == 1 {
		body(dir)
		return
	}
	tools := os.Getenv("EBBGATE_KUBERNETES")
	if tools == "" {
		t.Skip("EBBGATE_KUBERNETES does not name a directory from e2e/kubernetes/install")
	}
	groups, err := newCgroups(fmt.Sprint("ebbgate-test-", os.Getpid()))
	defer func() {
		assert.Eventually(t, groups.remove, 30*time.Second, 100*time.Millisecond, "cgroups are left: %v", groups)
	}()
	if err == nil {
		err = exec.CommandContext(t.Context(), unshare[0], slices.Concat(unshare[1:], []string{"sh", "-c", "ip link add type veth && nft list ruleset"})...).Run()
	}
	if err != nil {
		t.Skip("this host does not allow the test's containers: ", err)
	}

	dir := t.ArtifactDir() // kept with -artifacts
	build := exec.CommandContext(t.Context(), "go", "build", "-o", dir+"/bin/", "../../cmd/ebbgate", "./fake")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	runtime.LockOSThread() // Pdeathsig is sent when the starting thread ends
	defer runtime.UnlockOSThread()
	inner := exec.CommandContext(t.Context(), "sh", awaitingStdin(slices.Concat(unshare, []string{os.Args[0], "-test.v", "-test.run=^" + t.Name() + "$"}))...)
	inner.Env = []string{
		dirVariable + "=" + dir, "EBBGATE_KUBERNETES=" + tools, "HOME=" + dir, "KUBECONFIG=" + dir + "/kubeconfig",
		fmt.Sprintf("PATH=%s/bin:%[2]s/bin:%[2]s/debian/usr/bin:%[2]s/debian/usr/sbin:%s", dir, tools, os.Getenv("PATH")),
	}
	inner.Stdout, inner.Stderr = t.Output(), t.Output()
	inner.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	release, err := inner.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, inner.Start())
	require.NoError(t, groups.add(inner.Process.Pid))
	release.Close()
	require.NoError(t, inner.Wait())
}

// awaitingStdin gives the arguments with which sh runs a command once its standard input is closed.
func awaitingStdin(command []string) []string {
	return append([]string{"-c", `read -r _; exec "$@"`, "sh"}, command...)
}

// cgroups maps each hierarchy's controllers, such as "cpu,cpuacct", to one cgroup's directory.
type cgroups map[string]string

// newCgroups makes children of this process's cgroups, so that its limits and its choice of cores bind the containers too.
func newCgroups(name string) (cgroups, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	groups := cgroups{}
	for line := range strings.FieldsSeq(string(own)) {
		fields := strings.SplitN(line, ":", 3)
		if fields[1] == "" {
			continue
		}
		dir := filepath.Join("/sys/fs/cgroup", strings.TrimPrefix(fields[1], "name="), fields[2], name)
		if err := os.Mkdir(dir, 0o755); err != nil {
			return groups, err
		}
		groups[fields[1]] = dir
	}
	cpuset, found := groups["cpuset"]
	if !found {
		return groups, errors.New("it has no cgroup v1")
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return groups, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	memories, err := os.ReadFile(cpuset + "/../cpuset.mems")
	return groups, errors.Join(err,
		os.WriteFile(cpuset+"/cpuset.mems", memories, 0),
		os.WriteFile(cpuset+"/cpuset.cpus", []byte(strings.Join(cores, ",")), 0),
		os.WriteFile(cpuset+"/cgroup.clone_children", []byte("1"), 0))
}

func (c cgroups) add(pid int) (err error) {
	for _, dir := range c {
		err = errors.Join(err, os.WriteFile(dir+"/cgroup.procs", []byte(strconv.Itoa(pid)), 0))
	}
	return err
}

func (c cgroups) controllers() []string { return slices.Sorted(maps.Keys(c)) }

// remove reports whether the cgroups and their children are gone. One that still has a process stays.
func (c cgroups) remove() bool {
	var dirs []string
	for _, top := range c {
		_ = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error { // an error means that it is gone
			if err == nil && entry.IsDir() {
				dirs = append(dirs, path)
			}
			return err
		})
	}
	gone := true
	for _, dir := range slices.Backward(dirs) {
		gone = os.Remove(dir) == nil && gone
	}
	return gone
}
