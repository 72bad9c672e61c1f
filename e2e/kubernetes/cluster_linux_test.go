//go:build long

package kubernetes_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	nodeCount = 4
	// hostAddress is that of the test and the control plane. Node N is 10.70.0.(10+N), its pods are in 10.71.N.0/24, and Services in 10.72.0.0/16.
	hostAddress = "10.70.0.1"
	patience    = 2 * time.Minute
)

// cluster is a running Kubernetes. Its processes end with the sandbox.
type cluster struct {
	t       *testing.T
	dir     string
	cgroups cgroups
	// nodes has those that are alive.
	nodes map[string]*os.Process
}

func startCluster(t *testing.T, dir string) *cluster {
	own, err := ownCgroups()
	require.NoError(t, err)
	require.NoError(t, own.delegate())
	c := &cluster{t: t, dir: dir, cgroups: own, nodes: map[string]*os.Process{}}
	c.write("resolv.conf", "nameserver "+hostAddress+"\nsearch default.svc.cluster.local\noptions ndots:3\n")
	c.shell(`mount -t tmpfs tmpfs /run
		mount --bind resolv.conf /etc/resolv.conf
		mount --bind /proc/sys /proc/sys; mount --bind /proc/sys/net /proc/sys/net; mount -o remount,bind,ro /proc/sys
		ip link set lo up
		ip link add nodes address 02:00:00:00:00:01 type bridge
		ip address add 10.70.0.1/24 dev nodes
		ip link set nodes up
		ip route add 10.72.0.0/16 dev nodes
		filter=/proc/sys/net/bridge/bridge-nf-call-iptables; [ ! -e $filter ] || echo 0 >$filter`)
	c.startControlPlane()
	c.writeImages()
	for number := 1; number <= nodeCount; number++ {
		c.startNode(number)
	}
	for name := range c.nodes {
		c.await("kubectl wait --for condition=Ready node/" + name)
		c.shell(`kubectl patch node %s --subresource status --type merge --patch '{"status":{"capacity":{"nvidia.com/gpu":"%d"}}}'`, name, 4*slotsPerNode)
	}
	c.await(`kubectl wait nodes --all --for 'jsonpath={.status.allocatable.nvidia\.com/gpu}'`)
	// Any node can mount these, as it could a network disk.
	for i := range 5 {
		c.shell("mkdir volume-%d", i)
		c.apply(fmt.Sprintf(`
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-%d}
spec:
  capacity: {storage: 20Gi}
  accessModes: [ReadWriteOnce]
  local: {path: %s/volume-%[1]d}
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: Exists}]}]}}`, i, dir))
	}
	return c
}

// startControlPlane gives it the lowest priority, since a real one shares no cores with routers and gates.
func (c *cluster) startControlPlane() {
	token := rand.Text()
	c.write("tokens.csv", token+",admin,admin,system:masters\n")
	c.write("kubeconfig", fmt.Sprintf(`
apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: admin}}]
clusters: [{name: test, cluster: {server: "https://10.70.0.1:6443", certificate-authority: %s/api.crt}}]
users: [{name: admin, user: {token: %q}}]`, c.dir, token))
	c.write("kube-proxy.yaml", fmt.Sprintf(`
apiVersion: kubeproxy.config.k8s.io/v1alpha1
kind: KubeProxyConfiguration
clientConnection: {kubeconfig: %s/kubeconfig}
mode: nftables
oomScoreAdj: 0
conntrack: {maxPerCore: 0}`, c.dir))
	c.write("Corefile", "cluster.local {\n bind 10.70.0.1\n kubernetes {\n  kubeconfig kubeconfig test\n }\n}\n")
	c.shell("openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.crt -subj /CN=api -addext subjectAltName=IP:10.70.0.1,IP:10.72.0.1")
	c.start("etcd", "nice -n 19 etcd --data-dir /run/etcd")
	// A lost node's engines are evicted after 20 s, where the defaults take 6 minutes. This etcd is too old for the watch cache.
	c.start("kube-apiserver", `nice -n 19 kube-apiserver --etcd-servers http://127.0.0.1:2379 --watch-cache=false --advertise-address 10.70.0.1
		--tls-cert-file api.crt --tls-private-key-file api.key --token-auth-file tokens.csv --authorization-mode RBAC
		--service-account-issuer https://kubernetes.default.svc --service-account-key-file api.key --service-account-signing-key-file api.key
		--service-cluster-ip-range 10.72.0.0/16 --kubelet-preferred-address-types InternalIP --default-unreachable-toleration-seconds 0`)
	c.await("kubectl get --raw /readyz")
	c.start("kube-controller-manager", `nice -n 19 kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --secure-port 0
		--service-account-private-key-file api.key --root-ca-file api.crt --flex-volume-plugin-dir plugins
		--node-monitor-grace-period 20s --horizontal-pod-autoscaler-sync-period 3s`)
	c.start("kube-scheduler", "nice -n 19 kube-scheduler --kubeconfig kubeconfig --leader-elect=false --secure-port 0")
	c.start("kube-proxy", "nice -n 19 kube-proxy --config kube-proxy.yaml --hostname-override node-1")
	c.start("coredns", "coredns")
}

func (c *cluster) startNode(number int) {
	name := fmt.Sprint("node-", number)
	dir := filepath.Join(c.dir, name)
	c.write(name+"/cni/pods.conflist", fmt.Sprintf(`{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "ptp", "ipam": {"type": "host-local",
		"subnet": "10.71.%d.0/24", "routes": [{"dst": "10.70.0.0/15"}, {"dst": "10.72.0.0/16"}]}}]}`, number))
	c.write(name+"/containerd.toml", fmt.Sprintf(`version = 2
		disabled_plugins = ["io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs"]
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "localhost/pause:1"
		disable_apparmor = true
		restrict_oom_score_adj = true
		cni = {bin_dir = "%s/debian/usr/lib/cni", conf_dir = "%s/cni"}`, os.Getenv("EBBGATE_KUBERNETES"), dir))
	c.write(name+"/kubelet.yaml", `
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
clusterDNS: [10.70.0.1]
clusterDomain: cluster.local
resolvConf: ""
nodeLeaseDurationSeconds: 12
nodeStatusUpdateFrequency: 4s
cgroupsPerQOS: false
enforceNodeAllocatable: []
protectKernelDefaults: true
oomScoreAdj: 0
failSwapOn: false
makeIPTablesUtilChains: false
localStorageCapacityIsolation: false
imageGCHighThresholdPercent: 100
evictionHard: {memory.available: 1Mi}
volumePluginDir: /var/lib/plugins`)
	script, err := filepath.Abs("node")
	require.NoError(c.t, err)
	groups, err := c.cgroups.child(name)
	require.NoError(c.t, err)

	// The process gets its network first, and goes on once it has a link and its standard input is closed.
	args := slices.Concat([]string{"-c", `read -r _; exec "$@"`, "sh"}, unshare, groups.entering(),
		[]string{"unshare", "--cgroup", script, strconv.Itoa(number), strconv.Itoa(nodeCount)}, groups.hierarchies())
	node := c.logged(name, "sh", slices.DeleteFunc(args, func(arg string) bool { return arg == "--net" })...)
	node.Dir, node.SysProcAttr = dir, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	release, err := node.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, node.Start())
	c.shell(`ip link add %s master nodes up type veth peer name eth0 netns %d
		ip route add 10.71.%d.0/24 via 10.70.0.%d`, name, node.Process.Pid, number, 10+number)
	release.Close()
	c.nodes[name] = node.Process
}

// destroy takes a node's link away before its processes, so that no connection to it is closed.
func (c *cluster) destroy(node string) {
	c.shell("ip link delete %s", node)
	require.NoError(c.t, c.nodes[node].Kill())
	delete(c.nodes, node)
}

func (c *cluster) write(name, text string) {
	path := filepath.Join(c.dir, name)
	require.NoError(c.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(c.t, os.WriteFile(path, []byte(text), 0o600))
}

func (c *cluster) logged(logName, program string, args ...string) *exec.Cmd {
	log, err := os.Create(filepath.Join(c.dir, logName+".log"))
	require.NoError(c.t, err)
	command := exec.CommandContext(c.t.Context(), program, args...)
	command.Dir, command.Stdout, command.Stderr = c.dir, log, log
	return command
}

// start runs a command line, which has no quoting, in the background.
func (c *cluster) start(logName, line string) *os.Process {
	words := strings.Fields(line)
	command := c.logged(logName, words[0], words[1:]...)
	require.NoError(c.t, command.Start())
	return command.Process
}

// try runs a script, and returns its standard output.
func (c *cluster) try(script string) (string, error) {
	var complaints strings.Builder
	command := exec.CommandContext(c.t.Context(), "nice", "-n", "19", "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Stderr = c.dir, &complaints
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", script, err, output, &complaints)
	}
	return strings.TrimSpace(string(output)), err
}

func (c *cluster) shell(format string, args ...any) string {
	c.t.Helper()
	output, err := c.try(fmt.Sprintf(format, args...))
	require.NoError(c.t, err)
	return output
}

func (c *cluster) apply(manifest string) {
	c.t.Helper()
	c.write("manifest.yaml", manifest)
	c.shell("kubectl apply --filename manifest.yaml")
}

// await repeats a script until it succeeds.
func (c *cluster) await(script string) {
	c.t.Helper()
	c.eventually(func() error {
		_, err := c.try(script)
		return err
	})
}

func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(time.Second) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(end) {
			state, _ := c.try("kubectl get pods,hpa --output wide; kubectl events --types Warning | tail -n 20") // it only adds detail
			c.t.Fatalf("%v\n%s", err, state)
		}
	}
}
