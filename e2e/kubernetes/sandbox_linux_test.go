//go:build long

package kubernetes_test

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dirVariable is set only inside the sandbox, to the directory for the cluster's files.
const dirVariable = "EBBGATE_KUBERNETES_SANDBOX"

// unshare runs a command as the first process of new namespaces. Every process in them ends when that one does.
var unshare = []string{"unshare", "--net", "--mount", "--uts", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"}

func sandboxed() bool { return os.Getenv(dirVariable) != "" && os.Getpid() == 1 }

// inSandbox runs the calling test again in namespaces of its own, and calls body only there. It first builds the
// release of a commit, unless that is empty.
func inSandbox(t *testing.T, previous string, body func(dir string)) {
	if sandboxed() {
		body(os.Getenv(dirVariable))
		return
	}
	tools := os.Getenv("EBBGATE_KUBERNETES")
	if tools == "" {
		t.Skip("EBBGATE_KUBERNETES does not name a directory from e2e/kubernetes/install")
	}
	skipUnlessAllowed := func(err error) {
		if err != nil {
			t.Skip("this host does not allow the test's containers: ", err)
		}
	}
	skipUnlessAllowed(exec.CommandContext(t.Context(), unshare[0], slices.Concat(unshare[1:], []string{"sh", "-c", "ip link add type veth && nft list ruleset"})...).Run())
	own, err := ownCgroups()
	skipUnlessAllowed(err)
	defer func() { assert.NoError(t, own.undelegate()) }()
	skipUnlessAllowed(own.delegate())
	groups, err := own.child(fmt.Sprint("ebbgate-test-", os.Getpid()))
	defer func() {
		assert.Eventually(t, groups.remove, 30*time.Second, 100*time.Millisecond, "cgroups are left: %v", groups)
	}()
	skipUnlessAllowed(err)

	dir := t.ArtifactDir() // kept with -artifacts
	build := exec.CommandContext(t.Context(), "go", "build", "-o", dir+"/bin/", "../../cmd/ebbgate", "./fake")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	if previous != "" {
		buildPrevious(t, previous, dir)
	}

	runtime.LockOSThread() // Pdeathsig is sent when the starting thread ends
	defer runtime.UnlockOSThread()
	command := slices.Concat(unshare, groups.entering(), []string{os.Args[0], "-test.v", "-test.run=^" + t.Name() + "$"})
	inner := exec.CommandContext(t.Context(), command[0], command[1:]...)
	inner.Env = []string{
		dirVariable + "=" + dir, "EBBGATE_KUBERNETES=" + tools, "HOME=" + dir, "KUBECONFIG=" + dir + "/kubeconfig",
		fmt.Sprintf("PATH=%s/bin:%[2]s/bin:%[2]s/debian/usr/bin:%[2]s/debian/usr/sbin:%s", dir, tools, os.Getenv("PATH")),
	}
	inner.Stdout, inner.Stderr = t.Output(), t.Output()
	inner.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, inner.Run())
}
