//go:build long

package kubernetes_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// unified names the one hierarchy of cgroup v2.
	unified = "unified"
	// In cgroup v2, a cgroup whose children have controllers can have no process itself. Its processes wait in a child of this name.
	displaced = "/ebbgate-test-displaced"
	// moveTries allows for processes that fork while they are being moved, as those of other tests do.
	moveTries = 100
)

// cgroups maps each hierarchy, such as "cpu,cpuacct" or unified, to one cgroup's directory.
type cgroups map[string]string

// ownCgroups are those of this process.
func ownCgroups() (cgroups, error) {
	text, err := os.ReadFile("/proc/self/cgroup")
	var root unix.Statfs_t
	err = errors.Join(err, unix.Statfs(cgroupRoot, &root))
	own := cgroups{}
	for line := range strings.FieldsSeq(string(text)) {
		fields := strings.SplitN(line, ":", 3)
		if hierarchy, path := fields[1], fields[2]; hierarchy != "" {
			own[hierarchy] = filepath.Join(cgroupRoot, strings.TrimPrefix(hierarchy, "name="), path)
		} else if root.Type == unix.CGROUP2_SUPER_MAGIC {
			return cgroups{unified: filepath.Join(cgroupRoot, path)}, err
		}
	}
	return own, err
}

// delegate lets the cgroups' children have the controllers that containers need. Only cgroup v2 needs it.
func (c cgroups) delegate() error {
	dir, found := c[unified]
	if !found {
		return nil
	}
	available := readWords(dir + "/cgroup.controllers")
	for _, needed := range []string{"cpu", "cpuset", "memory", "pids"} {
		if !slices.Contains(available, needed) {
			return fmt.Errorf("%s lacks the %s controller: run the test under `systemd-run --scope --property Delegate=yes`", dir, needed)
		}
	}
	enable := func() error {
		return os.WriteFile(dir+"/cgroup.subtree_control", []byte("+cpu +cpuset +memory +pids"), 0)
	}
	err := enable()
	for tries := 0; errors.Is(err, unix.EBUSY) && tries < moveTries; tries++ {
		if err := os.MkdirAll(dir+displaced, 0o755); err != nil {
			return err
		}
		moveProcesses(dir, dir+displaced)
		err = enable()
	}
	return err
}

// undelegate puts back the processes that delegate has moved.
func (c cgroups) undelegate() error {
	dir, found := c[unified]
	if _, err := os.Stat(dir + displaced); !found || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := os.WriteFile(dir+"/cgroup.subtree_control", []byte("-cpu -cpuset -memory -pids"), 0)
	removed := error(unix.EBUSY)
	for tries := 0; errors.Is(removed, unix.EBUSY) && tries < moveTries; tries++ {
		moveProcesses(dir+displaced, dir)
		removed = os.Remove(dir + displaced)
	}
	return errors.Join(err, removed)
}

func moveProcesses(from, to string) {
	for _, pid := range readWords(from + "/cgroup.procs") {
		_ = os.WriteFile(to+"/cgroup.procs", []byte(pid), 0) // it may have ended, and one that stays fails the next step
	}
}

func readWords(path string) []string {
	text, _ := os.ReadFile(path) // a missing file lists nothing
	return strings.Fields(string(text))
}

// child makes a child of each cgroup, so that their limits and this process's choice of cores bind the containers too.
func (c cgroups) child(name string) (cgroups, error) {
	children := cgroups{}
	for hierarchy, parent := range c {
		if err := os.Mkdir(filepath.Join(parent, name), 0o755); err != nil {
			return children, err
		}
		children[hierarchy] = filepath.Join(parent, name)
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return children, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if dir, found := children[unified]; found {
		return children, os.WriteFile(dir+"/cpuset.cpus", []byte(strings.Join(cores, ",")), 0)
	}
	dir, found := children["cpuset"]
	if !found {
		return children, errors.New("it has no cpuset controller")
	}
	memories, err := os.ReadFile(c["cpuset"] + "/cpuset.mems")
	return children, errors.Join(err,
		os.WriteFile(dir+"/cpuset.mems", memories, 0),
		os.WriteFile(dir+"/cpuset.cpus", []byte(strings.Join(cores, ",")), 0),
		os.WriteFile(dir+"/cgroup.clone_children", []byte("1"), 0))
}

// entering is a command that moves into the cgroups, and then becomes the command that follows it.
// It goes after unshare, whose own process could not be displaced from inside the new namespaces.
func (c cgroups) entering() []string {
	const script = `for dir; do shift; [ "$dir" != -- ] || exec "$@"; echo 0 >"$dir/cgroup.procs"; done`
	return slices.Concat([]string{"sh", "-ec", script, "sh"}, slices.Collect(maps.Values(c)), []string{"--"})
}

func (c cgroups) hierarchies() []string { return slices.Sorted(maps.Keys(c)) }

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
